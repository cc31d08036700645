# A follower that reconnected during a partition dated commits late (LEDGER-10)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** The snapshot node was cut off from the log for 4.5 s, and lost its replication connection meanwhile. The writes of that time were `state`, and later reads were false mismatches.
- **Cause:** The first reading of cluster time had waited for the partition's end, and the backlog was dated with its midpoint.
- **Fix:** A first reading with an error above 100 ms is repeated, up to three times.
- **Cost:** Up to three further calls when the follower connects.
- **Test:** `tests/cases/faults/reconnect_during_partition_dates_commits_late.py`, and `a_slow_first_reading_is_repeated`
