# A session that draws from its own set with `SPOP` fails its own gate (CALLER-6, open)

- **Found by:** a tester (a model), whose part was the clients.
- **How it showed:** Each request adds the same members and pops one. 6 of 12 requests of production's own version were mismatches in `added[]`.
- **Cause:** Inferred: each side keeps the set that its own draw has left. `try_common_draws` should give both the control's, but it judges by one execution on each set, and this request has other differences in each.
- **Failed attempt:** For a request whose control varies, six executions on each set were compared, and then the session was repeated for new draws. One run still had 6 mismatches, and another one `not_reproduced` verdict after 64 rounds. It was not diagnosed further, and is not in the code.
- **Test:** `stores/redis_spop_fails_own_version.py`, which is expected to fail.
