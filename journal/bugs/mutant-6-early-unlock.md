# A Redis lock that is released too early passed the race check (MUTANT-6)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** The candidate deleted its lock before it read and wrote a balance. It lost updates under load, and 4 checked pairs showed no race.
- **Cause:** `Schedule::Simultaneous` holds Redis writes only once, which is at the lock's `SET`.
- **Fix:** `Schedule::Preempted` holds one message of the first request in a proxy, and executes the second request meanwhile. The first check then found the lost update.
- **Rejected, on paper:**
  - Repeating `CLIENT PAUSE WRITE` releases writes in the order of their arrival. The second request needs two writes between the first one's read and its write, so it never overtakes.
  - A latency for each command, as statements have, keeps the second request two commands behind too.
  - A proxy for all executors would slow every Redis command. So only a pair that needs one gets it.
- **Remains:** The control must take its lock with `SET NX` or `SETNX`, and the names or the order of the candidate's commands must differ. Requests that share one connection cannot overtake each other.
- **Cost:** No trial if the sides send the same commands, or take no common lock. Otherwise one restart of the spare pair, and up to 17 trials in each check. A suspected race takes up to 256 more in each confirmation.
- **Test:** `tests/cases/concurrency/broken_redis_lock_passes_gate.py`, `tests/cases/concurrency/changed_redis_lock_passes_gate.py`
