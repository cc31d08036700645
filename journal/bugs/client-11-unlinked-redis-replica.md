# A Redis replica without its primary gave an empty snapshot (CLIENT-11)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** Every request missed the cache, so a candidate that multiplied cached prices by 100 matched 12 of 12.
- **Cause:** Nothing read `master_link_status`.
- **Fix:** The snapshot fails unless the link is up before and after the scan.
- **Test:** `tests/cases/stores/stale_redis_replica_passes_gate.py`
- **Cost:** Three more `INFO` commands for each snapshot.
