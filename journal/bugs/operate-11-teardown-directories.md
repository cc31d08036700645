# `teardown` deleted other programs' files, or left the captures (OPERATE-11)

**Found by** an independent tester (a model).

**Symptom.** With `data/log` as a symbolic link it reported success and left every segment. With a mount point it always failed.
On a shared volume it deleted another program's files in `log/` and `snapshots/`.

**Cause.** It removed six directories by name, without looking inside.

**Fix.** It removes only the entries that are a configured node's, have a node's files, or have the name of a snapshot or of a node's output. It names
the others and leaves them. Links and mount points are emptied and kept.

**Rejected.** A marker file in each directory: data that earlier releases stored has none.

**Test.** `teardown_follows_a_linked_directory_and_keeps_the_files_of_other_programs`. The mount point needs root, and has only the case script.
