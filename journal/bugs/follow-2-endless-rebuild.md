# A change that the follower could not repeat made it rebuild forever (FOLLOW-2)

- **Found by:** a tester (a model), on the follower.
- **Symptom:** After a new partition with a duplicate index, the follower was rebuilt every 10 s, and production retained its WAL.
- **Cause:** The statement failed with SQLSTATE 55000, which counts as a failure of the server, and nothing limited the rebuilds.
- **Fix:** The process remembers each database's last failed statement. The same error at the same position, or before the rebuilt follower's first schema
  check has passed, is a divergence. A broken connection, a shutdown, a full disk and an I/O error never are, since they also recur on a failed host. Removing
  class 55 from the list was rejected, because 58P01 and 53200 can be as deterministic.
- **Tests:** `runbook/failed_migration_rebuilds_follower_forever.py`.
- **Cost:** One needless rebuild before the reload, and one more for each standby.
