# The search for a session's earlier requests read tiered spans that it did not need (CORE-3, in part)

- **Found by:** an independent tester (a model).
- **Symptom:** A live run waited for an object store that was down.
- **Cause:** The search doubled its step, so with the defaults a session of just over an hour was searched for 210 minutes
  back.
- **Fix:** Each step goes back to the oldest time that can continue a session, or by an eighth of the earlier steps.
- **With `tier_after` below `idle_timeout`,** only the objects know whether a session is new. So each replica keeps the footers and key buckets of the objects of the
  last `idle_timeout` plus `max_lag` in memory, up to 64 MiB for each shard. A guess was rejected, since it could give a wrong verdict.
- **Not covered:** A session that has requests in those objects needs their blocks. A leader that has restarted during the outage has no index.
- **Cost:** More steps for a long session. With such a `tier_after`, each replica reads each object's index once.
- **Test:** `history::tests::a_step_includes_the_needed_time_and_little_before_it`, and `tests/cases/log/store_outage_stalls_live_run.py`.
