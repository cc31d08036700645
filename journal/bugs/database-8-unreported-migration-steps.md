# Destructive migration steps passed the gate

- **Found by:** an independent tester (a model).
- **Symptom:** Disabled foreign keys, revoked privileges and memberships, a view's `security_invoker` and `REFRESH ...
  WITH NO DATA` were not reported.
- **Cause:** The catalog comparison read the access lists of relations only, and none of the other properties.
- **Fix:** It reads the access lists of schemas, functions, types, columns and databases with their defaults, the
  owner's own privileges, owners, memberships, view options, whether a view is populated, and the state of a
  constraint's internal triggers.
- **Cost:** More migrations need a waiver.
- **Test:** `migrations::reports_effects_on_the_system_release`, and on the newest.
