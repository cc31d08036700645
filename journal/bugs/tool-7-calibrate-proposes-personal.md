# `calibrate` proposed inputs that repeat or belong to personal data

- **Found by:** an independent tester (a model).
- **Symptom:** It proposed a `zone` that equaled the postal code, `owner.slug`, and a field that repeated a password.
- **Cause:** Only texts linked fields, and only the last key was tested for naming a person.
- **Fix:** Numbers of five or more digits link fields too, and an unspecific field below a person is no candidate. A
  capture no longer has the password, so a text of six or more characters in a body with a redacted field needs `--keep-unknown`.
- **Cost:** A harmless text beside a password, such as a plan's name, is listed and not proposed.
- **Test:** `samples::calibration_proposes_no_coordinate_one_time_code_or_name` in `crates/shadowtee/tests/database`,
  and `tests/cases/operations/calibrate_proposes_personal_values.py`.
