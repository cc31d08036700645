# A partial file reduced every shard to one replica (OPERATE-9)

**Found by** an independent tester (a model).

**Symptom.** `shard rebalance` with a file that listed one node exited with 0. The next lost disk took 50 of 100 captures.

**Cause.** The required number of replicas came from the caller's file.

**Fix.** The leader refuses a change to fewer than three voters, unless the group already has fewer. That covers `controller reconfigure`
too, and a split makes the same check. `status` reports a group that has fewer voters than there are nodes.

**Cost.** A group can no longer shrink from three replicas to one, which was never documented.

**Tests.** `a_group_keeps_three_voters`, `names_a_group_with_fewer_voters_than_nodes`.
