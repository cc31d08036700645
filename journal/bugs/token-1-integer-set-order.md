# The Redis snapshot disclosed the ranks of tokenized integers (TOKEN-1)

**Found by** an independent tester (a model).

**Symptom.** In a set of the numbers 41000 to 41299, the token at index N of the file stood for 41000 + N.

**Cause.** The server sorts a small set of integers, and the fix of RELAY-4 kept the server's order.

**Fix.** A set is sorted by its masked members if masking has changed an integer. One is enough, because the server keeps the order
when it converts the set for a member that is no integer.

**Cost.** Such a set has another order in a copy than in production.

**Tests.** `a_snapshot_does_not_order_the_tokens_of_integers_by_their_values`, `stores/redis_set_order_discloses_values.py`.
