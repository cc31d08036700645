# A restored session lacked the writes of a route with a private database (HISTORY-22)

- **Found by:** A tester (a model), of the core under faults.
- **How it showed:** Without a change log, after a worker's restart, a wrong fee matched and a right total was `state`.
- **Cause:** `repeat_requests` skipped a request that a branch refuses.
- **Fix:** Without a change log, it repeats that request on a private database.
- **Test:** `faults/restart_skips_write_of_private_route.py`, `faults/repetition_skips_write_of_private_route.py`.
