# `setup` could truncate `shadowtee.toml` (SHARD-6, ADMIN-10)

**Found by** an independent tester (a model), from the code.

**Symptom.** On a full disk the configuration would be left empty or cut.

**Cause.** It was overwritten in place.

**Fix.** A temporary file with the same mode replaces it. A symbolic link is followed.

**Cost.** The directory must be writable, and the file must not be a mount point.

**Test.** `a_file_is_replaced_and_never_truncated`, `operations/setup_truncates_configuration.py`.
