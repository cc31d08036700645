# A restored log saved undecodable captures, and lost others silently (LOGBUG-17, TOOL-14)

**Found by** two independent testers (models).

**Symptom.** 300 captures that had waited in the agent were saved and could not be decoded. Requests between the backup and the failure had
no drop and no gap, so a correct candidate got mismatches.

**Cause.** A shard checked neither a record's dictionary nor a jump in a producer's sequence.

**Fix.** The leader refuses a record whose dictionary neither it nor shard 0 has. A jump marks an untraced gap, and the skipped requests are
counted with the next record. Both drops are `log_unavailable`.

**Rejected.** Having the agent send the dictionary: it would save those captures, but needs a new message, and a restarted agent no longer
has it.

**Cost.** The leader decodes each batch once more. If shard 0 stops within a second of a training, appends with the new dictionary wait for
it.

**Tests.** `a_restored_log_saves_no_capture_whose_dictionary_it_lacks`, `requests_that_a_restored_log_lacks_are_dropped_and_leave_a_gap`.
