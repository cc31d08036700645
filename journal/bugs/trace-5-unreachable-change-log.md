# Regressions matched while the change log was unreachable (TRACE-5)

- **Found by:** an independent tester (a model).
- **How it showed:** The snapshot node was down for 15 s during the replay of a saved range. 40 of 40 regressions
  matched, and the gate passed.
- **Cause:** A lane gave up after 10 s, and a verification without a lane was a match.
- **Fix:** The replay of a saved range waits up to `max_lag` for the node. After that, and in a live run, such a
  verification is `state`.
- **Cost:** During an outage of the snapshot node, a live run's sampled matches are inconclusive.
- **Test:** `tests/cases/failover/snapshot_node_outage_passes_range_replay.py`
