# A run's examples outlived retention (ONBOARD-3)

**Found by** a tester (a model), on the operator's tools.

**Symptom.** After every capture and verdict was purged, `report` still printed a value, and `scan` found it in each log node's checkpoints.

**Cause.** A run's summary has three examples of each difference, and is part of the shard's state. No purge touched it.

**Fix.** A purge removes the evidence and the values of the examples at or before its timestamp, and a later example replaces them. Statuses stay, since they identify a group and its acceptance. A race has no timestamp, so its values go once the purge has passed the run's start.

**Not fixed.** Names of fields, tables and refused destinations stay until `run delete`.

The first attempt changed the existing command. The format test then failed: a node that applied an old entry again lost values that its release had kept. So this is a new command, in entries of version 6.
An upgraded log removes earlier values at its next purge.

**Test.** `runbook/report_examples_outlive_retention.py`, `an_expired_example_keeps_only_a_status_and_gives_way_to_a_later_one`.

**Cost.** An old run's report has counts and fields without values. A live run that is older than retention loses its races' values at the next purge.
