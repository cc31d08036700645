# The follower continued after production was restored (TRACE-6)

- **Found by:** an independent tester (a model).
- **Symptom:** After a restore from a disk snapshot, every generation had a lost transaction and lacked a new one.
- **Cause:** The system identifier, the timeline and the slot were unchanged, and the stream started at the follower's own
  position.
- **Fix:** The stream starts at the slot's position. The follower diverges unless it repeats the last applied commit, with
  its position and time, and no other up to the applied position. It also diverges if a primary's WAL ends before that.
- **Cost:** After a crash, production sends the transactions since its last checkpoint again.
- **Test:** `divergence::the_log_continues_after_a_crash_of_production_and_ends_after_a_restore`,
  `database/restored_production_is_followed.py`.
