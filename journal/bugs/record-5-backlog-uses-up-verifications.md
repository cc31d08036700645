# A backlog used up a route's verifications (RECORD-5)

- **Found by:** an independent tester (a model).
- **How it showed:** After a backlog of 300 requests, 12 of 12 regressions that only a lane shows were matches.
- **Cause:** A match counted as verified when it was selected, and was skipped later for its lag.
- **Fix:** A verification that is not executed is given back. That alone left 11 of 12 matches, because the 256 were
  then really spent on the backlog. So each second of recorded time allows one more.
- **Cost:** Up to one execution in a lane for each route, partition and recorded second.
- **Test:** `a_verification_that_was_not_executed_or_is_long_ago_allows_another` in `crates/replay/src/routes.rs`, and
  `tests/cases/failover/backlog_uses_up_verifications.py`
