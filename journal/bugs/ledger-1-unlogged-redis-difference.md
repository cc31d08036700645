# A moved session read production's value of a Redis key in which its candidate differed (LEDGER-1, LEDGER-8)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** The candidate omitted a `SET` or a `DEL`, or wrote a wrong value that a rule ignores. On the next generation, the reads matched.
- **Cause:** A state was logged only for a side that had written the key, and only if the comparison had named that key.
- **Fix:** The candidate's state is logged also if only the control has written the key. If a rule covers one of a request's store writes, all of its unequal keys are logged.
- **Cost:** One further comparison for a request with unequal keys, in a run with rules.
- **Test:** `moved_session_gets_omitted_redis_write.py` and `moved_session_loses_ignored_redis_value.py` in `tests/cases/faults`
