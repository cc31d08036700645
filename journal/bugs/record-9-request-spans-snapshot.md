# A request in flight during a snapshot ran on its own write (RECORD-9)

- **Found by:** an independent tester (a model).
- **How it showed:** A write committed, a generation was cut, and then production responded. A wrong total matched in 3
  of 3 runs.
- **Cause:** A session's start was the time of its first response.
- **Fix:** In ae52d3d. The generation is chosen by a time before everything that the first request wrote.
- **Test:** `tests/cases/replay/request_spans_snapshot.py`
