# A regression in a request that took over 15 s matched (LOAD-2)

- **Found by:** a tester (a model), whose part was large, hot and long inputs.
- **How it showed:** A payment that inserted its row with `ON CONFLICT DO NOTHING` and then waited 20 s matched in 12 of 12
  requests, with 100 times the amount.
- **Cause:** States were kept for 15 s before the oldest unsettled response, and the search silently started at the oldest
  one, which had the request's own commit.
- **Fix:** A write whose start is no longer readable cannot match, and gets `state`. States now stay for `request_timeout`,
  as far as that is at most 8,192 transactions, since each version of a busy row slows its reads. After one such `state`,
  they stay for twice that request's latency, up to 5 minutes and 131,072 transactions. Retention cannot follow the requests
  in flight, because a capture exists only once its request has ended.
- **Test:** `tests/cases/load/slow_request_regression_matches.py`
- **Cost:** Below 550 transactions/s, up to twice as many states are kept. Above it, the first writes that take over 14 s are
  inconclusive.

## After a move

- **Fix:** A partition that starts asks for the states of `request_timeout` before its cursor, and accepts those of 15 s if a
  running server has no others. If a write's first states are gone and its control has written nothing, a difference is
  `not_reproduced` instead of a mismatch, because the state may have the request's own commit.
- **Test:** `tests/cases/load/slow_request_after_move_is_inconclusive.py`
- **Cost:** A new state server applies up to `request_timeout` of transactions with their states, instead of 15 s.
