# Open bugs

Every bug that is open or only partly fixed, for whoever continues. The README's [known issues](../README.md#known-issues) describe them
for users. [`bugs/`](bugs) has the fixes with their limits, and why some bugs have none. Source paths are under `crates/`, and
[scripts](../docs/case-scripts.md) under `tests/cases/`, where `expected_failures.txt` lists them. A test's name is that of a `should_panic` test.
An empty cell means that no test shows what is open.

## Lost data

| ID | What remains, and why | Script or test |
|---|---|---|
| L1 | A virtual machine that is restored with its memory looks like a paused one, so it votes with an old disk. Only the hypervisor's generation ID differs. Two lost disks and `--trust-disk` can lose entries too. | `promises/known_l1_restored_memory_votes.py` |
| LOGBUG-8, in part | The last entry, or one of the 30 s before a power loss of every replica, looks like a torn write if it is corrupt everywhere, and ends the log. The file `committed` is not synced. | `a_last_entry_that_is_corrupt_on_every_replica_is_not_replaced` |
| ADMIN-13, in part | A parent that was restored alone repeats its split only if the child answers within 5 s. Otherwise the child's captures are unreadable, and `status` names it. | `operations/restored_parent_loses_stopped_child.py` |
| ADMIN-2, in part | After a restore has undone a split, a running tee is written off as `gateway_lost`. | `operations/undone_split_writes_off_running_tee.py` |
| MAINT-1, in part | After a restore of the log, a finished run's requests stay pending, because the controller never reopens a run. The gate fails. | `operations/restored_log_leaves_finished_run_pending.py` |
| REVIEW-23, in part | A controller whose file lists only the nodes of a duplicate group activates it, because a replaced log looks the same. Clients then use it. | `reviews/outdated_controller_uses_duplicate_group.py` |
| L2 | The snapshot node is not replicated. Sessions of a lost generation are `overlay_lost` on a worker without a copy. | `promises/known_l2_generation_of_other_worker.py` |
| L3 | A failover drops a session whose earlier requests exceed 32 MiB or were purged (`replay/src/history.rs`). | `promises/known_l3_long_session_after_failover.py` |

## A regression can match

| ID | What remains, and why | Script or test |
|---|---|---|
| RELAY-7 | The Kafka sink knows neither production's topics nor their partitions, so a client can drop a message before it is compared. | `stores/kafka_unlisted_topic_matches.py` |
| RELAY-2, in part | A pop, `LMOVE`, `RENAME` or `HEXPIRE` of a key that the Redis copy lacks is no write. Idle workers poll with the first two. | `a_pop_from_a_missing_key_is_a_write` |
| GROUP-2 = TOKEN-7, in part | A cleared boolean that reaches only Kafka, Redis or a stub is found by its name. It passes the gate under another name or none, as in Avro. | `a_cleared_boolean_is_found_in_a_message_under_another_name` |
| SOURCE-4 | A generation that is copied from a standby has the current time, however far the standby lags. | `source/stale_standby_gives_current_generation.py` |
| SOURCE-7 | A cascaded standby's keepalives are taken for the primary's, so the commits of a replication outage are logged too late. | `source/cascaded_standby_advances_watermark.py` |
| TOKEN-10, in part | A Redis job that finds nothing hides a request's write of the same kind and key template that also finds nothing. | `a_no_op_of_a_job_does_not_explain_a_no_op_on_another_key` |
| M6 | A tokenized input cannot select its real branch, so a regression there matches. The input is only listed under Untested. | `reports/masked_order_and_prefix.py` |
| WIRE-3 = AUDIT-12, in part | Only a route's slowest calls are delayed, by three quarters of their latency. A timeout above that matches, as does any for a call below 250 ms, without context or after the response. A body's pauses are not recorded. A removed timeout (RELAY-6) matches without a control or after the response. | `connectors/short_timeout_of_call_without_context_matches.py` |
| M5 | Only a route's first 256 matches, one more each second and 1% are executed again, and earlier matches are not revised. Late effects that only a lane can show are sampled too (TALLY-10). | `verdicts/unsampled_regression_matches.py` |
| AUDIT-6, in part | Lanes omit a table whose changes the migrated schema refuses, so a regression that needs another writer's rows in that table matches. So does any such regression from the change log's end until the next generation. | `core/regression_on_omitted_table_matches.py` |
| TIMER-5 | A lane declines a request that shares an identifier with an omitted change, and its match stands. | `reviews/request_linked_to_omitted_table_matches.py` |
| AUDIT-7, in part | A cache that another writer's change has outdated is cleared by the lane's restart. Unless a call shows it, `decide_after_clean_round` (`diff/src/decision.rs`) returns a match. | `core/outdated_cache_in_response_matches.py` |
| LEDGER-1, in part | A race is not counted in a transaction that refers to a key generated in the sandbox, since the lane has production's key. | `core/race_with_generated_key_passes_gate.py` |
| LEDGER-7, in part | After an accepted difference in rows that no patch expresses, a session replay still clears a lane's mismatch if the session also has patches or uses a store without a change log. | `core/accepted_delete_and_insert_demote_mismatch.py` |
| RECORD-4, in part | Without a change log, a wrong response that needs another session's write is a counted match within `call_window` after the session's own write, because a race with that write's late work looks the same. | `verdicts/own_write_excuses_wrong_response.py` |
| TALLY-1, TALLY-2, in part | A dropped call leaves no gap. Without a control, a request that omits it matches, and the gate has only the counts, and not those of optional routes (FINAL-3). | `verdicts/dropped_call_without_control.py`, `reviews/optional_route_hides_extra_refund.py` |
| TALLY-9 | A call window does not wait for a paused service, so a late call after the run's end is unseen. | `verdicts/paused_candidate_hides_late_charge.py` |
| M7 | A candidate that fails at random, or only in a process that has served many requests, is no mismatch. The sign test needs 24 cases, and a control. | `verdicts/warm_process_regression_passes_gate.py` |
| M8, in part | The sign test counts a row once, so lost updates of fewer than 24 rows pass. | `verdicts/lost_update_of_one_row_passes_gate.py` |
| AUDIT-3, in part | A job with a period above the probe's 1.5 s is not known as background. A contender that inserts into its table, or that is not compared, explains its wrong write. | `core/insert_excuses_wrong_scheduled_job.py` |
| M11, in part | A wrong write or call that looks like a background job's belongs to no request (`replay/src/background.rs`). A waiver for that job hides it. | `verdicts/write_like_background_job_matches.py` |
| M3, in part | A wrong late row that shares no value with its request has no provable owner. The gate fails, and the request matches. | `verdicts/unlinked_late_row_matches.py` |
| VERDICT-10, in part | The same for a repeated late write. On a route that writes only in some states, it fails the gate only from 24 requests on. | `verdicts/repeated_late_write_matches.py` |
| TABLE-9, in part | As M3, for a late Kafka message. | `stores/unlinked_late_kafka_message_matches.py` |
| REVIEW-12, M9, VALUE-1, in part | Within a random value, the concurrent replay suspects only a byte of a response or call that has never varied. Rows, orders and constants between parts of varying length depend on sampling (M5). | `a_wrong_constant_between_parts_of_varying_length_is_found_without_sampling` |
| M10, in part | A choice that is fixed for only some requests can be missed, since a field is tested again only after 32 equal values in a row. Requests before a finding stay matches. | `a_choice_that_is_fixed_for_every_other_request_is_found` |
| VALUE-2, in part | A code from too few values shows only after 22 repeats, or after 24 draws if it is padded with zeros. | `a_code_from_too_few_values_is_found_in_a_short_run` |
| M13, in part | A run without a control compares no rows, accepts any cookie and any digest of a serial or the time, and finds no mismatch for `idle_timeout` after an untraced gap. | `verdicts/wrong_row_matches_without_control.py`, `without_a_control_a_wrong_row_is_no_match` |
| ROUTE-5, in part | A random value that is no whole UUID is not related to its copy after a prefix such as `order-`. | `a_random_token_after_a_prefix_must_be_the_one_that_the_response_has` |
| ROUTE-6 | Only the format of a value that is derived from a random one is compared, such as a salted hash. | `verdicts/hash_of_wrong_password_matches.py` |
| DELTA-2 | A race in a call to a stub is not counted if its value has under 4 characters. It looks like a duration or a gauge, and the fix was reverted (ISSUER-3). | `reviews/race_with_short_value_in_stub_call.py`, `a_race_on_a_short_value_in_a_call_to_a_stub_is_counted` |
| RELAY-9, in part | Without a control, the content coding of a call or response is not compared. A capture lacks production's. Nor is the compression of a gRPC or Connect call. | `without_a_control_a_newly_compressed_call_is_no_match` |
| M14, in part | Without a control, nothing tells a revoked token from a forged one, so a removed revocation check matches. | `connectors/removed_revocation_check_matches_without_control.py` |
| M15, VALUE-4, in part | Not compared: the signature in a call's `authorization` or a key that looks like one, the number of calls that a context-free recording answers, or a stub for a safe method, and calls to either without `baggage` (except the number of writes to a stub that never come between requests), without a control, or with another number of path segments. A replica in `addresses` accepts writes. | `a_wrong_signature_of_a_call_is_no_match`, `the_body_of_a_write_without_context_is_compared`, `a_replica_that_is_listed_in_addresses_refuses_writes` |
| ROUTE-2, in part | The worker can verify only tokens of `replay.jwt.secret_variable`. A token with a random claim matches if the candidate replaces another key. | `a_change_between_two_unknown_signing_keys_is_a_mismatch` |
| EDGE-2, in part | A two-way gRPC message after 1 s of silence is unseen if the control is silent too, or the run has none. | `connectors/late_stream_message_matches_without_control.py` |
| M12, in part | A request that writes a large object is `unverified_rows`. | `database/large_object_content_is_not_compared.py` |

## Sensitive values

| ID | What remains, and why | Script or test |
|---|---|---|
| MAINT-3, in part | A restored controller takes the kill switch from an agent, so it is undone if no agent has kept its process or its `settings.json`. | `a_restored_controller_keeps_the_kill_switch_without_an_agent` |
| UPKEEP-8, in part | The controller's log is purged only by size, so it keeps the `environment` values that earlier builds stored in clear. | `operations/erasure_leaves_environment_and_service_logs.py` |
| UPKEEP-6, in part | A generation that a restored controller lacks stays on disk until its captures expire. It has no ID for `snapshot remove`. | `operations/unlisted_generation_cannot_be_removed.py` |
| S1, in part | Without `known_keys`, a key is stored if it is an English word, has 3 letters, or contains a common word. | `a_key_that_is_a_name_and_an_english_word_is_tokenized_without_known_keys` |
| SECRET-2, in part | A postcode such as `90210` is stored as a key, unless its object is named after postcodes. It looks like an ID. | `a_numeric_postcode_is_tokenized_as_a_key_of_any_object` |
| S2, in part | A cleared boolean that JSON or a form has only when true, or an undeclared one of Protocol Buffers, shows its value by its presence. | `a_boolean_that_json_omits_if_false_is_stored_alike_for_both_values` |
| S3, in part | The detectors do not find names, addresses or bare numbers in a kept field. Tokenizing them would undo `keep`. | `a_name_in_a_kept_field_is_tokenized` |
| S4, in part | Names, numbers and passwords in the schema are copied. Tokens there would cause false mismatches and violate checks. | `a_literal_in_the_schema_is_masked` |
| S6, in part | Not hidden: a secret in `command` or a mount, a printed fragment that is no item, parameter or URL password of a value, and a second link to the key file. | `a_printed_prefix_of_an_environment_value_is_hidden` |
| MASK-4, in part | `setup` takes a customer's own domain, or one or two subdomains that are English words, for a provider's. | `a_draft_names_no_customers_own_domain` |
| ROUTE-3, in part | A draft keeps a secret in a path that is a UUID or has up to 7 digits, and one that the service names like an ID. Both look like keys of records. | `a_draft_keeps_no_credential_that_is_a_uuid_in_a_path` |
| S7 | Deterministic, format-preserving tokens of short values can be guessed. | `no_short_value_is_its_own_token` |
| S8 | Certificates never expire and cannot be revoked singly. The chart's workers are `Unconfined` by default. | `a_certificate_expires` |
| CONNECT-25, in part | With a `sample_ratio` between 0 and 1, the calls of a request without the session cookie precede the cookie that decides, so they are saved. | `a_request_that_creates_an_unsampled_session_has_no_calls_copied` |
| REVIEW-6, in part | So are those of a request whose offer of h2c, TLS or HTTP is then accepted. | `a_request_whose_offer_of_tls_is_accepted_has_no_calls_copied` |

## Effects on production

| ID | What remains, and why | Script or test |
|---|---|---|
| E2 | A `POST` that crosses the upstream's close gets 502, because nothing proves that it was not processed. | `a_post_that_the_upstream_closes_unread_is_answered` |
| CONNECT-14, in part | h2 resets a client's stream whose query has a raw `"`, `<` or `>`, and has no option for that. | `connectors/http2_rejects_raw_query.py` |
| E5, in part | Unannounced trailers after an HTTP/2 body with a length reach HTTP/1.1 only in a response to a client that sent `TE: trailers`. | `unannounced_trailers_reach_any_http1_client` |
| SOURCE-5 | After `source_url` names another server, the former one keeps the slot. Its credentials are not stored. | `source/changed_source_leaves_slot.py` |
| E1 | The recorder's hop adds 2.2 to 2.8 ms to p99 with 1 MB bodies, about as much as a hop through Envoy or nginx. |  |
| E3 | In the promise check on one machine, user requests have taken over 1 s. Overload is inferred. |  |
| E4 | Single rounds with the Envoy module added over 1 ms. The cause is unknown. |  |

## Order, and a session's own writes

| ID | What remains, and why | Script or test |
|---|---|---|
| B3 | Timestamps of two hosts are ordered only within their clock errors, which grow under overload. | `requests_of_two_hosts_are_ordered_despite_asymmetric_delays` |
| LANELESS-1, in part | After a write that no lane executed, a mismatch that no session replay shows has production's value in place of the session's own. |  |
| B4 | The map from a rotated cookie to its session is local to one tee. With several, or after its restart, the new session has a gap and lacks the guest's requests. | `promises/known_b4_cookie_rotation.py` |

## A correct candidate can fail the gate

| ID | What remains, and why | Script or test |
|---|---|---|
| AUDIT-5, in part | A lane's mismatch on another session's new column stands until the partition has executed one write of that column, or if the row is not among the last 16,384 of its kind. | `core/new_column_of_other_partition_is_mismatch.py` |
| B2, in part | A lane lacks an update or delete that only the candidate made, and other sessions' inserts of that kind. Its mismatch stands if the concurrent replay did not reproduce production. | `verdicts/lane_lacks_candidate_update.py` |
| PATCH-2, in part | A lane restores a session's own candidate-only row although another session has deleted it. A suspect that reads it is `state`. | `reviews/stale_candidate_insert.py` |
| PATCH-4 | A lane outdates a cache with a monotonic expiry, and since the fix of AUDIT-7 that is `not_reproduced` if a call shows it. | `reviews/expiring_cache_fails_gate.py` |
| AUDIT-10, in part | `reorder_window` lets a request overlap an earlier write, and only the slower side sees the row. The sign test exempts only a read that shares a rare value with that write. | `core/faster_unlinked_read_fails_gate.py` |
| REVIEW-14, in part | A duration that changes by less than the rest of the request takes, and by more than it varies, needs a `generated` rule. | `a_duration_may_change_by_less_than_the_rest_of_the_request_takes` |
| GROUP-1, in part | By the code, a backend that uses both `NOTIFY` and `pg_notify` on one channel has a call reported twice if it commits during a read. It did not reproduce: in three runs of 300 or 600 such requests from 8 clients, all matched and the gate passed. |  |
| REVIEW-16, in part | A counter that a timer writes still makes a few requests `nondeterministic`, such as 3 of 150. Above 10%, the gate fails. | `reviews/batched_counter_is_inconclusive.py` |
| ISSUER-4 | A candidate that starts to batch its writes to a stub is a mismatch, since the fix of M15 compares their number. A deferred write looks like an omitted one. | `connectors/telemetry_to_stub_fails_gate.py` |
| TALLY-3, TALLY-5 | Without a control, a dropped repeat of a call is a mismatch, and so is a read of a write from before `sample_ratio` rose. Both fixes let regressions pass, and were undone. | `verdicts/dropped_poll_is_mismatch.py`, `connectors/raised_sample_ratio_leaves_no_gap.py` |
| TALLY-6, in part | Under load, a periodic job can still leave `unowned_rows` at a new generation, probably if one side starts a period earlier. | `verdicts/drained_generation_fails_own_version.py` |
| WINDOW-2 | A read that needs both another writer's row and an update that only the candidate made is `not_reproduced`. No execution has both. | `reviews/own_row_trial_blames_correct_candidate.py` |
| F1 | Without a control or a change log, another actor's write cannot be told from a regression. | `verdicts/staff_write_is_mismatch_without_control.py` |
| F2, in part | No gap marks a session whose request was dropped before the tee had an agent, until that agent starts. The cluster cannot tell such a host from a retired one. | `connectors/drop_before_first_agent_is_mismatch.py` |
| F3 | A choice that each process makes once between two values outlasts the restarts by chance, once in 4,096 times. It did not reproduce: a response with 4,096 such choices was inconclusive in three runs. With 16,384, one run did not finish in 240 s. |  |
| TOKEN-2 | Without a control, a Redis job that finds nothing is an `unowned_write`. Production may have the key, and nothing tells a correct job from a destructive one. | `stores/redis_idle_cleanup_fails_own_version.py` |
| TOKEN-11 | For a missing Redis key, `LTRIM` is a write and `LPOP` is none. Ignoring `LTRIM` would let a wrong one match. | `stores/redis_empty_batch_is_mismatch.py` |

## Missing verdicts

| ID | What remains, and why | Script or test |
|---|---|---|
| B7 | Without a change log, nothing supplies a dropped copy's rows, so the rest of its session is `session_gap`. | `promises/known_b7_h1_session_gaps.py` |
| WORKLOAD-3, in part | After a write that was over budget, a regression that needs another writer's rows is usually `budget`. | `verdicts/skipped_write_demotes_mismatch.py` |
| B5 | A masked session token has another hash, so no lane reproduces its requests. Session replays are too slow for a live run. | `verdicts/hashed_session_token_is_inconclusive.py` |
| RESTORE-4, its cost | Randomly sampled writes to a stub make most requests suspects. Without lanes, 600 had not finished after 280 s, and under load some were `budget`. | `core/sampled_stub_calls_fail_gate.py` |
| B12 | No state reproduces a request with another's commit between its transactions, one more than 60 s behind its lane, or a session of over 8,192 requests. File times and monotonic lifetimes stay real. | `verdicts/commit_between_transactions_is_inconclusive.py` |
| WIRE-4, WIRE-5, in part | A partition reads the context-free calls before the newest 1,024 for only 2 s, and up to 32 MiB. A busier route can displace a token's recording, or the 200 before a poll's 304s. The log has no index by route. | `core/large_recordings_displace_token_recording.py` |
| TABLE-13, in part | With a migration's trigger, the undo is a transaction of its own, so a job that deletes its rows can fail a lane. | `database/lane_with_trigger_fails_beside_poller.py` |
| B10, in part | `SQL_ASCII` bytes that are not UTF-8 fail the snapshot, and tables above 128 MiB are reordered. | `copies_an_sql_ascii_database_with_bytes_that_are_not_utf8` |
| DATABASE-7 = TABLE-5, in part | A keyless table of fixed-width columns has its rows twice in the follower if one transaction truncates, fills and rewrites it, or the rewrite is read after a later truncation. | `a_rewrite_is_noticed_in_the_transaction_that_reloads_a_table_of_fixed_width` |
| B9 | A user's disconnect and Envoy's internal redirect are dropped as `aborted`. Envoy's `response_headers_to_add` count as the service's. | `a_field_that_the_route_adds_to_the_response_is_not_copied` |
| B11, in part | IDs that are taken for cards can collide. Tokens of checksums, and of packed Protocol Buffers fields without descriptors, can be invalid. | `identifiers_that_are_taken_for_cards_stay_distinct` |
| LEAK-16, in part | Without `+`, landlines outside 15 countries and numbers of 7 digits have another token. Splitting those would leave more digits of every long ID in clear. | `a_landline_number_has_one_token_with_and_without_its_plus` |
| ISSUER-2, in part | A draft tokenizes a path's ID of over 7 digits if no table has the name of its noun, although it keeps that table's key. |  |
| ROUTE-7 | A 304 is `state` if the client got its `ETag` outside the session, because only that session's tags are rewritten. | `verdicts/conditional_get_is_inconclusive.py` |
| TOKEN-6 | Without a control, a computed date that equals a tokenized input gives `masking`. It looks like USER-21's wrong date, whose match was worse. | `verdicts/listed_date_fails_without_control.py` |
| RELAY-11, in part | A placeholder for a secret in a call's query, body or an unknown header gives `masking`. A name such as `key` does not tell a secret from data. | `a_placeholder_for_a_secret_in_the_query_of_a_call_matches` |
| WEB-10, in part | An example shows a token tokenized again if only the snapshot or another request has it. | `an_example_shows_the_token_that_only_the_snapshot_has` |

## Overload and availability

| ID | What remains, and why | Script or test |
|---|---|---|
| CORE-3, in part | With `tier_after` below `idle_timeout`, only the object store knows whether a session is new, so a live run waits while it is down. | `core/store_outage_stalls_live_run.py` |
| B8 | Under overload, a backlog is `late` and large exchanges drop singly, which cuts sessions. A healed outage shed 1,757 copies in one of three runs. |  |
| H3, in part | A shard is no longer handed to a leader that trails. That this caused the fleet's `late` captures is unconfirmed. |  |
| H4 | With 300 agents and 16 shards on 8 contended cores, leaders change continually. |  |
| H6, in part | `report` and `ledger` need every shard. Dictionaries no longer need shard 0. | `log/ledger_needs_every_shard.py` |
| H8 | A rebooted replica waits for all other voters, so its shard stops while one is down. That is deliberate. | `a_rebooted_replica_needs_only_a_quorum` |
| B13 | One gateway resumed after 2.04 s (target 2), and at a load average above 200 a failover took 17 s (target 15). |  |
| H9, in part | Matching differing calls without a rare word is quadratic, a long poll holds its lane, and a service with a spinning thread is never idle. | `differing_calls_without_a_rare_word_are_each_compared_with_few_recordings` |
| H2 | The replay benchmark with 100,000 captures did not finish in 170 s, where 50,000 take 15 to 36 s. The cause is unknown. |  |
| H5 | At the end of two fleet runs, 1 and 27 requests stayed pending about 5 s after the rest. The cause is unknown. |  |

## Counts

| ID | What remains, and why | Script or test |
|---|---|---|
| C1 | The exact count dies with a gateway's host. The cluster's `copied` has the bound, and runs use an estimate. | `the_count_of_a_lost_host_is_exact` |
| C2, in part | The requests of a host that is destroyed after a cut are only estimated, and not at all if it fell silent over an hour before the run. | `a_run_counts_a_host_that_has_been_cut_off_for_hours` |
| C3, in part | The tee has only counters, so a drop's time is an interval that can overlap two runs. | `a_drop_counts_in_only_one_of_two_adjacent_runs` |
| EDGE-4, in part | A killed worker can lose the count of the kernel's refusals beyond 1,000 a second. |  |
| C4 | One run of `benches/node_count` had 10,799 matches of 10,800. The cause is unknown. |  |

## Weak tests

| ID | What remains, and why | Script or test |
|---|---|---|
| T2, in part | CI runs the short accuracy and fault tests, but not the promise check, the soak test or the deployment tests. |  |
| T5, in part | The soak test's memory ratio depends on its last sample. It has not run with its stricter targets. |  |
| T7 | The fault test and the promise check never count an inconclusive verdict as a violation. Power cuts and the fleet were not repeated with the two-stage worker. |  |
| T8, in part | `replay/reports.rs` allows a factor of two in pace. |  |
| T9 | The cgroup tests are outside CI. The image was never built, and the security profiles were never loaded. |  |

## Without an ID

- The interceptor's own timers count as asleep in idle detection.
- A replica that was down at its removal keeps its entries until `teardown`. A leader that only agents cannot reach keeps leading.

## Leads

Testers (models) saw these once or read them from the code. None has a script, and later fixes may cover some.

**False matches, or a gate that passes**

- Any request that fails alone explains every crash that it contends for.
- A suspect can match in a session replay while the change log stands still.
- Production's 429 or degraded 200 responses feed the lanes' backoff.
- `remove_dominated` (`replay/src/concurrent/windows.rs`) can remove the owner of an extra row that has a concurrent request's identifiers.
- A controller that fails during `run stop` may skip the last flush of effects.
- Without lanes, 68 of a burst of 100 requests that swapped two Kafka messages matched. A wrong reference from a named database to a serial of
  the unnamed one matched once in 12.

**False mismatches**

- Without a control, gaps of the change log may give false mismatches.
- A session replay that crosses `max_age` loses history.
- A rollover at `max_age`, or a suspect that precedes its lane's generation, may lose patches.
- Once in the short accuracy test, at a load average near 250, one rating of the unchanged candidate was a mismatch in its status. Its logs
  were not kept, and later runs under load did not repeat it. A lane's databases are not replaced between rounds, so one that has diverged would persist.
- Once, a run without a control had a false mismatch after the snapshot node was killed.
- Cleared booleans are matched by name across all tables, so an unrelated `0` in a message may fail the gate.
- Sessions share a sandbox service's state.
- Once each, under load: `verdicts/random_sample_is_mismatch.py` had 2 false mismatches, and the gate failed in
  `reviews/added_cache_fails_gate_under_concurrency.py`, `core/other_sessions_cache_is_mismatch.py` and `stores/kafka_heartbeat_slows_replay.py`.
- Once, at a load average of 151, production's own version failed the gate with uncompared rows after a sandbox process's pause.

**Wrong counts, and missing verdicts**

- With random fields and no database, 139 of 175 requests needed a session replay, against 19 on ae52d3d. At volume that may end in `budget`.
- With unedited drafts, a FastAPI checkout had 36% conclusive verdicts and an Express one 65%, before the fixes of ROUTE-4 and ROUTE-8. Drafts tokenize
  `express-session`'s column, OAuth's `grant_type` and paging cursors.
- A correct write 3 s after every response gave about 59% `budget` with `max_lag = "2m"`.
- Once, at a load average of 259, a partition committed nothing for 255 s. With both the snapshot node and the worker restarted, three of six runs exceeded 100 to 150 s, where the others took 69 s.
- A snapshot's printed row count includes retried rows twice.
- A finished run of 0.1.0 loses its lines about `undeclared_route` drops and unclassified fields.

**Read from the latest fixes, and not run**

- Since 4cdb7d9, one stall of a route with 24 timeouts may fail production's own version, and the session's next requests can use up
  a route's two waits for a late commit.
- An unrelated crash of the control may hide the candidate's crash.

**Not tested:** a failover in which the former primary stops answering, the installed Debian package and the chart.
