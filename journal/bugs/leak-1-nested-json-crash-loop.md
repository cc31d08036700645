# A 4 KB request put the agent in a crash loop

- **Found by:** an independent tester (a model).
- **Symptom:** JSON inside a string, 30 levels deep, made the agent allocate gigabytes. Under a memory limit it aborted,
  read the same capture after each restart, and saved nothing.
- **Cause:** Each level escapes the masked text of the next one again, which doubles it, and only the input counted
  toward the limit on nested bytes. The ring's cursor is committed after masking, so nothing recorded that a capture had
  ended the process.
- **Fix:** What masking adds to a value counts toward that limit, at each level, also in a JWT and for a `redact_as`
  constant. The main thread has small limits and passes a capture that exceeds them to the second thread, whose jobs now
  start only after the commit that records them. The main thread notes in shared memory which capture it is masking, and
  drops one in which two agents have exited.
- **Rejected:** Dropping a small capture after one exit: a `kill -9` for any other reason would then lose a capture.
- **Cost:** Two stores to shared memory for each capture. A capture that exceeds the main thread's limits is masked
  twice.
- **Test:** `limits::output_that_grows_with_each_level_is_refused` in `crates/masking/tests`, `attempts::tests` in the
  agent, and `large::a_small_exchange_that_expands_is_masked_within_the_limits_or_counted`.
