# Fault test

## Problem

Each crate tests its own failure handling with its own types, on one clock and one disk. Nothing checked
the promises from the outside, with all roles failing at once. This test was written from the list of
promises and the public commands, by an author who wrote none of the product.

## What is promised, and what is checked

| Promise | Source | Checked against |
|---|---|---|
| Mirroring never fails or blocks a user | P1 | Every client's journal. A control user bypasses the gateways and shows when the machine is slow. |
| It adds at most 1 ms at p99 | P1 | Not here. The machine's noise was 100 times that. |
| No shadow call or write reaches production | P2 | The provider's journal, the service's journal and production's rows. Workers have a route to all of them. |
| A saved capture survives | P3 | Exports of closed ranges during the faults, the final export, every verdict's request, and `saved` in each ledger sample |
| Captures replay in session order | P3 | The export's order, and what the shadows read |
| Nothing stored is unmasked | P3 | Four planted values in bodies, a header, a query, the provider's answer and a snapshot row |
| A session reads its own writes, once each, after a failover too | P4 | What the shadows read |
| Totals are exact after a crash of the agent or the gateway | P5, `docs/log.md` | The clients' count for each gateway. `edge-1` is never killed, so it must be equal. |
| `gateway_lost` is an upper bound, and a late report replaces it | `docs/log.md` | `copied` is at least the answered requests. A gateway that was only fenced ends with none. |
| A worker that wakes up commits nothing | `docs/replay.md` | No request has two verdicts, and `compared` equals their number. |
| A failed database restarts its partition | `docs/replay.md` | P4, after a full disk and after killing PostgreSQL |
| A wall clock step reorders nothing | `docs/log.md` | The order rules |
| Our failures are not blamed on the candidate | `docs/replay.md` | Each verdict, against the regression that the candidate has at that step |
| Appends resume in 2 s, slots move in 15 s, a dead log node costs no copy | Targets | Reported |

## Method

- **Getting the candidate's record out.** The sandbox has no way out, and the service's log is scrubbed
  and rotated. Trusting `match` would let a broken comparison hide a broken overlay. So at three of twelve
  steps the candidate repeats what it read in a field that production lacks, and the verdict has to carry
  it as a difference. The row is cumulative, so each of these covers the earlier steps.
- **A service of its own**, not the example checkout. A missing cart item shows up only in some totals. A
  row of letters distinguishes a missing, a doubled and a reordered write.
- **A time namespace for each machine.** On one host the product's clock offset is exact, so no test on
  loopback can reorder a session. This is what found the first violation.
- **Concurrent schedules.** One fault at a time gives about 50 in six minutes and never overlaps two. The
  recovery times are measured first, with nothing else failing.
- A wrong guess: the ledger's saved calls would equal the exported calls. They differed by 5 of 8,040,
  because a call without a parent goes to every shard, only shard 0 counts it, and shard 0 was full.

## Violations found

| Promise | Evidence | Cause | Fix |
|---|---|---|---|
| P3, order | 7 of 6,692 requests in the first short run, and 16 of 1,112,035 in the first full run, were saved and replayed before their predecessor, 0.3 to 1.5 ms earlier | A restarted agent stamped its backlog with a first clock estimate that was up to 2 ms off | See [cluster time](cluster-time.md) |
| P4 | 596 reads in the first full run lacked a write, and about 750 verdicts blamed the candidate | On a worker's full disk, transactions failed but PostgreSQL stayed up, so replay went on | A disk error in the server's log restarts the partition. The first fix never fired, because `ERROR` lines were not logged: the next full run had 1,745. |
| None, but a wrong verdict | 2 of 83,929, and 22 of 921,256 | A call whose recording was missing got another customer's uncorrelated recording | Not offered where production propagates context |

Breaking the product also showed that a node stayed up, useless, after its Raft task had panicked. It now
aborts.

## Can the checker fail?

One build had these defects, each behind an environment variable. Each ran once, at the short size with
seed 1. With none enabled, the same build had no violation.

| Defect | Result |
|---|---|
| The tee waits while its ring is full | P1: 8 requests blocked for 10 s, one for each user |
| The worker also sends each intercepted call to the test's provider | P2: 438 |
| One field is not masked | P3: 6,186 captures, 2,304 verdicts and 6 files |
| An empty replica rejoins after hearing from one peer | P3: a closed range changed. P5: 24, among them a decrease of `compared`. |
| The leader counts a silent follower as an acknowledgement | P5: 37, as the ledger stopped balancing and a replica never recovered. **Not reported as P3**: an acknowledgement is not visible from outside, so a lost capture shows only as a gap in the ledger. |
| No session rebuild | P4: 198 missing writes |
| The rebuild runs twice | P4: 212 doubled writes |
| The agent discards 1 request in 1,000 without counting it | P5: 34 samples did not balance |

All eight failed the test. Not tried: a shadow write to production's database, and a tee that
undercounts `copied`. A missing `fsync` is caught only on [separate machines](#power-cuts).

## Every run of the unbroken product

All on one shared 32-core machine with a load average of 50 to 210. The first two used a release build
and the rest development builds.

| Build | Seed | Requests | Faults | Violations | Wrong verdicts |
|---|---|---|---|---|---|
| Before any fix | 1, short | 6,692 | 15 | P3 7, P4 14 | 0 |
| Before any fix | 2 | 103,810 | 107 | P3 2, P4 100 | 2 |
| Before any fix | 1 | 1,112,035 | 204 | P3 80, P4 610 | 781 |
| Before any fix | 1, short | 5,845 | 16 | None | 0 |
| First disk fix | 1, short, on 2 cores | 6,609 | 16 | None | 0 |
| Clock fix | 3 | 371,503 | 100 | P4 2,178 | 2,699 |
| Clock fix, first disk fix | 4 | 338,875 | 209 | P4 349 | 28 |
| Clock fix, first disk fix | 1 | 1,017,986 | 203 | P4 1,745 | 642 |
| All fixes | 3 | 393,768 | 100 | None | 331 |
| All fixes, worker's clock not stepped | 3 | 371,265 | 100 | None | 0 |
| All fixes | 1 | 1,017,842 | 210 | None | 1 |
| All fixes | 2 | 1,048,640 | 209 | None | 919, not examined |

A reordered request also counts under P4, because its session then reads a write too early or too late.

The 331 wrong verdicts were rows attributed to the session's next request. They looked like a product bug
under load, but began at a step of a worker's clock. libfaketime moved the worker an hour back and not its
sandboxed PostgreSQL, whose commit times the worker converts. Without that one step, the same seed had
none. Calling it an artifact of the test was half wrong: see [wall-clock steps](wall-clock-steps.md).

## Runs that assert the verdicts

From here a wrong verdict fails the run. From the third row, any controller can lose its disk, and a
worker can get an old one. The release builds had no LTO.

| Build | Seed | Load average | Requests | Faults | Violations | Wrong verdicts |
|---|---|---|---|---|---|---|
| f88f6a6, before the clock fix | 3 | 90 to 140 | 252,121 | 150 | None | 366 |
| 32de117 | 1, short | About 80 | 6,469 | 16 | None | 0 |
| 22f705c | 3 | 50 to 250 | 253,604 | 135 | None | 0 |
| 7b41999 | 2 | 95 to 220 | 1,012,407 | 190 | None | 0 |
| 865f92b | 1 | 70 to 140 | 1,038,057 | 178 | None | 0 |
| 7542cb9 and a [slower controller loop](node-count.md), release | 1 | 130 to 580 | 1,009,279 | 309 | **P1 13** | 0 |
| 4aafe68, release | 1 | 105 to 220 | 1,028,795 | 267 | **P3 781, P4 596** | 0 |
| 803cf00, release with LTO | 1 | Not recorded; 28 at the start | 1,047,539 | 203 | None | 0 |

The 13 requests were answered correctly, after 3.5 to 7.1 s. All fell in the five minutes in which a
600-process benchmark overloaded the machine, with 21% steal time just after. The gateway has one thread, and it
finished 295 to 936 other requests during each of them, so that thread was not blocked. Twelve were writes, and
ten requests that bypassed the gateways also took over 3 s in that run. So the starved Python service and its four
database connections are the likely cause. That is an inference, and the checker's limits were not changed.

At 4aafe68, 255 requests were saved after their successor, and every other violation is in their sessions.
They form two bursts, each after a reboot of
all log hosts, which starts a new timeline. Comparing the timestamps with the clients' clock for the first
burst shows two agents 6.7 and 9.0 ms from their final offset, and so 2.3 ms apart, for five seconds. Their first
estimates came from slow round trips on the busy machine, and were used because the bound was under
`max_clock_error`. Two log nodes were then killed, so nothing refined them. Earlier runs had the same reboots
and no reversal. A round on a new timeline had the usual limit of 24 samples, although it has no older offset
to fall back on. It now continues until the bound is near its value on the previous timeline, for up to 10 s, and
captures are dropped as `clock_unsynced` meanwhile. That rule has a unit test. The run at 803cf00 passed, but on a far
less loaded machine, so it does not show that the fix is enough. An agent's very first estimate still has only 400 ms.
Not built: continuing the old timeline from the agents' clocks, which would also save the copies that such a reboot drops.

A session that lost a copy before it was saved used to be inconclusive as `control_differs`. At 865f92b all
132,852 such verdicts said `session_gap`, and each of those sessions did lack an earlier write.

At 66dfeed, after the changes to clocks, leases and shedding, the full size passed at a load average of 25 to 95:
1,030,130 requests, 199 faults, no violation and no wrong verdict. 117,001 verdicts were `session_gap`, and 618 `ambiguous_call`.

## Power cuts

The first power cuts ran on the replication benchmark alone, which has no agent, ledger or export. So the
workload and the checker were split from the simulated machines and run on 13 VMs (31 cores), with a
development build, the default closing lag and rings, and 2,000 requests/s. A cut kills the processes and
discards unsynced writes. The restart also cleared `/dev/shm`, as a reboot does.

| Faults | Requests | Result |
|---|---|---|
| Cuts of one log node (twice), two (twice) and all three (three times; once staggered, with one disk erased), of all controllers and of a worker. Log nodes' packets had 3 to 5 ms of delay and 0.5% loss, later 10 to 15 ms and 2%. Eight clock steps, from 20 ms to a day, on every role. | 538,956 | 502,339 saved, exported in order and compared. No violation and no wrong verdict. The other 36,617 were counted as `clock_unsynced`. |
| One cut of all log nodes, whose `fsync` did nothing (libeatmydata) | 88,958 | `saved` fell from 38,048 to 0. P3: 9, P5: 40. |

The second run shows that the cuts do discard data and that the checker sees it. It first crashed the
checker, which assumed that every ledger has the run; that is now a violation.

`clock_unsynced` was the only drop reason. It is what a reboot of all
log hosts costs: the copies that the agents queued meanwhile carry the old timeline.

## Lanes

The test had no snapshot node, so no run of it had a lane. `--snapshot-method follow` adds one. The first rule accepted a read
that was either the saved writes or production's history, and passed, but showed little: a lane's rows are production's, so a
lane that discards every shadow write passes too, and a verdict does not say which stage gave it. The report's count of lane
verdicts is no tight bound either (3,429, against 1,822 reads that needed it). So the candidate now writes one column
differently and discloses it, together with whether the row's serial ID is production's. Seven corruptions of the recorded
reads, among them a lost differing write, a lane without a dropped write and a sandbox's own row with one, were each reported.

Short size, seed 1, one run each, at a load average of about 50 on 32 cores, with a build from before the split of shards and so without that fault:

| Method | Dropped copies | Without a verdict | For each dropped copy |
|---|---|---|---|
| `copy` | 1,842 | 1,766 `session_gap` | 0.96 |
| `follow` | 1,777 | 559 `session_gap` | 0.31 |

Neither had a violation or a wrong verdict. All 559 were captured after the kill of the snapshot node, which ends the change log, and
before the next generation, 18 s later. The copies that were dropped before the kill cost no further verdict.

Full size, on one 8-core VM each:

| Method | Requests | Faults | Wrong verdicts | Violations | `budget` |
|---|---|---|---|---|---|
| `copy` | 1,011,153 | 492 | 0 | 0 | 2.48 for each dropped copy |
| `follow`, first run | | | 0 | 785, of P4 | 86% of the verdicts |
| `follow`, `b7439f5` | 1,007,367 | 553 | 0 | 28, of P4 | 88% of the verdicts |

The 785 came from patches that a moved partition lacked, a write doubled by a generation that was cut during a session's first request, and
verdicts that showed another attempt's state. The 28 are open. In the two requests that were read, a write's response and the next request
were 23 and 42 µs apart, so the write's commit was inside the clocks' error. No attempt reproduced production, once because a call was
not recorded, and the inconclusive verdict showed the state before the write. A session's order could exclude that state where the write was saved.
