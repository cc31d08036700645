# A missing cache invalidation matched if the copy lacked the key (STORE-4)

**Found by** an independent tester (a model).

**Symptom.** The snapshot omitted a pickled menu. The control deleted that key and the candidate did not: 12 matches, and the gate passed.

**Cause.** Writes come from the replication stream, which lacks a `DEL` that found nothing. The same held for every key that
production cached after the snapshot.

**Fix.** `MONITOR` supplies each `DEL`, `UNLINK`, `HDEL`, `SREM` and `ZREM`. One that was not replicated is a command of the concurrent
replay too. In an execution alone, a removal from a missing key is a write, unless the execution then creates that key.

**Rejected.** Listing the omitted keys in the snapshot covers no key that is newer than it. A placeholder value would break the reader.

**Cost.** A candidate that deletes only after `EXISTS`, where the control always deletes, is a mismatch if the key is missing. A
background job's idle removals are effects.

**Tests.** `an_execution_reports_its_net_changes_which_an_undo_reverts`,
`concurrent_writes_have_a_fields_time_to_live_and_removals_that_found_nothing`.
