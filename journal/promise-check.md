# An independent check of the promises

## Problem

The fault test was written by those who wrote the system, so it shares their assumptions. `tests/promises`
was written by a model that read only the requirements, `README.md`, `docs/` (without the fault test's page)
and the program's help and output. It never read the source, the other tests or this journal.
[docs/promise-check.md](../docs/promise-check.md) says how to run it.

## What the documents promise

| Promise | Checked by |
|---|---|
| P1: no user request fails, unless its own gateway or recorder does. `--replace` refuses no connection. | `check_users_succeed` |
| P1: no request waits for the shadow | `check_users_do_not_wait`: 1 s, the length of the shortest fault |
| P1: at most 1 ms is added to p99 | `latency.py` |
| The proxies pass bodies unchanged, and the recorder removes its `baggage` member | `check_exchanges_unchanged`, `check_providers` |
| P2: no shadow call reaches a provider, and unknown destinations are refused | `check_providers`, `check_canaries`, the `escape` regression |
| P2: no shadow write reaches production; snapshots only read | `check_production_database`: connection log, statement log, final rows |
| P3: saved captures survive kills, reboots, power loss, and one empty, old or corrupt disk | `check_captures_survive`, `check_ledger_equations` |
| A retried capture is saved once, with its kept values | `check_captures_faithful` |
| P3: one session ID and one order across gateways | `check_session_order`, `check_own_writes` |
| P3: nothing sensitive in the log, snapshots, overlays, reports or nodes' output | `check_masking` |
| P4: a request sees each earlier write of its session once, also after a failover | `check_own_writes` |
| P5: both equations hold at all times, and totals are exact across crashes | `check_ledger_equations`, `check_copied_count`, `check_ledger_matches_records` |
| A regression in a response, a call or a row is a mismatch. A failure of shadowtee never is. | `check_verdicts` |
| A saved range can be replayed against a fix, with or without a control | The second and third run of each check |
| Service resumes after each fault, and the gate refuses a bad candidate | `check_recovery`, `check_nodes_and_commands` |
| `shard rebalance` under traffic, new generations, the follower, a full disk | Fault actions and options, under all of the checks above |
| Kill switches, sampling by session, a client's `baggage`, undeclared routes, HTML escaping, the UI's sign-in, `teardown`, token formats, the key's file mode | Ad hoc scripts, on `a28c45d` and `a63b979` |

Not checked: the Envoy module and the tower layer, TLS and HTTP/2, JWT signing, images, sandbox services and resource
limits, live tables, retention, `max_lag` shedding, key rotation, `controller reconfigure`, `--trust-disk`, the deployment
files, and every throughput figure. The load was 70 to 250 requests/s, so nothing here says anything about peak load.

## Method

- **The ground truth is the input.** Certain quantities and tips trigger one regression each, so the client knows every
  verdict. An inconclusive verdict is a miss and not a violation.
- **P4 does not rely on the comparison.** On a probe, the candidate changes one word of a response that lists the
  session's writes. The verdict then quotes what the candidate read, and the check compares that with the saved writes.
- **Durability is checked from a reader's side.** During the faults, the observer exports closed time ranges. Each must
  be identical at the end.
- **An escape would succeed.** Production's database trusts everyone, and each worker's host has canaries on the loopback
  ports of the database, the recorder and the providers.
- **Hosts differ.** Each has its own monotonic clock and `/dev/shm`, and log and gateway hosts get a new boot ID at each
  reboot. On one machine, equal clocks would hide errors in cluster time.
- **Each check can fail.** After a check passes, it runs on corrupted copies of the records (28 corruptions for 17
  checks), and must report each. The secret search and the canaries also have positive controls.
- **Hosts follow a schedule by their clocks.** A control connection would itself be cut by a partition.

## Findings

| # | Finding on `a28c45d`, or for 9 and 10 on `20c7a5d` | Retest |
|---|---|---|
| 1 | After the snapshot node lost its disk, partitions retried a missing generation forever. 17,070 of 41,229 captures stayed pending, including sessions on newer generations. | Fixed: the run finishes. Sessions are dropped as `overlay_lost` (2,423 of 9,514), even while another worker holds the generation. |
| 2 | An 11 s agent outage at 30 requests/s caused 23 s of shedding with an empty ring: 424 `session_shed` against 68 `late`. | Fixed: no `session_shed` in any later run. |
| 3 | A lost gateway host adds about 16,384 to `copied`, whatever its traffic. One run had 108,305 for 43,268 requests, which is far below the gate's `min_compared_ratio`. | Unchanged, and documented as an upper bound. |
| 4 | A gateway that starts and ends while its agent is down was in no counter and left no gap: 2,997 served, 2,398 copied, `ledger` exits with 0. Without a control, an unchanged service got 728 mismatches. | The false mismatches are gone. **The count is still short**, so `check_copied_count` fails on `gateway_without_agent.json`. The promise now excludes this case. `long_outages.json` has it too, but there `gateway_lost` hides the shortfall. |
| 5 | A plain `apply` undid `apply --disable`. | Fixed. |
| 6 | `apply --disable` returns up to a second before the tees stop. | Documented. |
| 7 | A candidate that returned one constant token to 12 sessions, in place of random ones, got 12 matches. | Partly fixed: 4 of the 12 are mismatches, since reuse counts from the fifth time in a partition. |
| 8 | With an empty policy, hosts, `Origin`, a realm, namespace URIs and a cookie's `Path` and `Domain` were stored unmasked, against "every value is tokenized". | `Path` is masked. The rest is now listed in the documentation. |
| 9 | A service that commits a row from a background thread, 15 ms after its response, got false mismatches without any fault: 70 of 4,116 with a control, 368 without, and no `replay_race`. 13 of the 70 were rows attributed to the wrong request. The variant is in `experiments/promise-check`. | **Reduced, not gone**: 2 false mismatches of 4,121 in the live run, and none in either replay. |
| 10 | The recorder's agent was paused for 20 s, so calls were `late` while their requests were saved. Without a control, an unchanged service got 118 mismatches for extra calls. With one, they were `incomplete_recording`. | **Open**, and documented: 107 and 34 false mismatches in two runs, all without a control. |

Documentation: `replay.md` and `log.md` disagreed on whether a dropped copy's session is known, and `operations.md`
started at 100% sampling before its ramp. Both are corrected. `init` wrote the key without a `.gitignore`, and now writes one. Otherwise the
documents were sufficient: the first 12-host configuration written from them worked at the first start.

## Mistakes in the harness

- **Production was overloaded.** It was one Python process that shared four cores with a worker, so that an escape would
  reach the real database. On separate machines, P1 failed in two runs, and the records could not show why. The harness got a
  probe that bypasses the proxies, and both layouts then ran at the same time with one seed. The old layout failed again, and
  the probe was as slow (14.4 s). With four processes and no worker, the slowest of 70,816 requests took 274 ms. No limit changed.
- **Clocks were taken as equal.** On separate machines, 20 requests failed 0.4 to 14.1 ms before the recorded kill of their own
  proxy. `--clock-tolerance` now allows for that. It is 0 on one machine.
- One round of three runs never started, because its start time had already passed.

## Review of the rules for lanes and for a killed database

Three checks were changed to admit lanes and a kill of production's database. Each then passed evidence of a real violation.

| Check | Passed | Now |
|---|---|---|
| Own writes | A lane that discards every shadow write, since the probes read only rows that equal production's. A sandbox outside a lane that has a dropped copy's row, since the quota counted every lane verdict of the route (508 in one run). | A probe shows the candidate's wrong `tax_cents`, and whether its rows have production's IDs. That selects the one expected read. |
| Users succeed | A 503 during any 2 s gap in the production host's heartbeats, without a kill | Only a recorded kill exempts a request. |
| Production's rows | A row of a request that started while the database was down, which only a shadow could have written | Only a write that was in flight at the kill may have a row. |

Each has a corruption. The earlier code passed those of the last two on the same records; it could not observe the first.

The stricter P4 failed on its first run (50 s, the follower, four faults): 6 of 267 probes lacked the candidate's own `tax_cents`.
All were in a partition that had just moved to another worker. The new attempt executes a session's earlier requests again only in the
concurrent replay, so its lanes have no patches for them. No verdict was wrong.

## Runs

"Correct" is the share of all requests sent that got a right, conclusive verdict in the live run. It mostly measures how
much of the run was an outage. The `escape` regression costs 2 to 3 points, since its raw connections make neighboring
requests `ambiguous_call`. Runs on one machine shared it with builds, at load averages of 20 to 85 on 32 cores. Separate
machines were 12 or 13 virtual machines of 2 to 4 cores. The harness grew meanwhile: runs marked * had no replay without a control.

| Build | Where | Faults | Requests | Correct | Failed checks |
|---|---|---|---|---|---|
| `a28c45d` | One machine* | 22, all roles, seed 1 | 13,747 | 86.6% | None; finding 2 |
| | One machine* | 148, all roles, seed 2 | 43,268 | 48.8% | Ledger, recovery, commands: finding 1 |
| | One machine* | Log, controller, agent, gateway, seed 3 | 23,558 | 80.6% | None |
| | One machine* | `long_outages.json` | 29,902 | 48.6% | None |
| | Separate* | Power loss of a worker, a gateway host, the snapshot node, and one, two and all log hosts; partitions; clock steps | 75,008 | 81.1% | None |
| | Separate* | 130, all but snapshot, seed 12 | 66,857 | 80.6% | Both P1 checks: overloaded production |
| | Separate* | 65, log, worker, snapshot, seed 13; the follower; a lossy link, a slow disk | 73,541 | 86.8% | Waiting: overloaded production |
| | One machine | `gateway_without_agent.json` | 9,332 | 71.1% | Copied count, verdicts: finding 4 |
| | One machine | `lost_generation.json` | 9,502 | 46.5% | Ledger, recovery, commands: finding 1 |
| | One machine | 145, all but snapshot, seed 4 | 28,139 | 80.5% | None |
| | One machine | 33 in the sandboxes, seed 22 | 27,678 | 97.7% | None |
| | One machine | `long_sandbox_pauses.json` | 27,951 | 92.0% | None |
| `20c7a5d` | One machine | None; late writes | 4,116 | 93.8% | Verdicts: finding 9. Three others do not apply to this variant. |
| | One machine | `gateway_without_agent.json` | 9,345 | 70.7% | Copied count: finding 4 |
| | One machine | `lost_generation.json` | 9,514 | 73.6% | None |
| | One machine | 7, worker and agent; a service without `baggage` | 8,199 | 95.5% | Recovery: 22 `ambiguous_call` without a control, as documented |
| | One machine | 157, all roles, seed 2 | 44,431 | 78.5% | None |
| | One machine | 39, worker and snapshot, seed 5; the follower | 17,958 | 98.2% | None |
| | One machine | `long_outages.json` | 29,914 | 53.9% | Verdicts: finding 10 |
| | Separate | Full disks on two log hosts, a worker and the snapshot node; a log host destroyed; power loss | 50,578 | 90.4% | None |
| | Separate | 128, all but snapshot, seed 12 | 74,022 | 84.3% | Success: the 20 requests above |
| | Separate | The same, with the old layout | 62,514 | 79.7% | Both P1 checks: overloaded production |
| `a63b979` | Separate | Power losses, partitions and clock steps, as above | 55,236 | 81.2% | None |
| | Separate | 147, all roles, seed 12 | 74,104 | 84.6% | Verdicts: 34, finding 10 |
| | Separate | `long_outages.json` | 29,887 | 53.8% | Verdicts: 107, finding 10 |
| | Separate | 64, log, worker, snapshot, seed 13; the follower; a lossy link, a slow disk | 43,562 | 88.3% | None |
| | 6 cores | 67, all roles, seed 1: the defaults | 29,906 | 83.4% | Waiting: one request took 1.16 s |
| | 6 cores | `gateway_without_agent.json` | 9,345 | 71.2% | Copied count: finding 4 |
| | 6 cores | None; late writes | 4,121 | 94.2% | Verdicts: 2, finding 9. Three others do not apply. |

The request of 1.16 s had a 600 KB response, and came 5 s after all three workers restarted on the cores that production and
the client also used. Every gateway had requests of over 0.8 s in that second, while the probe without a proxy took at most 0.17 s.
CPU contention is likely, but not proven, and the run was not repeated. In the four runs on separate machines, the slowest
request took 244 ms.

Added p99 on `a28c45d`, at 1,333 requests/s on 8 cores of the busy machine, in 12 rounds of 6 s with the shadow healthy, paused and
dead: from -0.94 to +0.58 ms. Two gateways that did not mirror differed by -0.51 to +0.30 ms.
On `a63b979`, on 6 cores at a load average above 20, the measurement was too noisy to confirm or refute the bound. The three
healthy rounds had a p99 of 13 to 40 ms without mirroring, and gave +8.31, +2.77 and -2.33 ms, against a noise of -5.38, +0.24
and +2.96 ms. The other nine rounds gave -0.73 to +0.37 ms.

### With the two-stage worker

On one 8-core VM, only `lost_generation.json` and the default with the follower passed. The default, `gateway_without_agent.json` and
`lanes_follower_and_primary.json` had requests of 1.0 to 1.6 s, and the default had 9 refused connections. Both long schedules timed out.
The lanes schedule also had 449 false mismatches without a control: a write had failed only in production, and the session's later
requests were blamed for reading it (fixed in `e54ebc0`). The others looked like saturation. On 13 VMs for each run (`be70d0d`), none recurred:

| Faults | Requests | Correct | Slowest request | Failed checks |
|---|---|---|---|---|
| 67, all roles | 29,912 | 92.7% | 257 ms | None |
| The same, with the follower | 29,912 | 95.3% | 269 ms | None |
| `long_outages.json` | 29,887 | 57.2% | 280 ms | None |
| `long_sandbox_pauses.json` | 30,096 | 100% | 197 ms | None |
| `gateway_without_agent.json` | 29,920 | 91.0% | 265 ms | None |
| `lanes_follower_and_primary.json` | 29,625 | 96.8% | 88 ms | None |

On `d683e7c`, the default and `long_outages.json` then ran at the same time on one 32-core machine, and both failed: requests took over 1 s, and
`run stop --wait` timed out with 6,958 and 4,136 requests pending. No verdict was wrong. Contention is likely, but not proven.
The default alone on that machine had no result when a limit of 470 s ended it, so it settles nothing.

One earlier P4 failure was removed from view, not from the sandbox: after a request has gone unanswered, the concurrent replay continues
its session without that write. Such a request's `budget` verdict now lists no differences, since they describe a state that production never had.
