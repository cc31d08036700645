# A restarted peer denied an entry that it had (SHARD-1)

**Found by** an independent tester (a model), from the code.

**Symptom.** A read of a corrupt entry failed as lost on every replica while the peers had not applied it again. With `--trust-disk`, the entry was
given up.

**Cause.** `handle_fetch` clipped the range to the applied entries, and an empty response means that the entry is missing.

**Fix.** For an entry that is in its log and not applied, a peer answers that it is unavailable.

**Test.** `a_peer_that_has_not_applied_an_entry_does_not_deny_it`.
