# Responses with thousands of random fields stall their partition (BOUND-5, open)

- **Found by:** a developer (a model), while [going through the limits](../limits.md).
- **How it showed:** Five responses with 9,000 differently named random fields each did not all have verdicts after 400 s. One such response takes 15 s of CPU time, and matches.
- **Cause:** A round's deviations are lists, which about thirty places search for each field. Profiles had 52% to 89% of the samples in `memcmp`, and `check_constants`,
  `has_variation` and `Round::assess` were next. Fields inside arrays share one name, so only an object with that many members costs this.
- **Tried:** Indexing `ControlChanges` by field. Three equal responses then took 30 s of CPU time instead of 35, in one run each, so it was not kept. `RoundResult` needs such an index too.
- **Test:** `tests/cases/load/many_random_fields_stall_partition.py`, which is expected to fail
