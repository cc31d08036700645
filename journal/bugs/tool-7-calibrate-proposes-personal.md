# `calibrate` proposed inputs that repeat or belong to personal data

- **Found by:** an independent tester (a model).
- **Symptom:** It proposed a `zone` that equaled the postal code, `owner.slug`, and a field that repeated a password.
- **Cause:** Only texts linked fields, and only the last key was tested for naming a person.
- **Fix:** Numbers of five or more digits link fields too, and an unspecific field below a person is no candidate. A
  field that repeats a password is still proposed if a policy tokenizes it, because a capture no longer has the
  password. A draft redacts such a field.
- **Cost:** None.
- **Test:** `samples::calibration_proposes_no_coordinate_one_time_code_or_name` in `crates/shadowtee/tests/database`.
