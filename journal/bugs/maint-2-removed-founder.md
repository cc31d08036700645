# An added shard waited for its removed founder after a reboot (MAINT-2)

- **Found by:** an independent tester (a model).
- **Symptom:** After the only log node was replaced and its successor rebooted, each shard that a split had added stayed without a leader.
- **Cause:** A sole voter consults every known node, and the founder that the split stored counted as one.
- **Fix:** `decide_rejoin` gets only the configured nodes. It still waits for every founder while no node has an entry.
- **Rejected:** Omitting the founder, because a group refuses empty `initial_members`. Naming the successor would let it form the shard again on an
  empty disk.
- **Cost:** None.
- **Test:** `the_only_voter_waits_for_an_unconfigured_founder_only_with_an_empty_disk`, `operations/added_shard_waits_for_removed_node.py`.
