# A version with a rare random path failed against itself (ENGINE-4)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A row that is inserted for a random 1% of the orders gave `not_reproduced`.
- **Cause:** The control got about 15 rounds to take that path too, and no later request could revise the verdict.
- **Fix:** The summary counts the requests in which each side alone took a path (version 4). The gate disregards such verdicts if the counts are balanced.
  See [evidence.md](../evidence.md).
- **Second fix:** Before the first such effect of a route is reported, the control gets up to 512 further executions to have it too. `engine/single_rare_path_fails_own_version.py` shows that.
- **Remains:** The gate fails if the control takes the path neither in those nor in the run, or by chance in under 1% of the runs for each such path.
- **Test:** `the_runs_summary_explains_a_rare_path_unless_the_candidate_takes_it_more_often` in `crates/diff/tests/comparison/evidence.rs`,
  `a_rare_path_passes_if_the_control_takes_it_too_and_not_significantly_less_often` in `crates/report/tests/report/gate.rs`, and `tests/cases/engine/sampled_write_fails_own_version.py`
- **Cost:** 16 rounds or more for each request in which the candidate alone takes the path.
