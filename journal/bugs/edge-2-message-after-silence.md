# A message on a two-way stream after 1 s of silence was not compared

- **Found by:** an independent tester (a model), from the code.
- **How it showed:** A candidate that sent a text message again after 1.5 s matched in 2 of 2 requests.
- **Cause:** The interceptor takes a silent client for one that waits for the status. The status ends the stream, and
  the call looked complete.
- **Fix:** Such a call gets the header `unended-stream`, which is compared between the sides and not with production.
- **Rejected:** A longer timeout only moves the limit, and delays every client that does wait for the status.
- **Not fixed:** If the control is silent for 1 s too, or the run has none, a later message is still unseen.
- **Test:** `connectors/stream_message_after_silence_matches.py`.
