# `ready` passed before an emptied node had started an added shard (REVIEW-24)

**Found by** an independent reviewer (a model).

**Symptom.** With one peer paused, `ready log` exited with 0 while the node had no replica of shard 1.

**Cause.** It checked only the groups that the node listed, and an emptied node does not know of splits.

**Fix.** After its start a node asks every shard for its splits. `ready` passes only once that has succeeded and each shard's replica runs.

**Cost.** A node that restarts while any shard lacks a quorum is not ready until that shard has answered.

**Test.** `an_emptied_node_is_not_ready_until_it_runs_every_shard`, `log/ready_before_added_shard_starts.py`.
