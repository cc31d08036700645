# A node that was lost during a split blocked every later one (ADMIN-3)

**Found by** an independent tester (a model).

**Symptom.** The split never finished, and no log node passed `ready`.

**Cause.** The plan fixes the child's members, and a group formed only with all of them.

**Fix.** While the parent confirms that the split is not committed, the child has no data, and forms with a majority after 5 s. `ready` ignores a
planned shard.

**Rejected.** Replacing the plan: nodes would have to delete a group that a delayed activation may have reached.

**Test.** `an_unused_group_forms_with_a_majority`, `operations/planned_split_outlives_lost_node.py`.
