# A candidate that starts to batch its telemetry to a stub is a mismatch (ISSUER-4, open)

- **Found by:** an independent tester (a model).
- **How it showed:** The control posts one span in each request, without `baggage`. A candidate that sends batches of 20 had 190 mismatches
  in 200 requests, and one that exports every 30 s had 200. With a period of 5 s on a loaded machine all matched, so the verdict depends on timing.
- **Cause:** The third fix of M15 compares the number of writes to a stub without `baggage`, and this is its cost. `EffectRecorder::record_stub_write`
  exempts a route only from its first write between requests on. Earlier verdicts stand, and a flush inside a request exempts nothing.
- **Why it is open:** Within one request, a deferred write looks like an omitted one. Reverting the fix would let an omitted call match again,
  which is worse. No other fix was attempted.
- **Test:** `connectors/telemetry_to_stub_fails_gate.py`, which is expected to fail.
