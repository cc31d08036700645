# Durable generations and change logs

## Problem

Only the snapshot node had a past generation and its change log, and neither can be recomputed. When its disk and a worker were lost, 199 of 550
requests were `overlay_lost` (L2). The follower also confirmed each WAL position as soon as it had applied it.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | For | Against |
|---|---|---|
| Workers serve their fetched copies | Small | No copy is guaranteed, and workers store no change log |
| Require an object store | No replication code | The default has none. Each append is an object, and more hosts need its credentials |
| Records in a capture shard | Existing replication and tiering | A generation precedes the captures that need it, so a purge by time deletes it first. Terabytes would queue before captures |
| A Raft group of its own | Fencing and rejoin exist | It purges only a prefix, so `snapshot remove` could not erase one generation. Snapshots would still need a block store with repair |
| Append-only files on a majority of shard 0's voters | One writer needs no consensus. No existing format changes. Files are deleted one by one, and read at any offset | Its own repair loop and tombstones. All state is on three nodes |

Membership comes from shard 0, so `ready` and `shard rebalance` cover the files. Missing blocks count only until a member has first caught up,
because a replica that lacks entries gives up its leadership, and some write is always in flight. Compression is per frame and offsets are
uncompressed, so the local segment and its replicas have the same offsets, and a reader can switch between them at any record.

## What builds on it

- **Failover.** Sealing a file on a majority fences its writer, and the slot is never ahead of the durable log. Still missing: the WAL position in
  the log's records, a link from a sealed file and length to its successor, and rebuilding the follower from a generation and its log.
- **Several databases.** One file for each database and segment. Its name could also select the shard whose voters store it.
- **Blocks on demand.** The manifest gives each file's offset, and every block has checksums.

## Reloading at once

A divergence waited until the newest generation was `min_interval` old, and nothing reported it (ENDURANCE-2). The interval now counts from the last
reload, and `status` names the cause. A new partition still ends the log, since an overlay of the earlier generation lacks that partition.

Upload and fetch throughput, and their effect on shard 0's latency, have not been measured.
