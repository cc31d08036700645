# Three commands misled after retention or a change of the key (OPERATOR-14)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** `export --finding` failed once retention had purged the finding's examples. `run start --range-of` accepted a run of an old key, which
  failed on every worker. `apply` recommended `run cancel`, which does not exist.
- **Cause:** The export used only the examples, and nothing compared the range's key with the current one.
- **Fix:** Without a retained example, the export takes the last retained mismatches in the finding's field. `run start` refuses a range whose key is
  not the readable `masking.key_file`. The advice is `run stop --cancel`.
- **Later fix:** A worker on which two partitions have failed, and none has replayed since, gets none for 10 minutes or until it restarts, unless all are such
  (`worker_whose_partitions_keep_failing_gets_none_while_another_is_available`). An old key is one cause among others, such as a missing mount.
- **Tests:** `a_finding_without_examples_gets_its_last_mismatches`, `runbook/node_with_old_key_stays_active.py`.
- **Cost:** None.
