# A random prefix of a Redis key became part of its field (PROTOCOL-13)

- **Found by:** a tester (a model), whose part was protocols.
- **How it showed:** Production's own version had 2 to 7 `not_reproduced` verdicts in 72 requests, in fields such as `session:kTYz_{}`.
- **Cause:** `derive_template` kept whatever preceded the last `_` or `/` before a digit, and URL-safe Base64 has `_`.
- **Fix:** If the rest has letters of both cases, only a prefix of common words stays.
- **Test:** `tests/cases/protocols/redis_random_key_fails_own_version.py`, `a_template_keeps_a_prefix_unless_it_may_be_random`
- **Cost:** Undeclared keys that differ only in an uncommon prefix before such a token share their fields.
- **Second fix:** A template follows from one key, so no rule is right for every random text: it can start with `add_`, or lack a digit. The comparison now pairs two surplus writes whose templates differ only where both keys have
  Base64 of one length. `a_random_key_is_paired_although_its_template_has_a_prefix_by_chance` also has two wrong prefixes.
