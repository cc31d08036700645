# A drain left the node in a planned shard (DRAIN-1)

- **Found by:** `operations/planned_split_outlives_lost_node.py`, which crashed when the split was still waiting at the drain.
- **Symptom:** `shard rebalance --drain log-4` exited with 1, and the new shard then had two live replicas.
- **Cause:** The command moved only the shards of the slot table. A planned shard has members before it has slots.
- **Fix:** It moves every shard for which the log nodes start replicas.
- **Cost:** It waits until `--timeout` for a planned shard that has lost its majority, as for any other. That shard is the last.
- **Test:** `a_planned_shard_has_replicas_before_it_has_slots`, `operations/drain_omits_planned_shard.py`.
