# `calibrate` copied a private configuration to a world-readable file

- **Found by:** an independent tester (a model).
- **Symptom:** `shadowtee.proposed.toml` had mode 0644 beside an original of 0600.
- **Cause:** It was created with the default mode.
- **Fix:** It gets the original's mode before its content.
- **Cost:** None.
- **Test:** `commands::setup::tests::a_proposal_has_the_mode_of_its_original` in `crates/shadowtee`.
