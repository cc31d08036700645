# Bounding a worker's memory in bytes

## Problem

`buffer_bytes` counted production's captures. What the sides produce had only limits in numbers: 256 started requests, 32 versions of each Redis key, 1,024 samples for race checks, 9 pairs, and one patch for each session.
A regression or an ordinary queue then exhausted a worker (LOAD-13, LOAD-4, LIMIT-7).

## What each kind does at its limit

| Memory | Limit for each partition | Beyond it | Why that changes no answer |
|---|---|---|---|
| Results of undecided requests | Half of the buffer, and at least 64 MiB | Later requests wait before their first execution | It only waits |
| Sessions' rows | The buffer, and at least 128 MiB | Idle sessions release them | They are restored from the log, as after a failover |
| Replaced Redis versions | 96 MiB for each side and size class | The oldest is released | A read that lacks a difference is `state` |
| Spare pairs | A share of half the machine's memory | Fewer pairs, with more restarts | New processes are new either way |

## Options

| Option | Result |
|---|---|
| Correct the scheduler's estimate after an execution | Not built. All 256 requests start before the first has a result, so the wait must be at the serving pair's turn. |
| Let every execution wait | Not built. A later request can hold the lock of a route's first search, which an earlier one needs. A request waits only before its first execution, and only for earlier ones. It reserves four times a result for its rounds. |
| One pool for all kinds and partitions | Not built. The kinds are released in different ways, so a Redis queue would make requests wait without freeing anything. The limits add up instead. |
| Lists that share their elements between versions | Not built. It helps lists alone, while queues also use streams and sorted sets, and each write would still read the whole key. |
| One queue of replaced versions | Not built. A long list's copies would displace every small key's versions, so there are two size classes. |
| Give a session `state` above the total | Not built, since the log already has what restores it. A session without a change log is not released: it would have to repeat its requests. |

I guessed that the executions and the log's versions held all of LOAD-4's memory. Bounding both gave 761 MiB, still growing. The race check's samples each kept the versions that
their requests had seen, and counting those gave 375 MiB. I found that by reading, and made no heap profile.

## Results

Each figure is the peak of the worker's anonymous memory in one run of the dev profile, on four shared cores. The machine has no cgroup controller, so the cap was the script's own: it stops a worker above 2 to 3 GiB.

| Script in `tests/cases/load` | Before | After | After, with ten times the requests |
|---|---|---|---|
| `large_candidate_responses_exhaust_memory.py` | Over 3 GiB, as reported | 247 MiB | 333 MiB, and 2,000 mismatches of 2,000 |
| `redis_queue_exhausts_worker_memory.py` | 1,131 MiB, as reported | 375 MiB | 572 MiB. 28,401 of 60,000 matched, and the run had fallen `max_lag` behind for the rest |
| `session_rows_exhaust_worker_memory.py`, with a buffer of 128 MiB | Over 1,540 MiB | 316 MiB | At most 520 MiB in the samples of each 5 s, until it was stopped after 6850 of 12,000 sessions |

## A worker that starts late in a generation

It applies the change log from its generation on, which took 25 s for 3 million rows. That is still so.

| Option | Why it was not built |
|---|---|
| Cut a generation after a number of rows | A session stays on its generation for up to `max_age`, 12 hours by default, so a failover would still load the older ones. Each generation is also kept for `retention_age`, so one every 100 minutes needs 14 times the disk. |
| Keep a state server's files across a restart | It does not help a failover to another machine, and the server runs without recovery. |
| Restore every session on the newest generation after a failover | The likeliest fix, together with generations that are deleted once a newer one exists. It needs the move between generations to be exact for Redis and for migrations first. |

A shorter `database.snapshot.interval` and `replay.max_age` bound that time today.
