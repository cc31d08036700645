# A wrong result of a random Redis value matched (RECHECK-15)

- **Found by:** a tester (a model), whose part was the fixes of own values, patches and stores.
- **How it showed:** A session drew a discount into Redis, and the candidate added it instead of subtracting it. Every request
  matched.
- **Cause:** Inferred: the fix of CLIENT-14 made every field that follows from such a draw noise, which is checked by its format.
- **Fix:** That fix is undone for Redis, because a passed regression is worse than the blame of a correct version. Rows avoid
  both, by executing the reader on production's value. Redis has no such value, so a real fix must give both sides one draw.
- **Test:** `tests/cases/stores/wrong_result_of_random_redis_value_matches.py`
