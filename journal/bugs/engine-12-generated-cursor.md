# A `generated` rule did not rewrite a cursor (ENGINE-12)

- **Found by:** a tester (a model), on verdicts and the gate.
- **Symptom:** A candidate with another format of cursor got the control's, and each later page was a mismatch.
- **Cause:** A mapping was learned only where the control differed from production.
- **Fix:** A declared value of at least 6 bytes is also mapped if only the candidate differs.
- **Cost:** One comparison more for a response in which only the candidate differs.
- **Test:** `engine/generated_cursor_is_not_rewritten.py`.
