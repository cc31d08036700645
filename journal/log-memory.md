# A log node's memory

## Problem

At 16,000 captures/s a node grew by about 20 MiB per 100 s, and in the short soak the largest one went
41, 47, 46, 54, 60, 63 and 69 MB. Nothing leaked. There were three causes, and each hid the next.

## Steps

The figures are the largest node's anonymous memory in MiB at ten equal intervals, from
`capture_path log --rate 16000 --shard-count 2 --producer-count 4`. One run each, of 240 s except the last.

| Build | Memory |
|---|---|
| Before | 106, 116, 143, 144, 143, 137, 153, 151, 146, 172 |
| 1. Cached entries expire after 1 s | 47, 51, 71, 68, 67, 62, 79, 76, 70, 92 |
| 1, with `MALLOC_ARENA_MAX=2` | 46, 44, 62, 63, 56, 51, 68, 62, 57, 71 |
| 2. The index tail is reused, a span is built in two allocations, and free pages are trimmed every 10 s (330 s) | 50, 69, 69, 66, 66, 68, 66, 70, 69, 64 |

1. The entry cache was bounded only in bytes, 32 MiB per shard. At the soak's rate it takes hours to
   fill, and at peak it covered 3 s of a 10 s closing lag, so it never served a live reader.
2. The sawtooth was the index tail, which grew from nothing for each span. The drift under it was
   fragmentation. The three changes of this step were measured only together.
3. The short soak still failed, at 1.52 against a gate of 1.5: 27, 29, 33, 35, 38, 40 and 42 MB. `smaps`
   showed up to 17 arenas with 1 MiB or more each. Every blocking thread that overlaps with all earlier
   ones adds an arena, and `malloc_trim` spares an arena's end. A node now has two arenas, and a trim
   threshold of 2 MiB. The short soak then gave 28, 28, 30, 33, 33, 33 and 31 MB, with the burst on day 4.
   Under heaptrack, an idle node with 16 shards had about 1 MB of live heap after 48 s.

The [full soak](soak.md) ran before step 3 and reached 131 MB. That fits 17 arenas which each keep up to the old trim
threshold of 8 MiB, but it has not been repeated, so that is unconfirmed.

The wrong guess was that trimming made the arena limit of the third row unnecessary. A benchmark with two
busy shards reaches its peak thread count at once, and a soak with eight idle ones reaches it over hours.

Another allocator was not tried here. It would replace glibc's in the gateway too.
