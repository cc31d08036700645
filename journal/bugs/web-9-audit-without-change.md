# The audit log listed changes that were not made (WEB-9)

**Found by** an independent tester (a model).

**Symptom.** A second acceptance of one difference, which was discarded, and the cancellation of a finished run were logged as done.

**Cause.** Such commands succeed without a change so that they can be repeated, and every command that succeeded was logged.

**Fix.** A command that leaves its run as it was is not logged.

**Test.** `the_audit_log_has_only_the_commands_that_changed_a_run`.
