# A complete HTTP/2 body was withheld until its stream ended

- **Found by:** an independent tester (a model).
- **How it showed:** A handler that sent its body and went on for 3 s answered after 3,040 ms instead of 34 ms.
- **Cause:** The last bytes of a body with a length waited for the end of the stream, so that the copy was published
  first.
- **Fix:** They wait for at most 50 ms.
- **Cost:** Such a copy may be published after the user has the response. Its timestamp is still that of the head.
- **Test:** `a_complete_body_does_not_wait_for_the_end_of_its_stream` in `crates/proxy/tests/proxy/http2_isolation.rs`.
