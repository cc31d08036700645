# Through the recorder, libcurl sent a POST twice

- **Found by:** an independent tester (a model).
- **How it showed:** A provider that answers with `Connection: close` executed a charge and failed before it responded.
  Connected directly, curl reported an error. Through the recorder it charged twice and reported success.
- **Cause:** The recorder kept its client's connection whatever the provider did with its own, and reported a failure by
  closing it without a byte. libcurl takes that for a stale connection, and repeats the request.
- **Fix:** The recorder passes on `Connection: close`. A provider may also close an idle connection unannounced, so the
  recorder sends `100 Continue` before it closes a reused connection for a `POST` or `PATCH` that the provider may have
  processed.
- **Rejected:** A 502 would be an answer in the provider's name, which the service might retry too.
- **Cost:** One more local connection for each call to a provider without keep-alive. A `POST` that races with the
  provider's idle close now fails, where libcurl would have repeated it.
- **Test:** `a_failed_post_does_not_look_like_a_stale_connection` in `crates/proxy/tests/proxy/recorder.rs`.
