# The order of `SCAN` was a concurrency regression (RELAY-1)

**Found by** an independent tester (a model).

**Symptom.** Production's own version failed the gate on about a quarter of the routes whose response had the order of `SCAN`.

**Cause.** Each server drew its own hash seed. If only the control's order was production's, the sign test counted that one draw for every request.

**Fix.** A copy's `/dev/urandom` is a constant file, from which Redis and Valkey derive the seed. The service's own is unchanged.

**Rejected.** The directive `hash-seed` exists only in new releases of Valkey.

**Cost.** `ACL GENPASS` and the run ID are predictable in a copy. The order is still not production's.

**Tests.** `all_copies_iterate_over_a_hash_table_in_one_order`, `stores/redis_scan_order_fails_own_version.py`.
