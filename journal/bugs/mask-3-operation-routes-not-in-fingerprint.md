# `graphql_operation_routes` was not in the fingerprint (MASK-3)

- **Found by:** an independent tester (a model).
- **Symptom:** By the code, a run could span a change that renames the routes of its captures.
- **Cause:** The fingerprint covered only rules.
- **Fix:** It covers the setting from version 5 on.
- **Cost:** Changing it needs a new snapshot and run.
- **Test:** `policy::fingerprint_depends_on_the_key_and_rules_but_not_on_spelling` in `crates/masking/tests`.
