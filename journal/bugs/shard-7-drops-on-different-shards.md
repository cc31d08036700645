# A run lacked drops while agents reached different shards (SHARD-7)

**Found by** an independent tester (a model), from the code.

**Symptom.** Two agents that each reported 100 drops to another shard gave 100.

**Cause.** A shard dates the drops of all producers together, and the report took the highest shard's count.

**Fix.** Each original shard's count, plus the reports that it lacks and that can fall in the range, is an upper bound. The report takes the lowest,
if that is higher.

**Rejected.** A history for each producer, which multiplies the state by the number of tees.

**Test.** `the_drops_of_agents_that_reach_different_shards_are_added`.
