# Restored machines, restored backups and mixed releases

Every bug here had one cause: a node took its own silence or its own files as proof that nothing had happened. Only the chosen options
were built. The costs below are by reasoning; none was timed.

## A machine that is restored with its memory (L1)

| Option | Assessment |
|---|---|
| Bind the marker to its inode | It would pass the script, which copies files, and do nothing for a virtual machine. |
| Compare clocks with the peers | A hypervisor may advance the guest's clock, and every wall clock step would cost a rejoin. |
| Consult every voter after each pause or restart | Sound, but one pause and one stopped node would stop the shard. |
| **Check VMClock's generation counter at each Raft message** | Chosen. It is exact, and costs one `pread` where the device exists. |
| **Trust a marker only beside a voter that is already running** | Chosen too. Two replicas that both start while the third is down now wait for it, unless they have the counter. |

The second rule is no proof. Without the counter, a restored node that is still running, or that meets a running replica which was cut
off, votes with its old disk. The counter was tested with a regular file in place of the device, and on no hypervisor.

## A last entry that is corrupt everywhere (LOGBUG-8)

Syncing the commit index with the next batch would delay each reply by a round. Writing an end record in the batch's own fsync is wrong,
because the record can then survive a torn batch, and a power loss of all replicas would stop the shard. So each replica syncs its last ID
to a second file after the batch and before it acknowledges, as a sole voter already did. That doubles the fsyncs of a batch.

One replica's record does not show a commit: a leader can lose the only copy of an uncommitted entry. The group stops only if a quorum has
each lost an entry that no log reaches. A replica keeps its record until it has caught up, since recovery cuts the corrupt bytes.

## A parent that is restored alone (ADMIN-13)

Attaching a returned child for reading would put one slot and time in two shards, which [splits](shard-splits.md) rule out. A copy of the
splits in the controller fails if the controller is restored too. So the parent waits. It need not wait for every node at every start, as
first assumed: not with a current marker, not if a peer has finished its own search, and not if fewer nodes are silent than a child's quorum.

## An undone split (ADMIN-2)

An exit report for the old identity would still count undelivered requests as `gateway_lost`. The log can tell an undone split from a
replaced log, and now says which. The agent keeps its identity, moves the child's queue to the parent and counts the child's settled requests
as `log_lost`. A repeated split restarts the child's sequence numbers, so each append names the split that it counts from.

## A duplicate group (REVIEW-23)

Pinning the log's identity would make every deliberate replacement need a command. The controller remembers the members instead, and needs
`shard forget` only if its file lacks one. It cannot know members that were added and lost while it was down.

## A finished run (MAINT-1)

Reopening needs proof that the builds and generations are unchanged, and a service in `mounts` has no digest. The controller commits the
requests as `log_lost`, and one such request fails the gate. A new run over the range recomputes the verdicts.

## A replica that was down at its removal

It deletes only applied entries, and no leader tells it of a commit again. Deleting segments under a running Raft instance was rejected, since the
replica may be added again. So is emptying the log: the checkpoint's membership could make the replica a sole voter. Before Raft starts, it
applies the entries through its commit hint, and truncates those after both that hint and its last membership.

## Mixed releases

Rolling upgrades needed second method names, version polls and a wait before each split. The handshake now refuses another protocol version.
The price is an outage of the shadow side during an upgrade, which the agents' queues cover if it is short.
