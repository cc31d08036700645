# The cost of one execution

## Problem

The example checkout took 8 to 19 times production's CPU time per verdict, where two sides need 2. This entry is about what one
execution and one start cost, and not about how many a request needs.

All figures are from `make bench-replay` with `checkout`, one partition and four cores, at a load average of 70 to 150 on 32 cores.
The same build's CPU time then varied by up to 25% between runs, so counts of system calls and shares of a profile decided.

## The limit

Production used 0.9 to 1.2 ms per request. A backend of the serving pair used 0.36 ms per execution, against 0.55 ms in production, and
the extension had 3% of PostgreSQL's samples. So a branch adds almost nothing to a query. Spare pairs and race trials had over half of
PostgreSQL's time. The largest item was the worker, with 3.4 to 5 ms per verdict, and a third of that was the idle check.

## Changes

| Change | System calls of the partition's thread per verdict | Of them `pread` |
|---|---|---|
| Before | 359 | 211 |
| The tracer counts started and ended threads, so the thread list is read only after such an event. The tracer and bubblewrap are read only then too. `wchan` alone proves the common waits. | 226 | 119 |
| No check in the first millisecond of a request, unless an answer waits in virtual time. A dormant thread's counters are read once, not twice. These two were not measured separately. | 189 | 97 |

The first row of changes lowered the worker's CPU time by 8% to 11% in three comparisons on one range. After both, the idle check
has about 15% of the worker's samples, down from 32%.

A thread that is created with `CLONE_UNTRACED` is not counted. It has no virtual timers either, and containment does not depend on the check.

**Health probes.** Each commit, up to ten a second in each partition, opened a connection to each state server. That proved that no
backend had been killed. Forking and ending those backends took about 15% of a core per partition. Each backend and the postmaster now keep their process ID in a
robust futex in the shared memory, which the kernel overwrites before it closes a killed process's sockets. A connection is opened only after that,
or if none has succeeded for a second, which is as long as an executor waits for a stalled server.

The same probe had a second caller, which showed only in a slow run: every request that had waited for its executor for half of `request_timeout`.
A backlog of 2,900 requests opened 500 connections in 30 s, which was over half of PostgreSQL's time. All callers now share their probes.
That change was not measured under an equal backlog.

**Sequences.** A reset stored the position of every sequence, with a linear search for each. The extension now computes a position at
the first draw, from one offset. This was found by reading, and its gain was not measured.

**The catalog around a migration.** With 2,000 further tables, the query took 1.7 to 2.2 s, twice, because three subqueries scanned a
materialized CTE for each row. `NOT MATERIALIZED` took 0.5 s with statistics, and 13.9 s without. Index lookups in the catalogs take 0.5 s either way.

**Memory checks.** Without a cgroup, each service's launcher reads `status` ten times a second. It now omits two helper processes and the
kernel's own entries of `/proc`. Together with the second row above, the helpers' time fell from about 1.0 to 0.6 ms per verdict, in separate runs.

## What did not help, or was not built

| Option | Result |
|---|---|
| The worker and all its descendants on one core, to avoid wake-ups across cores | No gain: the worker, services, interceptors and tracers took 6.0 and 7.5 ms, against 6.6 and 6.0. |
| Starting a helper without the command line's parser | Kept, but it saves 0.15 of a helper's 3 MiB, and not the expected megabyte. Most of the rest is the binary's relocated data. |
| A release build without LTO | The same distribution as the dev profile |
| A process's CPU clock in place of each thread's `schedstat` | Not built. Steal-time accounting can hide a short run, so the check would be inexact. |
| No stop at the exit of a timed wait | Not built. The real timeout would then stay, and fire early. Tracing costs about 4% of all CPU time. |
| Sharing unchanged TOAST values with the old row version | Not built. `heap_insert` copies them, and the report must still print both versions. |

## What remains

Starting a sandbox takes 0.1 to 0.2 s of CPU time. The largest parts are relocating this binary in nine processes, and bubblewrap's reading of
`mountinfo` and its `pivot_root`. A pair has twelve helper processes, with 34 MiB. In the worker, two thirds of the time is outside executions: about a
quarter compares rounds, each several times, and a tenth is the allocator.

The last run had a CPU ratio of 8.0, with 7,576 requests and the dev profile. In ms per verdict, the worker had 3.3, PostgreSQL 2.6,
the services 1.5, and the interceptors, tracers and other helpers 1.0. The target of 3 is missed.

## The replay benchmark before the later fixes

**The target of 10,000 verdicts/s at a CPU ratio of 3 is missed.** These are three alternating runs of each commit on 32 AMD EPYC cores, with
`--workloads checkout --rate 3000 --seconds 20 --partitions 16 --timeout 60`, which gives 58,834 requests. No verdict was false.

| | 92a3bce | b91d56d |
|---|---|---|
| Correct verdicts/s | 1,426; 1,425; 1,300 | 977; 973; 963 |
| CPU ratio | 12.7; 10.1; 11.9 | 20.3; 18.3; 20.3 |
| Requests with a correct verdict | All | 99.95%; 99.6%; 98.4%, at the timeout |
| CPU time for each verdict in the first run: worker, PostgreSQL, services, sandboxes | 3.1, 2.8, 1.2 and 1.0 ms | 4.7, 4.6, 1.9 and 1.9 ms |
| First verdict | 2.3 s | 2.3 s |

These are three runs of 66db8a1 on the same hardware, with default settings and rates. Each was stopped at its timeout, and none had a false verdict.

| Workload | Traffic and timeout | Correct verdicts/s | CPU ratio | Requests with a correct verdict by then |
|---|---|---|---|---|
| `checkout` | 40 s and 90 s | 1,320; 1,311; 1,312 | 11.8; 11.6; 12.6 | 98% to 99% |
| `orders` | 10 s and 40 s | 197; 212; 180 | 25; 21; 23 | 38% to 44% |
| `delivery` | 10 s and 40 s | 1.7; 1.5; 1.4 | 840; 1,160; 902 | 3% |

## The replay benchmark after the later fixes

These are three alternating runs of each commit's release build on a 32-vCPU AMD EPYC virtual machine that ran nothing else, with no warm-up and with
`--workloads checkout --rate 3000 --seconds 20 --partitions 16 --timeout 90`. In all six, the 58,834 verdicts were correct.

| | 6882c79c | e38bb232 |
|---|---|---|
| Correct verdicts/s | 1,206; 1,332; 1,303 | 1,193; **794**; 1,266 |
| CPU ratio | 12.1; 11.0; 10.9 | 12.0; **17.8**; 12.0 |
| The shadow's CPU time, s | 549; 490; 517 | 552; 739; 515 |
| Verdicts after 20 s | 28,694; 33,426; 30,662 | 28,422; 3,524; 33,213 |
| First verdict, s | 2.4; 2.5; 2.1 | 2.8; 2.4; 2.9 |
| Peak memory, MiB | 4,778; 4,387; 4,501 | 4,102; 4,591; 3,959 |
| Time that the vCPUs waited for the host, s | 4; 23; 3 | 63; 18; 24 |

**The median is 8% lower**, and just below the range of 6882c79c. The later commit's runs also waited longer for the host, so three runs cannot attribute that to the code.
That wait does not explain the slow run, which used 43% more CPU time than the next one, and stayed at 56,471 verdicts from second 50 to second 60.
Its logs were not kept, and its cause is unknown.

## Why `delivery` is slow

Six runs on 32 otherwise idle cores, alternating 6882c79c and be5a0755 (the stricter idle check), with `--workloads delivery --rate 200 --seconds 15 --timeout 80`:

| | 6882c79c | be5a0755 |
|---|---|---|
| Correct verdicts/s | 1.9; 1.0; 1.2 | 1.1; 1.8; 0.8 |
| CPU ratio | 490; 1,017; 829 | 881; 446; 1,705 |

I guessed that early requests starve, and that many later ones had been decided but not committed. That was wrong: only 120 to 220 of 3,000 requests had been decided. The run chose two
partitions, and they made 60 to 116 observations of jobs, although the service has two shapes of job. A trace of another run's first 10 requests had 875 of 962 timer steps in 24 exact
windows. Three processes poll an outbox every 0.2 s, so such a window has 26 to 81 steps, each with a transaction and an idle check on both sides. Every route needs two exact windows,
and every suspicion at least 16.

| Option | Why it was not built |
|---|---|
| Lengthen the steps while nothing happens | Each step finishes one link of a chain of timers, so a retry loop of many short sleeps would end after the window. That checks less. |
| Jump over the timers of known pollers, and visit only the others | The tracer knows a deadline's thread, but an event loop has one timer for everything. It would help threaded services such as this one, and is the next thing to try. |
| Share the routes' timings and the jobs' shapes between partitions and runs | It needs a stored format, as the noise profile does. Without it, further partitions repeat these costs. |

## `orders` and `delivery` after the later fixes

Three alternating runs on 32 cores, with default settings, 10 s of traffic and a timeout of 40 s. The ranges of `orders` do not overlap, so its loss of 9% looks real.
The candidates are the stricter idle check, the further confirmation rounds and the checks of shared rows. None was measured by itself.

| | 6882c79c | dad4f75e |
|---|---|---|
| `orders`: correct verdicts/s | 184; 178; 176 | 162; 171; 159 |
| `orders`: CPU ratio | 21.0; 21.8; 22.4 | 25.3; 22.8; 24.8 |
| `delivery`: correct verdicts/s | 1.3; 1.1; 1.5 | 0.9; 0.8; 1.7 |
| `delivery`: CPU ratio | 1,100; 1,171; 653 | 1,120; 1,236; 661 |

## Where the time goes at 19d0f66c, and the patch rows that nobody reads

`perf record -e cpu-clock -g` covered the whole benchmark, and each sample was attributed by its process's command line. Half of the time of `orders` had been unattributed, because only
the threads of an idle check had been counted, and the worker's own connection to each branch is not among them. Each column is one run on five cores with two workers, at a load average of 65 to 200 on
32 cores. That load about doubles every figure, and equal builds differed by 30%, so compare the shares and the counts. The runs are short, so starts and race trials weigh more than they would in a long one.

| CPU ms per verdict | `checkout`, 9,602 requests | `orders`, 4,709 requests | With omitted rows | And no needless repetition |
|---|---|---|---|---|
| Production, per request | 0.89 | 1.25 | 0.99 | 1.08 |
| Services | 1.2 | 3.2 | 3.5 | 3.0 |
| Their backends | 1.6 | 3.2 | 2.9 | 2.8 |
| The worker's backends: patches, commits, discarding | 0.8 | **6.6** | **1.9** | 1.7 |
| Appliers and the followers' threads | 0.4 | 0.6 | Under 0.5 | 0.5 |
| Partition threads | 2.4 | 9.2 | 8.8 | 8.1 |
| Launchers, mostly sampling memory | 0.4 | 1.5 | 1.1 | 1.2 |
| Interceptors and tracers | 0.5 | 2.0 | 2.5 | 2.2 |
| The rest: starts, WAL writers, health probes | 1.0 | 3.3 | 2.7 | 3.1 |
| All | 8.3 | 29.6 | 23.8 | 22.6 |
| Executions that were repeated on other sessions' rows | 0 | Not counted | 1,625 + 335 | **23 + 199** |

The candidate of `orders` adds a column, so each order is a shared row. A request gets the 32 newest rows for each word of its messages that equals a foreign key, such as its menu item, and by chance its quantity.
It reads one of them at most. Each was an `UPDATE` in the branch, with new index entries that later executions had to skip. A third of the requests were then executed again, because an earlier request had added another such row meanwhile.

An update of unindexed columns cannot change which rows a scan fetches. So the extension now records the fetched rows of the tables that have such updates. That proves afterwards whether omitting an update was harmless, and whether a newer one matters.
The last column has the same `state` misses as the first (7 against 6 of 4,709), and no false verdict.

| Option | Why it was not built |
|---|---|
| One statement for all updates of one shape | It saves the protocol and the executor's start, but about half of the samples were in the heap and the indexes. It would not avoid a repetition. |
| Select fewer rows, such as none for small numbers | It checks less, and nothing would show when. |
| Learn from a route's plans which indexes it uses | A scan of the primary key can filter by any column, and a small table has another plan than a large one. |
| Apply an update when its row is fetched | The new version would not be in the statement's snapshot. Changing the fetched tuple instead needs every path that locks or reports a row to do the same. |
| Omit rows from a route's first execution on | A wrong omission shows the serving process a wrong row, which it may cache. After 32 executions without such a read, that happens once at most for each route, table and server. |

### What stands in the way

- **The services and their backends alone have a ratio of 3.1 on `checkout` and 5.4 on `orders`** in these runs. Production answers many requests for each wake-up, with warm caches. An executor has one request in flight, so each of its processes is woken for every message.
- The partition threads of `checkout` have no large item. The idle check has 16%, the allocator 8%, race trials 6%, writes to sockets 5%, and the search for cleared booleans 4%.
- The launcher of each service takes 0.3% of a core on that loaded machine, even while the service is idle. Half of that is its ten wake-ups a second, so cheaper reads of `/proc` would gain 1 to 2% of a run.
- I guessed that the retained versions of hot rows would dominate at high rates. In a plain PostgreSQL with an old snapshot, a lookup took 3 µs without them, 41 µs with 1,500 and 86 µs with 3,000. For a service that is about one more round trip.
  The applier pays it for each update of the row, though, so its cost grows with the square of the row's rate (LOAD-6). It now [remembers where such a row is](hot-rows.md).
- A start of a pair costs about 0.3 s of our own CPU time on that machine, estimated from the samples of bubblewrap, `nft`, the helpers and the new backends in the run of `checkout`. The rest of the 1.4 s of `delivery` is presumably the service's.
- I found no lock that the partitions of a worker hold for long. They share the history's read lock, the comparator's profile, and one `ioctl` on the server's log pipe for each reset and each reading of commits. This was read, and not measured with many partitions.
