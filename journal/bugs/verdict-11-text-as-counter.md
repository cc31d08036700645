# A text column was compared as a counter

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate stored `2134` for the ZIP code `02134`, and 24 of 24 requests matched. Also found as
  USER-1.
- **Cause:** An increment was computed for any column whose text parsed as a number, which drops zeros.
- **Fix:** Only a column of a numeric type has an increment.
- **Cost:** A counter in a text column sends its requests to a lane.
- **Test:** `text_is_not_a_counter` in `crates/diff/tests/comparison/rows.rs`.
