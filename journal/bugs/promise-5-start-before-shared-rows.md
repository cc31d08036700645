# An engine decided requests before it had the shared rows (PROMISE-5, PROMISE-7, PROMISE-9)

- **Found by:** a tester (a model), of the promises.
- **How it showed:** After a restart, an older value of one shard replaced a newer one of another (PROMISE-5), and 12 of
  12 wrong reads matched (PROMISE-9). After a new generation, 11 of 12 wrong reads of a recent value matched
  (PROMISE-7).
- **Cause:** An engine imported pages of commits as they came, while it executed requests. It got the differences of its
  partition's other engine only once those were committed.
- **Fix:** That of [FAULT-4](fault-4-generation-loses-shared-values.md).
- **Cost:** As there.
- **Test:** `tests/cases/faults/restart_reorders_shared_values.py`,
  `tests/cases/faults/generations_miss_recent_shared_values.py`,
  `tests/cases/faults/restart_gives_matches_before_shared_rows.py`.
