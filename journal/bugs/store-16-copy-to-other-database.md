# `COPY ... DB` into a wrong database matched (STORE-16)

**Found by** an independent tester (a model).

**Symptom.** The control archived a cart in database 1, and the candidate in database 2: 12 matches, and the gate passed.

**Cause.** An execution alone read each of a command's keys in the selected database. So the destination of `COPY ... DB` and of `MOVE`
was neither compared nor undone.

**Fix.** The destination is a written key of its own database.

**Cost.** None.

**Test.** `an_execution_reports_its_net_changes_which_an_undo_reverts`.
