# Two overlapping inserts of a session shared one commit (FAULT-18)

- **Found by:** a tester (a model), whose part was faults.
- **How it showed:** After a double click, the session read production's value in its second row instead of the candidate's
  wrong one, and that read matched.
- **Cause:** A session remembered only the state after its last write, and used it only for a request that began after that
  write's response. Both requests took the first commit and its key, so both differences patched one row.
- **Fix:** A session keeps the commits that its requests have claimed (`search/claims.rs`). Neither the first view nor the search
  for a counterpart uses another request's. The first state of a request follows from the same list.
- **Test:** `a_write_starts_before_the_commit_that_its_session_has_not_claimed`, and
  `tests/cases/faults/overlapping_inserts_share_one_commit.py`
- **Cost:** No execution. Claims are not stored, so they are lost if a session moves between two such requests.
