# An upgraded leader made a node of an earlier release abort (H7, TOOL-15)

**Found by** a review of the documents, and an independent tester (a model).

**Symptom.** An old follower aborted on a newer checkpoint or entry. From 1932c43, a plain rolling upgrade did that once tiering began.

**Cause.** Only proposals waited for the peers, and only for those that were up. Splits and tiering had also been added without a new
release version.

**Fix.** The release, entries and checkpoints have version 3. A leader asks a follower for its release before it sends anything above
version 1, and withholds what that cannot read.

**Cost.** Such a follower does not count toward the quorum until it is upgraded.

**Tests.** `a_follower_gets_no_entry_that_its_release_cannot_read`, and `make upgrade-test`, which now starts from both releases.
