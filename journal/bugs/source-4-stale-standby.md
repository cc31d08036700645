# A copy of a stale standby gets the current time (SOURCE-4, open)

- **Found by:** an independent tester (a model).
- **Symptom:** With replication stopped, 12 of 12 requests matched whose regression needed the primary's newer rows.
- **Cause:** `load_cluster` stamps a generation with the cluster's time.
- **Rejected:** Refusing a standby without a WAL receiver, which leaves an even older generation in use. Using the last replayed
  commit's time, which is old on an idle primary too. Neither supplies the rows. No fix was attempted.
- **Test:** `database/stale_standby_gives_current_generation.py`, which is expected to fail
