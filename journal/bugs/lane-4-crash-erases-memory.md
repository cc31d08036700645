# A crash erased the memory behind other sessions' checkpoints (LANE-4)

- **Found by:** a developer (a model), by reading the code.
- **How it showed:** After the candidate had crashed in one session's replay, a correct request of another session did
  not match.
- **Cause:** A checkpoint restores rows, and assumes that the process still has the session's state in memory.
- **Fix:** A failed execution discards all checkpoints of its sandboxes. Those sessions are replayed from their start.
- **Test:** `tests/cases/failover/crash_erases_memory_of_other_session.py`
