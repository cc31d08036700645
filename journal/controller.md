# The controller reconciles, and fences before it assigns

## The problem

A run lives in two replicated places. The controller has its specification and its owners, and each
log shard has its cursors and epochs. No transaction spans them, and either leader can die or pause
between two steps. These options were weighed by reasoning; only the chosen ones were built.

## Keeping the two in step

1. **Each command does its own steps** (commit, then call each shard). A crash in between leaves a
   run that no shard knows, so every command would need its own recovery.
2. **One loop compares the shards with the metadata** every 250 ms and after each change. Chosen:
   there is one path, and it is the recovery path. It costs one status read per shard and pass.

## The order of fencing and assigning

The first sketch committed the new epoch, raised it in the log, and only then showed it to the
worker. Which epochs were already raised would have been soft state. A new controller leader would
start without it, send empty plans, and every worker would discard its overlays.

Raising the epoch in the log first needs no such state: whatever is in the metadata is already
fenced. If the leader dies in between, the log's epoch is ahead, which the next pass sees and
repairs with a new assignment.

## When a worker is lost

A plain timeout is wrong after the controller itself was paused: every worker looks silent, and
the first to report gets all partitions. Silence therefore counts only while some other worker is
being heard. A restarted worker has a new incarnation and is lost at once, since its overlays are.

## Policy changes

Shards activate a fingerprint at different times, and an agent can mask an older capture with the
newer policy. So a policy's range ends at the timestamp that was closed before the change, and the
next starts one second after the last shard activated. No run may cover the gap.

## Drops before saving

They have no timestamp, so the first report charged every run with all drops since the cluster was
created, and last week's outage would fail today's gate. The leader now replicates the cumulative
counts whenever they change. A run gets the difference over its range plus one closing lag.

## Replacing the candidate

Results per version inside one run would need a version in every summary key. Stopping the run and
starting the next at the same timestamp gives the same result with no new mechanism.

## Changing the members

The controller's group already had the log's membership change, so `controller reconfigure` shares the
code of `shard rebalance`. An automatic replacement was rejected: a controller that is only cut off looks
the same as a lost one.

`status` first took each replica's lag from its leader. That missed a dead follower, whose last
acknowledged index stays valid: it was reported only 10,000 entries later, which on an idle cluster is many
minutes, and a dead controller never. The leader also cannot see a follower's backfill. So `status` now
asks every node, and then the members that the answers name, because the controller's own file may
predate a replacement. A paused node delays it by 2 s.

## One list of problems

`status` knew only silent nodes and failed partitions. A snapshot node in a crash loop had no heartbeat at all, a sandbox that
never started stayed `starting`, and `up` printed `Ready` before any sandbox existed. A report from each component covers only the
failures that someone thought of. So the controller also watches the outcome: cursors that have work and do not move, and counters in
which everything is dropped. The heartbeats then only supply the cause. `up` keeps running when its run has a problem, because its
gateways may serve users.

## The kill switch

`apply` read the settings, merged the kill switch and wrote them back, so a concurrent `apply --disable` could be undone. So could
`apply --sample-ratio`. A compare-and-swap on the version would need a retry loop in each client. The command now carries the change,
and the state machine merges it.
