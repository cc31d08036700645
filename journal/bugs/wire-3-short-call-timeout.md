# A call timeout below the provider's latency matched

- **Found by:** an independent tester (a model).
- **How it showed:** A provider took 1 s, and the candidate's timeout was 0.3 s. All 12 requests matched, and the gate passed.
- **Cause:** Every recorded response was sent at once.
- **Fix:** A request is executed again if a call took at least 250 ms, and a quarter longer than any that its route has been
  tested with. That call is answered after three quarters of its latency. A latency that alone causes a difference stays untested,
  so every request that has it is executed again.
- **Rejected:** Delays in the concurrent replay. One sandbox serves the traffic of many instances, and would run out of threads.
- **Cost:** A few requests of each route with slow calls take a lane or a session replay, and each of their rounds waits.
- **Not fixed:** Calls below 250 ms, calls without context or after the response, and a timeout within the last quarter of the
  highest latency.
- **Test:** `connectors/short_call_timeout_matches.py`.
