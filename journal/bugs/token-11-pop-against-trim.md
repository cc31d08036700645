# `LPOP` mismatches `LTRIM` for an empty queue (TOKEN-11, open)

**Found by** an independent tester (a model).

**Symptom.** A correct candidate that replaced `LRANGE` and `LTRIM` with `LPOP` had 12 mismatches of 12.

**Cause.** Since the fix of RELAY-2, `LTRIM` of a missing key is a write. A pop is none.

**Rejected.** Ignoring `LTRIM` lets a wrong trim of an omitted key match, which is worse. Reporting `LPOP` with a count as `LTRIM`
makes it mismatch a loop of single pops, and extends TOKEN-2 to polling workers.

**Tests.** `a_trim_and_a_pop_of_a_missing_list_have_equal_effects` and `stores/redis_empty_batch_is_mismatch.py`, which are expected to fail.
