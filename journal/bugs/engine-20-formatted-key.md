# A padded key was not mapped (ENGINE-20)

- **Found by:** a tester (a model), on verdicts and the gate.
- **Symptom:** A correct candidate inserted in another order, and `G-0004005` was a mismatch.
- **Cause:** A key was recognized only in its plain spelling.
- **Fix:** Equal letters and a padding to the same width are removed first. The check for a reference to the wrong row knows that spelling too.
- **Cost:** None.
- **Test:** `engine/formatted_key_is_not_mapped.py`.
