# A slightly slower answer in a two-way stream was a mismatch (RECHECK-11)

- **Found by:** a tester (a model), whose part was the newest fixes.
- **How it showed:** A candidate that answered after 1.05 s instead of 0.95 s had `stalled-stream` in 10 of 10 requests.
- **Cause:** The fix of CLIENT-6 had one limit of 1 s for both sides.
- **Fix:** The candidate is marked after 3 s, and that counts only if the control waited less than 1 s. **Still open:** a server that starts to buffer
  differs even if no client waited for its answers.
- **Test:** `tests/cases/stores/slightly_slower_grpc_stream_mismatches.py`
- **Cost:** A stalled stream takes 2 s more of virtual time.
