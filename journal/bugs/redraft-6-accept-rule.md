# A value of `environment` defeated an `accept` rule (REDRAFT-6)

- **Found by:** a tester (a model), whose part was the fixes of drafts and masking.
- **How it showed:** A table that a variable named was reported as `${LEDGER_TABLE}`, so the rule for it did not match.
- **Cause:** The name of an extra field is scrubbed before it is stored, and reports match rules against the stored name.
- **Fix:** A value that a rule spells out is not hidden in a field's name, since the run stores its rules anyway.
- **Test:** `tests/cases/public/environment_value_defeats_accept_rule.py`
