# "Out of shared memory" stopped a partition for good (TRACE-2)

- **Found by:** an independent tester (a model).
- **Symptom:** After one request had filled the lock table, the partition started again without end.
- **Cause:** Every error with the code 53200 counted as a failure of the worker's host.
- **Fix:** Only "out of memory" does. A full lock table is the service's own error.
- **Not covered:** A query whose temporary files fill the disk each time, which cannot be told from a full disk.
- **Cost:** None.
- **Test:** `changes::cancelled_and_oversized_reads_lose_nothing_uncounted`, `verdicts/lock_table_error_stops_run.py`.
