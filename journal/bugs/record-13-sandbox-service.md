# A lane lacked what the session wrote to a sandbox service (RECORD-13)

- **Found by:** an independent tester (a model).
- **How it showed:** 10 of 10 correct reads were mismatches.
- **Cause:** Only named stores marked a lane as incomplete.
- **Fix:** Traffic to a sandbox service does too. **Partly open:** the reads are then `not_reproduced`, so the gate
  still fails. A clean session replay cannot tell them from a regression on another writer's rows.
- **Test:** `tests/cases/replay/lane_lacks_sandbox_service_write.py`, which still fails for its gate.
- **Second fix:** After a mismatch that only the lane shows, it executes the session's last 32 writes, keeps what they
  left in Redis and in sandbox services, and tries again. Both scripts pass.
- **Cost:** One round for each of those writes. A sandbox service is not undone, so it can get a write twice; a read
  that shows this stays `not_reproduced`.
- **Second test:** `tests/cases/stores/lane_lacks_redis_write.py`
