# A message that its receiver cannot decode was a match

- **Found by:** an independent tester (a model).
- **How it showed:** A plain body with `Content-Encoding: gzip`, and a multipart body without its boundary in
  `Content-Type`, matched in every request. Also found as USER-3 and USER-4.
- **Cause:** An undecodable body was left as it was, and then equalled production's decoded one. The boundary was taken
  from the body.
- **Fix:** A failure to decode adds a field that is compared. A multipart body is split only if its header declares its
  boundary.
- **Cost:** None.
- **Test:** `a_multipart_body_needs_the_boundary_that_its_header_declares` in
  `crates/diff/tests/comparison/responses.rs`. The unit test in `crates/replay/src/content_coding.rs`.
