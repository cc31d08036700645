# Omitting a call whose copy was dropped was a match (CONNECT-2)

- **Found by:** an independent tester (a model).
- **How it showed:** The provider's response exceeded `max_body_bytes`, and the candidate omitted the charge. 20 of 20
  matched.
- **Cause:** A candidate that equalled production's record matched if it wrote no rows, although the control made a call
  without a recording.
- **Fix:** That is `incomplete_recording`.
- **Test:** `omitting_a_call_whose_recording_was_dropped_is_no_match` in `crates/diff/tests/comparison/clean_rounds.rs`,
  and `tests/cases/connectors/omitted_call_matches_after_dropped_recording.py`
