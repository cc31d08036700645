# A race for one row was not checked if production had refused the loser (ENGINE-9)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A candidate claimed a delivery with a read and a write. 20 of 380 deliveries had two claims, and the race check paired none of them.
- **Cause:** Two requests conflicted only if both wrote one row or had one body.
- **Fix:** Two writes are a contest if both name a value that identifies a row which one of them wrote, and the other took another path. Contests are sampled by the loser's
  status, so that invalid requests do not use up the checks. The control's fetched rows were no option: they are known only for tables with a patch.
- **Test:** `the_first_refused_claim_is_checked_with_the_request_that_got_its_row`, and `tests/cases/engine/contested_claim_race_passes_gate.py`
- **Cost:** One check for each power of 3 of a route's contests with one status.
