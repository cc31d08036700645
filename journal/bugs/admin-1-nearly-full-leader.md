# A leader just above its reserve dropped captures and kept leading (ADMIN-1)

**Found by** an independent tester (a model).

**Symptom.** 40 of 40 captures were dropped as `log_full`, although both followers had space.

**Cause.** Since [LOGBUG-5](logbug-5-full-log.md), an append that would cross the reserve is refused, so the disk never counted as full.

**Fix.** A replica remembers a refusal until that size fits. Meanwhile it hands over, is not given the leadership, and `status` names it. While it has
a successor, the agent retries instead of dropping.

**Failed.** Remembering every refusal, capped at the reserve: on disks of 1.5 MiB, a backlog that fitted nowhere passed the leadership around for good.
A batch above the reserve is now dropped as before.

**Tests.** `a_refusal_is_remembered_until_it_fits_unless_it_exceeds_the_reserve`, `operations/nearly_full_leader_keeps_leading.py`.
