# The fleet runs

Everything had run on one machine, where 300 agents cannot show what they do to one log node. The
current figures are in `docs/performance.md`, and the method in `docs/fleet.md`. All clusters were
virtual machines whose network is a user-space tunnel, and whose cores differ in speed by up to two.

## The first run

Commit f084288 on 351 hosts, driven by hand, with the agents under `chrt --idle`.

| Load | Result |
|---|---|
| 400,000/s for 45 s | All 18,129,300 saved and matched, but 96 partitions compared only 335,000/s |
| 1.2M/s, with the workers and then the log paused | No user error. 309,142 were `late`, and two shards had not recovered a minute later. |

The generator's default skew gives one customer 5% of all requests. At this size that is 20,000/s
in one session, which no serial replay can follow, so every run uses `--first-rank 1000`.

### A wrong guess: 96 partitions are enough

At 80 µs of CPU per request, a partition should have managed 12,000/s. Each compared 3,500, with
idle cores. The suspects were `reorder_window`, the round trip of each read and commit, and
`concurrency`. It was none of them. [Replay speed](replay-speed.md#the-buffer-was-the-limit) has the cause.

With an echo server, and a release that executed no request again, 96 partitions on 24 nodes of 8 cores later compared the peak with 30 cores of
their own, and about 1M/s while catching up. That does not hold for the branch engine.

### Retry collapse

After every log node had been paused for 8 s at 1.2M/s, the leaders of two shards stopped answering,
heartbeats included. Each of 300 agents had a backlog, sent up to 1 MiB of it, timed out within 1 to
2 s and sent it again. A link that cannot carry 300 MiB in that time delivers nothing before its
timeout, so the load never falls. [Flow control](flow-control.md) has the fix.

## The harness

| Question | Chosen | Rejected |
|---|---|---|
| How hosts agree on phases | One schedule and the wall clock | A coordinator: one more protocol that the faults can break |
| How the checkout is a share of the traffic | A second deployment on the same gateway hosts | One candidate for both services: 192 PostgreSQL servers, and row attribution for every echo request. So the checkout does not share the echo traffic's log. |
| How a host is lost | `SIGSTOP` for the log node, whose peers then get no reset | `SIGKILL`, which closes its connections and is detected sooner |
| How whole sessions are shown | Ten-request probe sessions on their own route, counted by verdict | Exporting 50 million captures. `report --route --verdicts-only` was added for this. |

The generator's customers used to keep one session for a whole run, so a run that sheds new
sessions had none to shed. They now get a new key every 10 s.

## Rehearsal

Six gateways at 5,500/s and 14,000/s, two workers, a build without LTO. The ledger and all verdicts
were right, and four kinds of check failed:

- Added p99 was 0.6 to 19 ms. The hosts had 3.5 to 4 times a real gateway's load.
- 75,092 copies were `no_lease`, because the log's pause was as long as the lease. That did not recur
  on the fleet, but a longer pause would cause it, and it cuts sessions.
- Only 70% of the compared probe requests were in whole sessions. Agents short of CPU each had their
  own threshold.
- The checkout finished 6 s late, and `status` showed a new leader only after 2.2 s. The election
  itself took 0.9 s.

## The second run

360 hosts, commit 2c7c243 with the buffer and hot-session fixes. Each host also sent one UDP packet to
its peers every 15 s, since an idle tunnel delays its next packet. Two of 36 checks failed:

- **`the run kept up`.** The backlog was flat at 20 s of traffic, which is the fixed delay, and 95
  partitions finished on time. One finished 5.6 s later, with a single request pending. The cause
  is unknown.
- **`every shard has a leader again in 2 s`.** A `status` call took 2 s while a node was frozen. The
  first one still lacked a shard, and the second, at 4.2 s, had all. No copy was dropped. The harness
  now also reads the election's time from the log nodes, which this run did not keep.

Of the 8.3 million copies that the tees shed in the burst, most were shed after the log had caught
up, because the threshold recovers by 5 points a second.

## Scaling the log

A unit is three one-core nodes with three shards, and a fixed number of gateways. About half of each
core goes to the tunnel and a sixth is stolen. Saved per second, in thousands:

| Attempt | Offered per unit | 3 nodes | 6 | 12 | 24 |
|---|---|---|---|---|---|
| 7 gateways per unit, no LTO | 119 | 66 | 136 | 282 | 542 |
| 13 gateways, the same build | 150 | 139 | 271 | 496 | 836 |
| 37 gateways, grants by commit rate | 185 | 122 | 18 | 50 | 177 |
| 20 gateways, shedding by the projected delay | 200 | 126 | 298 | 371 | 660 |
| 20 gateways, the same build | 130 | 125 | 251 | 465 | 629 |

- The first row is linear and says nothing about the log: the agents were short of CPU, and the log
  hosts were 62% busy. Three overloaded gateway hosts left requests unanswered.
- The third row is a collapse. The agents shed by the age of a queue's oldest record, while its newest
  would wait twice as long and become `late`. Late records then shrank the shard's grant, so the queue
  stayed late. Six nodes saved 230,000/s for 12 s, and nothing for the next 12.
- In the fourth row no capture is late, but the threshold oscillates: 24 nodes saved 890,000/s, then
  130,000/s, then 890,000/s again. Every agent sheds for its slowest shard, falls at once and recovers
  slowly. More nodes make a slow one more likely. [Shedding](shedding.md#one-threshold-for-each-shard)
  has the fix.

## Scaling the log, with a threshold for each shard

One run of size 1 is no baseline, since nodes differ so much. So the same 24 nodes ran first as eight separate
units, and then as one log. Each unit had 20 three-core gateways that offered 200,000/s. Without LTO, except the first row:

| Build | Eight units, in thousands saved per second | One log | Share |
|---|---|---|---|
| One threshold for the slowest shard (a28c45d) | | 194, falling to 18 for seconds | |
| A threshold for each shard (fcf7815) | 1,083 (101 to 156 each) | 709, with 0.8% `late` | 65% |
| The same, with paced appends | 1,138 in the seven units whose results were kept | 716 | |

The oscillation is gone, and every log node is busy: 71% plus 24% stolen. The guess was that this would also give 85%, and it did not.
The experiment grows the fleet with the log, so each node has 160 connections and not 20. At an equal rate per shard, in the warm-up, the log's own process
took 0.25 cores at size 1 and 0.23 at size 8, while the rest of the host took 0.28 and 0.49. That rest is the tunnel and stolen time. Appends, keepalives
and their acknowledgements are an estimated 1,750 more packets a second, so about 0.1 ms each. A node that also follows two faster shards has little left for its own:
the shards stored 129 to 500 MiB, and the slowest was shard 0, which also answers every clock sample.

Paced appends were meant to cut those packets. When its grant was below 128 KiB, an agent waited up to three times an append's latency and then sent a batch that much
larger. That keeps the bytes in flight, and should need a third of the appends. It gained nothing that one run could show, while size 1, where it rarely applies, differed by 22% between the two runs. It was not kept.
Sending keepalives only during a request was not built: a request that waits in a full link is unknown to the server, and that is the case that they exist for.

With the same 160 gateways at every size, log nodes sent 19.8, 19.5, 23.6 and 18.1 MB/s each at sizes 1, 2, 4 and 8. The ledgers of the first three were lost, because the cluster was
released before anyone noticed that the observer's files had not been copied. On other machines, at f76a3af, that experiment saved 106,000 and 136,000/s at size 1, 203,000 at size 2,
488,000 at size 4, and 552,000 at size 8. That last run came first on new machines, where one-machine runs also cost a third to a half more, and its log started late. So it was repeated, and saved
922,000. Two runs that differ by that much settle nothing about 85%. In the second, five shards stored less than half as much as the fastest, and some captures were `late` from the 21st second of the overload on.

## A shard's recovery

Polling `status` cannot time a failover, because each call waits 2 s for the frozen node. An agent now logs when a shard acknowledges an append after a failure, and the
check takes the slowest shard of the slowest gateway. Reading the client for this showed a second wait. An append gives up on a silent leader after 1 s, which is about when the
election ends. If the followers have no leader yet, the search returned to the frozen node for another second. It now skips a node whose connection is already silent. The
time before that change was not measured.

## The third run

360 hosts, commit f76a3af. A rehearsal on 20 hosts first found that the machines lacked `nft`. Half of the gateway hosts had a third core, to separate a shared core's effect from the
machines' noise. With [the agent's yield](agent-scheduling.md#an-idle-thread-still-holds-the-core), the two halves differed little. The burst's 95th percentile of added p99 fell from 3.2 to 7.4 ms
to 2.3 to 3.5, against 2.5 with copying off. Four checks failed:

- **`only sessions are shed`.** After the log's pause, 321,230 captures were `late`. The second run had none, because every agent shed for every shard: 8.3 million then, and 682,000 now. So 98% were saved and not 86%,
  but the log took 18 s to catch up and not 8. The late ones were spread evenly over the gateways, 16 to 20 s after the log resumed. Shard 8 had elected another leader in the pause, and tried three times to
  hand the leadership back. The preferred node had not flushed the log in time, so each attempt became an election that the same leader won. That is the likely cause, and is not confirmed, since the ledger has no drops by shard.
  A successor may be 4,096 entries behind, which is seconds of such load. A much smaller limit for this handover, or a backoff, is the next thing to try. It is open.
- **`the ledger agrees with the generators`**, for the burst's run only. It lacks 846 of those drops, which the cluster's ledger counted in the seconds after the run's end.
- **`the run kept up`.** 27 requests stayed pending for about 5 s after the others. The second run had one such request. The cause is still unknown.
- **`every shard accepts every gateway's appends again in 2 s`.** The election took 1.04 s. The 297 gateways resumed after 1.10 to 2.04 s, and 95% of them by 1.73 s. An append can start up to 0.5 s after the loss and
  then waits a whole second, although the connection has been silent since before it. Counting that second from the last frame would remove the tail.

## The checkout's 760 to 980 per second

`make baseline` on an 8-core VM gave 883/s again. For the first 25 of its 34 s the machine was about
85% busy, and for the rest nearly idle, while the busiest customer's session finished alone. A profile
on another machine, at 3,300/s, had 45% of all CPU time in PostgreSQL, 22% in the services and 8% in
the worker. So that figure is the example's own cost on two sides. On the fleet a checkout request cost
1,470 µs in PostgreSQL, 500 in the services, 310 in the worker and 90 in the interceptors.

A saturated partition gives a hot session one of its 32 slots, and the reorder window slides at the
recorded pace, which is faster than such a replay. So the session trails and finishes last. Not changed.

## The third run's figures

These were measured with the first replay engine, which executed no request again.

One run of the [fleet benchmark](fleet.md) with 300 gateways, on 360 virtual machines with mutual TLS
and fsync, at commit f76a3af. Their network is a user-space tunnel with a round trip of 3 ms. The light service, its
candidate and its control are an echo server, and each request and response has a 1 KB JSON body.
Settings are the defaults, except for `max_lag` in the burst. That build executed no request again. **Four checks failed**, and are in bold in
this table. Fixes for the late captures and the missing drops have not been tested on a fleet.

| Phase | Requests | User errors | Result |
|---|---|---|---|
| One customer through every gateway | 301 | 0 | 300 captures with one session and one set of tokens. The gateway with another key was refused and named. |
| 400,000/s for 60 s | 24,132,300 | 0 | All saved, compared and matched, at a constant lag of 20 s. **The last 27 finished 4 s later than that.** |
| Meanwhile, checkout with PostgreSQL at 4,000/s | 240,233 | 0 | Every verdict was right, including 24,434 mismatches. It kept up. |
| 1.2M/s for 50 s, with the workers slowed, then paused, then the whole log paused for 10 s | 60,369,600 | 0 | 98.3% saved, and 1.1% `session_shed`. The log had caught up 18 s after it resumed. **0.5% were `late`**, which cuts sessions, and **846 of those are missing from the run's ledger**. 54% were compared and matched, and 45% were `shadow_lag`. |
| 400,000/s for 40 s, losing a log leader, a worker and three gateways | 16,008,240 | 0 | 16,007,070 saved and matched. The other 1,170 are within the 192,058 written off as `gateway_lost`. Appends resumed after 1.42 s on the median gateway, and after **2.04 s** on the one that missed the target of 2 s. |

The cluster's ledger is exact: each surviving tee's count equals its generator's. In the burst, 98% of the compared probe
requests were in complete ten-request sessions, against 1.3% for random drops at the same rate. After
the loss, the election took 1.04 s, and the worker's partitions were replaying in 7.6 s.

Milliseconds, for the median gateway and in parentheses the 95th percentile of gateways. Added p99 is
the range over the phase's 10 s segments.

| Phase | p99 | p99 with the kill switch | Added p99 | Kill switch against itself | Slowest request on any gateway |
|---|---|---|---|---|---|
| Peak | 2.62 (5.8) | 2.33 (6.1) | -0.16 to 0.13 (1.8 to 2.7) | -0.13 (1.6) | 124 |
| Burst | 3.55 (7.8) | 3.50 (7.4) | -0.26 to 0.06 (2.3 to 3.5) | -0.07 (2.5) | 73 |
| Loss | 2.14 (5.8) | 2.33 (6.1) | -0.30 to -0.13 (2.7 to 2.8) | -0.13 (1.6) | 80 |

The median gateway adds nothing measurable, and the 95th percentile of p99 is within 0.4 ms of its value with the kill switch.
A single gateway's p99 varies by more than the 1 ms gate between two periods without copying, so these machines
cannot show the gate for each gateway. Half of the hosts had one core for the gateway, the echo server, the agent and
the tunnel, and half had two. In the burst their medians added at most 0.32 and 0.08 ms.

| Role | Hosts, and cores each | Cores per 100,000/s | MB/s sent per 100,000/s | Largest resident memory |
|---|---|---|---|---|
| Gateway, including the proxying | 300, 2 or 3, of which the generator takes one | 9.5 | | 82 MiB |
| Agent | The same | 3.8 | 29 | 54 MiB |
| Log: 16 shards, three replicas, reads included | 24, 6 | 3.3 | 83 | 621 MiB |
| Worker: 96 partitions with a control, and their interceptors | 24, 8 | 7.5 | 3 | 1,388 MiB |
| Controller | 3, 4 | 0.1 | 0.3 | 118 MiB |

One replica stored 280 bytes per capture, verdicts included. The checkout's eight partitions ran on
four more workers. A request there cost 460 µs in the worker and its interceptors, and 1,760 µs in the
two services and their databases.

## Every run of the scaling experiment

`--phases warmup overload replay`. A log node has one core and leads one shard, and each group of three is offered
200,000 captures/s, which saturates it. A worker has four cores and three partitions. Every run is shown.

| Size | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Workers: compared per second, with a control (an earlier build, without LTO) | 28,800 | 53,300 | 119,100 | 240,600 |
| Share of linear | | 92% | 103% | 104% |
| Groups of log nodes, with 160 gateways at every size: saved per second (f76a3af) | 106,300; 135,600 | 202,500 | 488,500 | 551,900; 922,300 |
| Share of linear | | **84%** | 101% | **57%**; 95% |
| The same, with 20 gateways for each group (fcf7815, no LTO) | 135,400, the mean of 8 | | | 708,700 |
| Share of linear | | | | **65%** |

**The log does not reliably meet the target of 85%.** Every node is busy, and about 60% of its core goes to the tunnel or is
stolen, more with more gateways. The 57% was the first run on new machines, whose log came up 4 s into the warm-up.
Up to 2.3% of the captures that reached the log were `late`, and the slowest shards were offered about four times
their capacity. In the last run, one gateway host had 1.3 of its 3 cores stolen and fell behind its 10,000 requests/s, which left 21,299 of them unanswered.
