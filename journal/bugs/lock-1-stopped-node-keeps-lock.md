# A stopped node kept its directory's lock (LOCK-1)

- **Found by:** CI.
- **How it showed:** `empty_disk_rejoins_safely` once waited 180 s for the previous instance's lock. A process that exits is
  not affected.
- **Cause:** Inferred: a peer's call, such as for a report, runs in a task of its own, and can wait for ever for a store that
  has closed. It holds the replica, and so the lock.
- **Fix:** Such calls end when the node is dropped.
- **Test:** `empty_disk_rejoins_safely`, which showed it only once
