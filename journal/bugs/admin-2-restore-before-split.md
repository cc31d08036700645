# After a restore to before a split, a run skipped saved captures (ADMIN-2)

**Found by** an independent tester (a model).

**Symptom.** After the split was repeated, a run finished with 20 regressed requests pending, and the gate passed. A log node that kept its `topology`
file could teach all others the undone split.

**Cause.** Clients and log nodes never forgot a split, and compared only the number of splits.

**Fix.** A split that its parent denies in a linearizable read is revoked, and not taken from others again. Of two splits that add one shard, the
later wins. Workers check at the start of a partition, and log nodes each second. A split refuses a child that already has data.

A running run kept the partitions of the undone split, and compared 5 of 15 requests. The controller now rebuilds its partitions when one has a
bound that is no split's, or is finished only in the controller.

**Still true.** A running tee continues as a new producer, so the lease of its earlier identity is written off as `gateway_lost`: 16,384 requests
for an idle tee. An exit report for that identity would end the lease, but the agent cannot tell an undone split from a replaced log, to which
the report would add all its earlier requests.

**Test.** `a_split_that_a_restore_has_undone_is_forgotten_and_can_be_repeated`, `operations/restore_before_split_skips_captures.py`,
`a_run_loses_the_partitions_of_a_split_that_a_restore_has_undone`, `operations/run_keeps_partitions_of_undone_split.py`.
