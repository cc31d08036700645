# The tee's shared memory

## Problem

A copy must cost no lock or system call, an 8 MiB body must fit in 64 MiB whatever the thread count,
and the counters must be exact after a crash of either process.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| One SPSC ring per thread, the original plan | With 16 threads, a ring has 4 MiB. A tower future also moves between threads. |
| One MPSC byte ring of fragments | One slow stream pins the agent's cursor, and with it the whole ring. |
| Buffer on the heap, copy at the end | It allocates, and an 8 MiB copy stalls the event loop at once. |
| **A shared pool of 4 KiB chunks, and one descriptor queue** | Chosen. The agent commits one cursor. It costs about ten atomic operations on shared lines. |

The tee reclaims released chunks itself. If the agent freed them, its crash could leak or double-free.
`copied` is counted at the start, so a crash leaves the interrupted copies as a difference. A request
that may create its cookie is counted at the response head, since it cannot be sampled earlier.

## Measurements

`cargo bench -p shadowtee-tee --bench copy`, 2.5 KB, on a quiet 32-vCPU EPYC virtual machine. The
roofline, one copy of the bytes into a ring, is 0.4 µs at p50 and 0.9 to 1.9 µs at p99.

| Case | p50 µs | p99 µs |
|---|---|---|
| 1 thread, 4,000/s | 1.47, 1.38, 1.48 | 4.25, 5.05, 5.10 |
| Same, prefetching the next chunk for writing (kept) | 1.14, 0.85, 0.93 | 5.49, 4.87, 5.03 |
| 8 threads, 500/s each | 2.51, 2.82, 3.04 | 7.26 to 29.45 in earlier runs |
| Same, prefetching | 2.88, 3.26, 2.90 | 11.34, 12.42, 11.81 |
| 1 thread, 50,000/s, no prefetch | 1.00, 1.61, 1.05 | 1.93, 12.19, 2.21 |

The guess was that the tail came from writing lines that the agent's core had read. Prefetching them
cut p50 by a third and left p99 alone, so the guess was wrong, and the 3 µs target is missed at
4,000/s. The tail shrinks at 50,000/s. One copy in 80 follows a poll of the agent at 4,000/s, against
one in 1,000, so the next suspect is the lines that a poll touches: the settings, the queue's tail and
the descriptors. With several threads, per-thread counters and chunk caches should help. Neither has
been tried.

## Fewer instructions

That suspect is probably wrong too: on a loaded machine, the slow copies had no period of 80. A plain `memcpy` at
the same rate has a p99 of 0.8 to 1.5 µs against a p50 of 0.25, the same factor as the tee's. So the tail
looks like cold caches in a virtual machine, and should shrink with the code that a copy runs.

| Change | Instructions per copy (callgrind) |
|---|---|
| Before | 5,812 |
| One bounds check for each frame, and a prefetch of the next descriptor | 5,119 |
| The `baggage` member without `core::fmt` | 4,575 |
| No second load of the rules unless the session key is a cookie | 4,439 |

On an idle machine, p99 went from 4.4 µs (3.97, 4.54, 4.29, 4.90, 3.21, 5.46) to 3.8 (2.80, 3.85, 2.73,
4.91, 3.69, 4.42), and p50 stayed at 0.9. The ranges overlap, and the target is still missed. Timings of
the single changes were lost in noise. The benchmark spins between copies, so its caches are warmer than
a proxy's: in the gateway, copying costs about 4 µs on average.

## Slow exchanges

5,000 stalled uploads of 15 KB held every chunk, and no other request was copied.

| Option | Why not |
|---|---|
| A reserve that only small copies may use | 16,384 long polls are small too, and other sessions' larger responses would still be dropped. |
| Move slow copies to the heap | It is unbounded, and not locked in memory. |
| Evict the oldest copy | When every exchange is slow, each is evicted just before it would finish. |
| **Evict the largest copies older than 500 ms, above three quarters of the ring** | Chosen. |

A stalled copy runs no code, so another thread must be able to take its chunks. Between calls, the copy leaves a token
in a table in the tee's own memory, and takes it back with one compare-and-swap. The background thread does the
scanning and evicting. The shared layout is unchanged.

A response whose body took longer than `closing_lag` was always `late`, because its timestamp was that of its head.
Holding back the closed timestamp would let one event stream stop all replay. Stamping every capture at its end would
reorder the requests of a client that acts on the head. So only a timestamp that would be more than half the lag old is
moved. Its recorded latency grows by the same amount, which keeps the request's start, and so its calls, in place.
