# A table that was attached with `INHERIT` kept its former masking (REDRAFT-9)

- **Found by:** a tester (a model).
- **Symptom:** Both sides answered 404 for each of its rows, and `status` had no problem.
- **Cause:** Only tables that already had children were checked for new ones, so nothing noticed it before the periodic comparison.
- **Fix:** The check for replaced tables, which runs once a second, also finds a followed table's first child. The follower is then loaded again.
- **Tests:** `public/attached_child_ignores_parent_rules.py`, `the_log_ends_without_a_schema_check_when_a_table_gets_its_first_child`.
- **Cost:** None.
