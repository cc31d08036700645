# Baseline

Later versions are measured against commit `f084288fbe43843bc9b1b27ca44887a4a2be6f0f`, on which the whole job
runs end to end and the demo passes every check.

```sh
make baseline ARGUMENTS="--rate 1333 --peak-rate 6000 --duration 5s --repeats 5"
```

It starts the demo's cluster and prints one JSON object. Everything shares one machine: the traffic
generator, production with its PostgreSQL, three gateways, two recorders, four agents, three log
nodes, the controller, and two workers with a candidate, a control and two databases each.

These are one run on each of three 8-core AMD EPYC virtual machines, with a release build.

| Figure | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Added p99 at 1,333 requests/s, median of 5 rounds | 0.14 ms | 0.01 ms | 0.13 ms |
| Worst round | 1.45 ms | 0.59 ms | 0.84 ms |
| Off against off, median | -0.48 ms | 0.16 ms | 0.26 ms |
| p99 without mirroring | 6.8 to 8.4 ms | 3.5 to 4.4 ms | 4.1 to 5.2 ms |
| Captures saved per second, with no drop | 5,203 | 5,492 | 5,223 |
| Compared per second, with a control | 759 | 976 | 818 |

| CPU per request at 1,333 requests/s, µs | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Gateways, including the proxying | 247 | 200 | 228 |
| Recorders | 77 | 63 | 74 |
| Agents | 96 | 87 | 94 |
| Log nodes | 597 | 523 | 593 |
| Workers, without their child processes | 591 | 575 | 643 |
| Controller | 57 | 52 | 60 |
| Snapshot node | 6 | 5 | 6 |

## How to read them

- The added p99 includes the recorder's hop, and is within the noise of off against off. No run is
  live during those rounds.
- The saved rate is what the generator sent, 30,201 requests over its elapsed time. It is not the
  log's limit.
- CPU is counted from the start of 5 s of traffic until the run has finished, about 8 s later. The
  log's ticks and the workers' polling continue meanwhile, so at this rate idle cost is a large part.
- Compared per second is a replay of the 30,201 saved requests at maximum pace, including the start of
  its sandboxes. It is far below the machine's capacity, and has not been profiled. The first thing
  to check is the busiest customer, who sends 4% of the requests in one serial session, while
  `reorder_window` holds the other sessions near it.
