# A JSON-RPC client that numbers its calls got no verdict (REPORTED-2)

- **Found by:** a tester (a model), who repeated public bug reports.
- **How it showed:** The client refused each recorded answer, and all 12 requests were `state`.
- **Cause:** The answer had production's number.
- **Fix:** An answer gets the `id` of the side's call, by its position in a batch. A call is compared with the index of its `id` in place of the value, so an absent or repeated one is still a difference.
- **Test:** `protocols/json_rpc_call_number_is_refused.py`
- **Cost:** A call that contains `jsonrpc` is decoded once more, and its answer is encoded again without white space.
