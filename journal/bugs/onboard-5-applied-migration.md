# A correct candidate fails once production has applied its migration (ONBOARD-5, in part)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The candidate returned the token of a new column's default, and each request was a mismatch. With a new table, later loads also failed on its foreign key.
- **Cause:** The policy has no rule for the column, and the history row makes the candidate skip its own migration.
- **Fix:** [Loads no longer fail](onboard-11-violated-new-constraint.md). A term of the candidate that is the token of the control's is no difference (`diff/src/token_terms.rs`), since the candidate's source has the control's
  value in production. The terms must have three letters together. A first version also accepted four digits, which `a_wrong_amount_that_is_the_token_of_the_right_amount_is_a_mismatch` forbids.
- **Cost:** One token for each differing term of equal length between the sides, and no execution.
- **Still true:** A candidate is blamed if it branches, computes or searches with such a token, as with `--table`, or if the value is shorter, a number or a boolean. A test file has no token for the constant.
- **Rejected:** Keeping the schema's default or a referenced key, which tells who has another value or such a row. Leaving the column out of the generation, since the candidate would not add it. A verdict of
  `masking` needs to know which columns only the candidate has read, and branches report only tables.
- **Tests:** `runbook/applied_migration_fails_correct_candidate.py`, and `the_token_of_the_controls_constant_matches_unless_it_can_be_a_chance`. `runbook/applied_table_fails_correct_candidate.py` is expected to fail.
