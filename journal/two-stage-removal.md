# Removing the two-stage engine

The [branch engine](branch-engine.md) replaced the [two-stage replay](two-stage-replay.md). **273ea87c is the last commit that has the old engine**, behind
`replay.engine = "two_stage"`. Source paths that older journal entries name, such as `exclusive/lane.rs` and `screening.rs`, are those of that commit.

## Decisions

- **`calibrate` runs on the snapshot's rows, without the change log.** An experiment unmasks columns with SQL. With the change log, each later update would put the masked
  value back. The SQL runs once on a copy, which is frozen as the image that the state server starts from.
- **`replay.max_lanes` and `replay.reorder_window` are accepted and ignored.** Refusing them would gain a user nothing, and stored runs need the fields anyway.
- **Old reasons and stages stay in the stored types**, and a stored `budget` verdict still fails its run's gate.

## What the deletion showed

The tests of `crates/diff` screened each request first, and gave the rounds the old engine's limits. So they did not test the decisions that the branch engine makes.
With rounds alone, 10 of 221 failed. Five had expectations of the screening, and one was a mistake in its port. The other four were defects of the branch engine:

| Test | Finding |
|---|---|
| `failures_are_blamed_only_on_a_candidate_that_fails_alone` | A request that production did not answer was `state`, not `production_failed`. This is fixed. |
| `a_choice_that_is_fixed_only_for_later_requests_is_found` | Only the screening counted a streak of equal choices. |
| `a_random_choice_of_a_value_matches` | A choice of five words matched in 1,993 of 2,000 requests, and a rare word in 1,934, with 8 `not_reproduced`. |
| `a_constant_that_equals_a_short_key_by_chance_matches` | The correct candidate was `not_reproduced`. |

## The last figures of the two-stage engine

`make baseline ARGUMENTS='--rate 300 --peak-rate 10000 --duration 8s'` runs the checkout example with PostgreSQL and a control.
A tenth of its 79,325 requests mismatch. These are three alternating runs of each commit on a 32-core AMD EPYC VM of their own,
as median and range. Every run gave the same number of each verdict, and dropped nothing.

| | A build shortly before ae52d3d | 2303358, which executed no request again |
|---|---|---|
| Compared per second (target: 10,000) | **615** (571 to 625) | 4,172 (2,411 to 4,314) |
| CPU of the worker process per request, in an earlier round of 2,400 requests | 8.9 ms (6.3 to 12.4) | 0.73 ms (0.71 to 1.02) |

That engine executes every mismatch again alone. A run this short also pays for measuring each field,
and for verifying each route's first matches. The second run of both commits lost CPU time to its host.

**Later commits have no figure, and may be slower.** `make baseline ARGUMENTS='--rate 300 --peak-rate 5000 --duration 2s --repeats 1'` offers about
10,000 requests in its throughput phase. On a 32-core machine of its own, every run was still in that phase at its timeout: after
109, 113 and 116 s at cdb39f64, and after 111, 119 and 126 s at 1932c43. Those times include startup, the earlier phases and shutdown.

`cargo bench -p shadowtee --bench replay -- --session-count 10000 --request-rate 5000` replays 50,000 exchanges of
1.7 KB against a service without a database. One request in five makes a call. The candidate gets 1% of the responses
wrong, or none with `--correct-candidate`. The CPU time is that of the worker and its interceptors. Median and range of
three runs of de146bc, each at the same time as one of 2303358, which executed no request again. The machine was a
shared 32-vCPU AMD EPYC VM at a load average of 9 to 24:

| Run | Compared per core-second | 2303358 | Worker, µs | Interceptors, µs | Worker's peak memory |
|---|---|---|---|---|---|
| No mismatch | 5,393 (5,359 to 5,446) | 6,868 (6,684 to 6,896) | 145 | 41 | 199 MiB |
| 1% mismatches | 1,952 (1,901 to 2,140) | 6,720 (6,640 to 6,729) | 426 | 93 | 200 MiB |

**The target of 15,000 is missed.** Without a database, that engine repeats the whole session of every
mismatch, and the busiest session has 5.6% of the requests. The
interceptors' time is sampled every 250 ms, which undercounts short-lived ones. Comparing rows is not in these
figures. Other traffic, on builds that executed no request again:

| Traffic | Options | Compared per core-second | Conditions |
|---|---|---|---|
| Responses of 16 KB | `--item-count 250` | 2,227 to 3,205 | Three runs, loaded machine, no LTO |
| Responses of 1 MB, and 260 KB in requests, calls and answers | `--item-count 16000 --request-item-count 4000` | 86 to 105 | The same |
| Responses of about 120 B | `--item-count 0` | 6,184 | One run of an earlier build on a third VM |
| One session, of which 50,000 requests took 29 s | `--customer-count 1` | 2,855 | The same |

With 8 MiB in each request, response, call and answer (`--item-count 120000 --request-item-count 120000`) and eight concurrent
sessions, the worker's peak memory was 519 MiB.

With `-- --memory --session-count 5000000`, on a loaded machine, 5,000,000 sessions were live, each with one
identifier mapping. The worker held 3,657 MiB, or 766 bytes per session with its buffers (target: 1 GiB plus 1 KiB per
session). The one log node held 39 MiB (target: 2 GiB).

A paused worker's partition of the demo was replaying on another worker, with both databases, after
7.4 to 7.8 s (three runs, loaded machine).

`make soak` runs seven compressed days. Each day has two peaks, a new generation and a killed node, and
one has a threefold burst. Each day, 1% of the restaurants change a price and the customers grow by 1%.
One run of 44 minutes, with a release build of 66dfeed, whose worker followed only the changed tables, on 6 cores of a machine that also ran builds and tests:

| Measure | Result | Target |
|---|---|---|
| Correct verdicts, of 829,535 requests | 100% | 99%; goal 99.9% |
| False mismatches, missed regressions and drops | 0 | |
| Generations used | 8 | 7 |
| Memory at the end over memory after day 1 | log 1.33, others at most 1.11 | 1.5 |
| Descriptors and disk at the end over day 4 | 1.17 and 1.00 | 1.5 |

The ledger reconciled. The largest log node's memory moved between 31 and 55 MiB from day to day, so its ratio
depends on the last sample, and can exceed the limit. A short run (`ARGUMENTS="--day-seconds 70 --peak-rate 400"`)
had 100% correct verdicts with that follower, and 99.36% with generations alone (`--method copy`).


**The other accuracy figures are those of the two-stage engine.** Each row is the [accuracy test](../docs/accuracy-test.md) on its own 8-core VM, which also ran production and the clients, with a
release build. `delivery` had `--seconds 75 --rate 80`, `checkout` had `--seconds 30`, and `pantry` had
`--seconds 40 --rate 20`. `kiosk` had `--seconds 15 --rate 50` and the development build. The VMs' processors differ by up to a factor of two.

| Service and run | Commit | Requests | Correct | False mismatches | False matches | Lowest route | Lowest recall |
|---|---|---|---|---|---|---|---|
| Target | | | 99.9% | 0 | | 99% | 99% |
| `delivery`, unchanged, live and later | Dev A | 6,080 and 5,897 | 100% | 0 | | 100% | |
| `delivery`, live, 21 regressions, two seeds | Dev B | 5,734 and 6,297 | 100% | 0 | 0 | 100% | 100% |
| `delivery`, later, 21 regressions | Dev B | 6,050 | 100% | 0 | 0 | 100% | 100% |
| `checkout`, all four runs | Dev A | 14,290 | 100% | 0 | 0 | 100% | 100% |
| `pantry`, unchanged, live and later | Dev B | 2,764 | 100% | 0 | | 100% | |
| `pantry`, live, 21 regressions | Dev B | 2,764 | **95.08%** | 0 | 0 | **77.5%** | **0%** |
| `pantry`, later, 21 regressions | Dev B | 2,764 | 100% | 0 | 0 | 100% | 100% of 19 |
| `kiosk`, unchanged, live and later | Dev C | 815 | 100% | 0 | | 100% | |
| `kiosk`, 10 regressions, live and later | Dev C | 815 | **99.88%** | 0 | 0 | 99.6% | **98.1%** |

`pantry`'s hashed session tokens made that engine repeat whole sessions, which is slow: its later run with regressions took 12 minutes. The live one
fell behind, and had 134 `budget` verdicts. Two live runs of slightly earlier commits had 1 and 6. Two of its regressions
do not occur at this size. `kiosk`'s one miss in each run is a Redis write that is inconclusive as `state`.

Each run had its VM's workers to itself. Two live runs of `delivery` at once on one VM had 329 `budget` verdicts in 12,684.

With most of the fixes in the changelog, two later runs of `delivery --seconds 30` were measured once, with the development profile
on a loaded 32-core machine. Against itself, all 5,899 verdicts were correct. With regressions, 99.98% were, with no false match or
mismatch, and a recall of 100% for each regression.

Against itself, `delivery` had **no mismatch in 1,002,172 requests**, in 35 independent live runs at 40 requests/s, with the
development profile of Dev A. Of its verdicts, 35 were inconclusive: 28 as `state`, 5 as `budget` and 2 as `nondeterministic`.

Vendure 3.7.2 behind Envoy, with its cookie key and a follower, passed the gate against itself, live and later (a development build shortly before ae52d3d). Of 1,927 requests,
one was inconclusive in the live run, and all others matched.


`make fault-test` with the two-stage engine, in release builds shortly before ae52d3d, each method once on its own 8-core VM. The recovery times are from three kills each,
with no other fault, in the second of those runs.

| Measure | `--snapshot-method copy` | `follow` | Target |
|---|---|---|---|
| Requests and faults | 1,011,153 and 492 | 1,007,367 and 553 | |
| Wrong verdicts | 0 | 0 | 0 |
| Violations | 0 | **28**, of P4 | 0 |
| Requests without a verdict for each dropped copy | **2.54**, of which `session_gap` 0.055 | **6.50**, of which `session_gap` 0.002 | 0.1 |
| Appends resume after a shard's leader is killed (an upper bound, from polling the ledger) | | 1.05 to 1.22 s | 2 s |
| Copies dropped meanwhile, on the two gateways with the default ring | | 0 | 0 |
| A killed worker's slots are replaying | | 8.0 to 8.1 s | 15 s |

Nearly all requests without a verdict are `budget`, which with the follower is 88% of those compared: a quarter of this workload mismatches, and
eight cores cannot execute that many requests again. The violations are reads, on two sides each, that lacked a write of the session or had a dropped one.
The two requests that were examined are inconclusive. Each began under 0.1 ms after the response to a write, and was executed on the state before that write.

On ecef950b, one run with the follower at a load average of up to 280 on 32 cores had 1,025,904 requests, 307 faults and no wrong verdict. **It failed**:
760,206 requests were still pending at its timeout, and 4 reads lacked a write that was over budget, which is fixed.

At load averages of 200 to 500 the test has failed, and a failover took 17 s. `journal/fault-test.md` lists every run.


One run of each, with about 30,000 requests, [on 13 virtual machines](../docs/promise-check.md#on-separate-machines) and the two-stage engine shortly before ae52d3d, passed every check:

| Options | Correct verdicts, of the requests sent | Requests without a verdict for each dropped copy |
|---|---|---|
| None | 92.7% | 3.09 |
| `--snapshot-method follow` | 95.3% | 1.47 |
| `long_outages.json` | 57.2% | 0.39 |
| `long_sandbox_pauses.json` | 100% | No copy was dropped |
| `gateway_without_agent.json` | 91.0% | 1.84 |
| `executors_follower_and_primary.json`, with the follower | 96.8% | 2.34, of which 2.05 had failed in production |

**These miss the target.** A dropped copy spoils its session whenever there is no change log, as after a fault of the snapshot node.
With the follower, and without faults of that node or of workers, the figure was 0.03.

**On one machine, most options failed** with such builds: requests took over 1 s, which is a [known issue](../docs/known-issues.md), or `run stop --wait` timed out, which is fixed. That
happened on 8 cores, where `lost_generation.json` passed, and to two runs at once on 32 cores.

On cdb39f64, with the two-stage engine, `executors_follower_and_primary.json` **failed** on 32 cores at a load average of about 120. Its live run had correct verdicts for 96.3% of 29,486 requests, and no wrong one.
A later replay exceeded its 180 s, and 82 reads lacked a session's own value, which is [fixed in part](../docs/known-issues.md).
