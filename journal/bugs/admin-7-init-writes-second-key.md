# `init` wrote a second masking key (ADMIN-7)

**Found by** an independent tester (a model).

**Symptom.** On a controller's host, replacing a UI token wrote a key and an empty policy. After `apply` there, every request was dropped.

**Cause.** `init` wrote whatever was missing.

**Fix.** It writes neither beside the credentials or the data of an existing cluster.

**Test.** `starter_configuration_passes_doctor_and_is_never_overwritten`, `operations/token_replacement_writes_new_key.py`.
