# A restored copy of a split log used the original (TOOL-2, TOOL-3)

**Found by** an independent tester (a model).

**Symptom.** `run delete` on the copy deleted the original's verdicts. After a split shard's first nodes were replaced, each command took 9
s.

**Cause.** Clients tried the addresses that the split had stored before the configured ones.

**Fix.** A configured name has its configured address. A stored address is used only for another name, and last.

**Tests.** `the_configuration_overrides_the_addresses_that_a_split_stored`.
