# An accepted forgery stayed in memory, and hid another session's regression (FOLLOW-2)

- **Found by:** a review of the fix of M14 (a model).
- **How it showed:** A forged request that production refused turned on a maintenance mode in the sandboxes. A removed
  revocation check behind it then matched in 10 of 10 requests, with lanes and without.
- **Cause:** The forgery is also executed with a valid signature. Only its own session then got new processes.
- **Fix:** After a write that the control did not refuse with a valid signature, a lane restarts its services, and a
  session replayer replaces its sandboxes.
- **Cost:** One such restart for each forged write.
- **Not fixed:** Sandbox services keep what the forgery wrote to them, and memory keeps what a safe method wrote.
- **Test:** `connectors/accepted_forgery_hides_regression.py`. It passed without its database too.
