# A removed revocation check matched

- **Found by:** a review of the code and documents (a model).
- **How it showed:** Production answered revoked and forged tokens with the same 401. A candidate without the revocation
  check matched in 5 of 5 requests.
- **Cause:** A rejected token was replayed with an invalid signature, so no side reached the check.
- **Fix:** With a control, a rejected request with a safe method gets a valid signature first. If the control rejects it
  as production did, that round counts. Otherwise the round is repeated with an invalid signature.
- **Cost:** A safe request with a forged token is always executed again, twice in each round.
- **Not fixed:** With another method, an accepted forgery would write, in the concurrent replay's shared overlay too.
  `connectors/removed_revocation_check_of_write_matches.py` shows it.
- **Test:** `connectors/removed_revocation_check_matches.py`.
