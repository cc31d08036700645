# An empty replica could not rejoin once the state exceeded 64 MiB (SHARD-3)

**Found by** an independent tester (a model), from the code.

**Symptom.** The leader could not send its checkpoint, so the shard stayed at two copies.

**Cause.** The state has the summary of every run, and a snapshot was one request.

**Fix.** A snapshot is sent in chunks of 16 MiB.

**Rejected.** Limiting the number of runs: a running one's summary grows too.

**Test.** `an_empty_replica_receives_a_state_that_exceeds_one_request`.
