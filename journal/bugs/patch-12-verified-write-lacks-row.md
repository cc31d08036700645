# A verified write mismatched without another session's row (PATCH-12)

- **Found by:** an independent tester (a model).
- **How it showed:** Without lanes, a candidate that answers 404 if its update finds no row had 15 mismatches.
- **Cause:** The fix of LEDGER-6 sent those matches to a session replay, which lacked the row.
- **Fix:** The match stands if the control wrote nothing there and the statuses differ.
- **Test:** `tests/cases/replay/verified_write_without_lanes_is_mismatch.py`
