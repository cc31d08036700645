# A late second charge matched if only a lane had the request's rows (TALLY-10)

- **Found by:** an independent tester (a model).
- **How it showed:** Another writer created the carts. The candidate charged again after 1 s, and 16 of 16 checkouts matched.
- **Cause:** Both sides answered 404 in the concurrent replay, and the lane waited 250 ms.
- **Fix:** Of a route's accepted writes that took another path there, a lane waits 2.5 s after the 1st and the 16th, and all of
  `call_window` after the 256th, the 4,096th and so on. A late effect then extends the route's waits. **Partly open:** as in M5, one that only some requests have can be missed.
- **Rejected:** All of `call_window` after the 1st, 4th, 16th and so on. In the short accuracy test, that held lanes for 10 s over 30 times.
- **Cost:** A lane is held that long for each route and partition.
- **Test:** `tests/cases/verdicts/lane_misses_late_charge.py`
