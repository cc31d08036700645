# Another status hid the rest of the response

- **Found by:** an independent tester (a model).
- **How it showed:** Production answered `200 {"total":1014}` and the candidate `201 {"total":1}`. With the status
  accepted, the gate passed.
- **Cause:** Nothing was compared after a different status, even if a rule ignored the status.
- **Fix:** The headers, cookies, body and trailers are compared whatever the status.
- **Cost:** An error response lists more differences, each with the status as its cause.
- **Test:** `another_status_does_not_hide_the_body` in `crates/diff/tests/comparison/responses.rs`.
