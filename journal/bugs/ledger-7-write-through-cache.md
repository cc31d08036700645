# A correct write-through cache was a mismatch or inconclusive (LEDGER-7, LEDGER-9)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** With `EXISTS` and `SET`, 12 of 12 reads after a restart were mismatches. With `SET XX`, each update of another session's entry was `state`, although a rule accepted it.
- **Cause:** A writer whose copy lacked the key wrote nothing, so it recorded no invalidation. `check_unequal_keys` withheld accepted mismatches too.
- **Fix:** An accepted mismatch is not withheld (LEDGER-9).
- **A failed attempt at LEDGER-7, which is open:** A writer's lookup of an absent key counted as an invalidation. The 12 reads were then no mismatches. But a tester (a model), whose part was the fixes, showed that a cache which the writer only reads then matched in 12 of 12 stale reads, and passed the gate (FOLLOWUP-4). It was undone. A fix must execute the writer on a copy that has the key.
- **Test:** `lookup_hides_missing_invalidation.py`, `restart_skips_update_of_redis_cache.py` and `accepted_write_through_cache_is_inconclusive.py` in `tests/cases/faults`
