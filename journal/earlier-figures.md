# Figures of earlier builds

These are each benchmark's last measurements, on release 19d0f66c or before it. [Performance](../docs/performance.md) has those of the current release.
"Current" below means the build that was measured.

## Costs on the fleet

Added latency and the costs below are from the [preceding run](fleet-runs.md#b-300-gateways) on a fleet of that size, which compared 348,000 requests/s.
Copying added at most 0.7 ms to the median gateway's p99, and 14 to 32 ms at the 95th percentile of gateways.
Two periods without copying differed by 9 to 28 ms there, so these machines cannot show the bound of 1 ms for each gateway.

| Role | Hosts, and cores each | Cores per 100,000/s | MB/s sent per 100,000/s | Largest resident memory |
|---|---|---|---|---|
| Gateway, including the proxying | 300, 2, of which the generator takes one | 8.7 | | 88 MiB |
| Agent | The same | 4.6 | 27 | 100 MiB |
| Log: 16 shards, three replicas, reads included | 24, 6 | 4.0 | 81 | 759 MiB |
| Worker: 384 partitions, with the echo servers | 48, 8 | 52 | 3 | 589 MiB |
| Controller | 3, 4 | 0.1 | | 176 MiB |

At commit f76a3af, one replica stored 280 bytes per capture, verdicts included.

### Scaling of the log

These runs were at commit f76a3af. With `--phases warmup overload replay`, 160 gateways offer 200,000 captures/s to each group of three one-core log nodes, which saturates it. Every run is shown.

| Groups of log nodes | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Saved per second | 106,300; 135,600 | 202,500 | 488,500 | 551,900; 922,300 |
| Share of linear (target: 85%) | | **84%** | 101% | **57%**; 95% |

The log does not reliably meet that target. About 60% of each node's core went to the tunnel or was stolen, and up to 2.3% of the captures were `late`.

## The targets on one machine

`make bench` prints these keys on its last line, and `ARGUMENTS='--rounds 3 --headline-only'` shortens it. This is one run on an otherwise idle
32-vCPU AMD EPYC virtual machine. The first result meets its target by less than its noise.

| Key | Result | Target |
|---|---|---|
| `added_p99_ms` | 0.093 | At most 0.1 |
| `added_cpu_ratio_to_envoy` | **0.555** | At most 0.5 |
| `gateway_throughput_ratio_to_best_peer` | 5.1 | At least 4 |
| `log_cpu_us_per_capture` | 6.35 | At most 8 |
| `compared_per_core_second` | Not measured with the current replay engine | At least 15,000 |

## Tee and proxy

These figures are from an otherwise idle 32-vCPU AMD EPYC virtual machine. The load generator uses 64 HTTP/1.1
connections over loopback, and checks that each JSON body is echoed. Each case has cores of its own.
The agent masks, and saves to three log nodes with mutual TLS and fsync. Envoy has two
workers, and the other proxies one. No request through a tee failed in any case.

`make bench-gateway ARGUMENTS='--suites NAME --rounds N'` runs one suite of this section.

### Added latency

The table has p99 in ms at 4,000 requests/s with 1 KB bodies, as the median (range) of 6 rounds of 5 s. They are from three runs of
this command at commit cdb39f64. Copying may add at most 1 ms, and the goal is 0.1 ms.

```sh
make bench-gateway ARGUMENTS="--suites burst --rounds 2 --proxies gateway module envoy \
  --states off off_again healthy shared_core slow_candidate agent_paused agent_killed log_paused log_cut_off"
```

| State | Gateway | Envoy module | Envoy's mirror |
|---|---|---|---|
| Copying off | 0.34 (0.29 to 0.38) | 0.71 (0.69 to 1.58) | The same |
| Off again (control) | 0.31 (0.29 to 0.53) | 0.79 (0.69 to 1.17) | The same |
| Healthy | 0.30 (0.29 to 0.33) | 0.81 (0.74 to 0.95) | 1.22 (1.08 to 1.69) |
| Agent on the proxy's cores | 0.30 (0.28 to 0.35) | 0.78 (0.65 to 0.93) | |
| Candidate takes 1 s | 0.30 (0.24 to 1.00) | 1.03 (0.79 to 2.46) | |
| Agent paused | 0.29 (0.27 to 0.34) | 0.88 (0.77 to 2.20) | |
| Agent killed | 0.31 (0.30 to 6.91) | 0.84 (0.80 to 1.26) | |
| Log paused | 0.31 (0.28 to 0.36) | 0.82 (0.74 to 0.88) | |
| Log cut off | 0.31 (0.28 to 12.34) | 0.81 (0.78 to 0.94) | |
| CPU µs per request: off; healthy, proxy + agent | 88; 92 + 34 | 234; 258 + 35 | 234; 304 |

Over the six rounds, the worst state adds -0.02 ms for the gateway and 0.32 ms for the module, so both keep the bound and **the module misses the goal**.
**Single runs exceeded the bound.** Two of the gateway's added 6.02 and 3.26 ms, because each had one round of 7 to 15 ms, and one of the module's added 1.25 ms.

The gateway adds 0.51 times the CPU time that Envoy's mirror adds, and the module **0.83** times (target: 0.5). The agent takes about 10 µs more
until it has a compression dictionary, which is for a cluster's first 15 s or so.

For comparison, these are the mirrors of Envoy and nginx, in a separate run of 7 rounds:

| State | Envoy's mirror | nginx's mirror |
|---|---|---|
| Copying off | 0.74 (0.61 to 1.21) | 0.30 (0.29 to 1.96) |
| Healthy | 1.28 (1.02 to 2.06) | 0.35 (0.29 to 1.11) |
| Shadow takes 1 s | 2.97 (2.62 to 4.87) | Requests time out |
| Shadow paused | 1.08 (0.77 to 2.15) | Requests time out |
| CPU µs per request: off; healthy | 233; 305 | 87; 180 |

The other suites repeat these states under other loads. The table has the ms added to the median p99 of 3 rounds, on an earlier build. The control compares
two periods without copying, so a value far from zero means that three rounds cannot resolve that load.

| Suite | Load | Gateway, worst state | Its control | Module, worst state | Its control | Recorder's hop | Saved when healthy |
|---|---|---|---|---|---|---|---|
| `burst` | 4,000/s, 1 KB | Above | | Above | | 0.19 | 100% |
| `peak` | 1,333/s, 1 KB | 0.06 | 0.00 | 0.05 | -0.02 | 0.17 | 100% |
| `peak_16kb` | 1,333/s, 16 KB | 0.04 | 0.02 | 0.05 | 0.07 | 0.20 | 100% |
| `burst_16kb` | 4,000/s, 16 KB | 0.06 | 0.20 | 0.06 | -0.07 | 0.20 | 100% |
| `large_bodies` | 150/s, 1 MB | 0.73 | -0.07 | 0.44 | 0.02 | **2.17** | 58% |

The share saved is the module's. With 1 MB bodies, the recorder's hop misses the 1 ms gate, and added 2.3 to 2.8 ms in three
single rounds of the current proxy. A hop through Envoy or nginx that copies nothing adds 2.6 and 3.0 ms.

### Saturation

The suites `saturation` and `saturation_sizes` measure requests/s on one core with copying on, as the median of
3 rounds. The agent has another core, and sheds what it cannot mask.

| Bodies | Gateway | Share saved | Envoy module | Envoy's mirror | nginx's mirror | Gateway over best peer (target 4) |
|---|---|---|---|---|---|---|
| 1 KB | 38,800 | 91% | 8,200 | 6,900 | 7,700 | 5.1 |
| 16 KB | 25,600 | 15% | 7,500 | 5,300 | 6,600 | 3.9 |
| 1 MB | 640 | 11% | 602 | 444 | 384 | 1.4 |

The last two rows are from an earlier build. In a later comparison of the two, the gateway reached 14,400 to 23,300 at 16 KB, against that build's 19,500 to 28,600. At 1 MB, most of the gateway's time is in the kernel's TCP stack.

### Outage

The suite `outage` sends 4,000 requests/s while the shadow is down.

| Case | Runs | p99 in ms, off and in the outage | Peak memory of proxy and agent |
|---|---|---|---|
| Gateway, log cut off | 1 of 600 s | 0.31, 0.32 | 106 MiB |
| Module, agent paused | 3 of 420 s | 0.71 (0.70 to 0.80), 0.73 (0.73 to 0.75) | 155 MiB, of which Envoy alone has 72 |

Two earlier runs of the module added 0.6 to 0.7 ms, which these did not reproduce.

### The tee alone

| Measure | Result | Command |
|---|---|---|
| Time on the request thread, 2.5 KB exchange, 4,000/s, 3 rounds | p50 0.9 to 1.2 µs. p99 4.8 µs (4.2 to 5.1), **which misses the target of 3**; 2.2 µs in a run on another machine. A plain `memcpy` has a p99 of 1.0 to 1.2 µs. | `cargo bench -p shadowtee-tee --bench copy` |
| Complete ten-request sessions at 3x overload, simulated clock | 29.6%, against 0.004% with drops at a full ring | `cargo bench -p shadowtee-tee --bench shedding` |

## Masking

`cargo bench -p shadowtee-masking` uses synthetic checkout captures of 2,498 bytes, with new
sensitive values in each. These are three runs on one thread of an idle 2.6 GHz AMD EPYC guest, in
batches of 128.

| Work | Fastest batch, µs | Median batch, µs |
|---|---|---|
| 12 sensitive values: mask, compress and checksum (target: 20) | 19.0 to 19.4 | 20.0 to 21.2 |
| 12 sensitive values: mask only | 13.6 to 13.7 | 14.1 to 14.8 |
| Every field tokenized: mask, compress and checksum | 42.2 to 42.9 | 43.3 to 45.4 |
| A column value of four words, 25 bytes | 0.81 | 0.83 to 1.45 |

The same command masks and compresses one body of random words, in which every value is tokenized
unless noted. These are MB/s of decoded body, as the median of the three runs.

| Format | 100 B | 2.5 KB | 16 KiB | 1 MiB | 8 MiB |
|---|---|---|---|---|---|
| JSON, every value kept | 23 | 137 | 206 | 214 | 157 |
| JSON | 15 | 35 | 38 | 39 | 37 |
| JSON with gzip | 8 | 28 | 33 | 33 | 33 |
| JSON Lines | 14 | 32 | 36 | 35 | 33 |
| Multipart | 12 | 31 | 35 | 35 | 33 |
| Text | 11 | 29 | 32 | 34 | 31 |
| XML | 13 | 26 | 27 | 29 | 28 |
| Form | 11 | 24 | 26 | 26 | 25 |

Those tables were measured without the cache of words, which costs random words about 10%. Natural language is faster:
`cargo bench -p shadowtee-masking -- natural_language` prints `masking_mb_per_second` for 16 KiB JSON responses with every value
tokenized, including compression. On a 32-core AMD EPYC guest at a load average of 50, three runs had medians of 47, 68 and 81 MB/s
(target: 100), and fastest batches of 81 to 86.

`cargo bench -p shadowtee-masking -- codecs` gives each codec's CPU time to mask and compress a capture, as a multiple of JSON's for the same
records (target: 2). A cell has bodies of 1, 32 and 16,384 records of about 70 bytes. These are the medians of three runs on that guest at
a load average near 90, and the largest single figure was 1.87. Images, and the worker's side of a codec, are not timed.

| Codec | Every value tokenized | Every value kept |
|---|---|---|
| Event stream | 1.08, 1.17, 1.18 | 1.13, 1.39, 1.59 |
| GraphQL | 1.10, 1.23, 1.25 | 1.15, 1.49, 1.73 |
| MessagePack | 1.23, 1.19, 1.12 | 1.39, 1.62, 1.79 |
| Protocol Buffers | 1.25, 1.23, 1.17 | 1.40, 1.60, 1.75 |
| gRPC, one message | 1.20, 1.14, 1.09 | 1.34, 1.36, 1.44 |
| gRPC, a message for each record | 1.20, 1.14, 1.07 | 1.35, 1.35, 1.40 |

## Agent and log

The benchmarks run real processes with mutual TLS, 8 shards and 2.5 KB checkout captures.

```sh
cargo bench -p shadowtee --bench capture_path -- log --cpus 2-3/4-5/6-7
```

Three nodes with two CPUs each get 300,000 captures/s for 5 s from 300 simulated agents. These figures
are one run on each of six idle 8-core virtual machines. One of them was about twice as fast as the others.

| Measure | The fast machine | The other five | Target |
|---|---|---|---|
| Saved per second, of 300,000 offered, with no drop | 297,200 | 296,800 to 297,500 | 300,000 |
| `log_cpu_us_per_capture`: three replicas, until the last capture has closed 10 s after the load | 6.4 | **11.4 to 14.5** | 8 |
| The same with `--partition-count 6`, which adds 48 live readers but no verdict commits | | 17.8, on the slowest | |
| Append latency, p50 and p99 | 40 ms, 71 ms | 50 to 59 ms, 91 to 118 ms | |
| Ordered read, CPU per capture | 1.8 µs | 3.3 to 4.2 µs | |
| Session lookups per second, among 1.5 million sessions | 112,000 | 34,000 to 51,000 | |
| Peak resident memory of a node | 272 MiB | 270 to 280 MiB | 2 GiB |

`--capture-bytes` sets other sizes. Each row is one run on the slower machines, and none dropped a capture. The smallest setting, 100, stores 212 bytes.
The CPU time includes 15 s of ticks and keepalives, and at 1 MiB most of the rest is the kernel's.

| Stored size | `--rate`, `--producer-count` | CPU per capture: append, read | Append p99 | Peak memory |
|---|---|---|---|---|
| 212 B | 300,000, 300 | 8.4 µs, 2.5 µs | 79 ms | 225 MiB |
| 10 KB | 15,000, 300 | 281 µs, 49 µs | 181 ms | 237 MiB |
| 1 MiB | 128, 8 | 15.5 ms, 3.5 ms | 156 ms | 190 MiB |
| 8 MiB | 16, 2 | 143 ms, 33 ms | 273 ms | 196 MiB |

```sh
cargo bench -p shadowtee --bench capture_path -- agent --rate 1333 --seconds 8
```

| Measure, three runs each on a machine with only benchmarks on it | 1,333 requests/s | 4,000 requests/s | Target |
|---|---|---|---|
| `agent_cpu_us_per_capture` | 36.6 to 44.1 | 33.4 to 36.9 | 17 |
| Masking and compression alone, in a loop | 23.2 to 24.7 | 22.9 to 29.4 | |
| Stored bytes per capture, with header and index | 491 to 493 | 493 to 494 | 600 |
| Peak resident memory | 19 MiB | 22 to 23 MiB | 128 MiB |

With `--rate 4000 --fault kill` (two runs) or `--fault pause` (one run), which hit the leader of shard
0, no copy was dropped.

## Tiering

These sizes were measured with the dev profile on a 32-core machine with a load average of 80 to 110, on saved logs with
`tier_after = "170s"`. A capture is a request or a call, and the sizes include verdicts.

| Traffic | Captures | Raft log without its index, bytes per capture | Objects | Target |
|---|---|---|---|---|
| `shadowtee demo --rate 600 --duration 150s` | 116,703 | 311 | 72 | 100 for 280 |
| The accuracy test's `delivery`, 200 requests/s | 22,653 | 332 | 66 | |

Both have about 2,000 sessions. Traffic in which a session seldom recurs within 4 MiB costs an estimated 50 bytes more for
each request. Tiering the demo's log took 23 to 30 µs of CPU per capture over all three nodes, on top of the append's.

```sh
cargo bench -p shadowtee --bench log_read -- --config shadowtee.toml
```

| The demo's log, 8 readers, after a restart of the nodes | Captures/s, three runs | Log CPU per capture, µs |
|---|---|---|
| Raft log | 171,000, 253,000, 306,000 | 1.9 to 2.3 |
| Objects in the replicas' directories | 130,000, 137,000, 188,000 | 4.8 to 5.8 |
| SeaweedFS 4.18 | 111,000, 115,000, 125,000 | 5.7 to 6.0 |
| The same, with 40 ms added to each read | 95,000, 102,000, 119,000 | 4.9 to 6.3 |

## Replication

```sh
cargo bench -p shadowtee-replication --bench throughput -- local   # or: credentials, node, load on separate machines
```

Three 2-core AMD EPYC virtual machines run three groups with fsync, TLS and an empty state machine. A fourth has 300 clients, which append captures of 552 bytes.
Their network is a tunnel that takes about a third of each machine's CPU, which is not counted
below. The ranges cover three runs of 5 to 6 s.

| Load | Captures/s | CPU per capture, all replicas | p50 | p99 |
|---|---|---|---|---|
| 8 captures per entry, saturated | 144,000 to 152,000 | 11.9 to 12.3 µs | 88 to 99 ms | 196 to 289 ms |
| 32 captures per entry, saturated | 165,000 to 188,000 | 9.8 to 10.7 µs | 58 to 94 ms | 226 to 398 ms |
| 8 captures per entry, `--rate 50000` | 50,000 | 23 to 25 µs | 21 to 22 ms | 33 to 94 ms |

The targets of 300,000 captures/s and 8 µs are not met on these machines.

On the same machines, with `load` checking every acknowledged entry on every replica afterwards:

| Fault | Result |
|---|---|
| Leader killed or paused at 80,000 captures/s, five runs | Appends resumed after 1.0 to 1.9 s, and none failed |
| Power cut to one, two and three replicas (five cuts, one with an erased disk) at 20,000 captures/s, with 3 to 5 ms delay and 0.5% loss | 349,997 entries acknowledged and none lost. The longest outage was 8.2 s, of which power was off for about 5 s |

## Interceptor

`cargo bench -p shadowtee --bench interceptor` measures CPU time per answered call on kept-alive
connections, with a 0.7 KB request and a 1.3 KB response. Each invocation reports the median of 5 runs of
20,000 calls. The table has the range of three invocations, for the interceptor and the worker together, built
without LTO, on a 32-core AMD EPYC virtual machine whose other CPUs were busy. **The target of 50 µs is missed for
one call at a time.** Concurrent calls meet it on a busy CPU, and with idle CPUs only over plain HTTP/1.1.

| Client | On 4 otherwise idle CPUs | On 1 CPU, shared with the client |
|---|---|---|
| HTTP/1.1, 16 connections | 44 to 47 µs | 23 to 29 µs |
| HTTP/1.1 over TLS, 16 connections | 48 to 52 µs | 30 to 37 µs |
| HTTP/2 over TLS, 16 streams | 65 to 69 µs | 33 to 44 µs |
| HTTP/1.1, one call at a time | 137 to 147 µs | 60 to 63 µs |
| HTTP/1.1 over TLS, one call at a time | 143 to 152 µs | 68 to 74 µs |
| HTTP/2 over TLS, one call at a time | 174 to 182 µs | 100 to 103 µs |

`taskset` selects the CPUs. The worker's part is about a quarter, and the worst single run took 184 µs. The
columns differ by the cost of waking an idle virtual CPU: a C program that makes the same system calls and parses
nothing takes 113 to 124 µs per serial call on idle CPUs, and 21 to 26 µs on one.
[The journal](interceptor.md#what-a-serial-call-can-cost) has the alternatives.

Creating a sandbox, self-check included, takes about 0.1 s.

### Kafka sink

`cargo bench -p shadowtee-kafka` times one Produce request of JSON messages, from its frame to its messages and its response.
Each cell is the best to the worst of 5 runs in µs, on a 32-core AMD EPYC virtual machine with a load average of 150.

| Request | No compression | gzip | Snappy | LZ4 | Zstandard |
|---|---|---|---|---|---|
| 1 message of 200 bytes | 1.0 to 1.3 | 5.9 to 6.3 | 1.1 to 1.3 | 2.2 to 2.9 | 14 to 16 |
| 1,000 messages of 200 bytes | 229 to 256 | 515 to 548 | 293 to 307 | 269 to 283 | 339 to 360 |
| 1 message of 1 MiB | 25 to 29 | 1,869 to 2,002 | 563 to 626 | 269 to 398 | 1,053 to 1,075 |

Under `sandbox exec` on that machine, with a development build, an idempotent confluent-kafka producer with `linger.ms=0` gets
its acknowledgement after a median of 70 to 87 µs for 200 bytes, and 2.9 to 3.0 ms for 1 MiB (three runs). With default
batching it publishes 460,000 to 560,000 small messages a second. None of these figures includes the comparison.

## Virtual clock and idle detection

`taskset -c 30 python3 benches/virtual_clock.py target/debug/shadowtee 5` alternates five runs on each clock. The table has
medians and ranges, with client and server on one core of a 32-vCPU AMD EPYC virtual machine whose load average was over 100.

| | Real clock | Virtual clock |
|---|---|---|
| Clock read, ns | 33 (31 to 34) | 39 (36 to 42) |
| Wait on an absolute deadline, µs | 1.0 (1.0 to 1.1) | 37 (30 to 40) |
| Signal, µs | 4.3 (3.9 to 4.8) | 15 (13 to 16) |
| New thread, µs | 37 (34 to 40) | 56 (44 to 62) |
| New process with `exec`, ms | 2.0 (1.6 to 2.6) | 2.0 (1.4 to 2.1) |
| Python service, requests/s on one connection | 7,887 (7,758 to 10,806) | 7,704 (7,383 to 10,910) |
| The same with a thread for each request | 1,686 (1,500 to 2,215) | 1,486 (1,407 to 2,018) |
| pgbench, transactions/s | 1,676 (1,466 to 2,419) | 1,661 (1,449 to 2,345) |

The cost of an `exec` is within this noise, and was 0.2 to 0.5 ms at a third of the load.

`JOB_COUNT=10000 cargo test -p shadowtee --test languages background -- --nocapture` checks for idleness after each
background job, on both clocks. These figures are from 3,000 jobs each at commit 07c8ace, at a load average of 100 to 150. That is too few to rule out
a rare false idle: an earlier check had one in about 5,000 jobs.

| | Python | Node.js | Java | Go | Rust |
|---|---|---|---|---|---|
| False idles | 0 | 0 | 0 | 0 | 0 |
| One check of an idle sandbox, median, ms | 0.28 | 0.23 | 0.62 | 0.19 | 0.23 |

`taskset -c 11 cargo bench --profile dev -p shadowtee --bench timers` measures virtual timers with a Python service of eight threads.
The worker and all sandboxes share one core. The table has the medians and ranges of three runs at a load average of 75 to 112.

| Operations per second | 1 sandbox | 16 sandboxes |
|---|---|---|
| Check of an idle sandbox | 39,106 (30,143 to 41,451) | 36,966 (8,624 to 39,922) |
| Step to the next deadline, until idle | 5,552 (3,907 to 6,412) | 6,234 (2,770 to 7,002) |
| Request, until idle | 3,483 (2,593 to 3,530) | 2,391 (1,817 to 2,891) |

## Overlays and snapshots

These figures are for PostgreSQL 15 on an idle 32-vCPU AMD EPYC VM, with a release build without LTO. Every run is shown.

```sh
cargo bench -p shadowtee --bench database -- overlay --scale 1300 --seconds 10 --directory /dev/shm --overlay-count 1
cargo bench -p shadowtee --bench database -- snapshot --row-count 1000000
```

pgbench used 8 clients and uniformly random rows, with `shared_buffers=256MB` and the same settings on both sides. The
snapshot had 20.4 GB and was in tmpfs, so no run read a disk. Each `fuse` run alternated with a plain one.

| | `fuse` | Plain directory | Share of plain, % | Target |
|---|---|---|---|---|
| tpcb-like, per second | 6,284; 6,352; 6,978 | 6,780; 7,119; 8,393 | 93; 89; 83 | 80% |
| Select-only, per second | 40,892; 40,786; 43,163 | 41,708; 44,152; 51,037 | 98; 92; 85 | |
| Overlay created and server ready, s | 0.13; 0.13; 0.11 | | | 1 |
| Initial size, MiB | 8 | | | 50 |

- Each write, and each read of a changed page, costs a FUSE round trip. With the server, pgbench and the filesystem on 8
  shared cores, tpcb-like was at 72 to 84% (2.4 GB).
- 50 `fuse` overlays scanned the same 250 MB. The first read 256 MiB from the device, and the other 49 read 35 MiB in all.

The snapshot's rows had 390 bytes, more than half of them `jsonb`.

| Copy of 1,000,000 rows | MB/s | MB per second of shadowtee's CPU |
|---|---|---|
| 1 stream, 3 of 10 columns tokenized | 97; 109; 93 | 50 to 55 |
| 4 streams, 3 of 10 columns tokenized | 123; 129; 121 | 52 to 55 |
| 1 stream, everything tokenized | 80; 83; 84 | 21 to 23 |

These runs loaded the table with four backends per stream. To keep the order of its rows, the current build uses one, which loads about 50 MB/s of these rows. **The target of 100 MB/s per stream is missed.**
Peak memory was 25 MiB with one stream and 75 MiB with four. A worker fetched a snapshot at 1,281 MB/s over loopback.

`cargo test -p shadowtee --bench database -- follower` follows a backlog of 300,000 rows, in transactions of three inserts
and two updates, and applies its change log to an overlay. These runs used the dev profile, on 32 cores at a load average of 67.

| Measure | Three runs |
|---|---|
| Follower, rows/s | 46,700; 45,200; 44,200 |
| Overlay, rows/s | 63,200; 72,600; 59,000 |
| Undo of five rows, median, µs | 269; 340; 327 |
| Change log, bytes per row | 263; 264; 264 |

**The target of 100,000 rows/s is missed.** Production's single WAL sender took 15 µs for each row, and the follower's one
backend 17 µs.

## Comparison and readers

`cargo bench -p shadowtee-diff` measures rewriting, comparing and summarizing one request with a control.
Each figure is the best of three runs on an idle 32-core AMD EPYC, before commit 20049cf and without LTO. The worst was up to twice that.

| 1 KB JSON response | Time |
|---|---|
| Equal bodies | 1.4 µs |
| An identifier that the session knows | 3.0 µs |
| A generated identifier and time | 10.9 µs |
| A wrong total | 13.8 µs |

| Nanoseconds per byte of a body of | 100 B | 10 KB | 8 MiB |
|---|---|---|---|
| Equal | 17 | 0.19 | 0.17 |
| JSON, one wrong value | 102 | 5.9 | 3.4 |
| JSON, every element wrong | 158 | 75 | 45 |
| JSON, a generated ID and time in every element | 226 | 172 | 288 |
| JSON, unordered array | 112 | 95 | 86 |
| XML, one wrong value | 96 | 52 | 52 |

Text and HTML with masked literals, in one run on a loaded machine:

| Nanoseconds per byte of a body of | 100 B | 10 KB | 8 MiB |
|---|---|---|---|
| Text, one line repeated | 61 | 17 | 19 |
| Text, distinct lines | 178 | 162 | 164 |
| HTML, one element repeated | 222 | 48 | 134 |

`cargo bench -p shadowtee --bench replay -- --session-count 8000 --reports 10000000 100000000` times the readers on a
real cluster, with 1,000 routes and about 4,000 groups of differences. These times are upper bounds: they were taken on
24 cores at a load average of 60 to 90, without LTO. Each has up to three runs.

| Reader | 10M verdicts | 100M verdicts | Peak memory at each |
|---|---|---|---|
| `report` as text, JSON, JUnit or HTML | 0.21 to 0.42 s | 0.26 to 0.96 s | 49, 50 MiB |
| The UI's overview | 0.32 to 0.38 s | 0.36 to 0.43 s | |
| The UI's difference with its session | 1.0 to 1.4 s | 0.75 to 1.0 s | |
| `report --format jsonl --verdicts-only` | 15 to 23 s | 176 s, for 23.9 GB | 147, 182 MiB |

For 39,466 requests, `report --format jsonl` took 0.26 to 0.30 s, and `capture export --to END` 0.32 to 0.34 s with their
calls. Both stayed under 35 MiB. Without `--to`, the export also waits for `closing_lag`.

## Recovery

**The long [fault test](../docs/fault-test.md) fails.** One run of 9743391d with a change log, on 20 cores that other tests shared, had 1,049,072 requests and 215 faults. None of its 836,985 verdicts was wrong, and it
violated no promise but P4, [350 times](../docs/known-issues.md#order-and-a-sessions-own-writes). Replay fell behind and dropped 107,510 requests as `shadow_lag`, so 88.75% of the intact requests got a correct
verdict, where the test requires 99%. Appends resumed 1.0 to 1.2 s after the loss of a log leader, and a worker's failover took 7 to 13 s.

### Copies that a fault costs

`experiments/fault-costs/measure.py PROGRAM SCENARIO PORT`, with default settings, on one busy 32-core machine. Two gateway
hosts serve 480 requests/s; `outage` has one host at 4,000. A run has about 30,000 requests, and `outage` 540,000.

| Scenario | Fault | Dropped in each run |
|---|---|---|
| `cut_off` | One host hears nothing from the log for 20 s | 0, 0, 0 |
| `agent_pause` | One agent is paused for 15 s | 0, 0, 0 |
| `reboot` | All log nodes are down for 15 s, and lose their clocks | 0, 0, 0 |
| `outage` | The log is down for 90 s | About 138,000 while the queue is full. Shed: 0, 1,757 until 1.8 s after the log's restart, 0 |
| `host_loss` | One host is lost | 28, 22, 89. The estimates are 122, 52, 118, and the bounds about 16,300 |
| `shard_0` | Shard 0 is down for 300 s | 0 of 165,608 |

### Power cuts

The fault test's checker ran once on [14 virtual machines](../docs/fault-test.md#separate-machines), with a followed database, at 1,000 requests/s for 300 s. Power was cut to one log node, to two, four times to all three,
three times to the snapshot node, and to the controllers and a worker. All 299,438 requests were saved and got a correct verdict, and no promise was violated.

A run with the earlier replay engine also had 3 to 15 ms of delay, 0.5 to 2% packet loss and clock steps. It violated no promise, and dropped 36,617 of 538,956 requests as `clock_unsynced`.

## Cost per gateway host

`PYTHONPATH=benches:. python3 -m node_count` runs gateways with an agent each on one machine, with 16 shards, three log
nodes and 600 requests/s in all. It needs a release build and the `http_load` example. These figures are from one run of a
development build on 24 busy cores, so the CPU times are rough.

| Hosts | 10 | 100 | 300 |
|---|---|---|---|
| Controller: CPU, memory, descriptors | 2.5% of a core, 30 MiB, 34 | 7%, 36 MiB, 124 | 9%, 65 MiB, 324 |
| Each log node: memory, descriptors | 37 MiB, 119 | 46 MiB, 239 | 106 MiB, 705 |
| `status --json`, `ledger --json`, `/metrics` | 37, 3 and 10 KiB | 49, 27 and 19 KiB | 75, 80 and 40 KiB |

With 300 hosts on 8 contended cores, the log did not keep its leaders and the run did not finish.
