# A lane lacks the new columns that other sessions wrote (AUDIT-5, AUDIT-14)

- **Found by:** an independent tester (a model).
- **How it showed:** A migration adds a column, one session writes it and another reads it. With a fallback for NULL, a
  wrong value matched in 20 of 20 reads (AUDIT-14). Without one, a correct candidate had 20 mismatches (AUDIT-5).
- **Cause:** A lane applies production's insert with the column's default, and patches belong to one session.
- **Fix:** None. For AUDIT-14, 3e00c16 gave `state` to each difference that only the concurrent replay showed, once the
  candidate had written such a column. That also hit an unrelated data race: the short accuracy test fell to 880 of 898
  correct, so it was undone. The sign test finds the case from 24 requests on. For AUDIT-5, the writer's session is
  usually in another partition, and doubting every mismatch would hide those that need another writer's rows.
- **Test:** the expected failures `tests/cases/core/wrong_new_column_of_other_session_is_match.py` and
  `tests/cases/core/new_column_of_other_session_is_mismatch.py`
