# Matches stayed unverified without lanes (AUDIT-6)

- **Found by:** an independent tester (a model).
- **How it showed:** After production added a partition, or a migration refused one of its rows, 40 regressions that
  need another writer's rows matched.
- **Cause:** No lane had those states, so the run continued like one without a change log, and did not say so.
- **Fix:** If a migrated candidate refuses production's changes, the lane applies them table by table. New lanes omit the
  refused tables on both sides, and treat them like a store without a change log. The 40 requests are then mismatches.
- **Partly open:** After the change log's end, matches still stand unverified. Making them `state` was tried and undone (PATCH-7).
- **Cost:** One start of each lane for each omitted table. A regression that needs another writer's rows in an omitted table
  still matches.
- **Test:** `tests/cases/failover/lost_lanes_pass_gate.py`. With `--partition` it shows the open part.
