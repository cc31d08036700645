# Restoring only a split's parent hid the child, and reset agents in a loop (ADMIN-13, in part)

**Found by** an independent tester (a model).

**Symptom.** Every 5 s each agent discarded its queue. The child's captures were in no export, and nothing said why.

**Cause.** The restored nodes adopted the split from their peers and announced it, while the parent denied it.

**Fix.** The split is revoked ([ADMIN-2](admin-2-restore-before-split.md)), which ends the loop, and `status` names the child.

**Still true.** The child's captures stay on disk and unreadable. The parent would have to adopt the split before it accepts a record or closes a
timestamp after it, but must also start while the child is down. Not attempted.

**Test.** `operations/restored_parent_shard_breaks_log.py`, which still fails.
