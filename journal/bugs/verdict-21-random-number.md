# A small random number was a concurrency regression (VERDICT-21)

- **Found by:** an independent tester (a model).
- **How it showed:** Production's own version had 39 to 53 requests against none.
- **Cause:** Where the control drew production's value by chance, only the candidate could be the side that differed.
- **Fix:** A field that is measured as random is not counted.
- **Test:** `tests/cases/verdicts/random_number_is_concurrency_regression.py`
