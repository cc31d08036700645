# A confirmation of CPU time held up a run (HELD-1)

- **Found by:** a developer (a model), in the replay benchmark.
- **How it showed:** One of three replays of `checkout` committed nothing in its last 10 s. It had repeated 9,577 requests of
  sessions for the cost gate.
- **Cause:** Inferred from those counts, and not reproduced: an increase by chance made a partition repeat a long session three
  times, and each partition did so for itself. Other partitions' verdicts wait for that request.
- **Fix:** Those repetitions share one backoff on a worker, like the other checks of a session's history. CPU time is confirmed in
  that way only for a request among its session's first 256. So an increase of CPU time that needs a longer session in memory is
  missed.
- **Test:** None shows the stall. `tests/cases/verdicts/cost_of_session_in_memory_passes_gate.py` shows that such an increase is
  still found.
