# A shard was handed to a preferred leader that was behind (H3)

**Found by** the fleet benchmark.

**Symptom.** Each handover failed and cost an election, every 5 s. It is the likely cause of 321,230 `late` captures there.

**Cause.** A successor could trail by 4,096 entries, several seconds under load, but has 300 ms to store the last one.

**Fix.** For 5 s, the preferred leader must have stored whatever was applied 300 ms earlier.

**Cost.** A slow preferred leader leaves the leadership with another node.

**Tests.** `a_preferred_leader_that_trails_the_quorum_causes_no_election`. The fleet was not run again.
