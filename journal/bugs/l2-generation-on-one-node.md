# A worker cannot get a lost generation from another worker (L2, open)

- **Found by:** the promise check.
- **Symptom:** After the snapshot node lost its disk, a worker without a copy dropped saved sessions as `overlay_lost`. They stay in the log,
  and no verdict is wrong.
- **Cause:** Only the snapshot node serves snapshots.
- **Why it is open:** Workers have no address and accept no connection. A worker would have to upload its copy to the node, and the others
  would have to wait for that instead of dropping. That is a new protocol, which was not attempted. It would not restore the change log.
- **Test:** `failover/known_l2_generation_of_other_worker.py`, which is expected to fail.
