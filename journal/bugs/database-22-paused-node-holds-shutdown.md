# A paused snapshot node held production's shutdown

- **Found by:** an independent tester (a model).
- **Symptom:** A fast shutdown took 60 s, and did not end with `wal_sender_timeout = 0`.
- **Cause:** A WAL sender waits at shutdown until its client confirms the last position, and the follower's connection
  had production's timeout.
- **Fix:** The connection sets `wal_sender_timeout` to 10 s. The follower now also reports its status while it waits for
  its own cluster.
- **Cost:** A node that stalls for 10 s reconnects. Production's shutdown can still wait that long.
- **Test:** `production_conflicts::production_disconnects_a_silent_follower_whatever_its_own_timeout`.
