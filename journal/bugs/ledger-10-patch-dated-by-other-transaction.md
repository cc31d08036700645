# A patch got the time of another request's later transaction (LEDGER-10)

- **Found by:** an independent tester (a model).
- **How it showed:** 10 of 10 correct reads of the session's own new column were mismatches.
- **Cause:** Another writer later brought a counter to the value that the control wrote, and that commit was taken for the
  request's.
- **Fix:** Unless the request has a late effect, its patches hold from its response at the latest.
- **Test:** `tests/cases/replay/patch_dated_by_other_transaction.py`
