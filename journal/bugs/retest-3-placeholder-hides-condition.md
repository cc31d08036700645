# A Redis write without its condition matched (RETEST-3)

- **Found by:** a tester (a model), of recent fixes.
- **How it showed:** A candidate that always deletes a pass, in place of only at its last use, passed the gate.
- **Cause:** A fix of [LIMIT-5](limit-5-conditional-redis-write.md) executed both sides again with the string `1` in the absent key, and dropped the difference if both then wrote alike. The control's condition held for that value.
- **Fix:** That fix was undone. No finite set of placeholders shows that a write is independent of the value.
- **Test:** `stores/omitted_condition_of_redis_write_matches.py`
