# User names that are fields of a declared Redis hash were stored (RELAY-13)

- **Found by:** an independent tester (a model).
- **How it showed:** `HSET votes:7 margaret 5` kept its field in the snapshot.
- **Cause:** Only JSON objects and brackets were tested for proper names.
- **Fix:** So are the fields of a hash or stream entry, and consumer groups.
- **Cost:** The policy must name a field or group that no dictionary has.
- **Test:** `a_field_of_a_declared_hash_that_is_a_proper_name_is_tokenized`, and `stores/redis_hash_stores_user_names.py`
