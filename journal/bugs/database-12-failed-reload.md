# A failed load of the follower was not retried

- **Found by:** an independent tester (a model).
- **Symptom:** Production restarted during a load. The newest generation then had no change log for 24 hours.
- **Cause:** The divergence was cleared before a snapshot existed.
- **Fix:** It is cleared only by a snapshot from the follower, or by a copy if production cannot be followed. After a
  copy that replaced a failed load, the load is tried twice more, `min_interval` apart.
- **Cost:** Up to two more reads of production after a load that keeps failing.
- **Test:** `divergence::a_failed_load_stays_due`.
