# The remedy for a full log could not be rolled out (ADMIN-8)

**Found by** an independent tester (a model).

**Symptom.** A restarted node with every entry was never `ready`, so a rolling restart with a lower `retention_bytes` stopped.

**Cause.** `ready` required disk space.

**Fix.** It requires only the entries. Those that a full follower could not store count as missing.

**Test.** `a_voter_is_not_ready_until_it_has_every_retained_entry`, `operations/full_log_is_never_ready.py`.
