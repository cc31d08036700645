# Rows that were inserted in the wrong order matched (SQL-13)

- **Found by:** a tester (a model), on branches and migrations.
- **Symptom:** A candidate inserted a delivery's stops in reverse order. Its read with `ORDER BY id` matched.
- **Cause:** Keys are mapped in any order, so no difference remained, and the read saw production's keys.
- **Fix:** A read of such a table is executed once more, with keys in each side's own order. See [own values](../own-values.md).
- **What remains:** They match if the key is `GENERATED ALWAYS`, if the read also returns newer rows, or if only a write depends on the order.
- **Cost:** One execution for each such read, only for a candidate that changes the order of its inserts.
- **Test:** `sql/reversed_inserts_match.py`.
