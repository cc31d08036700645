# A lane's match stood after its check had failed (LANE-3)

- **Found by:** a developer (a model), by reading the code.
- **How it showed:** A quote that only the candidate got wrong in the concurrent replay could match if no session replay
  could start.
- **Cause:** Only a lane's mismatch was withheld if the session replay had no result.
- **Fix:** The match gets the session replay's reason, such as `sandbox_failed` or `budget`.
- **Test:** `tests/cases/failover/failed_session_replay_keeps_lane_match.py`
