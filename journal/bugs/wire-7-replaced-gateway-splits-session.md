# Replacing the sole gateway splits a session without a gap

- **Found by:** an independent tester (a model).
- **How it showed:** Without a control, 5 of 5 reads after a login were mismatches for production's own version.
- **Cause:** The new tee's table of rotated cookies is empty, and the old tee reported no gap.
- **Fix:** None has been tried.
- **Test:** `connectors/gateway_restart_splits_session_without_gap.py` is expected to fail.
