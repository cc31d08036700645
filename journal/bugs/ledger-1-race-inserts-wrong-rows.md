# A data race that inserted wrong rows passed the gate (LEDGER-1)

- **Found by:** an independent tester (a model).
- **How it showed:** Concurrent orders inserted each other's amounts. 248 of 300 rows were wrong, and all requests matched.
- **Cause:** A race in rows was counted only for two writers of one row, found by its key.
- **Fix:** An unpaired transaction that equals the one which the request has alone counts against the other side, which lacks
  it. Both sides are compared with the control's transaction, so that the test stays symmetric. **Partly open:** a
  transaction that refers to a key generated in the sandbox never equals the lane's.
- **Test:** `tests/cases/concurrency/race_writes_wrong_rows.py`
