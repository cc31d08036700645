# A leader just above its reserve dropped captures and kept leading (ADMIN-1)

**Found by** an independent tester (a model).

**Symptom.** 40 of 40 captures were dropped as `log_full`, although both followers had space.

**Cause.** Since [LOGBUG-5](logbug-5-full-log.md), an append that would cross the reserve is refused, so the disk never counted as full.

**Fix.** A replica remembers a refusal until that size fits. Meanwhile it hands over, is not given the leadership, and `status` names it. While it has
a successor, the agent retries instead of dropping.

**Test.** `operations/nearly_full_leader_keeps_leading.py`.
