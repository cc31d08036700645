# A lagging run settled a skipped verification as a match (M1)

- **Found by:** the accuracy test.
- **How it showed:** A live run that lagged by 75 s passed `undefined-undefined` as a token in 3 of 13 requests.
- **Cause:** Samples were skipped from an eighth of `max_lag`, counting the backlog that a run starts with, and a
  skipped one was a match.
- **Fix:** There is one threshold: half of `max_lag`, beyond the initial lag. Whatever is skipped is `budget`, and one
  `budget` verdict fails the gate.
- **Cost:** A live run that fell behind passes the gate only in a later replay.
- **Test:** `one_request_whose_difference_is_unexplained_or_unexamined_fails_the_gate` in
  `crates/report/tests/report/gate.rs`, and `tests/cases/failover/known_m1_backlog_is_not_verified.py`
