# A run passed the gate without the requests of a host that was cut off (C2)

**Found by** a review of the documents.

**Symptom.** A host that is cut off keeps serving. `ledger` said that its totals may lack requests, but a run counted only half a
second of that host's traffic, and its gate passed.

**Cause.** The run's ledger used `gateway_lost_estimate`, which assumes that the host stopped when it fell silent.

**Fix.** For a silent tee, the report has `unreported_estimate`: its last rate times the part of the range until its successor starts.
The gate counts it as not compared, so one host of 300 changes little and one of two fails the run.

**A gap in the first fix (REVIEW-2),** found by an independent tester (a model): it left out a tee that fell silent just before the run, and
a successor removed the estimate from a finished run. Now the hour before a run counts too, and a successor only ends the silence.

**Rejected.** Failing for every lost host: a week-long run on 300 hosts would rarely pass. Counting it in every later run: a host that
was removed would weigh on them all.

**Still true.** The exact number is in no counter once the host is destroyed.

**Tests.** `a_silent_tee_has_an_estimate_until_its_successor_starts`, `a_run_whose_totals_may_lack_requests_fails_the_gate`.
