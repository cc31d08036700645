# The agent's CPU per capture

## Problem

The roofline is 17 µs. At 1,333 requests/s, a wake-up for each capture would cost more than that, in
system calls and cold caches.

## Design

Nothing waits for a capture before the closing lag has passed, so the agent polls every 100 ms and sends
every 500 ms. Reports ride on those appends. The poll interval halves while a poll finds a ring more than
a sixteenth full. The first version switched between two fixed intervals, which would alternate: the
short poll finds an empty ring and selects the long one again.

The price is that a lost host takes up to 600 ms of copies with it.

## Measurements

`capture_path` benchmark, µs per capture, on a machine with a load average of 50 to 170.

| Version | 1,333 requests/s | 4,000 requests/s | The masker alone, same runs |
|---|---|---|---|
| Poll 50 ms, flush 250 ms, first masker | 59, 64 | 52 | not measured |
| Poll 100 ms, flush 500 ms, faster masker | 46.8, 46.9 | 37.5, 37.8 | 32 to 36 |

The two changes were not measured apart. The guess that wake-ups would dominate at 1,333 requests/s was
wrong even for the first version: the kernel and the control thread were 8% of its profile, and masking
and compression most of the rest. The agent now adds 2 to 6 µs to the masker at 4,000 requests/s, and 11
to 14 µs at 1,333. That difference is a fixed cost of about 1.2% of a core.

The target is missed. `masking-speed.md` has the later work on the masker, which brought the agent to 33 to
37 µs at 4,000 requests/s.

## The dictionary

Per-agent training would put 300 dictionaries in the log and run the trainer on production hosts. One
dictionary per shard would make each agent cycle through eight compression tables. So shard 0's leader
trains one for the cluster, from saved records. On the process tests' traffic it shrank 400 held-out
records from 174 KB to 91 KB. A second training 16 s later gained 2% and was discarded. The benchmark's
2.5 KB captures take 490 bytes with their header and index; they have one route, so real traffic will
take more.

## The gateway benchmark measured a new cluster

A profile of its `healthy` case had a quarter of the agent's samples in zstd building Huffman and FSE tables, which a dictionary
supplies. The log trains its first dictionary after the closing lag, and the case ended after 6 s. So the 33 to 37 µs
there, and the ratio of 0.58, were those of a cluster's first seconds. The case now waits for the dictionary, and its baseline gets
the same warm-up. With no change to the agent it measured 22 and 26 µs (gateway and module, one round, idle machine).
Over seven rounds it was 24 and 26 µs, and the ratio 0.555, still above 0.5: Envoy's mirror added only 72 µs in that run,
against 87 before. That is a correction of the measurement and no gain. A cheaper level without a dictionary would have moved the old figure
too, and was not built, since it would help only those seconds.

## Prefetching the next copy

`memmove` out of the ring was 8% of the agent, presumably misses on lines in the tee's cache. So the agent prefetched the next copy's first
chunk. µs per capture in the agent, and in the gateway, without LTO on a loaded machine:

| Prefetch | With a dictionary | Without | Gateway, both series |
|---|---|---|---|
| None | 22, 21, 22 | 27, 30, 29 | 65, 61, 64; 57, 78, 73 |
| For writing | 21, 20, 19 | 27, 25, 30 | 72, 67, 67; 66, 78, 85 |
| For reading | | 26, 28, 29 | 62, 65, 72 |

The gain is at most 2 µs, and the first kind seems to cost the request thread more than that. Both were removed; the commit "Prefetch the next
copy while the agent masks one" has the first.
