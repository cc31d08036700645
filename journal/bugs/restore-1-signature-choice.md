# The wrong signature's execution counted in three cases (RESTORE-1, RESTORE-2, RESTORE-3)

- **Found by:** an independent tester (a model), reviewing the fixes of WIRE-8 and FOLLOW-2.
- **How it showed:** After a 401 that asks for a second factor, 4 of 4 wrong confirmations were inconclusive (RESTORE-1). After a forgery,
  up to 10 of 10 revoked tokens of its own session matched (RESTORE-2). An omitted audit row for an invalid signature matched in 10 of 10 (RESTORE-3).
- **Cause:** A session's earlier requests got only the likelier signature. Any other status than production's marked a request as forged, also
  a 503 that an earlier forgery had caused. `SignatureRank` ignored rows.
- **Fix:** Earlier requests of a session replay get both signatures too. Only a status below 400 marks a forgery. The rank prefers a round in
  which the sides' effects have different targets, and then one that has effects.
- **Cost:** A forged write among a session's earlier requests costs a discarded pass.
- **Not fixed:** If both executions write to the same tables on both sides, only the values of the valid signature's are compared.
- **Test:** `step_up_challenge_is_not_replayed.py`, `accepted_forgery_hides_regression_in_session.py` and
  `invalid_signature_row_regression_matches.py` in `connectors`.
