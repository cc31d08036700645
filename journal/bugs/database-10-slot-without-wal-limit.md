# The slot outlived the limit on retained WAL

- **Found by:** an independent tester (a model).
- **Symptom:** After `max_slot_wal_keep_size` was reset, the follower kept its slot, and a paused node made production
  retain 496 MiB of WAL.
- **Cause:** The preconditions were checked only before a load. A node that refused to start with `method = "follow"`
  left its slot too.
- **Fix:** The sampler reads the parameter every 50 ms, and the follower diverges without it. A refused start drops the
  slot, and a drop that failed is repeated before the next generation.
- **Cost:** None. A limit that is removed while the node is stopped is noticed only at its next start.
- **Test:** `production_conflicts::the_slot_is_dropped_once_production_no_longer_limits_its_wal`.
