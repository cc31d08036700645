# A worker with many partitions ran out of branches (LOAD-10)

**Found by** a tester (a model), of load.

**Symptom.** With 20 partitions on one worker and many routes with mismatches, some partitions failed again and again with "the database already has 256 branches".

**Cause.** All partitions of a worker shared one state server for each image. Each can have nine pairs, and without a migration both sides use the same server.

**Fix.** A lease on a server reserves a branch for each pair that its pool can have. If no server has that many left, the worker starts another. An eighth of the branches stays
unreserved, since an ended executor's branch is free only once its backends have ended.

**Rejected.** More branches on one server. Its 3,000 connections would then be the limit, and all partitions would still wait for one applier.

**Tests.** `load/many_partitions_exhaust_branches.py`.

**Cost.** A further PostgreSQL, which applies all of production's changes, for every 12 partitions, or every 24 if the sides have servers of their own. It starts even if no spare pair ever does.
