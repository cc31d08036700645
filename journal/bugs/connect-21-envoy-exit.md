# Envoy's normal exit was counted as a killed tee

- **Found by:** an independent tester (a model).
- **How it showed:** With the agent down, 30 requests were counted as 16,414.
- **Cause:** Only dropping a tee marked its counter file as final, and the module's tee is in a static.
- **Fix:** The module registers an exit handler that marks it.
- **Cost:** None.
- **Test:** `a_normal_exit_without_an_agent_leaves_exact_counters` in `crates/envoy-module/tests/envoy.rs`.
