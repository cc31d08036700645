# A role that is read-only in production could write in the shadow

- **Found by:** an independent tester (a model).
- **Symptom:** A candidate that wrote through such a role matched.
- **Cause:** `default_transaction_read_only` was not among the copied parameters.
- **Fix:** It is copied for roles and the database. The server's own value is not, since the source can be a replica.
- **Cost:** None.
- **Test:** `schemas::a_role_is_refused_what_production_refuses_it`.
