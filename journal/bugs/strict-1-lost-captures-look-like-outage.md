# Captures that the log lost looked like an outage's drops (STRICT-1)

**Found by** an independent reviewer (a model).

**Symptom.** After a restore that lost 600 saved captures, `ledger` exited with 0 and `status` had no problem. The fault test and the promise check
would have missed such a loss too.

**Cause.** The fix of [LOGBUG-17](logbug-17-restored-log.md) counted them as `log_unavailable`, which replaced the unbalanced ledger that had been the
alarm.

**Fix.** They count as `log_lost`. `ledger` exits with 1 without `--accept-lost-captures`, `status` reports them for an hour, and both checkers allow
none.

**Test.** `shows_a_request_that_the_agent_or_the_log_has_lost`, `a_loss_of_saved_captures_is_a_problem_for_an_hour`.
