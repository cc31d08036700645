# A Redis queue made a worker's memory grow quadratically (LOAD-4)

- **Found by:** a tester (a model), whose part was load.
- **How it showed:** The worker had 1.3 GB after 3,500 requests that each appended to one list.
- **Cause:** Each session kept its own version of the whole list until it ended.
- **Fix:** The log owns all versions, and keeps 128 MiB for each side of those that it would otherwise have removed.
- **Test:** `tests/cases/load/redis_queue_exhausts_worker_memory.py`, `sessions_keep_replaced_versions_up_to_a_size`
- **Cost:** Beyond that size, a session whose version 32 later ones have replaced sees another session's.
- **Partly open:** The script still fails. One run had 490 MiB after 5,426 requests, when it was stopped, and another peaked at 1,131 MiB, against a limit of 640 MiB.
