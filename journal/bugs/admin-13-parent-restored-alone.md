# Restoring only a split's parent hid the child, and reset agents in a loop (ADMIN-13, in part)

**Found by** an independent tester (a model).

**Symptom.** Every 5 s each agent discarded its queue. The child's captures were in no export, and nothing said why.

**Cause.** The restored nodes adopted the split from their peers and announced it, while the parent denied it.

**Fix.** A starting node asks every peer for its splits. Until then, and while it knows a split that the parent lacks and could still commit, the parent's
leader accepts no record, closes no timestamp and denies no split. If the child confirms the split, the parent commits it again at the same
timestamp. The commands are those of any split.

**Still true.** The parent must also start while the child is down. After 5 s the split is revoked ([ADMIN-2](admin-2-restore-before-split.md)), the child's
captures stay unreadable, and `status` names it. Waiting longer is no fix: with the child's nodes down, the restored ones cannot know of the
split, so every start of a shard would have to wait for every log node.

**Cost.** With a silent peer, a node's shards accept no append in its first 500 ms.

**Test.** `a_restored_parent_can_repeat_its_split_until_it_saves_a_later_capture`, `operations/restored_parent_shard_breaks_log.py`.
