# A second `up` printed `Ready` (UP-1)

- **Found by:** a tester (a model), whose part was the fixes of `up` and the proxies.
- **How it showed:** It restarted its failing nodes forever, after printing `Ready`.
- **Cause:** The first cluster's healthy status ended the start before a node had exited twice.
- **Fix:** `up` locks its nodes' output directory before it starts a node or changes a setting. Nodes that something else has
  started can still be taken for its own.
- **Test:** `tests/cases/gateway/second_up_is_ready_without_nodes.py`
