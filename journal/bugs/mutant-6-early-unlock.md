# A Redis lock that is released too early passes the race check (MUTANT-6, open)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** The candidate deleted its lock before it read and wrote a balance. It lost updates under load, and 4 checked pairs showed no race.
- **Cause:** `Schedule::Simultaneous` holds Redis writes only once, which is at the lock's `SET`.
- **Not built:** Holding and releasing each Redis command, as a branch does with each statement.
- **Test:** `tests/cases/concurrency/broken_redis_lock_passes_gate.py`, expected to fail
