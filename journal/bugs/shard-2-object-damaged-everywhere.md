# An object with different damage on each replica was never repaired (SHARD-2)

**Found by** an independent tester (a model), from the code.

**Symptom.** The object stayed readable only while all three replicas were up, and the replacement of a disk could lose it.

**Cause.** The repair needed one peer with the whole object.

**Fix.** Failing that, it assembles the object from the intact copy of each section.

**Test.** `an_object_with_different_damage_on_each_replica_is_repaired`.
