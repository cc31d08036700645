# A rare wrong value in an added column matched in another partition (AUDIT-5, the rest)

**Found by** a tester (a model) in the audit of the branch engine.

**Symptom.** A reader with a fallback for `NULL` matched, although the candidate had just written a wrong value for that row in another partition.

**Cause.** Waiting for another partition stopped the reader's session and its partition's cursor. So a route's matches waited only after one wrong value had been a mismatch there.

**Fix.** Only the verdict waits now, and no other partition waits for that. Every request that has read a shared table is therefore checked. See [Waits](../waits.md).

**Failed.** Keeping the rule for each route with the new waits: the first match counted as checked before its result was known, and 7 of 20 wrong reads matched.

**Tests.** `replay/rare_wrong_new_column_of_other_partition_matches.py`, `replay/wrong_new_column_of_other_partition_matches.py`.

**Cost.** Such a verdict is as late as the slowest partition's earlier requests.
