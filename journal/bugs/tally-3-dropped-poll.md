# Without a control, a dropped second poll was a mismatch (TALLY-3)

- **Found by:** an independent tester (a model).
- **How it showed:** The second answer to a `GET` exceeded `max_body_bytes`. Production's own version had 10 of 10 mismatches.
- **Cause:** The exact repeat of any successful call was never taken for a dropped one.
- **Fix:** None. Exempting safe methods fixed it and was undone: a repeated `GET` then excused a wrong charge, and the gate passed (WINDOW-4).
- **Test:** the expected failure `tests/cases/verdicts/dropped_poll_is_mismatch.py`, and `tests/cases/replay/repeated_get_hides_regression.py`
