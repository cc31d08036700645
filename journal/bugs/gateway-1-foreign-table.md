# A foreign partition or a materialized view over foreign data failed every snapshot (GATEWAY-1)

- **Found by:** a tester (a model), on the gateway and production's safety.
- **Symptom:** `snapshot create` and `up` exited with 2.
- **Cause:** `ANALYZE` of a parent samples its foreign children, and `REFRESH` reads them. The sandbox reaches no server.
- **Fix:** Such a parent is not analyzed, and such a view stays unpopulated with a warning. The restore of a test file had a copy of the vacuum with the same
  mistake, and now shares it.
- **Tests:** `gateway/foreign_table_fails_snapshot.py`.
- **Cost:** Such a parent has no statistics of its own. A request that reads the foreign rows or the view fails on both sides.
