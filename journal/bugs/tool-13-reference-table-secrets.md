# A draft kept voucher codes, a setting's password and user names

- **Found by:** an independent tester (a model).
- **Symptom:** They were taken for data of a table that is not about people.
- **Cause:** A `code` or `value` column of such a table was kept if its values were words of any kind.
- **Fix:** A `value` needs words of the vocabulary. A `code` is not kept in a table of vouchers, gifts, invitations or
  the like.
- **Rejected:** Refusing unique codes: those of shipping methods and channels are unique too, and services look them up
  by constants.
- **Cost:** Other settings are tokenized. The second rule depends on the table's name.
- **Test:** `samples::a_draft_keeps_nothing_that_its_table_or_its_values_show_to_be_sensitive` in
  `crates/shadowtee/tests/database`.
