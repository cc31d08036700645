# Failover of the snapshot node, and several followed databases

## Problem

The change log was durable, but only the process that had loaded the follower could extend it. A crash ended the log and read all of production again. Only the
unnamed database was followed: with orders in two databases, 27% of the verdicts were inconclusive.

## Failover

The options were compared by reasoning. Only the last row of each table was built.

| Where the successor's follower comes from | Against |
|---|---|
| A second follower with a slot of its own | Twice the decoding in production, and two logs with different timestamps |
| Physical replication of the follower's cluster | A second replication protocol, and its position must be tied to the log's |
| The follower's crashed directory | It runs without fsync, and does not help after the loss of a disk |
| The newest generation and its change log | The applier runs twice. A standby and a restarted node share the code, and differ only in their head start |

| How readers get from one writer to the next | Against |
|---|---|
| The successor appends to the same file | Replicas may differ in their last write, so this needs consensus on a truncation |
| The controller stores the link and the final length | Readers would need the controller, and one that has read the writer's own disk is already past that length |
| The successor's file is named by its epoch, and says how many transactions precede it | It relies on both writers producing the same records, which holds because a large transaction is split by its own bytes only |

The index in a file's name is the difference of two epochs, and the successor seals every unused index below its own. So a reader only tries the next index, and
a node that was paused in the middle of its own takeover is fenced too. The successor creates its file before it seals, since a sealed file without a successor
is the end of the log.

A checkpoint has the WAL position. It is written whenever the position moves, also without a transaction: the slot is confirmed up to keepalives, and a
successor that is behind the slot must reload. The standby reads the log twice, once to find checkpoints and once to apply up to them, so it never has to roll back
or buffer a large transaction.

Wrong guesses:

- That sealing was already a fence. The uploader took a refused write for a deleted file, and counted the round as durable.
- That the store's reader could also write. It had the worker's role, so the first takeover waited forever for a write that the log refused.
- That a reader on the writer's machine needs no replica while the writer holds its lock. A paused writer holds it too.

Two runs of `failover/state_faults_lose_no_verdict.py`, with a debug build on 3 cores at load averages of 104 and 144, had two small databases. The successor had confirmed
a later commit 8.0 and 7.7 s after a kill, and 11.5 and 11.4 s after a pause. All 570 requests got their expected verdict. Throughput was not measured.

## Several databases

| Where the logs are merged | Against |
|---|---|
| Nowhere: a state is a vector of positions | The search, the patches and the sessions' order all compare states |
| In the writer | One slow database makes it buffer the others without bound, and a checkpoint needs every position |
| In each reader, by timestamp and then by name | Every server reads every log. Only the first decodes and indexes the changes of the others |

A transaction of another server repeats the previous state's ID, and costs no statement. Databases on one server are applied one at a time, because a state is a
transaction ID of that server. So interleaved commits cost one round trip each there.

## Not done

One node follows every database; sharing them would need a cut that spans nodes. After a failover, a reader that was ahead of the durable log keeps the former
writer's timestamps for those transactions, so it can order two commits of different databases differently if they are within the clock error.

## The steps of a failover

| Step | What happens |
|---|---|
| 1 | The active node stops, or has sent no heartbeat for 6 s while a standby has. The standby gets the next epoch |
| 2 | It creates its own file of each change log, and seals the earlier one on a majority of the replicas. The former node can then make nothing durable, so it confirms nothing to production |
| 3 | It applies the rest of the sealed file up to the last checkpoint, and streams from that WAL position. Production releases the slot of a silent node within 10 s |
| 4 | A reader continues in the new file, and skips the transactions that it has already got from the old one |
| 5 | The former node, if it returns, deletes its follower and becomes a standby |
