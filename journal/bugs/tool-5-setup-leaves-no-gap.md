# The requests that `setup` sampled left no gap

- **Found by:** an independent tester (a model).
- **Symptom:** A correct candidate got mismatches in a run without a control, because it lacked those requests' writes.
- **Cause:** The sampler counted each copy as `late`, but recorded no gap.
- **Fix:** It has no key to name the session, so it counts an untraced drop on every shard, if the log knows the tee.
- **Cost:** A run without a control excuses differences after the sample, as after any untraced gap.
- **Test:** `gaps::the_requests_that_a_sampler_took_are_a_gap` in `crates/shadowtee/tests/log`.
