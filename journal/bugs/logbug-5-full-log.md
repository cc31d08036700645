# A full log could never purge (LOGBUG-5, LOGBUG-10, CORE-5)

**Found by** two independent testers (models).

**Symptom.** Ticks and refusals used up the reserve, after which no purge could be stored. A follower with a smaller disk filled it
completely. Disks that had filled while a replica was down never resumed tiering.

**Cause.** Nothing bounded the use of the reserve, a follower had none, and an object could not use it although it is what frees space.

**Fix.** Below half of the reserve, a leader admits only purges and tiering, and measures ages by its clock. It asks full followers for
their level. Such a follower takes entries only when the group has stopped committing, and learns the purge index from the leader. A new
object may use the reserve, and a checkpoint counts with one copy on a full disk.
A command's own size counts too: without that, the agents' backlog filled the disk again right after the purge.

**Rejected.** A quarter of the reserve for followers: on a 2 MiB disk the checkpoint did not fit. A ballast file: releasing it needs the
same rules afterwards.

**Cost.** In that state the shard takes no reports, so tees lose their leases and runs cannot change.

**Index spans.** They were not counted at first. On the case script's disks of 1.5 MiB, a backlog's span of 236 KB exceeded the reserve, and one
of two runs filled up again. Now an append allocates the space of its rows, and every replica counts its rows in memory as stored. Keeping a span
in memory on a full disk was rejected, since retention purges only spans. The shards of one disk do not see each other's allocations.

**Tests.** `full_replicas_keep_space_for_a_purge`, `a_burst_does_not_overrun_the_reserve`,
 `a_replica_that_is_down_to_its_reserve_does_not_stop_tiering`, `allocated_space_is_not_free_for_commands`.
