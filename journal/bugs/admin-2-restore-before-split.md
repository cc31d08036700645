# After a restore to before a split, a run skipped saved captures (ADMIN-2)

**Found by** an independent tester (a model).

**Symptom.** After the split was repeated, a run finished with 20 regressed requests pending, and the gate passed. A log node that kept its `topology`
file could teach all others the undone split.

**Cause.** Clients and log nodes never forgot a split, and compared only the number of splits.

**Fix.** A split that its parent denies in a linearizable read is revoked, and not taken from others again. Of two splits that add one shard, the
later wins. Workers check at the start of a partition, and log nodes each second. A split refuses a child that already has data.

**Still true.** A run that was running at the undone split keeps its partitions, and its skipped captures stay pending. A running tee is written off
as `gateway_lost`.

**Test.** `a_split_that_a_restore_has_undone_is_forgotten_and_can_be_repeated`, `operations/restore_before_split_skips_captures.py`.
