# Why this needs several machines

## Problem

One process that copies, stores and replays would be far simpler. Three things rule it out.

**The traffic is already spread out.** Requests pass 300 gateways, and one session hops between them. Replaying a
session in order needs a point where its captures from different hosts meet.

**The volume exceeds one machine.** A masked, compressed capture is about 552 bytes.

| | 400,000 requests/s | 1.2M requests/s |
|---|---|---|
| Into the log | 221 MB/s | 662 MB/s |
| Written, with three replicas | 662 MB/s | 2.0 GB/s |
| One week, one copy | 134 TB | |

The virtual disks that we measured append 176 to 260 MB/s through the page cache. Replay runs the candidate and a
control for every request, so it needs about twice the machines that production gives the service.

**Captures cannot be recomputed.** A week of traffic is the test input for every later fix of the candidate. A disk
fails and a machine reboots within a week often enough, so an acknowledged capture must be on two machines, and
appends must continue while one is down. That takes three.

## Options

| Option | Result |
|---|---|
| Each gateway spools to its own disk | No replication, but disk I/O on production hosts, a lost host loses its captures, and every reader merges 300 streams. Not built. |
| One large log server | Simple, and enough for a small service (`shadowtee up` runs everything on one machine). Its failure stops all capture, and its disk is the only copy. |
| Shards of three replicas | Chosen. Sessions hash to shards, so throughput grows with the shard count. See `log-choice.md`. |

Only the log and the controller's small state are replicated. Overlays, ID mappings and indexes can be recomputed from
the log, so a worker's failure costs time and nothing else.
