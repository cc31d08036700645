# `run stop --wait` timed out in the promise check (H1)

- **Found by:** the promise check.
- **How it showed:** At a load average of 100, three partitions finished about 100 s after the load. The controller then
  moved the fourth to an idle worker, with its cursor at the run's sixth second, and 7,291 of 29,251 requests stayed
  pending.
- **Cause:** A finished partition no longer counted toward its worker's load, so the end of a run unbalanced the
  workers, and a move discards every execution behind the cursor. The cursor had stood still because the session replays
  that needed restarts took turns, so the oldest finished among the last.
- **Fix:** No partition moves for balance once another has reached the end of its run. Further passes take the oldest
  job first.
- **Wrong guess:** That the session replays of sessions with a gap were the cause.
- **Cost:** A worker that has finished its partitions does not take over others.
- **Test:** `moves_no_partition_to_a_worker_that_has_finished_its_part_of_the_run` in
  `crates/controller/src/placement.rs`, and `make promise-check`
