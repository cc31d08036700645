# The Redis snapshot sorted a hash's fields (RELAY-4)

**Found by** an independent tester (a model).

**Symptom.** A response named a cart's first item. Production's own version had 12 inconclusive verdicts of 12, and 12 mismatches without a control.

**Cause.** A hash was a `BTreeMap` and a set a `BTreeSet`, while a server keeps small ones in insertion order.

**Fix.** Both keep the order in which they were read, also through an undo. A write's parts are still sorted. The file's encoding is unchanged.

**Cost.** A written hash is copied once more to sort it. Earlier generations stay sorted.

**Tests.** `a_small_hash_or_set_keeps_its_order_in_a_copy_and_after_an_undo`, `stores/redis_hash_order_is_lost.py`.
