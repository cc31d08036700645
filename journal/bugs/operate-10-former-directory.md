# A node voted with its former data directory (OPERATE-10)

**Found by** an independent tester (a model).

**Symptom.** After a move of the data and a start with the old file, 50 saved captures were overwritten.

**Cause.** The restart marker belonged to a path, so the old path's marker still vouched for the old copy.

**Fix.** A marker has an owner: the node's name and the group's incarnation. A replica removes every other marker of that owner on the host,
and its own if that had another owner. The old copy then consults its peers.

**Rejected.** A key of name and address: the address may change in the same move. An ID inside the directory: it misses a move to an empty
disk.

**Tests.** `a_former_directory_does_not_vote`.
