# A draft tokenized a `uuid` key because a log column had its values (VERIFY-3)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** `ORDER BY id` and `= ANY (order_ids)` gave other rows, and 0 of 12 requests were conclusive.
- **Cause:** The fix of ADMIN-16 joined all `uuid` columns by their values, so an undecided one tokenized the key.
- **Fix:** That part is undone, also in `policy check`. Only a cookie's or header's UUID is looked up.
- **Test:** `adoption/draft_tokenizes_uuid_key_for_log_column.py`
- **Cost:** A `uuid` column without a unique index is not joined with a credential.
