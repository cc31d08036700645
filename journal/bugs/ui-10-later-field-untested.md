# A replay listed a field that only later requests had (UI-10)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** A query parameter that first appeared after a range had ended was an untested input of that range's replay.

**Cause.** Agents report unclassified fields without a time, and a run took all that were known when it ended.

**Fix.** A run takes the stored fields of the oldest ended run that covers its range. Times from the agents were rejected: they are lost at a restart, which would hide a field that the range does have.

**Not fixed.** A range that no ended run covers, or a part of one, still lists later fields.

**Test.** `a_user_investigates_accepts_and_signs_off`, in Chromium.

**Cost.** None.
