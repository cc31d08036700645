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

## Roofline

A stored capture is about 440 bytes. Over three replicas it is encrypted or decrypted five times, copied through
a socket five times, written to the page cache three times and indexed three times. At about 3 GB/s for each of
the first two, 1 GB/s for the page cache and 0.1 µs per row, that is an estimated 3 µs. Everything else is per
round or per timer.

## Rounds and wake-ups

A profile by the second showed 3.1 cores during the load, and 0.5 cores with no load at all. Context switches
and wake-ups were 19% of the samples, zeroing fresh pages 11%, and decoding record headers 4%. These changes
were made, and measured only together:

- The periodic timers of a node, and its keepalives to 300 agents, expire on a common schedule.
- A commit round runs every 50 ms and not 20 ms, and a tick every 200 ms and not 100 ms.
- A follower that has just acknowledged entries gets no heartbeat.

| Build | µs per capture, and the machine's load average | Cores under load, and idle | Append p50 |
|---|---|---|---|
| Before | 14.7 at 76, 22.2 at 150 | 3.1 and 0.5; 4.8 and 0.8 | 30, 107 ms |
| After | 7.7 at about 100 | 1.7 and 0.16 | 52 ms |
| After, and followers release their page cache, with a shorter entry cache | 11.6 at about 100 | 2.7 and 0.33 | 50 ms |

The same binary differs by half between two runs here, so the last row shows no gain, and it was not kept.

On an idle machine, alternated, without LTO and with the shared reads of the next section, the µs per capture were:

| | Before (7f2c542) | After (c204e0e) |
|---|---|---|
| No reader | 11.1, 11.7, 10.0 | 9.0, 8.2, 8.7 |
| Six live partitions per shard | 18.9, 17.6, 17.3 | 11.2, 9.5, 10.5 |

So the 7.7 above was a lucky run, and the target of 8 is still missed. Live reads fell from about 7 µs to about 2.
Append p50 rose from 20 to 44 ms. Large captures cost 9 to 13 ns per byte, about twice the estimated roofline.

## Cache misses and fresh pages

A profile of the load alone, on a busy machine, had 15% in the record decoder, 6% in page faults and 8% in `malloc`. The kernel had 40%, of which 9 points wrote
the page cache and 4 were `fdatasync`. The ten idle seconds after the load were 22% of the total. The decoder's samples were on its first load: about 190 ns per header, which is one miss
that depends on the previous one. Three changes were added in turn. Each 8-core VM ran the four builds twice, half of them in reverse order, without LTO. These are the second rounds, in µs per capture:

| Build | VM 1 | 2 | 3 | 4 | 5 | 6 | Its own gain, median |
|---|---|---|---|---|---|---|---|
| Before | 16.6 | 14.2 | 16.4 | 13.9 | 14.3 | 7.8 | |
| The decoder loads the next 32 KiB in sequence | 15.0 | 14.4 | 15.0 | 13.4 | 12.9 | 7.5 | 6% |
| And entries stay cached for 0.4 s, not 1 s | 14.6 | 13.2 | 13.5 | 12.8 | 12.3 | 7.6 | 5% |
| And a commit round every 100 ms, not 50 (not kept) | 13.8 | 12.5 | 13.9 | 12.7 | 11.7 | 7.1 | 5% |

The first run on each fresh VM cost a third to a half more, whichever build it was, so the first rounds are left out. The machines differ by more than all three changes: one was twice as fast as the
others. The shorter cache also took the peak memory from 345 to 275 MiB. Part of its CPU gain is the heap's growth in a 5 s run, which a steady load does not pay. The longer round doubles the latency
of every append and verdict commit, which was not worth 5%.

Large captures are not far from what buffered I/O allows. At 1 MiB, 62% of the load's samples were in the kernel, and 22% wrote the page cache, at about 1 ns per byte and replica. Encryption was 6%.
The rest of the gap to the roofline is the benchmark's fixed cost: 15 s of ticks are spread over 640 captures. Direct I/O would be the next step, and was not built.

## Reads

An entry has half a second of one agent's records, of every slot. With six partitions per shard and a read per
tick, each entry was fetched from the page cache and checksummed an estimated 30 times, which the benchmark's one
reader could not show. Ordered reads now share what they fetch for 1.2 s. `--partition-count` adds live readers.

## What is left

Each record header is still decoded seven times, and each append is a Raft entry of its own.

One run at a load average of 233, without raised priority, saved 35,000 captures/s and dropped 1.3% as
`late`. The simulated agents do not shed, and they shared the starved machine.
