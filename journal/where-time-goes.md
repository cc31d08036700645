# Where the time goes, on one machine

## Method

`make bench-replay` ran on an idle 32-vCPU AMD EPYC virtual machine, with release builds (thin LTO) and default settings. Each build ran three times, alternating, and cells list the runs in order.
*Before* is 19d0f66c. *After* is 04c2bcff for `delivery`, and a build of this release shortly before that commit for the other two.

| Workload | Traffic | Requests | Timeout |
|---|---|---|---|
| `checkout` | 20 s at 3,000/s | 58,834 | 60 s |
| `orders` | 20 s at 2,000/s | 39,546 | 60 s |
| `delivery` | 30 s at 200/s | 5,896 to 6,205 | 110 s |

**The limit** is one execution on each side: twice production's CPU time for the traffic, over 32 cores. Production took about 41 s for `checkout`, 27 to 32 s for `orders`, and 16 to 22 s for `delivery`.
The limit omits the sandboxes' start: the first verdict came after 2 s, and 6 s for `delivery`. Verdicts were counted every 10 s, so the times of 50% and 90% are intervals.
*Busy* is the shadow's CPU time over 32 cores for the whole replay. Its share until 90%, each partition's end, and the time on disk were **not measured**.

## The table

Times are seconds from `run start`.

| Workload | Limit | 50% committed | 90% | All, or the share at the timeout | Correct verdicts/s | CPU ratio | Busy | On what |
|---|---|---|---|---|---|---|---|---|
| `checkout`, before | 2.6 | 10 to 20 | 30 to 40; 30 to 40; 20 to 30 | 51; 50; 44 | 1,149; 1,188; 1,327 | 11.6; 10.8; 11.5 | 29%; 28%; not recorded | Worker 38%, PostgreSQL 36%, services 16% |
| `checkout`, after | 2.6 | 40 to 50; 30 to 37; 10 to 20 | Never; 30 to 37; 20 to 30 | **58%**; 37; 31 | **573**; 1,609; 1,915 | 18.4; 11.4; 8.8 | 23%; 40%; 37%, inferred from the ratio | Not recorded |
| `orders`, before | 1.7 to 2.0 | Never; about 60; 50 to 60 | Never | 44%; 50%; 53% | 289; 326; not scored | 38; 40; not scored | 28%; 28%; not recorded | PostgreSQL 53%, worker 31%, services 8% |
| `orders`, after | The same | 20 to 30 | 30 to 40 | 40 to 50 | **Not scored**; 790 to 990 committed | Not recorded | Not recorded | Not recorded |
| `delivery`, before | 1.0 to 1.2 | Never | Never | 3%; 6%; 6% | 1.6; 3.3; 3.0 | 853; 524; 562 | 12%; 16%; 17% | Services 48%, PostgreSQL 22%, worker 16%, tracers 10% |
| `delivery`, after | 1.2 to 1.3 | Never | Never | 22%; 20%; 21% | 12.3; 10.9; 11.8 | 141; 152; 146 | 18%; 18%; 16% | Services 48%, PostgreSQL 22%, worker 17%, tracers 8% |

No scored run of this release had a false verdict. One run of `orders` before had 2 false mismatches, on `queue_position`. The log, controller and snapshot node took 115 to 139 CPU seconds for `delivery` before, and 24 to 27 after.

**Four runs of `orders` were not scored**, and they also lost the CPU times by kind of their `checkout`. The scorer stopped at a verdict on the unknown request `u39341223506471d1`, with both builds.
The generator's IDs start with `r`, and this one has 14 digits that pass the Luhn check. The inferred cause is that masking takes one ID of seed 1 for a card number. No other seed was tried. The generator's IDs now have a letter in the middle.

## Work and waits, after

19d0f66c has no such counters. Wall seconds are summed over concurrent work. Waits are summed over requests, and overlap.

| `checkout`: count, and wall seconds | Run 1, which stalled | Run 2 | Run 3 |
|---|---|---|---|
| First executions | 57,757 in 186 | 58,834 in 173 | 58,834 in 162 |
| Sessions repeated for the cost gate | 9,577 in 51 | 4,872 in 26 | Under 14 s |
| Starts for rounds | 50 in 41 | 52 in 36 | 60 in 46 |
| Race trials | 2,546 in 36 | 2,526 in 36 | 2,558 in 35 |
| `deferred_rows/wait_held_verdict` | 1,397,906 in 349,069 | 399,397 in 97,345 | 186,773 in 45,118 |
| `first/wait_turn` | 57,757 in 57,022 | 58,834 in 55,953 | 58,834 in 46,222 |

| `delivery`, range of three runs | Count | Timer steps | Wall seconds |
|---|---|---|---|
| First executions | 2,532 to 2,904 | 19,796 to 21,581 | 87 to 103 |
| Race trials | 2,016 to 2,456 | 21,074 to 23,163 | 75 to 94 |
| Rounds | 1,009 to 1,239 | 15,506 to 18,303 | 70 to 91 |
| Restarts within those rounds | 84 to 100 | | 34 to 45 |
| Sessions repeated for their history | 441 to 829 | 4,817 to 8,768 | 28 to 42 |
| Observations of jobs | 129 to 144 | 8,438 to 8,783 | 26 to 31 |
| All executions | 6,190 to 6,802 | 107,660 to 117,886, with trials | |
| `deferred_rows/wait_earlier_request` | 2,390 to 3,182 | | 25,425 to 35,220 |
| `first/wait_turn` | 2,532 to 2,904 | | 20,995 to 30,175 |
| `session_inputs/lead/wait_other_partition` | 120,161 to 253,134 | | 6,337 to 13,279 |
| `restoration/wait_other_partition` | 115,708 to 123,056 | | 6,116 to 6,470 |
| `session_inputs/wait_earlier_request` | 385 to 476 | | 3,098 to 5,366 |
| `late_rows/wait_earlier_request` | 269 to 393 | | 2,591 to 5,250 |

## Why the last were last, and what stands in the way

- **`checkout` waits for others.** The stalled run had executed 98% of its requests, and committed nothing in its last 10 s ([HELD-1](open-bugs.md)). The slower a run, the more it waited in `wait_held_verdict`, and the more it
  repeated sessions for the cost gate. That those repetitions delay the other partitions' verdicts is inferred. Before, the last 10% took over 10 s, for a cause that was not measured.
  A verdict takes 6 to 8 ms of CPU time in the finished runs (inferred from the ratio), so 32 busy cores would end at 4,000 to 5,200/s.
- **`orders`** had committed 95% or more after 40 s, at a steady 1,100 to 1,250/s from second 10 on. Its work and waits were not recorded.
- **`delivery` leaves over 80% of the cores idle.** By the timeout, 41 to 47% of the requests had a first execution, and half of those a verdict. Requests mostly wait for their turn and for earlier requests.
  For each first execution there are 2.4 executions, 0.8 trials, about 41 timer steps and 220 to 240 ms of CPU time, where production takes 3.3 ms. So 32 busy cores would end near 140/s.
  Part of that work is done once for a run, so a longer run may cost less. That was not measured.

## An earlier benchmark, which showed no gain

It had the same hardware, release builds without LTO, 20 s of `delivery` (about 4,070 requests), `--partitions 6` and a timeout of 50 s.

| Build | Committed verdicts | CPU ratio | First executions | Timer steps |
|---|---|---|---|---|
| 01ea7b2f: 19d0f66c with the counters | 72; 58; 139 | 2,270; 2,001; 1,089 | 514; 337; 531 | 60,817 in the first run |
| 1efbf79c: ordered timers, deferral, shared facts, notices and omitted rows | 65; 104; 77 | 3,208; 1,258; 2,210 | 1,042; 975; 1,241 | 69,528 to 75,857 |

First executions doubled, and committed verdicts did not. Quiet windows, a fix of the heartbeat and short observations of jobs came later. What each of them gains by itself was not measured here.
The first run of 01ea7b2f used 499 of 1,600 core-seconds, half of them in the services, for 1,417 executions, 100 starts and 92 restarts. Its largest waits were for a turn (5,123 s), another partition (1,734 s) and an earlier request (1,095 s).

[Learning once](learning-once.md), [waits](waits.md), [timer steps](timer-steps.md) and [execution cost](execution-cost.md) have the single changes, and [the fleet's table](where-time-goes-fleet.md) has many machines.
