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

## Still open

- In the same run the largest log node went 41, 47, 46, 54, 60, 63 and 69 MB. It is not known whether
  that is a cache that has yet to fill.
- 0.21% and 0.20% of the verdicts were inconclusive as `control_differs`. Stale prices and customers
  are the expected cause, though no run without those changes confirms it. The share depends on the
  rate of change, here 1% a day, which is an assumption. It exceeds the 0.1% at which applying other
  services' changes to live overlays is worth building.
- The full 45-minute run has not been made.
