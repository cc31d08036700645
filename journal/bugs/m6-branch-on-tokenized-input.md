# A regression in a branch that a tokenized input selects is not found (M6, open)

- **Found by:** the accuracy test.
- **How it showed:** 89 of 3,845 regressed requests matched, before drafts kept enums. A search for the prefix of a
  tokenized name finds no row on either side, so its regression is no mismatch.
- **Cause:** Both sides get the token, so neither executes the branch.
- **Why it is open:** Only the real value selects that branch, and a replay must not have it (P3). Tokens that keep
  prefixes would repair the search alone, show which values share a prefix, and change every token. Calling each request with
  a tokenized input inconclusive leaves almost no verdict.
- **Why no run decides it:** Two candidates differ only in what they do for the coupon `VIP`. Neither the captures nor the rows have that word, so both get the same inputs and give the same outputs in every execution.
  That part is a limit, which the sign-off lists. The reason `state` in place of `masking` for a search is still a bug.
- **Workaround:** `keep` the inputs that the report lists under Untested.
- **Test:** `tests/cases/comparison/masked_order_and_prefix.py`, which is expected to fail.
