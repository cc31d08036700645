# One pause of a database was a concurrency regression (RECORD-15)

- **Found by:** an independent tester (a model).
- **How it showed:** 32 requests timed out together, and counted as 32 samples.
- **Cause:** The sign test takes requests as independent.
- **Fix:** Of the requests that are in flight when one fails, only the first counts.
- **Test:** `tests/cases/concurrency/database_pause_is_concurrency_regression.py`
