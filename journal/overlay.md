# Overlays are copy-on-write blocks under a stock PostgreSQL

## The problem

Each sandbox needs a writable database that starts as a 1 TB snapshot. There is one for each
partition, side and live generation, and a failover needs a new one within seconds. The candidate is
unmodified, so every statement must behave as it does in production.

## Options that a prototype ruled out

These figures are from a throwaway prototype on a 3 GB pgbench database.

| Option | Result |
|---|---|
| Row-level overlay: views, delta tables, triggers | 16 of 19 probing statements differed from a table. `FOR UPDATE` took no lock, and 1,000 increments gave 456 |
| overlayfs | One read-only lookup copied the whole table and index up: 2,993 MiB, 2 to 11 s |
| `LD_PRELOAD` in the server | As fast as a copy, but a table silently had 0 rows under `io_method=io_uring` and after `CREATE DATABASE ... FILE_COPY` |
| FUSE with the kernel's page cache | As fast as a copy when warm, but 3 overlays that scanned 2.5 GiB cached 10 GiB |
| FUSE with direct I/O | 81% of a copy's tpcb-like rate, and one shared cache |

## What was built

FUSE with direct I/O, reflink and plain copy, behind one trait and one property test.

- **One journal instead of mapped bitmaps.** Names, truncations and copied blocks are all appended
  records, and the state is in memory. Creation touches no file of the snapshot, no `unsafe` is
  needed, and a frozen overlay is the lower layer of the next, which is how a migration runs once.
  It costs one small write for the first change of a block.
- **Only `base/` is overlaid.** The WAL is written at every commit and never shared.
- **The sandbox mounts it.** The first plan was a detached mount that the worker passes in. Mounting
  in the server's own namespace and passing the device out is simpler, and no mount can outlive it.

## Measurements

The machine's load average was 70 to 170. Rates are tpcb-like transactions per second, alternating.

| Snapshot, setting | FUSE | Reflink | Plain directory |
|---|---|---|---|
| 1 GB | 8,640; 7,387; 8,154 | | 10,155; 9,724; 9,980 |
| 1 GB, eager background writer | 5,504; 8,600; 8,453 | | 12,557; 13,858; 13,495 |
| 1 GB, 8 server threads instead of 4 | 7,154; 7,841; 9,299 | | 13,156; 12,858; 13,045 |
| 2 GB on XFS | 7,103; 5,287; 9,267 | 6,956; 9,046; 7,174 | 8,713; 17,487; 17,629 |
| 20 GB | 6,876; 6,140; 6,261 | | 13,847; 12,663; 15,735 |

- The target of 80% is missed. The first row is at 76 to 85% only because its plain runs were slow.
  FUSE stays near 8,000 while the plain rate moves with the load.
- Wrong guess: that evictions on the commit path were the cost. A background writer with a 10 ms
  delay changed nothing, and neither did more threads. Both were dropped.
- What remains is latency. At 20 GB a select takes 360 µs against 105 µs, with about two misses, so a
  round trip costs over 100 µs here. It needs two wakeups on a machine with no idle core.
  Not tried: FUSE over io_uring, which answers on the caller's core but needs a kernel parameter, and
  passthrough, which cannot switch an open file from the snapshot to its copy.
- Wrong guess: that reflink would win and should come first. A new clone has a cold cache of its
  own, and over 5 s it was no faster than FUSE. It should reach the plain rate once warm; that was
  not measured. FUSE comes first, for its shared cache: 49 overlays read 35 MiB after the first had
  read 256 MiB.
- pgbench's uniform keys are the worst case for a cache. On skewed checkout traffic and an idle
  machine, the medians were 7,823 compared requests per second with FUSE, 8,431 with reflink and 8,443
  with a copy. That 7% does not outweigh a shared cache, so FUSE stays first.

## Direct reads

A profile of select-only on FUSE had no hot spot in the filesystem. The time was in wake-ups, context
switches and idle cores: each miss wakes a server thread and then the backend, on other cores. The
roofline is one `pread` from the page cache, a few microseconds, and no tuning of a round trip gets
there. So these were not built: spinning before sleeping, which removes one wake-up for a core per
overlay; affinity, since the kernel wakes any waiting thread; passthrough, which has one backing file
per open file; and write-back, which caches each page once per overlay.

`LD_PRELOAD` had been rejected because whatever it missed read wrong data. On top of FUSE, a miss is
only slow. The library handles `pread` and `preadv` of blocks that a shared bitmap shows as unchanged,
with `statx`, `open`, `pread` and `close`. Opening each time avoids any state that `close` or `fork`
could invalidate. Writes and changed blocks still cost a round trip.

On an idle machine, with 2.1 GB and three runs of 2 s, tpcb-like went from 79 to 84% of a plain
directory to 93 to 98%, and select-only from 49 to 53% to 87 to 94%. So much of the earlier gap was the
load. Such short runs write few pages, which flatters both.

## At 20 GB

On idle VMs, in tmpfs, with runs of 10 to 12 s. The first row ran on another VM than the others, whose host was busier.

| Version | tpcb-like on FUSE | Share of plain, % | Select-only, share of plain, % |
|---|---|---|---|
| Direct reads | 6,632; 6,694; 6,616 | 79.7; 85; 80 | 88; 94; 85 |
| Base files stay open | 6,179; 6,294; 6,287 | 83; 76; 90 | 94; 96; 124 |
| And an eager background writer, on both sides | 6,284; 6,352; 6,978 | 93; 89; 83 | 98; 92; 85 |

- A select lost about 15 µs to FUSE and a transaction 220 µs, which points at the one dirty page that each transaction
  evicts. The background writer had changed nothing while reads dominated, and is now the default. Its gain of about 5 points
  is no larger than the spread of the plain runs.
- The library now keeps each base file open, at a descriptor of 8,192 or more. That number is outside PostgreSQL's budget and
  is never reused, so a stray `close` makes a read fall back to FUSE and cannot make it read another file. The gain is within
  the noise too. `statx` stays: without it the library would have to see every `close` and `dup2` of the server.
- Direct writes would remove the remaining round trip, but each backend would have to update the journal. Not built.

## What went wrong

- A full disk broke read-your-writes. PostgreSQL survives a failed table write, and the worker went
  on comparing. Searching the server's log for the message could not work at first, because errors
  were not logged, and it raced with the verdicts. Now the barrier is also written to the log, and
  the stream fails on any earlier line whose SQLSTATE blames the host.
- Reflink's size first showed 38 MiB for a 6 MiB write. XFS preallocates past the end of a file.
- An overlay of a database that had been under load started at 64 MiB of recycled WAL. Shadow
  databases no longer recycle segments.
- `fuser` allocates 16 MiB for each thread, which glibc kept resident. The worker fixes glibc's
  `mmap` threshold for that.

## The backends in a replay

`PYTHONPATH=tests:tests/accuracy .tools/python/bin/python tests/soak/backends.py --backends fuse reflink copy
--request-count 50000 --request-rate 2000` replayed 49,492 requests of the example checkout, with a control, on a
701 MB snapshot with 3 million customers. It ran on an idle 32-vCPU VM, with `TMPDIR` on XFS, a release build without
LTO, no direct reads, and an earlier replay engine. Every verdict was correct. On XFS, `copy` shares extents too.

| Backend | Compared per second | First verdict after, s |
|---|---|---|
| `fuse` | 8,178; 7,823; 5,965 | 2.0; 1.8; 2.3 |
| `reflink` | 8,542; 8,431; 5,231 | 1.9; 2.3; 2.5 |
| `copy` | 8,443; 8,469; 7,151 | 2.1; 2.4; 2.2 |
