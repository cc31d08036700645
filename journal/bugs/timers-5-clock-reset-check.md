# Real server errors passed for the effect of a clock reset (TIMERS-5, TIMERS-6)

**Found by** a tester (a model) of the engine's changes, before any release had them.

**Symptom.** A 500 in every second request matched, and so did a wrong rate limit on the wall clock that answers 503. The gate passed.

**Cause.** The check of [PROTOCOL-7](protocol-7-snowflake-ids.md) took a success, a failure and a success for proof. It also showed only that a reset can cause the error, and not that the first execution had one.

**Fix.** The check needs two successes, two failures and a success. No time passes between the first two, so a rate limit fails the second. It runs only if the failed execution began before a time at which its service had been awake.
That condition alone left TIMERS-6 failing, since a poller is awake at the end of each whole window.

The reset must also cause the same error, on each side that has failed: the same status, and the same words in the body.

**Still open.** A second cause with the same status and body, such as a generic error page, is cleared in a request that did follow a reset. Only the service's log tells the two apart.

**Tests.** `a_clock_reset_explains_only_the_error_that_it_causes`, `timers/alternating_failure_is_taken_for_clock_reset.py`, `timers/wrong_rate_limit_is_taken_for_clock_reset.py`.
