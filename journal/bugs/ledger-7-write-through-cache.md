# A correct write-through cache was a mismatch or inconclusive (LEDGER-7, LEDGER-9)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** With `EXISTS` and `SET`, 12 of 12 reads after a restart were mismatches. With `SET XX`, each update of another session's entry was `state`, although a rule accepted it.
- **Cause:** A writer whose copy lacked the key wrote nothing, so it recorded no invalidation. `check_unequal_keys` withheld accepted mismatches too.
- **Fix:** A request that writes rows invalidates each key that only its candidate has looked for in vain. An accepted mismatch is not withheld.
- **Cost:** A wrong update of an existing entry shows only if its writer's copy has that entry.
- **Test:** `restart_skips_update_of_redis_cache.py` and `accepted_write_through_cache_is_inconclusive.py` in `tests/cases/faults`
