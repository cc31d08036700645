# Drafts missed sensitive tables with Django's names, or in a sensitive schema

- **Found by:** an independent tester (a model).
- **Symptom:** Columns of `clinic_medicalrecord`, `accounts_usersession`, `order_shippingaddress` and `medical.records`
  were kept.
- **Cause:** A table's name was split only at punctuation and capitals, and its schema was ignored.
- **Fix:** An unknown word is split into known ones, in every name. For a table, a sensitive word of 6 or more letters
  at either end is enough. The schema counts as a key above the table. The check applies the draft's rule to such a
  table.
- **Cost:** A table whose name only ends like a sensitive word, such as `possessions`, is taken for sensitive.
- **Test:** `samples::a_draft_keeps_nothing_that_its_table_or_its_values_show_to_be_sensitive` in
  `crates/shadowtee/tests/database`.
