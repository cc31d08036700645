# One request's large difference stopped its partition (LOAD-8)

- **Found by:** a tester (a model), of the limits.
- **How it showed:** After a lost `WHERE` had changed 2,000 rows of 16 KB, no request got a verdict, and the partition
  failed under every epoch.
- **Cause:** A request's differences are committed with its verdict, and were bounded only by their count. The log
  refuses a command above 48 MiB.
- **Fix:** Above 32 MiB, the commit has only the shared differences, if those fit, and says that it is incomplete. The
  request keeps its verdict, and the session keeps its patch in memory.
- **Later:** The limit applies to the compressed differences, in which a row's four images cost as much as one.
- **Cost:** If that session moves to another worker, its later requests are inconclusive with the reason `state`.
- **Test:** `tests/cases/load/large_difference_stops_run.py`.
