# Correct timeouts were mismatches after the fixes of RELAY-6 and RELAY-8 (TIMER-3, TIMER-4)

- **Found by:** an independent tester (a model), reviewing those fixes.
- **How it showed:** A read timeout of ten times a stream's longest pause was a mismatch in 10 of 10 requests. So was a new client timeout above the recorder's.
- **Cause:** Events were grouped into frames by size, so small ones waited for a large one. `unexpired-timeout` also counted if only the control had it.
- **Fix:** Each frame has the same number of events. The header counts only if the candidate alone has it.
- **Cost:** None.
- **Test:** `connectors/stream_with_heartbeats.py`, `connectors/added_timeout_is_mismatch.py`, and the Rust tests of those fixes.
