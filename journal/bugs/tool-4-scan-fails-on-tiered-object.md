# `scan` failed on every log host with a tiered object

- **Found by:** an independent tester (a model).
- **Symptom:** It exited with 2 and reported nothing.
- **Cause:** An object starts with a zstd frame and continues with other sections, and `scan` decoded the whole file as
  frames.
- **Fix:** What follows the frames is searched as it is. The object's captures are searched through the log.
- **Cost:** None.
- **Test:** `scan::finds_a_listed_value_behind_any_escapes_and_in_a_legacy_charset` in `crates/shadowtee/tests/masking`,
  its last case.
