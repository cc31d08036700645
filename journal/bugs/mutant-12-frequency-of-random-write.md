# A write that production makes at random could be removed, or its share inverted (MUTANT-12)

- **Found by:** a tester (a model), whose part was ordinary regressions and refactorings.
- **How it showed:** Production sent a random 25% of its orders to review. Candidates with 0%, 75% and 100% matched in 60 of 60 requests.
- **Cause:** A control that varies on the request cleared the difference, and only rare paths were counted.
- **Fix:** `PathSamples` counts the executions in which each side alone has the row, message, call or member ([the design](../evidence.md#the-frequency-of-a-random-path)).
- **Test:** `a_random_write_fails_the_gate_only_if_the_candidate_has_another_frequency`, `tests/cases/engine/inverted_sampling_passes_gate.py` and `sampled_message_passes_gate.py`
- **Cost:** For the 1st, 2nd, 4th request whose sides took different paths and so on, executions until their counts are within one standard deviation: at least 6, and at most 256 unless they are suspect.
