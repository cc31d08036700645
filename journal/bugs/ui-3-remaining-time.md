# The remaining time was up to 50 times too long (UI-3)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** A replay with 22 s left showed 19 minutes in its first seconds. A stalled run kept its rate and its estimate.

**Cause.** The estimate used any rate of 2 s or more. A replay starts slowly, since it measures each route's noise, and the mean of a minute falls slowly in a stall.

**Fix.** An estimate needs the last two thirds of the series to have rates within a factor of two. A series under a minute predicts at most five times its own duration, because a slow start can be steady. After 10 s without a settled request, the rate is zero.

**Test.** `the_remaining_time_needs_a_steady_rate_and_covers_the_closing_time` and `a_stalled_run_has_the_rate_zero`, on a simulated clock.

**Cost.** A long run has no estimate for its first 50 s, nor has one whose rate keeps changing.
