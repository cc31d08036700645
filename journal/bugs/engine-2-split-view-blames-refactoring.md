# A split view blamed a candidate that merged two statements (ENGINE-2, RECHECK-1)

- **Found by:** a tester (a model), whose part was the engine. Another one, whose part was the fixes, found RECHECK-1.
- **How it showed:** 10 to 18 of 100 correct reads were mismatches. After the first fix, a candidate that had lost its
  optimistic lock matched in 5 of 6 requests.
- **Cause:** The candidate's state changed after the control's number of statements. The first fix ignored every difference
  that neither whole state showed, but a lost guard against a concurrent writer shows only on a split view.
- **Fix:** `request/split_views.rs` ignores such a difference only if the candidate's statements have other positions, and the
  control takes its usual path on the split view: the same status, calls and kinds of writes, and no retry. The session's patch
  then comes from the whole state.
- **Test:** `tests/cases/engine/split_view_blames_refactored_sql.py`, `tests/cases/engine/split_view_patches_refactored_write.py`
  and `tests/cases/concurrency/removed_version_check_matches.py`
- **Cost:** Up to two executions for a split view on which sides with other statements differ.
