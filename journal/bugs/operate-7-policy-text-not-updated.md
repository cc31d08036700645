# A corrected signature setting never reached a run (OPERATE-7)

**Found by** an independent tester (a model).

**Symptom.** After a typo in `secret_variable` was fixed and applied, production's own version still rejected all 20 webhooks in new runs.

**Cause.** The controller stored a policy's text only when the fingerprint changed, and the signing settings are not part of it.

**Fix.** A new run gets the newest text that has the fingerprint of its range. Runs that an earlier release started keep their text when its commands are replayed.

**Test.** `a_run_gets_the_newest_text_of_its_fingerprint`.
