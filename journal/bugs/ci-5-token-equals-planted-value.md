# A test took another value's token for a leak (CI-5)

- **Found by:** CI.
- **How it showed:** `a_request_with_masked_hosts_keys_and_emoji_matches` found 💊, which its request has, in the export.
- **Cause:** The test, not a leak. Each test cluster had a random masking key. Under that run's key, 💊 became 😝, and
  the 🎉 in the service's response became 💊. Tokens permute 1,361 pictographs, so one of the two becomes 💊 under 2 of
  1,361 keys. An emoji is not its own token more often than in a random permutation: 300 keys gave 264 such pictographs,
  against an expected 300.
- **Fix:** The harnesses of the Rust process tests, the case scripts, the fault test and the accuracy test use
  `tests/harness/fixed.key`. The tests of `init`, `key generate` and key rotation still generate keys. No assertion changed.
- **The same mistake elsewhere:** The demo keeps its random key, and its masking check could find a phone's 11 digits
  inside a timestamp or a token. That was found by reading, and never seen. It now omits a phone inside a number
  of 19 digits. Under 4 of 3,000 random keys, a card's token contained a planted phone, so the check also omits a value
  that occurs inside the token of a planted one (`masking_check_omits_a_phone_that_is_a_token_or_inside_one`).
  `policy suggest` and `policy check` keep their random keys, because they send tokens to production's database. Tokens matter
  only to their constraint checks, and each schema of `database/policy.rs` gave one draft in 400 runs.
- **Failed attempt:** Omitting every match that follows a digit also hid a value after `%22` (TOKEN-12, found by an
  independent tester, a model).
- **Test:** That test, and `masking_check_counts_a_phone_but_not_its_digits_inside_a_timestamp`.
- **Cost:** None for the product. The process tests cover one key instead of a new one in each run.
