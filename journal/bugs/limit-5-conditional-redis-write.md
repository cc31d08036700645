# `GETDEL` in place of a conditional deletion was a mismatch (LIMIT-5)

- **Found by:** a reviewer (a model), from the documented limits. The case of `PFCOUNT` is from a tester (a model).
- **How it showed:** With an absent key, `GET` and a conditional `DEL` differed from `GETDEL`, and likewise `GETEX`. An added `PFCOUNT` was a mismatch too.
- **Cause:** A command that finds nothing is a write, and the conditional one is never sent. `PFCOUNT` stores its result in the key's header.
- **Fix:** If one side alone has such a write, and the other has looked for its key, both are executed once more with a string in that key. The difference is dropped if both then write the key alike. A HyperLogLog is compared without its cached cardinality.
- **What remains:** The string is `1`. A service that needs another value or type before it writes is still blamed, as one that checks `SISMEMBER` is.
- **Test:** `stores/conditional_redis_write_is_mismatch.py`, which also has five similar regressions
- **Cost:** One or two executions for each such request.
