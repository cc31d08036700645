# A session doubled a write on a copied generation, and never left one (MOVE-1, MOVE-2)

- **Found by:** a developer (a model), from the code and the load test.
- **How it showed:** A request that was in flight when a generation without a change log was cut was repeated on a
  snapshot that had its commit. Sessions also stayed on such a generation after a followed one had begun, and lacked
  other writers' rows.
- **Cause:** Nothing shows whether such a snapshot has that commit. Only a session with a change log looked for a newer
  generation.
- **Fix:** The session skips that generation. One on a copied generation moves to a followed one whose executors are
  ready.
- **Cost:** The older generation drains later.
- **Test:** `tests/cases/faults/write_in_flight_at_copied_generation.py`.
