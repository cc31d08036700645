# A removed revocation check matched

- **Found by:** a review of the code and documents (a model).
- **How it showed:** Production answered revoked and forged tokens with the same 401. A candidate without the revocation
  check matched in 5 of 5 requests.
- **Cause:** A rejected token was replayed with an invalid signature, so no side reached the check.
- **Fix:** With a control, a rejected request with a safe method gets a valid signature first. If the control rejects it
  as production did, that round counts. Otherwise the round is repeated with an invalid signature.
- **Cost:** A safe request with a forged token is always executed again, twice in each round.
- **Second fix:** With another method, an accepted forgery writes. So the concurrent replay keeps the invalid signature,
  and the request is always executed again. There the writes of an accepted forgery are undone. Memory cannot be, so a
  session replay continues in new sandboxes.
- **Its cost:** Each such rejected write takes a lane's round or a session replay. In a session replay, a forged one also
  costs a start of the sandboxes if its session has a later target.
- **Not fixed:** Without a control, nothing tells a revoked token from a forged one. Sandbox
  services keep what an accepted forgery wrote to them, as they do after any repeated round.
- **Test:** `connectors/removed_revocation_check_matches.py` and `connectors/removed_revocation_check_of_write_matches.py`.
