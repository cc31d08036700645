# A tee that started during a short partition from one shard lost captures as `late` (LOGBUG-14)

**Found by** an independent tester (a model).

**Symptom.** After a cut of 20 s, well within `max_closing_delay`, 250 of 500 captures were `late`.

**Cause.** Any shard's answer lets a tee copy, but a shard waited only for the producers that it knew.

**Fix.** The controller, which reads every shard's producers anyway, names the missing ones to each leader. The leader then holds its closed timestamp as for a known producer.

**Rejected.** A lease only from all shards: one shard's outage would stop every new tee.

**Still true.** If the controller is down too, or the leader changes during the cut, such captures can be `late`. They are counted.

**Test.** `a_shard_waits_for_a_producer_that_only_other_shards_have_heard_of`.
