# An idle Redis job made wrong writes match (TOKEN-10)

**Found by** an independent tester (a model).

**Symptom.** With a job whose `ZREMRANGEBYSCORE` and `EXPIRE` found nothing, none of 24 wrong writes was a mismatch.

**Cause.** The fix of RELAY-2 made those no-ops effects. The probe recorded their key templates as a job's, which excluded every write to them.

**Fix.** A write's shape includes its kind: applied, a no-op removal, or another no-op. A job's no-op explains only its own kind.

**Not covered.** A request's no-op of the same kind and key template as the job's, which
`a_no_op_of_a_job_does_not_explain_a_no_op_on_another_key` shows. Adding the key to the shape was rejected: a job whose key varies would
then have its writes attributed to requests.

**Tests.** `a_no_op_of_a_job_explains_only_no_ops_of_its_kind`, `stores/redis_idle_job_hides_wrong_write.py`.
