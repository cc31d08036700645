# A candidate that deadlocked in every two-way stream matched (CLIENT-6)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** 24 of 24 requests matched, inbound and outbound.
- **Cause:** Captures lacked the order between the directions, so all messages were sent at once.
- **Fix:** A capture has its turns in the pseudo-header `:turns`, and both ends of a replay wait at them ([design](../stream-turns.md)).
  Earlier captures have none, and are replayed as before.
- **Test:** `tests/cases/stores/grpc_two_way_deadlock_matches.py`, and `correct_grpc_conversation_matches.py` for the opposite error.
- **Cost:** No execution. While an inbound stream with turns is open, each idle check waits at least 2 ms longer.
