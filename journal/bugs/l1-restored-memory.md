# A host that is restored with its memory votes with an old disk (L1, open)

- **Found by:** a developer (a model), from the design of [the rejoin protocol](../rejoin.md).
- **Symptom:** The restored node and a stale one elected a leader, and 20 of 20 saved captures were lost.
- **Cause:** The marker in `/dev/shm` and the running process are restored with the disk.
- **Why it is open:** Both nodes have exactly the state that they would have if the first had been paused and the third had crashed before
  it sent anything. They must elect a leader then. Consulting all peers after every pause or step of the clock would stop the shard after those
  two ordinary faults, and a restored guest may vote before its clock is corrected. Only the hypervisor's generation ID tells the cases apart. No
  virtual machine was available to try that.
- **Test:** `log/known_l1_restored_memory_votes.py`, which is expected to fail.
