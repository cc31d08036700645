# `GETDEL` in place of a conditional deletion was a mismatch (LIMIT-5)

- **Found by:** a reviewer (a model), from the documented limits. The case of `PFCOUNT` is from a tester (a model).
- **How it showed:** With an absent key, `GET` and a conditional `DEL` differed from `GETDEL`, and likewise `GETEX`. An added `PFCOUNT` was a mismatch too.
- **Cause:** A command that finds nothing is a write, and the conditional one is never sent. `PFCOUNT` stores its result in the key's header.
- **Fix:** Only for `PFCOUNT`: a HyperLogLog is compared without its cached cardinality.
- **What remains:** `GETDEL` and `GETEX`. [A fix was undone](retest-3-placeholder-hides-condition.md).
- **Test:** `stores/added_pfcount_is_mismatch.py`, and `stores/conditional_redis_write_is_mismatch.py` for what remains
