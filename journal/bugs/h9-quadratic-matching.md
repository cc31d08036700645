# Matching calls that all differ was quadratic

- **Found by:** a benchmark.
- **How it showed:** 10,000 calls of one request, each with a random value, took 37 s to match.
- **Cause:** Each call was compared with every unused recording of its route.
- **Fix:** From 256 recordings on, an index gives those that share a rare word with the call. The best of them is taken only if
  it shares more words than all common words together, so the result is the same as before.
- **Cost:** Up to about 32 MiB for the index of such a request.
- **Not fixed:** Each call still scans the list of recordings, and one without a rare word is compared with all of them. A long poll
  holds its lane, since a lane runs one request at a time. A spinning thread cannot be told from work.
- **Test:** `thousands_of_differing_calls_are_each_compared_with_few_recordings` in `crates/interceptor/src/matching.rs`.
  `differing_calls_without_a_rare_word_are_each_compared_with_few_recordings` there is expected to fail.
