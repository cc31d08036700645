# A retired tee was counted twice (LOGBUG-9)

**Found by** an independent tester (a model).

**Symptom.** A host was shut down while it could not reach one shard, and started again an hour later. The ledger then had `copied` 2,000
for 1,000 requests, with 1,000 `gateway_lost`, and reconciled.

**Cause.** The tee had been folded into the retired sum and forgotten. Its counter file remained, and the next agent's report of it created the producer again.

**Fix.** A shard remembers the IDs of the last 65,536 retired producers, and its leader acknowledges their exit or final report without applying it.

**Rejected.** Retiring only once every shard has the final report: the agent can still die before it removes the file.

**Cost.** Up to 512 KiB in each shard's checkpoint.

**Test.** `a_retired_tee_that_is_reported_again_is_counted_once`.
