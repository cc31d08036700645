# Runs used an ended change log once the follower's generation was unlisted (OPERATOR-6)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** After `snapshot remove` of the newest generation, or a restore of the controller, nothing was cut for up to a
  day, and regressions matched.
- **Cause:** The scheduler looked for the follower's generation in the catalog only in its first step.
- **Fix:** It looks in every step, for the followers that run. Such a cut reads none of production's tables.
- **Test:** `tests/cases/runbook/unlisted_generation_is_not_replaced.py`
