# A lane lacks the new columns that other sessions wrote (AUDIT-5, AUDIT-14)

- **Found by:** an independent tester (a model).
- **How it showed:** A migration adds a column, one session writes it and another reads it. With a fallback for NULL, a
  wrong value matched in 20 of 20 reads (AUDIT-14). Without one, a correct candidate had 20 mismatches (AUDIT-5).
- **Cause:** A lane applies production's insert with the column's default, and patches belong to one session.
- **Fix:** If a lane contradicts the concurrent replay, it gives up to 16 of production's rows a value that the candidate has
  written to that column, and executes the request again. If the fields in question change, the lane neither blames nor clears
  the candidate. The correct reads are then 20 matches, from the concurrent replay, and the wrong ones 20 times `state`.
  **Partly open:** the partition must have executed one such write, and the row must be among the last 16,384 of its kind.
- **Failed attempt:** 3e00c16 gave `state` to each difference that only the concurrent replay showed, once the candidate had
  written such a column. That also hit an unrelated data race: the short accuracy test fell to 880 of 898 correct.
- **Rejected:** Sharing patches between sessions, because the writer's session is usually in another partition.
- **Cost:** Up to four rounds for each such request, only if the candidate writes a new column.
- **Test:** `tests/cases/replay/wrong_new_column_of_other_session_is_match.py` and
  `tests/cases/replay/new_column_of_other_session_is_mismatch.py`
