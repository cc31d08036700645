# A write in a random 10% of the requests failed against itself (RECHECK-5)

- **Found by:** a tester (a model) of recent fixes, before any release had them.
- **How it showed:** 53 of 360 requests of the unchanged version were `not_reproduced`, against 5 before.
- **Cause:** By reading: a search replaced the executions in which the control alone wrote, and the missing row was held against the candidate. Once a field was known as intermittent, later requests got no further round.
- **Fix:** The control's change between a replaced execution and its repetition counts as its variation. A call or write that one side alone makes always gets 16 rounds.
- **Test:** `a_replaced_execution_counts_unless_its_inputs_or_the_control_explain_it` in `crates/diff/tests/comparison/evidence.rs`, and `tests/cases/engine/sampled_update_fails_own_version.py`
- **Cost:** 16 rounds without restarts for each request with an intermittent missing or extra effect.
