# One stopped log node stalled all verdicts after a change log's end (FAULT-17)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** With one of three log nodes down and production's slot lost, no request got a verdict until that
  node returned.
- **Cause:** A reader must learn that a sealed segment has no successor. A replica that lacks a file may have lost its
  disk, so a file counted as missing only if every replica answered.
- **Fix:** A replica says whether it knows every file that it has ever acknowledged. It does once it has listed the
  files of enough peers since its start, which is both peers of three replicas. A majority of such replicas proves that
  a file is not durable.
- **Rejected:** Trusting any majority: a replica with an empty disk and one that was down during a takeover would end a
  log that has a successor.
- **After a restart,** a replica still knows that, if it has recorded it in `files/.complete` and its Raft group's marker proves that the disk is the same.
- **Cost:** One more field in a probe's answer. If a second log node reboots while the first is down, readers wait for the first, as the shard does (H8).
- **Test:** `a_majority_proves_that_a_file_is_missing` in `crates/shadowtee/tests/log/files.rs`, and
  `tests/cases/faults/one_log_node_down_stalls_ended_log.py`.
