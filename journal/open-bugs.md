# Open bugs

Every bug that is open or only partly fixed, for whoever continues. The README's [known issues](../README.md#known-issues) describe them
for users, and [`bugs/`](bugs) has the fixed ones. Source paths are under `crates/`, and [scripts](../docs/case-scripts.md) under `tests/cases/`.
A test's name is that of a `should_panic` test in `masking/tests/masking/known_issues.rs` or `shadowtee/tests/database/schemas.rs`.
An empty cell means that no test shows what is open. A fix of LEAK-16 to 19 changes tokens, so it needs a new algorithm version;
`masking/src/policy/version.rs` lets old ranges keep theirs.

## Lost data

| ID | What remains, and why | Script or test |
|---|---|---|
| REVIEW-23, in part | An emptied member that forms a one-node group aborts only at the other members' first request. What it saved until then is lost, and the ledger can count unsent requests as `gateway_lost`. Raft messages carry no identity, so a duplicate group with several members is not detected. |  |
| LOGBUG-1, in part | One run after the fix had 1,226 of 1,236 captures, with no entry missing on any node. Inferred: nodes that were not yet restarted still purged by size, which would be a fault of the script. | `log/ready_before_backfill_loses_captures.py` |
| REVIEW-25 | The marker of a directory that an earlier release used has no `.owner` file, so `claim_volatile_file` does not void it, and OPERATE-10 recurs. | `reviews/stale_directory_of_earlier_release.py` |
| REVIEW-24 | `ready` checks only the groups that a node lists, so it passes briefly before an emptied node has started a split's shards. | `reviews/ready_before_added_shard_starts.py` |
| L1 | A virtual machine that is restored with its memory looks like a paused one, so it votes with an old disk. Two lost disks and `--trust-disk` can lose entries too. |  |
| L2 | The snapshot node is not replicated. Sessions of a lost generation are `overlay_lost` on a worker without a copy. |  |
| L3 | A failover drops a session whose earlier requests exceed 32 MiB or were purged (`replay/src/history.rs`). |  |
| LOGBUG-8, in part | An entry after the last checkpoint that is corrupt on every replica looks like a torn write, and ends the log. |  |

## A regression can match

| ID | What remains, and why | Script or test |
|---|---|---|
| M6 | A tokenized input cannot select its real branch, so a regression there matches. The input is only listed under Untested. | `reports/masked_order_and_prefix.py` |
| REVIEW-12 | A wrong constant between two random terms, or joined to one, matches. If the separators differ, `trim_shared_terms` (`diff/src/text.rs`) makes everything between the common start and end one random term. | `reviews/constant_between_random_terms_is_match.py` |
| USER-24 | One shuffled list makes a whole HTML page unordered, because `diff/src/body/mod.rs` makes the page one flat array. | `user/shuffled_list_makes_whole_page_unordered.py` |
| USER-21 | Without a control, `diff/src/pair.rs` accepts any time in a field that is not kept. | `user/wrong_tokenized_date_matches_without_control.py` |
| VERDICT-4, in part | State that leaks into another request's effects fails the gate, and into responses from 24 requests on. But a request whose first round gets a process that has not served its route matches. | `verdicts/state_shared_between_requests_is_match.py` |
| DATABASE-20, in part | 1 of 12 regressed requests matched in one of three runs after the fix, on a725bfa. The gate failed. The cause is unknown. | `database/startup_ddl_turns_mismatch_into_match.py` |
| DATABASE-23, in part | The same, in the same batch of scripts, so the cause may be a common one. | `database/wrong_cyclic_sequence_value_matches.py` |
| RECORD-4, in part | Without a change log, a regression that needs another session's write is a counted match within `call_window` after the session's own write, because a race with that write's late work looks the same. |  |
| M3, in part | A wrong late row that shares no value with its request has no provable owner. The gate fails, and the request matches. |  |
| VERDICT-10, in part | The same for a repeated late write. On a route that writes only in some states, it fails the gate only from 24 requests on. |  |
| M11, in part | A wrong write or call that looks like a background job's belongs to no request (`replay/src/background.rs`). A waiver for that job hides it. |  |
| CORE-4, in part | A session replay executes a read after the slow write that it overtook, unless the concurrent replay reproduced it. The script finds 9 of 10 regressions. | `core/read_during_slow_write_hides_regression.py` |
| M5 | Only a route's first 256 matches, one more each second and 1% are executed again, and earlier matches are not revised. |  |
| M7 | A candidate that fails at random is no mismatch. The sign test needs 24 cases, and a control. A candidate that was wrong from its process's 31st request on had 15 false matches, and passed the gate. |  |
| M8 | A race that shows only in the values of rows is not counted as a concurrency regression. |  |
| M9, in part | Noise is known by field, so a row's field that is random for some requests is checked loosely for all. The noise tests no longer skip four formats. |  |
| M10 | A candidate that always makes one of the control's random choices matches, since only membership is checked. |  |
| M12 | Large objects are not decoded, so a write to one is unnoticed unless the request stores its OID. |  |
| M13 | A run without a control compares no rows, cannot check a digest, and finds no mismatch for `idle_timeout` after an untraced gap. |  |
| M14 | A valid token that production rejected is replayed with an invalid signature (`replay/src/credentials/refusal.rs`), so a removed revocation check matches. |  |
| M15 | Not compared: the order of differently named XML elements, the values of `authorization` and `etag`, and calls that a stub or a context-free recording answers. A replica in `addresses` accepts writes. |  |
| VERDICT-3, in part | A wrong reference with the control's number matches below six digits and in unordered arrays, where equal numbers occur by chance. |  |
| DATABASE-6, in part | The payload of a `NOTIFY` statement is not compared. That of `pg_notify` is. |  |
| DATABASE-18, in part | The order of a partition's `TRUNCATE` and the inserts into it is not compared, because rows are reported under the root table. |  |

## Sensitive values

| ID | What remains, and why | Script or test |
|---|---|---|
| REVIEW-37, in part | `classify_route` (`masking/src/owners.rs`) has no word for `/users/{id}/conditions`, so a draft keeps its codes. |  |
| REVIEW-35, in part | The follower compares only the names of types. By the code, text that replaces an interval, a geometric type, or a kept UUID or enum in a domain or composite is logged with the server's error. |  |
| REVIEW-32 | A name that a service read as Latin-1 and encoded as UTF-8 again is stored byte for byte, a variant of LEAK-14. | `reviews/double_encoded_name_stored.py` |
| S1 | Without `known_keys`, a key that is one word cannot be told from a field's name, and is stored. | `a_key_that_is_one_name_is_tokenized_without_known_keys` |
| S2 | Booleans are masked by a denylist of names. | `a_personal_boolean_with_an_unknown_name_is_redacted` |
| S3 | The detectors do not find names, addresses or bare numbers in a kept field or an `X-Request-Id`. | `a_name_in_a_request_id_is_tokenized` |
| S4 | The schema is restored as `pg_dump` wrote it, with its literals. `interval` values have no tokens. | `a_literal_in_the_schema_is_masked` |
| S5 | `tee/src/swap.rs` checks for swap only at a process's start. |  |
| S6 | A run stores its services' `environment`, their output is scrubbed only by detectors, and the key is hidden only by its path. |  |
| S7 | Deterministic, format-preserving tokens of short values can be guessed. |  |
| S8 | Certificates never expire and cannot be revoked singly. The chart's workers are `Unconfined` by default. |  |
| CONNECT-25 | With a cookie as the session key, a request without it gets a call context before it is sampled (`tee/src/producer/copy.rs`), so its calls are saved. | `connectors/unsampled_calls_are_saved.py` |
| REVIEW-6, in part | So does a request whose offer of h2c, TLS or HTTP is then accepted. |  |

## Effects on production

| ID | What remains, and why | Script or test |
|---|---|---|
| REVIEW-4, in part | By the code, libcurl repeats a `DELETE` or an HTTP/1.0 `POST` after a malformed or partial response head. |  |
| E2 | A `POST` that crosses the upstream's close gets 502, because nothing proves that it was not processed. |  |
| CONNECT-14, in part | h2 resets a client's stream whose query has a raw `"`, `<` or `>`, and has no option for that. | `connectors/http2_rejects_raw_query.py` |
| E5, in part | Trailers after an HTTP/2 body with a length reach HTTP/1.1 only if they were announced. |  |
| E1 | The recorder's hop adds 2.2 to 2.8 ms to p99 with 1 MB bodies, about as much as a hop through Envoy or nginx. |  |
| E3 | In the promise check on one machine, user requests have taken over 1 s. Overload is inferred. |  |
| E4 | Single rounds with the Envoy module added over 1 ms. The cause is unknown. |  |

## Order, and a session's own writes

| ID | What remains, and why | Script or test |
|---|---|---|
| B3 | Timestamps of two hosts are ordered only within their clock errors, which grow under overload. |  |
| B4 | The map from a rotated cookie to its session is local to one tee, so it is used only with one gateway process. | `promises/known_b4_cookie_rotation.py` |

## A correct candidate can fail the gate

| ID | What remains, and why | Script or test |
|---|---|---|
| REVIEW-41 | Since the fix of STORE-4, a background job's `DEL` of a missing key is a write. With a key that differs between processes, production's own version fails the gate. | `reviews/background_no_op_removal_fails_gate.py` |
| REVIEW-14 | Since the fix of USER-2, a field such as `took_ms` is a random number that must be near the control's. | `reviews/faster_candidate_mismatches_in_timing_field.py` |
| B2, in part | A lane lacks rows that only the candidate inserted or deleted. Its mismatch stands if the concurrent replay did not reproduce production. |  |
| RECORD-13, in part | A lane lacks the session's writes to a sandbox service, so a correct read is `not_reproduced`. | `promises/lane_lacks_sandbox_service_write.py` |
| F1 | Without a control or a change log, another actor's write cannot be told from a regression. |  |
| F2 | No gap marks a session whose dropped request replaced its cookie, or was dropped before the tee had an agent. |  |
| F3 | A choice that each process makes once between two values outlasts the restarts by chance, once in 4,096 times. |  |
| F4 | The Envoy module saves one capture for a request that Envoy retried, and a timeout for one that never reached production. |  |

## Missing verdicts

| ID | What remains, and why | Script or test |
|---|---|---|
| REVIEW-36 | Since the fix of DATABASE-2, `LockMonitor` ends `pg_dump` at the first conflict, so frequent exclusive locks prevent every snapshot. | `reviews/frequent_lock_starves_snapshot.py` |
| REVIEW-16, in part | A counter that a timer writes still makes a few requests `nondeterministic`, such as 3 of 150. The gate passes. | `reviews/batched_counter_is_inconclusive.py` |
| B7 | Without a change log, nothing supplies a dropped copy's rows, so the rest of its session is `session_gap`. | `promises/known_b7_h1_session_gaps.py` |
| H1 | Each such request still gets a session replay, so `run stop --wait` can time out. | `promises/known_b7_h1_session_gaps.py` |
| B5 | A masked session token has another hash, so no lane reproduces its requests. Session replays are too slow for a live run. |  |
| WORKLOAD-3 | A live run that was over budget called clear regressions `state`. Inferred: a skipped write marks its session's lanes as incomplete, which demotes their mismatches. |  |
| B12 | No state reproduces a request with another's commit between its transactions, one more than 60 s behind its lane, or a session of over 8,192 requests. File times and monotonic lifetimes stay real. |  |
| B10 | Snapshots lack `lc_monetary`, `lc_numeric` and `lc_time`, refresh materialized views in UTC, fail on `SQL_ASCII` bytes, and reorder tables above 128 MiB. |  |
| DATABASE-7, in part | By the code, a table without a key that is truncated, filled, and set unlogged and logged between two schema checks has those rows twice in the follower. |  |
| B9 | A user's disconnect and Envoy's internal redirect are dropped as `aborted`. Envoy's `response_headers_to_add` count as the service's. |  |
| B11 | Tokens of dates such as `21/03/1985`, packed Protocol Buffers fields and checksums can be invalid, and IDs that are taken for cards can collide. | `a_date_that_starts_with_its_day_stays_valid` |
| LEAK-16 | `masking/src/token/number.rs` splits only 15 calling codes from a number without `+`. Splitting all would leave more digits of every long ID in clear. | `masking/phone_spellings_get_two_tokens.py` |
| LEAK-17 | `masking/src/column.rs` tokenizes `hstore` and `macaddr` by word, not by span. `write_other` should call `write_text`. | `masking/column_type_gets_second_token.py` |
| LEAK-18 | The token of two integers around a colon can be a valid time's (`masking/src/token/span.rs`). It needs a span kind whose token stays on its side of 24 and 60. | `masking/colon_separated_values_share_token.py` |
| LEAK-19 | `masking/src/format/percent.rs` writes a token's character that the form's charset lacks as `&#265;`. The form should become UTF-8 then. | `masking/legacy_charset_form_gets_second_token.py` |
| WEB-10, in part | An example shows a token tokenized again if only the snapshot or another request has it. |  |

## Overload and availability

| ID | What remains, and why | Script or test |
|---|---|---|
| CORE-3 | `fetch_histories` (`replay/src/history.rs`) searches `idle_timeout` back for every new session and doubles the step, so it can need an object store that is down. | `core/store_outage_stalls_live_run.py` |
| LOGBUG-5, in part | Admission does not count index spans of up to 10 MiB, so a log with a smaller reserve can fill again after a purge. | `log/full_log_never_purges.py` |
| LOGBUG-13, in part | The fix is unconfirmed. The counts stayed constant for 10 minutes, but that run was stopped before the 15 that the script takes. | `log/drop_history_compaction_changes_reports.py` |
| B8 | Under overload, a backlog is `late` and large exchanges drop singly, which cuts sessions. A healed outage shed 1,757 copies in one of three runs. |  |
| H3, in part | A shard is no longer handed to a leader that trails. That this caused the fleet's `late` captures is unconfirmed. |  |
| H4 | With 300 agents and 16 shards on 8 contended cores, leaders change continually. |  |
| H6, in part | `report` and `ledger` need every shard. Dictionaries no longer need shard 0. |  |
| H8 | A rebooted replica waits for all other voters, so its shard stops while one is down. That is deliberate. |  |
| B13 | One gateway resumed after 2.04 s (target 2), and at a load average above 200 a failover took 17 s (target 15). |  |
| H9 | Matching calls that all differ is quadratic, a long poll holds its lane, and a service with a spinning thread is never idle. |  |
| H2 | The replay benchmark with 100,000 captures did not finish in 170 s, where 50,000 take 15 to 36 s. The cause is unknown. |  |
| H5 | At the end of two fleet runs, 1 and 27 requests stayed pending about 5 s after the rest. The cause is unknown. |  |

## Counts

| ID | What remains, and why | Script or test |
|---|---|---|
| C1 | The exact count dies with a gateway's host. The cluster's `copied` has the bound, and runs use an estimate. |  |
| C2, in part | The requests of a host that is destroyed after a cut are only estimated, and not at all if it fell silent over an hour before the run. |  |
| C3, in part | The tee has only counters, so a drop's time is an interval that can overlap two runs. |  |
| C4 | One run of `benches/node_count` had 10,799 matches of 10,800. The cause is unknown. |  |

## Weak tests

| ID | What remains, and why | Script or test |
|---|---|---|
| T2, in part | CI runs the short accuracy and fault tests, but not the promise check, the soak test or the deployment tests. |  |
| T3, in part | `diff/tests/comparison/noise.rs` allows some cases 1% to 5% of wrong verdicts. |  |
| T5, in part | The soak test's memory ratio depends on its last sample. It has not run with its stricter targets. |  |
| T7 | The fault test and the promise check never count an inconclusive verdict as a violation. Power cuts and the fleet were not repeated with the two-stage worker. |  |
| T8 | `log/large.rs` allows `late` drops, `replay/reports.rs` a factor of two in pace, and `replay/order.rs` repeats without a bound. |  |
| T9 | The cgroup tests are outside CI. The image was never built, and the security profiles were never loaded. |  |

## Without an ID

- The full fault test with the follower had [28 violations of P4](fault-test.md), shortly before ae52d3d. In the two that were read, a
  write's commit was inside the clocks' error, and the lane showed the state before it.
- Idle detection needs permission to trace the service. Without it, the races of [CI-2](bugs/ci-2-running-thread-marked-asleep.md) and
  CI-3 remain. The interceptor's own timers count as asleep.
- A replica that was down at its removal keeps its entries until `teardown`. A leader that only agents cannot reach keeps leading.
- A snapshot node that cannot reach the controller follows under a replaced policy. A paused one does not yield its locks.
- By the code, these match: another wire type in an HTTP body of Protocol Buffers without descriptors, a two-way gRPC message after
  1 s of silence, a late Kafka message of a `GET` route, a Redis removal that finds no member, and an HTTP/2 call that arrives in one
  read with its connection's FIN.
- `setup` takes one or two customers' hosts for providers', and stores them.

## Leads

Testers (models) saw these once or read them from the code, on 1932c43 or later. None has a script, and later fixes may cover some.

**Lost data**

- A log node that keeps its `topology` file while the others are restored to before a split announces that split to all.
- `handle_fetch` clips to the applied index, so a restarted peer can deny an entry that it has, and `--trust-disk` can give that entry up.
- An object with different damage on each replica is readable, but never repaired.
- Nothing limits the shard state, which has every run's summary. Above the limit of a snapshot, an empty replica could not rejoin.
- The captures of the last `closing_lag` before a change of policy belong to no period, so `--range-of` refused a whole run.
- With several tees on a host, a record above 64 MiB divided by their number may be dropped as `log_unavailable` by a healthy log.
- An agent that misses several splits adds them in order, so one shard's outage may stop its appends to another.
- `setup` overwrites `shadowtee.toml` in place, so a full disk truncates it. `init` writes a new masking key on a host that has none.
- The change log lacks the rows of a new partition for up to 5 minutes, while it claims to be complete.
- `include-rewrites` can duplicate a keyless table's rows in the change log until the next schema check.
- `LockMonitor` can end a session just after its `COMMIT`, which fails the snapshot without a retry.
- A follower that can never reconnect does not diverge, so no generation is cut. A `bytea` above 512 MB would make it reconnect for ever.
- `teardown` with a file that lacks `[database]`, or has another `slot_name`, leaves production's slot.

**False matches, or a gate that passes**

- A lane's match stands if the session replay that should check it ends in `budget` or `sandbox_failed`.
- `remove_dominated` (`replay/src/concurrent/windows.rs`) can remove the owner of an extra row that has a concurrent request's identifiers.
- Service traffic and the kernel's refusals are collected every 5 s, so a killed worker may lose them. A controller that fails during
  `run stop` may skip the last flush of effects.
- Without lanes, 68 of a burst of 100 requests that swapped two Kafka messages matched. A wrong reference from a named database to a serial of
  the unnamed one matched once in 12.
- These matched: a wrong amount in base64 JSON with a random ID, a wrong byte beside a UUID in a `bytes` field, `role=admin` beside a
  cookie's random part, a PIN from too few values, a reversed list with random ties, `setval`, another tenant's `X-Api-Key`, a byte order
  mark, lost trailing tabs, an XML attribute without its namespace, and a wrong `X-RateLimit-Remaining`.
- A random number may be twice as far from the control's as documented.
- A baseline's `200 to 201` and a new `200 to 500` may be one row, `remains`.
- `sum_sources` takes the maximum over shards of all producers' drops together, which is too low while two agents reach different shards.

**False mismatches**

- A candidate's crash in one session erases the memory behind other sessions' checkpoints, and sessions share a sandbox service's state.
- A rollover at `max_age`, or a suspect that precedes its lane's generation, may lose patches. A patch of a `char(n)` or `inet` column is skipped.
- Going back across a `DELETE` loses the columns that a migration filled. Going back across a `TRUNCATE`, or with a `NOT VALID` constraint, failed lanes.
- These were mismatches: `DELETE` and `INSERT` against `UPDATE` in a table without a key, a random `HH:MM`, UUIDv7 keys in `ORDER BY`, and
  another spelling of an HTML or percent escape.
- A `GET` that the gateway repeats has the calls of both executions under one capture.

**Wrong counts, and hangs**

- With random fields and no database, 139 of 175 requests needed a session replay, against 19 on ae52d3d. At volume that may end in `budget`.
- Rebuilt sessions count their `unowned_rows` again.
- A finished run of 0.1.0 loses its lines about `undeclared_route` drops and unclassified fields.
- `stores/binary_value_with_random_id_matches.py` once made no progress for 400 s on c5426cc.

**Stored values**

- A birthday in the year 0 or 1 is unchanged, and a special-category `0` is its own token.
- In kept text, the detectors miss an IBAN in lower case or with hyphens, and `0151/12345678`. The last label of an email is kept.
- Across a restart of the snapshot node, REVIEW-35 may reach the change log.
- `graphql_operation_routes` is not in the fingerprint.

**Not tested:** the tower layer, Envoy's hot restart, gRPC-Web, faults during Redis and Kafka replays, a standby or a pooler as the source,
a failover of production, the servers' check of roles, `policy suggest --openapi`, the Debian package and the chart.
