# A duration that a lock lengthens was a race (LIMIT-6)

- **Found by:** a reviewer (a model), from the documented limits.
- **How it showed:** A stored duration was 41 ms in order and 81 ms in an overlap, and the gate failed.
- **Cause:** The race check compared it like any other value.
- **Fix:** A trial has each request's virtual latency. A number that is at most that latency, and that changes by as much, is a duration.
- **What remains:** A change below 10 ms is still a race, because a count can change by 1 where a latency changes by 1 ms.
- **Test:** `concurrency/lengthened_duration_is_race.py`, and `a_value_is_no_race_only_if_it_has_grown_by_its_requests_waiting_time`
- **Cost:** No execution.
