# A lane lost the session's update of a row newer than the snapshot (CORE-6)

- **Found by:** an independent tester (a model).
- **How it showed:** After a split, 10 of 10 correct reads were mismatches.
- **Cause:** A rebuilt write got a lane only if its rows differed in the concurrent replay, which lacked the row.
- **Fix:** It gets one while its route is unknown, and on every route that has had a patch.
- **Cost:** More executions in lanes after a failover.
- **Test:** `tests/cases/failover/split_loses_patch_of_newer_row.py`
