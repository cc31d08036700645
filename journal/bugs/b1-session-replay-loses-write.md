# A session replay went on after an earlier write had timed out (B1)

- **Found by:** the promise check. An independent tester (a model) found the cause.
- **How it showed:** Under long pauses of sandboxes, three reads lacked a write of their session. With a paused
  database, a double charge matched.
- **Cause:** A session replay never looked at the outcome of a step that was not its target.
- **Fix:** In ae52d3d. The rest of a session replay is discarded after a request without a response.
- **Test:** `tests/cases/failover/known_b1_lost_write_is_match.py` and
  `known_b1_session_replay_loses_write.py`
