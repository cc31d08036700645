# After `--trust-disk`, new captures could not be read (LOGBUG-7)

**Found by** an independent tester (a model).

**Symptom.** 500 new captures counted as saved, and none was exported.

**Cause.** The log was cut, but the index kept its spans, and skipped the new entries that reused those indexes.

**Fix.** A group tells its user the lowest end that its log has had, at startup and after each truncation. The indexer drops the spans that
reach past it.

**Cost.** After a power loss, one more span may be rebuilt.

**Tests.** `spans_of_truncated_entries_are_rebuilt_from_the_new_ones`.
