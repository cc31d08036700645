# Errors in the fixes of regressions that passed the gate (AFTER-1 to AFTER-11)

- **Found by:** a tester (a model), whose part was breaking the latest fixes. Each script passed before those fixes.

| ID | How it showed | Cause | Fix | Script in `tests/cases` |
|---|---|---|---|---|
| AFTER-1 | A run with two Redis stores on one address never finished | One port for all proxied servers | The kernel chooses it | `concurrency/second_redis_store_breaks_race_check.py` |
| AFTER-2 | A client timeout of 100 ms was a race | A message was held for 200 ms | 20 ms | `concurrency/redis_timeout_is_race.py` |
| AFTER-3 | `[Shop] Support <a@b>` matched its quoted form | The parser accepts such a name | It is compared as text | `stores/broken_address_header_matches.py` |
| AFTER-4 | A pool of 120 that opens one connection in each request is a leak | The limit of 100 ignores production's `max_connections` | **Open.** A higher limit costs an execution for each connection. | `database/large_pool_is_leak.py`, expected to fail |
| AFTER-5, 8, 9 | Correct orders of calls failed the gate | The mark `reversed-order` | [Undone](mutant-4-call-sequence.md) | Listed there |
| AFTER-6 | A race of both versions blamed the candidate | The control was preempted at only 16 messages | At all, and no race is reported beyond 256 | `concurrency/common_redis_race_blames_candidate.py` |
| AFTER-7 | A signed gzip request was `state` | It was signed plain and then compressed | It stays plain if it has a declared signature's header. A signed answer is recognized only by its header's name. | `comparison/signed_gzip_request_is_inconclusive.py` |
| AFTER-10 | A real race passed the gate | What a preemption excused stayed excused for the route | It lasts only for that check's preemptions | `concurrency/preemption_excuses_race.py` |
| AFTER-11 | A current `xmin` was outdated | One overwritten row of a transaction sufficed | All of its rows must be overwritten | `comparison/reordered_transactions_are_outdated.py` |
