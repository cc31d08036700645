# An outage of production turned a route's lanes off (TRACE-4)

- **Found by:** an independent tester (a model).
- **How it showed:** 270 requests got 500 while production's database restarted. 40 of 40 later regressions matched, and
  the gate passed.
- **Cause:** Each request that a lane did not reproduce counted toward a backoff, which skipped up to 4,095 requests
  however much time passed. A skipped verification was a match.
- **Fix:** A server error of production does not count. The backoff ends after 5 s of recorded time, and skips no
  verification on a route that a lane has ever reproduced.
- **Cost:** One lane execution every 5 s for a route that lanes never reproduce.
- **Test:** `tests/cases/failover/production_outage_turns_off_lanes.py`, and
  `useless_lane_executions_skip_neither_later_requests_nor_the_matches_of_a_reproduced_route` in
  `crates/replay/src/routes.rs`
