# A kept `hstore` ignored the rules of its fields (REDRAFT-5)

**Found by** a tester (a model) of the masking changes.

**Symptom.** Fields that the policy redacts or tokenizes were stored in clear, because it keeps their column.

**Cause.** A kept column of any unusual type was copied as text, before its type was looked at.

**Fix.** From masking algorithm 7 on, a value of a kept `hstore` is masked field by field, as JSON is, if a rule names one of its keys.

**What failed.** Doing that for every kept `hstore` tokenized the fields of policies that have no such rule. `a_logged_row_equals_the_same_write_of_a_service_on_the_system_release` showed it.

From algorithm 8 on, a wildcard rule that selects a field counts too, and so does `tokenize_keys`.

**Test.** `public/kept_hstore_ignores_field_rules.py`, `a_kept_hstore_obeys_a_wildcard_rule_for_its_fields`.
