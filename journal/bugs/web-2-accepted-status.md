# Accepting one status accepted every other (WEB-2, the acceptance)

**Found by** an independent tester (a model), in a browser.

**Symptom.** A candidate answered 201 ten times and 500 ten times in place of 200. The examples showed 201. Once that was accepted, the gate passed.

**Cause.** A group of differences and an acceptance named only the route, field and kind.

**Fix.** A summary has one group for each pair of statuses, and an acceptance and the offered rule name that pair.
A group's pair is that of its examples, so the summary's format is unchanged.

**Rejected.** Putting the statuses into the field's name: every rule and script that names `status` would have changed.

**A bug in the first fix (REVIEW-1),** found by another tester (a model): every pattern was also matched against that text, so a rule for
`*reset` accepted `status 200 to connection reset`. Only a pattern that starts with `status ` sees it now.

**Still true.** A run that an earlier release replayed has one group for all statuses, and its stored acceptances cover them all. Replay the range again.

**Test.** `an_accepted_status_covers_no_other_status`.
