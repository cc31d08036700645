# A wrong path parameter of a stubbed or context-free call matched (WIRE-1)

- **Found by:** an independent tester (a model).
- **How it showed:** `/rates/USD` for `/rates/EUR` matched in 24 of 24 requests.
- **Cause:** Such a call's label was its literal path, and only calls with one label were paired.
- **Fix:** Calls whose label the other side lacks get a common one, if their method, host and number of segments are equal.
- **Cost:** Two sides that refresh different caches in one request make it a suspect. With two such caches, 10 of 200
  requests of production's own version were executed again, and all matched.
- **Test:** `a_path_parameter_of_a_shared_call_is_compared` in `crates/diff/tests/comparison/calls.rs`
