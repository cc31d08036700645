# A jump fired a sleep together with its timeout (PROTOCOL-14, PROTOCOL-15)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** Late work within `asyncio.timeout(3)` sent no email on either side, so a wrong one matched. If only the candidate had the timeout, it got confirmed mismatches.

**Cause.** After a route's known delays, a window advanced by a whole `call_window`, which fired every pending timer at once.

**Fix.** Timers fire in order. Only idle pollers are deferred, and a jump needs 32 earlier steps and is an eighth of the elapsed time ([timer steps](../timer-steps.md)).

**Remaining.** An event loop that has a ticker faster than about 150 ms reaches that budget. Two of its timers that are less than an eighth of their delay apart can then fire together.

**Tests.** `protocols/jump_expires_timeout_of_late_work.py`, `protocols/added_timeout_of_late_work_is_mismatch.py`, and the unit tests of `timer_steps.rs`.

**Cost.** A whole window of an event loop with a fast ticker takes 36 to 70 steps instead of 1 to 3.
