# The counts of a lost host, and the time of a drop, are inexact (C1 to C3, open)

- **Found by:** the promise check, and a developer (a model) from the design of [the ledger](../ledger.md).
- **Symptom:** A destroyed host adds the rest of its lease to `copied` (C1). A run has no estimate for a host that fell silent over an hour
  before it (C2). A drop at the boundary of two runs counts in both (C3).
- **Cause:** A request is counted in the host's memory, and reported later, without its time.
- **Why it is open:** An exact count would need a write to another host before each request, which P1 forbids. A host that has been silent for
  hours looks like one that was retired, and estimating for those would charge every later run. Giving a drop to only one run
  could hide it from the run that it belongs to, whose gate would then pass.
- **Test:** `crates/log/src/tests/known_issues.rs` has one expected failure for each.
