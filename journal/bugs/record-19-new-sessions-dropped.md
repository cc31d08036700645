# New sessions were dropped as `overlay_lost` after a purge (RECORD-19)

- **Found by:** an independent tester (a model).
- **How it showed:** 17 of 32 sessions with one request each were dropped.
- **Cause:** The time of the purge counted as missing history even where it was after the cursor.
- **Fix:** It is limited to the range that was searched.
- **Test:** `tests/cases/failover/new_sessions_dropped_after_purge.py`
