# A wrong time to live of a hash field matched in the concurrent replay (STORE-7)

**Found by** an independent tester (a model).

**Symptom.** `HEXPIRE` with 80 s instead of 30 s was paired as equal.

**Cause.** The server replicates an absolute time, and two sides' times are paired within `clock_tolerance`. The `MONITOR` reader, which
supplies the given time to live, knew only the commands for keys.

**Fix.** It also reads `HEXPIRE`, `HPEXPIRE`, `HSETEX` and `HGETEX`, and the write has `ttl_ms` in place of the time. An expiry that the
client gives as an absolute time is checked by an execution alone.

**Cost.** None.

**Test.** `concurrent_writes_have_a_fields_time_to_live_and_removals_that_found_nothing`.
