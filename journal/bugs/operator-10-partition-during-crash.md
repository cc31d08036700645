# A partition that was added during a crash of the snapshot node ended the log for a worker (OPERATOR-10)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The worker took the log for ended while the follower continued, so no generation was cut. 12 of 12 regressions matched.
- **Cause:** The worker had read the last 200 ms of the local copy, which were not uploaded. The successor logged a migration before it repeated them,
  and the reader took any such migration for damage.
- **Fix:** A restarted node first uploads the intact records of its own copy, so it repeats nothing that its machine's readers have. For a successor
  on another machine, only a dropped table changes which transactions are logged. The writer marks that case, and the reader accepts every other
  migration. See [the decision](../lost-states.md).
- **Tests:** `runbook/partition_during_crash_ends_states_of_worker.py`, `a_reader_that_is_ahead_of_the_durable_log_gets_no_transaction_twice`,
  `a_restarted_node_keeps_what_its_readers_have_although_a_table_is_dropped`.
- **Cost:** After a crash, the node reads its open segments once more. A partition that is dropped while the node is down causes a generation.
- **Later fix:** A successor logs the remaining changes of a dropped table, so both writers log the same transactions
  (`a_reader_that_is_ahead_of_the_durable_log_continues_after_a_table_is_dropped`).
- **Still true:** If a partition is dropped during a failover to another machine, a worker on the first machine ends the log. Its rows leave the root in a transaction that only the successor has.
