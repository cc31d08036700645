# Lost updates passed the gate (M8)

- **Found by:** a developer (a model), as a stated limit.
- **How it showed:** A candidate that read the stock and wrote it back later matched in 90 of 90 requests, and the gate
  passed.
- **Cause:** Rows have no value of production in the concurrent replay, so nothing said which side an unpaired
  transaction counted for.
- **Fix:** The request's execution alone is the reference. If one side's unpaired transaction on its row equals that and
  the other's does not, the request counts for the other side. The script then had 69 against 0.
- **Cost:** An unpaired transaction of up to 16 rows stays in memory until its contenders have verdicts.
- **Test:** `tests/cases/verdicts/lost_update_passes_gate.py`
