# A posted JSON-RPC result with a wrong `id` matched (RETEST-1)

- **Found by:** a tester (a model), of recent fixes.
- **How it showed:** A candidate that posts each result with the `id` 1 passed the gate.
- **Cause:** The fix of REPORTED-2 renumbered every message that has `jsonrpc` and `id`.
- **Fix:** Only a message with a `method` is renumbered.
- **Test:** `comparison/json_rpc_answer_with_wrong_id_matches.py`
