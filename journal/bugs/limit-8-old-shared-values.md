# A failover lost the shared values that were older than 15 minutes (LIMIT-8)

- **Found by:** not recorded. It was on the list of open bugs.
- **How it showed:** It was read from the code: correct reads of such values would be `not_reproduced`, and wrong ones
  could match.
- **Cause:** An engine imported only 15 minutes of commits, to bound its start.
- **Fix:** One partition commits a compacted checkpoint of all shared differences every 4 minutes. An engine reads one,
  and the commits after it.
- **Cost:** That partition reads the run's commits twice, and the log stores up to 65,536 compressed differences of each
  table every 4 minutes.
- **Test:** `tests/cases/faults/failover_loses_old_shared_values.py`, which takes 17 minutes, and the model in
  `crates/replay/src/engine/restoration/tests.rs`.
