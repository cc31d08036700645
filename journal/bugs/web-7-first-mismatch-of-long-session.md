# A long session's first mismatch was wrong (WEB-7)

**Found by** an independent tester (a model), in a browser.

**Symptom.** In a session with mismatches at steps 3 and 400, the page of the second said that the first was request 250.

**Cause.** It searched and numbered only the 250 rows that it showed.

**Fix.** It searches and numbers up to 4,096 earlier requests, and says so if there are more.

**Cost.** The page of a long session reads more of the log.

**Test.** `the_first_mismatch_of_a_long_session_may_precede_the_rows_shown`.
