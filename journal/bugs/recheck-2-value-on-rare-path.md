# A wrong value on a rare random path passed the gate (RECHECK-2)

- **Found by:** a tester (a model), whose part was the fixes of evidence, states, restoration and the follower.
- **How it showed:** Both versions gave a voucher to a random 2% of the orders. The candidate's was worth a hundred times more, and the gate passed.
- **Cause:** The counts of rare paths compared only how often each side takes one. A value beside another random path was cleared with that path.
- **Fix:** `PathSamples` executes the request until both sides have taken the path, and compares them across rounds ([the design](../evidence.md#values-on-a-rare-path)).
  A path clears a value beside it only if the control's value has changed too.
- **What remains:** A path below about 0.5% rarely gets three samples of each side. A value that is random on that path is not compared.
- **Test:** `a_wrong_value_on_a_rare_path_of_both_sides_fails_the_gate` and the two tests after it in `crates/diff/tests/comparison/evidence.rs`, and
  `tests/cases/engine/wrong_value_on_rare_path_passes_gate.py`
- **Cost:** For a path with the share p, about 2/p executions for the 1st, 2nd, 4th request with it and so on, and at most 256. A difference takes up to 768, once. No other request has any.
