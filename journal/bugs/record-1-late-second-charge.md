# A second charge after the response was a match (RECORD-1, VERDICT-1)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate charged again 400 ms or 1 s after its response, with the request's `baggage`. All 30
  requests matched, and the gate passed.
- **Cause:** The concurrent replay saw the call, but a round took its wait only from effects without an owner. It ended
  before the timer, and one clean round was a match.
- **Fix:** The concurrent replay records when a request made its last call. If its calls differ, every round waits that
  long. A round that finds a late effect also sets the wait of the rounds after it.
- **Rejected:** Waiting for all of `call_window` needs no timestamp, but costs 5 s for each of the eight first rounds.
- **Cost:** Each round of such a request lasts for the delay, plus a quarter and 270 ms.
- **Test:** `tests/cases/background/late_extra_call_is_match.py`, `tests/cases/verdicts/late_repeated_charge_is_match.py`
