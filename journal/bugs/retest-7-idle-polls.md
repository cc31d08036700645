# An idle worker's polls in a random order failed its own version (RETEST-7)

- **Found by:** a tester (a model), of recent fixes, before any release had it.
- **How it showed:** A thread polled one of four empty queues at random with `LMOVE`. The gate failed with uncompared writes in 4 of 4 runs.
- **Cause:** The second fix of RELAY-2 made every empty poll an effect, expecting both sides' jobs to poll the same keys.
- **Fix:** An empty poll counts only before the response, and only if neither side's clock has moved by then, so that no timer can have caused it. Deciding that for each side alone would blame a
  candidate that merely waits. An `LMPOP` of several keys is not compared.
- **Test:** `tests/cases/stores/idle_queue_worker_fails_own_version.py`
- **Cost:** Those polls are again not compared in a request that waits.
