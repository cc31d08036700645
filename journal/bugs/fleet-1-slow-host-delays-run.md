# One slow host delayed a whole run (FLEET-1)

**Found by** the [fleet benchmark](../fleet-runs.md#b-300-gateways).

**Symptom.** Two runs finished over 2 minutes after their traffic. In one, six workers with much steal time were last. In the other, one shard's reads timed out and were repeated.

**Cause.** The controller balanced only the number of partitions. A read had 5 s for each attempt, and the leader completes a read that its client has abandoned. A shard's reads take turns,
so once one round of them took over 5 s, all of them timed out, and each retry added to the work.

**Fix.** The controller measures each partition's backlog, and in a run without a database moves partitions off a worker that trails. A read waits while the leader sends keepalives, and its timeout follows the duration of recent reads.
[The design](../partition-scaling.md) has the options.

**Not fixed** for the workers of a run with a database, where a move was measured to cost more than it gained.

**Tests.** `moves_partitions_off_a_worker_only_if_most_of_them_trail_the_others`, `does_not_rebalance_toward_a_slow_worker`, `readers_of_a_slow_leader_stop_repeating_their_reads`.

**Cost.** A move repeats a partition's uncommitted work. A leader that sends keepalives and never answers costs a read 10 s instead of 5, and up to 2 minutes after earlier slow reads.
