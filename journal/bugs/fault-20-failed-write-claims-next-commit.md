# A write that production had failed claimed its session's next commit (FAULT-20)

- **Found by:** the promise check, which a tester (a model) wrote, after the fix of FAULT-18.
- **How it showed:** After kills of production's database, 33 probes lacked the candidate's wrong values. In a script, 5 of 5 reads matched.
- **Cause:** The control made the insert that production had answered with 503, and paired it with the next request's commit. That
  request then had no counterpart, so its difference patched no row.
- **Fix:** A request whose control has left production's path claims no commit after its response.
- **Test:** `tests/cases/faults/failed_write_claims_next_commit.py`. The promise check was not repeated.
