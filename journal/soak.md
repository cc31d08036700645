# A compressed week

`make soak` shadows the example checkout for seven short days, through public commands only. The
traffic generator and production's `orders` table give the truth. Each role keeps one node that is
not restarted after the first day, since a restart would hide a leak.

## The worker grew by 16 MiB per FUSE thread

The first run (days of 40 s) had 99.79% correct verdicts, and a worker that grew from 119 MB after
day 1 to 460 MB after day 7. The first suspect was a drained generation that was never dropped, but
the thread count was flat. `smaps` showed many malloc arenas with almost exactly 16 MiB resident each.

Each FUSE thread allocates a zeroed 16 MiB buffer. The first ones are fresh mappings whose pages are
never touched. Freeing one raises glibc's dynamic mmap threshold above that size, so later buffers
come from per-thread arenas, are cleared by `memset`, and stay resident after their thread ends.

The worker now fixes the threshold at 8 MiB with `mallopt`. With days of 70 s, its memory by day was
39, 39, 42, 54, 54, 56 and 56 MB. The step on day 4 is the day of the burst.

## The worker stayed at its peak

After the burst the worker kept 1.40 to 1.45 times its memory of day 1. With the log's periodic
`malloc_trim` it ended at 1.16. That run also had live tables. `live-tables.md` has the stale verdicts.

## The first full run failed

It shared the machine with builds and other clusters, at a load average of up to 660. Of 829,535
requests, 97.04% got the correct verdict and none a wrong one.

- The agents dropped 5,700 copies, all on days 3 to 6, when the load was highest. 7,264 verdicts were
  `session_gap`.
- 11,570 were `control_differs`, against none in the short run. The cause is unknown, because the run's
  directory was not kept. Suspects: requests after a dropped one that are not marked, and live tables
  that were late because their waits had used up the budget.
- The largest log node had 38, 106, 52, 80, 98, 117 and 131 MB after each day. The last four days rise
  steadily although retention is two days, so this may be a leak. The limit of two arenas came later.
- The largest agent went from 23 to 42 MB on the day of the burst, and stayed there.

## The second full run

With the limit of two arenas, and on six cores of its own, 99.968% were correct and nothing was dropped. The
`control_differs` fell from 11,570 to 2, so they probably came from the overload. The largest log node had 36, 43, 36,
45, 41, 39 and 43 MiB, which is flat. The worker had 45, 52, 51, 89, 67, 69 and 69 MiB: it keeps part of the burst's
peak, and its 1.53 fails the limit of 1.5. Limiting its arenas too is untried. The 267 `ambiguous_call` were not examined.

## What the worker kept

`malloc_stats` in a short soak showed 31 arenas, of which the partition's had 25 MB and all others about 1 MB. So an arena
limit had little to gain, and would have made partitions contend. heaptrack, two days after the burst, showed this:

| Kept | Size in the short soak | Change |
|---|---|---|
| Every compression dictionary that the log client had fetched, up to 512 | 4.1 MB, growing by 59 KB per renewal | Released once each shard has purged its records |
| The scheduler's ring buffer, at the capacity of the largest backlog | 1.0 MB | Shrinks below a quarter full |
| The free end of the partition's arena, which `malloc_trim` spares | Not seen; up to the trim threshold of 16 MiB | The threshold is 2 MiB |

The short soak passed even before (1.28), so it could not confirm a fix. The third row is inferred from the full run's step
of 18 MiB. The three changes were measured only together, and the lower threshold's cost in page faults was not measured.

The third full run passed, at a load average of 20 to 75, with 99.980% correct. The worker had 49, 55, 54, 91, 56, 55 and
56 MiB, a ratio of 1.14, although the burst left 35,000 requests pending. The largest log node had 33, 36, 35, 35, 39, 44 and
44 MiB, a ratio of 1.36. Its two steps were not examined.

A fourth, at e4dc068 and a similar load, passed with 99.977% correct. Its 192 misses were all `sandbox_failed`. The worker's
ratio was 1.19. The largest log node had 33, 36, 38, 43, 42, 40 and 49 MiB, a ratio of 1.48, which leaves no margin.

The fifth, at 66dfeed, had all 829,535 verdicts correct. The largest log node had 31, 39, 50, 36, 55, 51 and 42 MiB. That
is a ratio of 1.33, but it would have been 1.75 on day 5. It falls as well as rises, so it is no leak; the cause is not known.
