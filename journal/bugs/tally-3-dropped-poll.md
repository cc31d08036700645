# Without a control, a dropped second poll was a mismatch (TALLY-3)

- **Found by:** an independent tester (a model).
- **How it showed:** The second answer to a `GET` exceeded `max_body_bytes`. Production's own version had 10 of 10 mismatches.
- **Cause:** The exact repeat of any successful call was never taken for a dropped one.
- **Fix:** That holds only for methods that are not safe.
- **Cost:** Without a control, a repeated `GET` is `incomplete_recording`, and fails the gate only as in TALLY-1.
- **Test:** `tests/cases/verdicts/dropped_poll_is_mismatch.py`
