# A write that failed in production stayed in the candidate's cache (HISTORY-23)

- **Found by:** A tester (a model), of the core under faults.
- **How it showed:** A deposit got 500 in production and succeeded in the shadow. The candidate's correct cache, in Redis or in
  memory, kept it, and the next read was a mismatch.
- **Cause:** Only the rows of such a request were discarded.
- **Fix:** Its Redis writes are discarded too. Memory cannot be: restarting the pair for each of production's failures would stop
  a run during an outage. So a later difference of that session is `state` if only the control has read that table. Another
  session's read of the same value in memory is still blamed.
- **Test:** `faults/failed_write_stays_in_cache.py`, also with `--memory`.
