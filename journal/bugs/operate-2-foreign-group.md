# A rebalance onto nodes with a log of their own erased the log (OPERATE-2)

**Found by** an independent tester (a model).

**Symptom.** The command exited with 0, and 200 captures and the ledger were gone.

**Cause.** A group had no identity, so Raft took equal terms and indexes of two logs for equal entries.

**Fix.** A group's identity is the set of names in its first entry, which all stored data already has, and an incarnation from its state
machine: a shard's first timeline, or the controller's first fingerprint. The leader checks a node before adding it, and a rejoining replica
checks its peers. The commands and `status` compare all nodes, since a command may reach the other group's leader.

**Rejected.** A random ID in the first entry: existing groups would never get one. An identity in every Raft message: it needs a second
version of each. So a running node of another cluster whose file points at this one is still not refused.

**Cost.** A node of an earlier release states no identity, and is not checked.

**Tests.** `a_node_of_another_group_is_not_added`, `a_replica_of_an_earlier_incarnation_does_not_join`.
