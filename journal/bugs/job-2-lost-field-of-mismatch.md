# A mismatch lacked the field of its second regression (JOB-2)

- **Found by:** the accuracy test.
- **How it showed:** In the run of JOB-1, two mismatches named only one of their two wrong fields.
- **Cause:** Inferred: a session replay's mismatch replaced the lane's, although it lacked the other writer's row that the
  second field needs.
- **Fix:** The lane's result is kept if it blames the same fields too, and the session replay did not reproduce production.
- **Test:** the short accuracy test, which showed it only in one run
