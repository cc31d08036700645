# A random prefix of a Redis key became part of its field (PROTOCOL-13)

- **Found by:** a tester (a model), whose part was protocols.
- **How it showed:** Production's own version had 2 to 7 `not_reproduced` verdicts in 72 requests, in fields such as `session:kTYz_{}`.
- **Cause:** `derive_template` kept whatever preceded the last `_` or `/` before a digit, and URL-safe Base64 has `_`.
- **Fix:** If the rest has letters of both cases, only a prefix of common words stays.
- **Test:** `tests/cases/protocols/redis_random_key_fails_own_version.py`, `a_template_keeps_a_prefix_unless_it_may_be_random`
- **Cost:** Undeclared keys that differ only in an uncommon prefix before such a token share their fields.
- **What remains:** A Redis key whose random part has several underscores can still make production's own version `not_reproduced`, as 1 of 72 requests was in one run.
