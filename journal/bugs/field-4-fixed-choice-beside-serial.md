# A fixed choice beside a serial matched (FIELD-4)

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate with one warehouse in `WAREHOUSE/ORDER_ID` matched in 30 of 30 requests.
- **Cause:** The serial changes between rounds, so the candidate seemed to have several values.
- **Fix:** The terms in which it differs from the control must vary too.
- **Cost:** None.
- **Test:** `a_fixed_choice_beside_a_serial_is_a_mismatch` in `crates/diff/tests/comparison/constants.rs`
