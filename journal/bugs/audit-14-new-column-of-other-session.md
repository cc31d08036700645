# A lane lacks the new columns that other sessions wrote (AUDIT-5, AUDIT-14)

- **Found by:** an independent tester (a model).
- **How it showed:** A migration adds a column, one session writes it and another reads it. With a fallback for NULL, a
  wrong value matched in 20 of 20 reads (AUDIT-14). Without one, a correct candidate had 20 mismatches (AUDIT-5).
- **Cause:** A lane applies production's insert with the column's default, and patches belong to one session.
- **Fix:** For AUDIT-14: once the candidate has written such a column, a lane's match does not clear a difference that
  the candidate alone had in the concurrent replay. The verdict is `state`, and the sign test counts it. AUDIT-5 is
  open: the writer's session is usually in another partition, and doubting every mismatch of such a run would hide those
  that need another writer's rows.
- **Test:** `tests/cases/core/wrong_new_column_of_other_session_is_match.py`, and the expected failure
  `tests/cases/core/new_column_of_other_session_is_mismatch.py`
