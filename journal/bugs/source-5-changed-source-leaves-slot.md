# A new `source_url` leaves the slot on the former server (SOURCE-5, open)

- **Found by:** an independent tester (a model).
- **Symptom:** The inactive slot outlasted `teardown`. It retains WAL up to `max_slot_wal_keep_size`.
- **Cause:** The marker has only the slot's name. Dropping it would need the former URL's credentials, which are not stored. No fix was attempted.
- **Test:** `database/changed_source_leaves_slot.py`, which is expected to fail
