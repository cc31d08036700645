# The last `closing_lag` before a change of policy could not be replayed (SHARD-4)

**Found by** an independent tester (a model).

**Symptom.** `--range-of` refused a whole run that was cancelled just before `apply`.

**Cause.** The old fingerprint's period ended at the closed timestamp, because an agent may still mask an older request with the new one.

**Fix.** The period lasts until just after the change, and is shortened only if such a capture is saved.

**Rejected.** Dropping such captures, which would cost data to keep a boundary simple.

**Test.** `the_period_of_a_fingerprint_ends_only_at_the_first_capture_of_the_next`.
