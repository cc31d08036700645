# A known regression matched again without lanes (RECORD-18)

- **Found by:** an independent tester (a model).
- **How it showed:** After the snapshot node was killed, 10 of 10 requests with a regression that lanes had found were
  matches.
- **Cause:** Without a lane, a request was triaged again as if its route had no history.
- **Fix:** A route remembers that only a lane showed its mismatch. A match without a lane is then `state`.
- **Test:** `tests/cases/failover/found_regression_matches_after_follower_crash.py`
