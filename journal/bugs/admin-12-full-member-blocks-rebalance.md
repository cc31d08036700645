# A full member blocked the replacement of another (ADMIN-12)

**Found by** an independent tester (a model).

**Symptom.** `shard rebalance --drain` repeated that a complete replica "is catching up".

**Cause.** A change of members required of every voter what only a new leader needs: disk space.

**Fix.** A voter that stays needs only every entry.

**Test.** `operations/full_log_cannot_be_rebalanced.py`.
