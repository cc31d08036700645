# A candidate that starts to read a Redis key was blamed for the snapshot's age (HISTORY-19)

- **Found by:** a tester (a model), who checked the promises under faults.
- **How it showed:** Both versions write a price to PostgreSQL and Redis, and only the candidate reads the key. After a restart of the worker, each read was a mismatch.
- **Cause:** Only keys that replayed requests had written differently were doubted.
- **Fix:** If a mismatch needs a key that only the candidate reads, and that is equal on both sides, the request is executed on the rows of that key's last known write, or of the snapshot. If the candidate is right there, the verdict is `state`: another service may maintain the key, and nothing tells that from a key that nobody maintains.
- **What remains:** Those reads get no conclusive verdict. With several partitions, a misread key that a replayed request wrote over 15 s earlier is `state` too.
- **Test:** `faults/outdated_redis_snapshot_blames_candidate.py`. In `stores/omitted_invalidation_in_other_partition_matches.py`, a misread key stays a mismatch.
- **Cost:** One or two executions for such a mismatch, and once the start of executors on the snapshot.
