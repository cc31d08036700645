# An agent on the gateway's cores

## Problem

The agent works in bursts of several milliseconds. On a core of its own it adds nothing measurable to
p99. Pinned to the gateway's core at nice 10, it broke the 1 ms gate: a nice value bounds the share of
a core, not the length of a turn.

## Options

p99 in ms at 4,000 requests/s, from `make bench-gateway` on a quiet machine. With copying off it is
0.31 for the gateway and 0.68 for Envoy with two workers.

| Policy | Gateway | Envoy module |
|---|---|---|
| Nice 10 (median of 3) | 2.18 | 8.36, with one worker |
| Nice 10, `SCHED_BATCH`, 0.1 ms slice (median of 5) | 1.32 | 2.85 |
| `SCHED_IDLE` (median of 5) | 0.29 | 1.04 |

The short slice was expected to bound the delay near 0.1 ms, and did not. A likely cause, not
verified, is that a slice ends only at a timer tick or a wake-up.

Only `SCHED_IDLE` meets the gate, and it still saved every request. Its weight is 3 against 1,024, so on a
machine whose cores are all busy the agent gets almost no CPU. That kept it from being the default at
first. But P1 is a gate and lost copies are counted, so it is the default now, and the demo and the tests
set `idle_priority = false`.

The figures above have the whole process under the policy. The default applies it to the masking thread
only, because the clock's precision depends on the other thread's wake-ups (see `cluster-time.md`). That
thread sends a few small requests per second. With that default, on an idle machine, sharing cores adds 0.00 ms to the
gateway's p99 and 0.17 ms to Envoy's (median of 5; 0.07 with the agent on its own core). With 16 KB bodies
at 4,000/s, the agent then saves only 57 to 67% of the requests.

## An idle thread still holds the core

On the fleet, gateways that shared one core with their agent added several milliseconds to p99. The suspects were the
tunnel and the hypervisor, since p99 was 2 ms with copying off. A trace of `sched_switch` and `sched_waking` on 20 such hosts
at 4,000 requests/s attributed each wait of the gateway or the echo server above 0.5 ms. Typical totals in 5.3 s:

| Held the core | Copying on | Off |
|---|---|---|
| The tunnel | 45 ms | 33 ms |
| The guest's memory monitor | 35 ms | 40 ms |
| **The agent** | 22 ms, in 10 turns | 0 |

The scheduler owes even an idle thread its 0.3%, and sometimes picks it while the gateway is runnable. No wake-up
follows, because requests now queue behind a runnable thread. So the turn ends at the next tick, up to 4 ms later. That confirms the guess
above about slices. The agent now yields between captures once 0.1 ms has passed. p99 in ms of the median host, in four
alternating rounds of 8 s, without LTO and with a yield after every fourth capture:

| Copying off | Before | With the yield |
|---|---|---|
| 1.92, 2.66, 2.52, 2.23 | 3.40, 3.52, 3.56, 4.19 | 2.59, 2.31, 2.31, 2.59 |

A yield forfeits a slice, so an agent with `idle_priority = false` does not yield. The masker has no yield point within one body.
