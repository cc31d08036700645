# Tiering

**Problem.** A week at 400,000 requests/s took 210 TB: 280 bytes a capture, on three replicas. Each record is compressed
alone, has a 53-byte header and 32 bytes of index, and shares the log with ticks, reports and run summaries.

## Where objects live by default

| Option | Assessment |
|---|---|
| A directory on the leader | One copy. It breaks P3 as soon as the nodes are separate machines. |
| A directory that the operator says is shared | Nothing can check that it is, or how many copies it keeps. |
| Each replica compacts its own log | No coordination, but three times the CPU. Replicas cut spans at different timestamps, so an emptied one has nothing definite to copy. |
| **The leader builds the object, and every replica copies it before the purge** | Chosen. A replica that is down stops tiering, which costs only disk. A quorum would have been enough for P3, but the third replica would have purged entries that it had no object for. |

The list of objects is in the replicated state, with their checksums. So a purge and its replacement are one Raft entry,
and the store needs no consistency beyond read-after-write. An object is garbage if it is not listed and starts before
the log does. That can never become false, so any replica may delete it from a stale state.

## Ledgers without the store

A status request counts each run's captures in the index, and the controller asks four times a second. Counting in objects
would have stopped every run during an outage of the store.

| Option | Assessment |
|---|---|
| Keep each capture's timestamp and slot on every replica | About 4 bytes a capture, three times |
| Cache footers and boundary blocks on disk | A new leader or a moving cursor still misses |
| Leave an uncountable run out of the status | The controller would open it again, and the report would show zeros |
| **Move the count of what a partition has passed into the state** | Chosen. Only a run with pending tiered captures needs the store. It gets an estimate, and `status` says so. |

These were compared on paper.

A purge first needed an exact count, so one lost object that a run had not passed stopped the shard's retention for good. It
now estimates the pending captures of a damaged object. An estimate for the captures that the run *has* passed would
unbalance its ledger, so their count is derived from what it has compared and dropped.

## Size

One replica of the demo's log: 89,531 requests, 27,172 calls, and the verdicts of one run and a part of a second.

| | Bytes | Per capture |
|---|---|---|
| Raft log, without its index | 36,261,211 | 311 |
| Objects, zstd level 1 | 9,918,730 | 85 |
| Level 3 | 9,275,099 | 79 |
| **Level 6** | 8,428,340 | 72 |
| Level 9 | 8,139,390 | 70 |
| Level 15 | 7,801,550 | 67 |
| Level 9, blocks of 1 MiB instead of 4 | 8,522,629 | 73 |
| Level 9, blocks of 16 MiB | 7,862,860 | 67 |

The three nodes used 6.8 to 8.3 s of CPU up to level 6, 8.9 to 11.4 s at level 9 and 23.4 s at level 15, each including
40 s or more of idling on a loaded machine. Grouping payloads by route saved 9% on the demo and 16% on the `delivery`
service, measured on exported JSON in blocks of 5,000.

Both data sets have about 2,000 sessions, so a session recurs within a block. At 25,000 requests/s a block covers 0.15 s
and few do. Each request then also pays for its session ID twice, in its header and its verdict, and for its session
token: an estimated 50 bytes. Blocks by slot instead of time would recover a part of that, but an ordered read would
have to hold a whole object decoded. They were not built.

## What failed

- The first figure for `delivery` was 28 bytes. The measurement had stopped when one of two shards was tiered.
- The index deleted a span once its records were purged, together with the commits in entries that were still retained.
  At the edge of retention nobody had noticed. With tiering, those verdicts would have vanished from the middle of a run.
- The scrub went from old to new. Objects were added as fast as it verified them, so it never returned to the old ones.
- Retention by size counted the backlog of an outage, at four times its final size, against the objects in the store.
- Without keys, `object_store` asks the instance metadata service. Keys are therefore required.
