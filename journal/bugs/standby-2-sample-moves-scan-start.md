# The sample of false booleans moved the start of the control's scans (STANDBY-2)

- **Found by:** a code review (a model), as a regression of TOKEN-7.
- **Symptom:** After the sample, an unordered `LIMIT` on a table above a quarter of `shared_buffers` returned other rows. Only the control is sampled.
- **Cause:** With `synchronize_seqscans`, a scan starts near the page at which an earlier one stopped.
- **Fix:** Shadow databases default to `synchronize_seqscans = off`. The sample's limit of 16 KiB, which applied only to a value's compressed size,
  also applies to its text.
- **Cost:** Concurrent scans of a large table no longer share their reads. This was not measured.
- **Test:** `false_values::a_sample_does_not_move_the_start_of_a_sequential_scan` and `false_values::a_sample_omits_a_long_value_with_a_small_compressed_size`
