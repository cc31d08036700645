# A table's first accepted write was not awaited (PROMISE-6)

- **Found by:** a tester (a model), whose part was the promises under faults.
- **How it showed:** A candidate stored a status in upper case under an `accept` rule, and its reader still compared with lower
  case. With four partitions, all 12 wrong reads matched, and the gate passed.
- **Cause:** A match waited for earlier requests only if a table that it had read already had a shared row. The first one needs a
  confirmation, which other partitions overtake.
- **Fix:** A table counts as shared from the start if a rule's pattern can cover one of its fields.
- **Test:** `tests/cases/faults/first_accepted_write_hides_regression.py`
- **Cost:** Verdicts on such a table wait for the other partitions even if the rule never applies. A pattern that starts with `*`
  covers every table with a JSON column.
