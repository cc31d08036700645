# `--trust-disk` did not accept the loss of an older entry (OPERATE-16)

**Found by** an independent tester (a model).

**Symptom.** No capture could be exported, a run never finished, and the next plain start was refused again.

**Cause.** The option only skipped the check at startup. Reads and repairs waited for a peer.

**Fix.** With the option, an entry before the checkpoint that no member has is replaced by a placeholder. Reads skip it and mark an untraced
gap, and `status` reports it. Without the option, the error names the entry and both remedies.

**Rejected.** Doing so automatically: a passing read error would destroy the only copy. Rebuilding the index: a run would then pass without
those captures.

**Tests.** `trust_gives_up_only_the_corrupt_entry_before_the_checkpoint`.
