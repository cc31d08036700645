# A version that delays a random share of its writes failed against itself (RECHECK-13, RETEST-6)

- **Found by:** Testers (models), of the fixes.
- **How it showed:** A service that saves 30% of its carts 0.4 s after the response had mismatches in the sessions' next reads.
- **Cause:** The candidate's one draw became the session's state, and no round of the read drew it again.
- **Fix:** The request is repeated up to 95 times, or until one side alone has had the delay 16 times
  (`request/delayed_writes.rs`). If the other side has it too, both get the same delays. The first version also discarded a delay
  that never recurred, and so passed a write-behind that needs the serving process's memory (RETEST-6). Such a delay now counts
  unless the route has had one on both sides. So the first of a random share below about 2% can still be blamed.
- **Test:** `background/randomly_delayed_write_fails_own_version.py`, `background/deferred_write_of_cached_row_matches.py`.
- **Cost:** 15 to 95 executions for each of a route's first three delayed writes, and for all of them once both sides have had
  one.
