# Measuring what the tee adds to p99

## Problem

The Envoy module seemed to add up to 0.6 ms to p99 with the log paused, and 0.32 ms with the agent
killed. A tee that never waits cannot do that. Those runs were five rounds of 1.6 s on a shared machine,
and the whole matrix did not fit in any reasonable time.

## The harness

| Option | Result |
|---|---|
| One cluster, one case at a time | Cases inherit state: a killed agent holds back closing, so no worker can replay in the next case. |
| **A process, a network namespace, a cluster and 3 to 10 cores for each case** | Chosen. 189 cases of 5 s take 301 s on 32 cores. The controls differ by 0.015 and 0.022 ms in two runs. |

Cases are shuffled, and the added time is a difference of medians over rounds. Single rounds are far
worse: up to 20.8 ms with copying on, and 10.6 ms with it off. The headline is the largest of 14 such
differences, so noise raises it.

## The module's extra time

On an idle machine with 7 rounds, the module added 0.06 to 0.25 ms, and 0.23 when healthy. So the
time did not depend on the fault. The first guess was the tee's control thread, which wakes 20 times a
second on Envoy's cores. `perf sched` showed it running for 0.05 ms each time, and the workers' p99
run-queue delay at zero.

The same trace showed each worker idle for 5 ms at a time, while the other ran some 30 times in a row.
The load generator reused connections in the order of their responses. A busy worker answers its
connections late and together, which sorts the queue by worker. One worker at a time then got all 4,000
requests/s and was over 80% busy, where 20 µs more per request becomes 0.2 ms of queueing. The generator
now picks an idle connection at random, and Envoy balances its connections exactly.

| Added p99 in ms at 4,000/s | Response order, 7 rounds | Random, 5 rounds |
|---|---|---|
| Healthy | 0.23 | 0.07 |
| Agent on the same cores | 0.22 | 0.17 |
| Slow candidate | 0.25 | 0.07 |
| Agent paused | 0.20 | 0.08 |
| Agent killed | 0.18 | 0.13 |
| Log paused | 0.06 | 0.06 |
| Log cut off | 0.12 | 0.12 |
| Envoy's mirror, healthy | 0.22 | 0.78 |

The second column also has a cheaper agent and tee, so the generator's own share is not isolated.
The rows of `docs/performance.md` for the gateway at other loads, for saturation and for the gateway's
outage were taken with the old order, which cannot matter to a proxy with one thread.

The 10-minute run with the agent paused added 0.68 ms with the old order (0.96 to 1.64) and 0.62 ms
with the new one (0.73 to 1.34). Each was one run, with the p50 and CPU per request of the short rounds.
The suspects were a state that the tee reaches late, such as an exhausted lease, and the guest's memory
monitor paging out cold code. Three pairs side by side for 420 s on an idle machine, with a p99 for each second,
**did not reproduce it**:

| | p99 in ms | Median second | Worst second |
|---|---|---|---|
| Envoy alone | 0.80, 0.70, 0.71 | 0.74, 0.68, 0.69 | 3.9, 2.0, 1.7 |
| Module, agent paused | 0.75, 0.73, 0.73 | 0.72, 0.71, 0.71 | 7.2, 1.9, 1.7 |

No series had a step. All six were 0.2 to 0.5 ms higher in their first 30 s, with or without the module, so the machine
moves a p99 by about as much as the unexplained figure. One long run has no median to remove that. This is the likely
cause, and is not proven: the last 180 s of the earlier runs were not covered.

An earlier outage run, with one Envoy worker on an overloaded machine, left 12% of the requests
unanswered. With two workers on an idle machine, neither run nor its control left any.

## The module's CPU

The module adds 15 µs to Envoy's 225 at 4,000/s. In a profile with the agent killed, 3.6 µs were in the
module's own code. The guess was that Envoy's filter machinery took the rest. A C module whose hooks
only return added 2 µs (238 to 240, 9 rounds), so that guess looks wrong, though identical cases differ
by up to 8 µs. What remains is Envoy's callbacks, the `baggage` header and cache misses, not separated.

## Where the remaining CPU goes

One `perf` profile of each `healthy` case at 4,000/s, on a machine with a load average of 50 and no hardware counters. The totals
of that machine say nothing: Envoy took 252 µs with the module and 265 without.

| Part | µs for each request |
|---|---|
| The module's own code | 5 |
| Envoy's callback that lists headers | 2.8, of which 2 on its first load of each entry |
| Additional `memmove` in Envoy's process | 1 |
| The agent | 30, of which about 5 in zstd and 2.6 in `memmove` |

The 2 µs look like cache misses when the request's head is read again at the response. Reading it only once would save them, but
would record the head before the route's rewrites, so it stays. No function of the masker has more than 11% of the agent. The
target of 0.5 therefore depends on the masker and the compressor, and is still missed.

The profile also showed the scan for slow copies at 0.34 µs for each request. It now stops at the highest chunk that was ever used,
and took 0.14 µs in a second profile.

## Before and after the fixes that followed 1932c43

Three runs of `--suites burst --rounds 2` at cdb39f64 alternated with three of 1932c43, on a 32-core machine of their own.

Added p99 is over all six rounds, and CPU is the median of the three runs. Each run's own figure is in parentheses.

| Measure | cdb39f64 | 1932c43 |
|---|---|---|
| Gateway: ms added in the worst state | -0.02 (**6.02**, **3.26**, 0.01) | 0.09 (**7.50**, 0.82, 0.30) |
| Its control | -0.03 (0.09, -0.04, -0.03) | 0.01 (-0.02, 0.01, 0.05) |
| Module: ms added in the worst state | 0.32 (-0.11, 0.77, **1.25**) | 0.13 (-0.15, 0.93, 0.40) |
| Its control | 0.08 (-0.35, 0.21, 0.11) | -0.02 (-0.35, 0.08, 0.03) |
| Agent's CPU µs per request, with the gateway | 34 (34, 34, 33) | 27 (28, 25, 27) |
| The same with the module | 35 (35, 32, 36) | 29 (30, 29, 29) |
| Gateway: added CPU over that of Envoy's mirror (target: 0.5) | 0.51 (0.51, 0.64, 0.45) | 0.45 (0.50, 0.45, 0.42) |
| The same for the module | 0.83 (0.91, 0.78, 0.83) | 0.82 (0.82, 0.55, 0.82) |

Over six rounds both meet the gate, and **the module misses the goal**. The runs in bold exceed the gate. Each of the gateway's has one
round of 7 to 15 ms, which a median of two rounds does not discard. In the module's, both rounds with the slow candidate were high.

**The module misses the CPU target**, and the gateway is at its limit. The agent's figure is with the
compression dictionary. Without one, as in a cluster's first 15 s or so, it takes about 10 µs more.

Saturation with 16 KB and 1 MB bodies, of which `docs/performance.md` has the table:

The last two rows are from an earlier build. Without its peers, and beside other cases, the current gateway reached 14,400 to 23,300 at
16 KB and 534 to 685 at 1 MB, where that build reached 19,500 to 28,600 and 488 to 570. At 1 MB, most of its time is the kernel's TCP stack.

The suite `outage`:

In the one run where growth was computed, memory grew by 0.3 MiB in the last third. Two earlier single runs of the module for 600 s added
0.6 to 0.7 ms, which these did not reproduce.
