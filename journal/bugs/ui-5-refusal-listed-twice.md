# A refusal was both gone and not seen (UI-5)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** After a replay of the mismatched sessions, one refusal had two rows with different statuses.

**Cause.** The comparison had the refusal as a difference of its route, and again in the run's total of refusals, whose coverage is that of the whole run.

**Fix.** The total omits the attempts that a difference shows, as the gate's does.

**Test.** `a_refusal_that_is_gone_is_listed_once`.

**Cost.** None.
