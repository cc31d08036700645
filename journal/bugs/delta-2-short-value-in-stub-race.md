# A race that sent a short value to a stub passed the gate (DELTA-2)

- **Found by:** an independent tester (a model).
- **How it showed:** Concurrent orders sent each other's IDs of three digits to a stub, and the gate passed.
- **Cause:** The fix of TIMER-1 ignored every value below 4 characters.
- **Fix:** Such a value counts if it is a whole word of the request and of the control's call, and both sides make the same calls when
  they are executed alone. A slower candidate's duration meets neither condition.
- **Still open:** A short value that the service computes or reads, or one in a call with a random value.
- **Test:** `reviews/race_with_short_value_in_stub_call.py`, and `a_short_value_in_a_call_to_a_stub_counts_as_a_race_only_if_it_is_the_requests`
