# A gauge in a call to a stub was a concurrency regression (ISSUER-3)

- **Found by:** an independent tester (a model).
- **How it showed:** Both versions sent `{"in_flight": N}` to a stub, and each request had `"quantity": 1`. A correct candidate that was
  40 ms slower matched in 100 of 100 requests, and failed the gate.
- **Cause:** The fix of DELTA-2 counted a short value that is a word of the request. The gauge's 1 was one by coincidence.
- **Fix:** That fix is reverted.
- **Rejected:** Excluding values of one character, or requiring the other value in another request. A larger gauge, or varying quantities, would coincide too.
- **Cost:** [DELTA-2](delta-2-short-value-in-stub-race.md) is open again.
- **Test:** `concurrency/gauge_in_stub_call_is_race.py`, and `a_gauge_in_a_call_to_a_stub_is_no_race_although_the_request_has_its_value`
