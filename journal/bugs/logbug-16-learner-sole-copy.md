# A learner beside a single voter could not restart (LOGBUG-16)

**Found by** an independent tester (a model).

**Symptom.** Killed during its backfill, it exited at every start with "there is no other replica".

**Cause.** A replica counted as the sole copy whenever the group had one voter, even if that was another node.

**Fix.** It must be that voter.

**Tests.** `a_learner_beside_the_only_voter_restarts_without_its_segments`.
