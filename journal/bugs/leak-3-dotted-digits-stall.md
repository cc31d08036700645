# A 12 KB request stalled the agent for hours

- **Found by:** an independent tester (a model).
- **Symptom:** After a gzip body with 8 MB of `1.1..`, the agent saved no further request, and `status` showed no
  problem.
- **Cause:** The span splitter read the whole remaining run of digits and dots for each number in it, which is
  quadratic. The main thread took the body for a small one, because it assumes a compression ratio of 8, and no limit
  applied to time.
- **Fix:** The splitter reads at most four groups; no token changes. Each capture has a limit on CPU time and on the
  output of all its content codings, which also covers nested codings that decode to nothing. The main thread's limits
  are 0.2 s and 2 MiB, and the second thread's 20 s and 128 MiB.
- **Cost:** One reading of the thread's CPU clock for each 32 KiB. The detectors are not interrupted within one value,
  because a partial result would be cached as clean.
- **Test:** `limits::dotted_digits_take_linear_time`, `limits::every_text_format_stops_at_the_limit_on_cpu_time` and
  `limits::every_content_coding_counts_toward_one_limit` in `crates/masking/tests`.
