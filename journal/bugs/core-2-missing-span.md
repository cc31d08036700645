# One missing index file lost verdicts on all replicas (CORE-2)

**Found by** an independent tester (a model).

**Symptom.** 1,610 requests were compared and 1,527 listed, with no error.

**Cause.** A span whose records are tiered can still be the only list of later commits. Its absence was detected only by timestamp, so the
next object omitted those commits.

**Fix.** A span states the first entry whose commits it lists, and a query rebuilds an index that starts after the first retained entry.

**Cost.** Spans have version 2. Those of version 1 are read, and not checked in this way.

**Tests.** `a_missing_span_whose_records_are_purged_is_noticed`.
