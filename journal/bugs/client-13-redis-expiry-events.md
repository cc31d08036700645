# A subscriber of Redis's `expired` events failed its own gate (CLIENT-13)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** For 12 expiries in production, the sides made 16 and 21 further calls outside any request.
- **Cause:** The server's expiry cycle runs in real time, in whichever execution is in progress. Keys that were written again for an earlier time expired again.
- **Fix:** If a copy has keyspace events once its services have started, that cycle is off and the worker's own writes publish nothing. The expiry of a key that
  the execution has written is a timer of its call window.
- **Test:** `tests/cases/stores/redis_expiry_event_fails_own_version.py`
- **Cost:** The handler of a key that outlives its call window is not executed.
