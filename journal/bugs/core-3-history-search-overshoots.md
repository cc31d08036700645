# The search for a session's earlier requests read tiered spans that it did not need (CORE-3, in part)

- **Found by:** an independent tester (a model).
- **Symptom:** A live run waited for an object store that was down.
- **Cause:** The search doubled its step, so with the defaults a session of just over an hour was searched for 210 minutes
  back.
- **Fix:** Each step goes back to the oldest time that can continue a session, or by an eighth of the earlier steps.
- **Not covered:** A `tier_after` below `idle_timeout`, as in `log/store_outage_stalls_live_run.py`. Only the store then
  knows whether a session is new, and a guess could give a wrong verdict.
- **Cost:** More steps for a long session.
- **Test:** `history::tests::a_step_includes_the_needed_time_and_little_before_it`.
