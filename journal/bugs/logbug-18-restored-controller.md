# A restored or replaced controller contradicted the intact log (LOGBUG-18, LOGBUG-19, OPERATE-12)

**Found by** two independent testers (models).

**Symptom.** After the only controller lost its disk, every saved range was refused with "the masking key or policy changed". After a restore,
a range over two policies was accepted, and gave 29 false mismatches. In both cases a new run could get a deleted run's ID, and never started.

**Cause.** Only the controller knew when each fingerprint was active, and it chose a run's ID from the runs that were open in the log.

**Fix.** Each shard records the period of each fingerprint, and `run start` takes a range's fingerprint from there. A new ID follows the
shards' deleted runs too, and a restored run that the log has deleted is deleted again. `status` says when the log has a newer fingerprint than the controllers,
and `apply` replaces it even if the settings seem unchanged.

**Still true.** The log has no period that an earlier release began, except the first. For those the controller's record decides.

**Test.** `crates/shadowtee/tests/log/restored_controller.rs`.
