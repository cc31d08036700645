# A version that delays a random share of its writes failed against itself (RECHECK-13)

- **Found by:** A tester (a model), of the fixes.
- **How it showed:** A service that saves 30% of its carts 0.4 s after the response had mismatches in the sessions' next reads.
- **Cause:** The candidate's one draw became the session's state, and no round of the read drew it again.
- **Fix:** A delay that only one side has must recur in 16 executions of at most 96, while the other side never has it
  (`request/delayed_writes.rs`). Otherwise both sides get the same delays. Requiring the delay in every execution was rejected,
  since a new delay of a share of the writes would then pass. One of less than about a sixth is not confirmed.
- **Test:** `background/randomly_delayed_write_fails_own_version.py`, also with `--redis`.
- **Cost:** 15 executions for each of a route's first three delayed writes, and for all of them if the route has had a random
  delay.
