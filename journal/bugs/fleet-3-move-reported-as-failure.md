# A partition that had moved was reported as failed (FLEET-3)

**Found by** the [fleet benchmark](../where-time-goes-fleet.md).

**Symptom.** While partitions moved off slow workers, `status` had the problem `epoch 1 is fenced by epoch 2`, and the run was waiting for "the restart of a partition that has failed".

**Cause.** The log fences the old owner before the controller revokes its partition. A commit in between was refused, and the worker reported that as a failure.

**Fix.** A fenced partition discards its sandboxes, and waits to be revoked.

**Test.** `sessions_keep_their_state_across_a_crash_a_join_and_a_pause`. Without the fix it fails only if a commit precedes the next heartbeat.
