# The current time with another precision is a mismatch (CALLER-14)

- **Found by:** a tester (a model), of clients and connectors.
- **How it showed:** A correct candidate stored a JavaScript `Date` in place of `now()`, so `18.223` for `18.223902`. All 10 requests were mismatches.
- **Cause:** The frozen clock has microseconds, and a time has no tolerance unless the sides have waited.
- **Fix:** None was attempted, for lack of time.
- **Test:** `tests/cases/clients/time_with_other_precision_is_mismatch.py`, an expected failure.
