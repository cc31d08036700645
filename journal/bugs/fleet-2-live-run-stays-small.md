# A live run that started before the traffic never used more cores (FLEET-2)

**Found by** a tester (a model), who measured the replay's speed.

**Symptom.** A service at 115 requests/s fell further and further behind, while 29 of 32 cores were idle.

**Cause.** A live run chose its partitions once, from the traffic at its start.

**Fix.** The controller divides a shard's partitions while their backlog grows. [The design](../partition-scaling.md) has the options.

**Tests.** `partitions_are_divided_only_while_a_backlog_grows`, `a_division_ends_a_partition_at_its_cursor_and_counts_each_capture_once`,
`sessions_keep_their_state_when_a_partition_is_divided_and_then_its_shard_is_split`.

**Cost.** A division is a failover of that shard's partitions. Shard commands and the controller's state have new versions, and so has the protocol.
