# A new run lacked a session's earlier write to a new column (LEDGER-8)

- **Found by:** an independent tester (a model).
- **How it showed:** After `run start --replace`, 10 of 10 correct reads were mismatches.
- **Cause:** A request that preceded the run never got a lane, so it had no patches.
- **Fix:** It gets one if the concurrent replay has seen it write such a column.
- **Test:** `tests/cases/failover/replaced_run_loses_patches.py`
