# The first fleet run

## Why

Everything had run on one machine, where 300 agents cannot show what they do to one log node. The
method and the results are in `docs/performance.md`. The build was commit f084288, with the agents
started under `chrt --idle`. This entry has the steps and what went wrong.

## Steps

| Size | Load | Result |
|---|---|---|
| 4 gateways, 3 log nodes, 1 worker | 16,000/s for 30 s | 484,800 copied, saved and matched |
| 300 gateways, 24 log nodes, 24 workers | 400,000/s, then 1.2M/s | See `docs/performance.md` |

There was no step between the two, so there is no scaling curve. The PostgreSQL-backed checkout was
not part of the traffic, and tokens were not joined across gateways.

The load generator's default skew gives one customer 5% of all requests. At this size that is
20,000/s in one session, which no serial replay can follow, so the run used `--first-rank 1000`.

## A wrong guess: 96 partitions are enough

The rehearsal cost 80 µs of worker CPU per request, so a partition's one thread should manage
12,000/s, and 96 should have had threefold headroom. They compared 335,000/s in all, or 3,500 each,
while the workers' own CPU was under 30 of 192 cores, so their CPU is not the limit. One suspect is `reorder_window`, which slides at
the recorded pace while a request waits. Another is that each commit and read waits for a round trip.
Neither has been confirmed.

## Retry collapse

After every log node had been paused for 8 s at 1.2M/s, 14 of 16 shards recovered. The leaders of the
other two stopped answering, heartbeats included, and their hosts became unreachable. Each of 300
agents had a backlog, sent up to 1 MiB of it, timed out within 1 to 2 s and sent it again. A link
that cannot carry 300 MiB in that time delivers nothing before its timeout, so the load never falls.
That explanation comes from the agents' and nodes' logs; the two hosts could not be inspected.

Users were unaffected. When the run ended, 309,142 captures had been counted as `late`, and over
600,000 were still in flight.

After a failed append, an agent now waits a random time of up to 100 ms and restarts at 8 KiB,
doubling with each success. That is 2.4 MiB over 300 agents. It has a unit test, and has not been
run on a fleet. The retries within one append still resend the large batch for its 3 s timeout.
