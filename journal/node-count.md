# What grows with the number of gateway hosts

## Method

`benches/node_count` runs N gateways with an agent each, 16 shards on three log nodes, a controller and a
worker. The total rate is 600 requests/s at every N, so whatever grows is a cost per host. The figures are
from one run each, of a development build on 24 shared cores at a load average of 50 to 250. The counts are
reliable, and the times are rough.

| Hosts | 10 | 100 | 300 | 300, each gateway restarted 4 times |
|---|---|---|---|---|
| Log node: descriptors | 119 | 239 | 705 | 505 |
| Log node: MiB, CPU ms/s | 37, 432 | 46, 666 | 106, 495 | 100, 852 |
| Controller: descriptors | 34 | 124 | 324 | 324 |
| Controller: MiB, CPU ms/s | 30, 25 | 36, 74 | 65, 92 | 101, 196 |
| Agent: MiB, CPU ms/s | 23, 11 | 23, 8 | 24, 5 | 24, 7 |
| Log growth, KiB/s | 188 | 349 | 310 | 595 |
| `status --json`, KiB | 37 | 49 | 75 | 75 |
| `ledger --json`, KiB | 3 | 27 | 80 | 398 |
| `/metrics`, KiB | 10 | 19 | 40 | 40 |
| Slowest of `status`, `ledger`, `report`, `/metrics` and two UI pages, ms | 88 | 25 | 687 | 349 |
| Matches of 10,800 requests | 10,800 | 10,800 | 10,799 | 10,800 |

The benchmark did not yet print what became of the one other request. It does now.

## Descriptors

The worker held 1,283 to 1,823, and a log node was on course for 1,024 at about 450 hosts. Only the proxy
and the FUSE overlay raised that usual soft limit, and the controller's systemd unit did not. Every command
now raises it.

## The controller's loop: tried and not kept

Four times a second it reads every listed producer from every shard, and an exited producer stays listed for
an hour. A version that read once a second, and woke on a worker's change or loss, was built. With 300
producers in a release build, one side-by-side pair used 27 and 34 ms/s; the output did not say which was
which. Either way the whole cost is 3% of a core, so the change was dropped. A lost producer stays listed
indefinitely, so thousands of lost hosts would make it worth revisiting.

## A limit that remains

Every agent appends to every shard up to twice a second, however little it has: up to 9,600 appends/s at 300
hosts and 16 shards. With all 600 processes and the log confined to 8 cores of an already overloaded machine,
the log's heartbeats timed out, leaders changed continually and agents kept retrying. Neither of two such
runs (release, 7542cb9, one with the loop above) finished in 4 minutes. It was not determined whether the log would have recovered.
