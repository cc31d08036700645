# An added shard waited for its removed founder after a reboot (MAINT-2, open)

- **Found by:** an independent tester (a model).
- **Symptom:** After the only log node was replaced and its successor rebooted, each shard that a split had added stayed without a leader.
- **Cause:** A sole voter consults every known node, and the founder that the split stored counted as one.
- **Why it is open:** Omitting a founder that the configuration lacks failed, because a group refuses empty `initial_members`. Naming the
  successor instead would let it form the shard again on an empty disk. `decide_rejoin` must get the configured nodes separately.
- **Test:** `operations/added_shard_waits_for_removed_node.py`, which is expected to fail.
