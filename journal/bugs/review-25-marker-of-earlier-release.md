# A directory that only an earlier release had used still voted (REVIEW-25)

**Found by** an independent reviewer (a model).

**Symptom.** A node was moved during its upgrade, and later started with its former directory. 50 saved captures were lost.

**Cause.** Earlier releases record no owner for a marker, so no claim removed theirs.

**Fix.** A claim also removes the group's markers in every marker directory of an earlier release. This release flags its own directories, because a
starting node has a marker before it has an owner.

**Cost.** Where nodes share a host, those not yet upgraded consult their peers at their next start. Comparing the directories' names was rejected,
since a link can hide the name.

**Test.** `a_claim_removes_the_marker_of_a_release_that_records_no_owner`, `log/stale_directory_of_earlier_release.py`.
