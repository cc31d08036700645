# A time in the wrong time zone matched (ENGINE-6)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** `19:40:00+01:00` equalled `10:40:00-08:00` in a text message and a response, if the request had waited
  for a provider.
- **Cause:** A tolerance compared only instants.
- **Fix:** The offset is part of a time's notation. Only the comparison with production converts both to UTC, since
  production's hosts may have another zone than the sandboxes.
- **Test:** `another_utc_offset_is_a_mismatch` in `crates/diff/tests/comparison/times.rs`, and
  `tests/cases/engine/wrong_time_zone_matches.py`
