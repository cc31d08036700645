# A single node started without one shard's files (LOGBUG-22)

**Found by** an independent tester (a model).

**Symptom.** It formed the shard anew, and 560 of 1,000 captures counted as in flight for good.

**Cause.** An empty directory always meant a new group.

**Fix.** A node records, outside the group's directory, that the group has had entries. It then refuses to start alone, and does not form
the group with others, without `--trust-disk`.

**Rejected.** The restart marker: it is gone after a reboot, and remains after a teardown.

**Tests.** `the_loss_of_all_files_is_refused`.
