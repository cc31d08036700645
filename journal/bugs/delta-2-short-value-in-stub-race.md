# A race that sends a short value to a stub passes the gate (DELTA-2, open)

- **Found by:** an independent tester (a model).
- **How it showed:** Concurrent orders sent each other's IDs of three digits to a stub, and the gate passed.
- **Cause:** The fix of TIMER-1 ignored every value below 4 characters.
- **Failed attempt:** Counting such a value if it is a whole word of the request and of the control's call, and both sides make the same calls
  when they are executed alone. A gauge then failed the gate of a correct candidate ([ISSUER-3](issuer-3-gauge-in-stub-call.md)), so it was reverted.
- **Test:** `concurrency/race_with_short_value_in_stub_call.py` and `a_race_on_a_short_value_in_a_call_to_a_stub_is_counted`, which are expected to fail.
