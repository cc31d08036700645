# A session lost its patch on a generation without a change log (FAULT-16)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After production had created a table without a key, each wrong read matched.
- **Cause:** Differences were logged and restored only with a change log.
- **Fix:** A snapshot represents the writes before it as a change log does. Differences are logged on every generation,
  and apply as far as its rows reach.
- **Cost:** A run without a change log now commits differences too. With a migration or a rule, its partitions follow
  the run's commits.
- **Test:** `tests/cases/faults/copied_generation_loses_patch.py`.
