# A request with signed `baggage` got none of its recordings (WIRE-9)

- **Found by:** an independent tester (a model).
- **How it showed:** All 10 such requests were inconclusive, in a run that had unsigned requests too.
- **Cause:** Production's calls had no context, and the sandbox's had one, which excluded the recordings without context.
- **Fix:** A request that has `baggage`, a signature and no recording of its own may use those recordings.
- **Rejected:** Repeating the tee's test in the worker. Masking tokenizes the list of signed headers.
- **Cost:** The same applies to such a request whose signature does not cover `baggage`.
- **Test:** `connectors/signed_baggage_loses_recordings.py`
