# A Redis queue made a worker's memory grow quadratically (LOAD-4)

- **Found by:** a tester (a model), whose part was load.
- **How it showed:** The worker had 1.3 GB after 3,500 requests that each appended to one list. After a first fix, it had 1.1 GiB after 6,000.
- **Cause:** Each version of the list is a whole copy. Each session kept its own until it ended, each undecided request kept two for each side, and each of
  the race check's 1,024 samples kept those that it had seen. The first fix bounded only the sessions'.
- **Fix:** All versions that are not their key's last share one limit in bytes, for each side and size class. Executions and samples count theirs.
  [Memory bounds](../memory-bounds.md) has the measurements.
- **Test:** `tests/cases/load/redis_queue_exhausts_worker_memory.py`, and the tests of replaced versions in `crates/replay/src/engine/keys/tests.rs`
- **Cost:** Beyond 96 MiB of later versions, a session sees another session's. If the sides differed in its own and it only reads the key, it is `state`.
- **What remains:** Each write still reads and restores the whole list, so its CPU time grows with the queue.
