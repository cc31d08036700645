# Too small a `shard_count` hid shards, and the gate passed (OPERATE-5)

**Found by** an independent tester (a model).

**Symptom.** With the default of 2 in the file of a controller or the command line, and 4 shards in the log, `capture export` wrote a
quarter of the captures and exited with 0. The report lost the verdicts of two shards, and a failed gate passed.

**Cause.** Clients took the number of shards from their file. A shard stated the true number only after a split.

**Fix.** A shard's status always has it, and a reader of all shards asks for it first. A client with another number fails, and names the setting.

**Cost.** One more call for each export. Log nodes of earlier releases cannot be checked.

**Test.** `a_client_with_too_few_shards_fails_and_names_the_setting`.
