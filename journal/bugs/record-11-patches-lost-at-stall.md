# After a stall of the change log, a lane lacked the session's own write (RECORD-11)

- **Found by:** an independent tester (a model).
- **How it showed:** The snapshot node was paused for over 10 s during the writes. 10 of 10 correct reads were
  mismatches.
- **Cause:** A write that fell back to a session replay got no patches, and did not mark its session's lanes as
  incomplete.
- **Fix:** In ae52d3d. `record_missing_patches` marks the session if no lane executes such a request.
- **Test:** `tests/cases/failover/patches_lost_at_change_log_stall.py`
