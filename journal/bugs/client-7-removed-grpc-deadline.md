# A removed gRPC deadline matched if the provider had enforced it (CLIENT-7)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A candidate without a deadline got the recorded `DEADLINE_EXCEEDED`, and matched 12 of 12.
- **Cause:** Only a recorded timeout of the client gave `unexpired-timeout`.
- **Fix:** So does that status, if it took at least half of the recorded deadline, and the call has none or one that is over 1 s longer.
  Comparing every `grpc-timeout` would blame each harmless change of a deadline.
- **Test:** `tests/cases/stores/grpc_removed_deadline_matches.py`, and `correct_grpc_conversation_matches.py` for the opposite error.
- **Cost:** None.
