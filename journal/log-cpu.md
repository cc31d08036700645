# The log's CPU per capture

## Problem

The target is 8 µs per capture over three replicas. The first version took 25 µs at 300,000 captures/s
and 59 µs at 100,000. The total was nearly the same at both rates, so the cost was per round and not per
byte. A profile agreed: context switches and wake-ups were 14%, copying 5%, and encryption 1%.

All figures are from the `capture_path` benchmark, on a machine with a load average of 50 to 170. It
charges 5 s of load with the following 10 s too, in which the last captures close.

## Changes

| Change | µs per capture |
|---|---|
| First version | 25.1 |
| Each node pinned to two CPUs, where it batches more because it is saturated | 14.9 |
| Pinned, with a commit round every 20 ms, and fixed record headers in place of postcard | 12.1, 13.2 |
| The same, and agents flush every 500 ms and not 250 ms (alternated with the row above) | 11.3, 12.1, 12.5 |
| The same, with glibc's trim and mmap thresholds raised (one run; not adopted) | 10.4 |

The commit interval and the header format were measured only together.

## A wrong guess

Decoding postcard headers was about 4% of the profile, and each record is decoded seven times. The
fixed layout was expected to remove that. Its decoder is also 4%. The likely cause is the cache miss on
each header, 450 bytes apart, rather than the parsing. Decoding fewer times would help; decoding faster
did not.

## What is left

By the second, the three nodes use 2.5 cores during the load, which is 8.4 µs per capture, and about 0.47
cores in the 10 s after it, which adds 3 µs. Closing and indexing are part of the latter, but the share
of ticks, heartbeats and keepalives has not been separated. Half of all samples are in the kernel.
Untried: one tick for all shards of a node, another allocator, and indexing on the applied entry while
it is in the cache.

One run at a load average of 233, without raised priority, saved 35,000 captures/s and dropped 1.3% as
`late`. The simulated agents do not shed, and they shared the starved machine.
