# A wrong value inside an encrypted column matched (SQL-21)

- **Found by:** a tester (a model), on branches and migrations.
- **Symptom:** A candidate encrypted a wrong number with `pgp_sym_encrypt`, and its session's read matched.
- **Cause:** That of [ADOPT-6](adopt-6-compressed-value-matches.md).
- **Fix:** The same. See [own values](../own-values.md).
- **Cost:** The same.
- **Test:** `sql/wrong_value_in_encrypted_column_matches.py`.
