# The tower layer removed the worker's call context

- **Found by:** an independent tester (a model).
- **How it showed:** With the example service, every call failed in the concurrent replay, and 3,000 of 3,000 requests
  needed a session replay.
- **Cause:** The layer also runs in the sandbox, without an agent. It replaced the worker's member with `no_lease`, and
  removed that from calls.
- **Fix:** A replayed service has the variable `SHADOWTEE_SANDBOX`, with which a tee leaves `baggage` unchanged.
- **Cost:** The control needs a build with this version of the layer too.
- **Test:** `a_sandboxed_service_keeps_the_workers_context` in `crates/tee/tests/tower.rs`.
