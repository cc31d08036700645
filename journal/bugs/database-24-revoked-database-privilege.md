# Privileges that production had revoked on the database were granted

- **Found by:** an independent tester (a model).
- **Symptom:** A candidate that created a temporary table matched, although production refuses that.
- **Cause:** The snapshot repeated the grants on top of a new database's defaults.
- **Fix:** It revokes the defaults first if the database has an access list.
- **Cost:** None.
- **Test:** `schemas::a_role_is_refused_what_production_refuses_it`.
