# `SIGTERM` during the snapshot node's start deleted the follower (TRACE-8)

- **Found by:** an independent tester (a model).
- **Symptom:** The next start read all of production again.
- **Cause:** The start was dropped after it had removed the state file.
- **Fix:** The signal ends only the waits for the controller and production. A follower whose server is starting is started
  and stopped cleanly.
- **Cost:** The node's exit waits for that.
- **Test:** `divergence::a_start_that_is_cancelled_at_any_point_keeps_the_follower`,
  `database/sigterm_during_start_loses_follower.py`.
