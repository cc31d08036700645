# A patch of a `char(n)` or `inet` column was skipped (TABLE-14)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** A session's later request did not see the candidate's value.
- **Cause:** The old value has the type's text form, and was compared with its cast to `text`, which drops the padding or
  adds the prefix length.
- **Fix:** It is compared with both.
- **Cost:** None.
- **Test:** `equal_inputs::a_patch_replaces_the_value_that_the_change_stream_has_reported`.
