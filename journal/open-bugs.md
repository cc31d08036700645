# Open bugs

Every bug that is open or only partly fixed, for whoever continues. The [known issues](../docs/known-issues.md) describe them
for users. [`bugs/`](bugs) has the fixes with their limits, and why some bugs have none. Source paths are under `crates/`, and
[scripts](../docs/case-scripts.md) under `tests/cases/`, where `expected_failures.txt` lists them. A test's name is that of a `should_panic` test.
An empty cell means that no test shows what is open. Most causes were read from the code, and no fix has confirmed them.
Each of LEDGER-1 to LEDGER-11 names two unrelated bugs in `bugs/` and in the scripts. A row below means the one that it links.

## Lost data

| ID | What remains, and why | Script or test |
|---|---|---|
| L1, in part | Without the VMClock generation counter, a restored node that is still running, or that meets a running stale replica, votes with an old disk. The counter was tested with a file, on no hypervisor. Two lost disks and `--trust-disk` can lose entries too. |  |
| RUNBOOK-4, in part | `teardown` on a former snapshot host drops the slot if production has written no WAL since the takeover, the later node is stopped, and the log nodes do not answer. That ends the change log. The host's files and the slot are then as if nobody had taken over. |  |
| DROP-1, in part | If a partition, a table or column with a composite type, or one whose migration reuses a dropped name, is dropped while the snapshot node is down or behind, the change log can lack its last changes. Those drops are not [deferred](deferred-steps.md). |  |
| SLOT-1, in part | A second cluster on one database drops a stopped cluster's slot of the same `slot_name`, if its snapshot node has restarted or failed over before its first load, or fails over to a standby later. |  |
| OPERATOR-10, in part | If a partition is dropped during a failover to another snapshot host, a worker on the former host ends the change log. A generation follows within `min_interval`. Only the successor logs the deletion of its rows. |  |
| OPERATOR-11, in part | A restart of a source standby without a physical slot can end the change log. `doctor` names the missing setting. [No fix is possible](limits-of-following.md). | `runbook/standby_restart_loses_slot.py` checks the warning and the gate |
| RUNBOOK-10, in part | A restore of the log loses production's states between the backup and the next generation, if only a former snapshot node had them. `status` reports that. [No fix is possible](limits-of-following.md). |  |

## A regression can match

| ID | What remains, and why | Script or test |
|---|---|---|
| ENGINE-3, in part | A job that stops in the candidate passes the gate if fewer than three later executions have work for it. Fewer absences cannot be told from another phase ([the design](stopped-jobs.md)). | `engine/job_that_stops_near_end_passes_gate.py` |
| ENGINE-10, in part | A random value in place of a stored one can match after 1,024 draws if it goes only to Redis, Kafka or a masked column, where production has no counterpart. | `a_random_value_in_place_of_a_stored_one_that_production_does_not_show_is_no_match` |
| ENGINE-11, in part | A wrong choice that only one execution has can match if the control chooses at random for other requests, and its value is not in the request. | `another_choice_than_the_stored_one_in_one_round_is_no_match` |
| RECHECK-2, in part | A wrong value on a random path can pass if that path occurs in under about 0.5% of the requests, or if the value is random too. It needs three equal samples of each side in 768 executions ([the design](evidence.md#values-on-a-rare-path)). | `engine/wrong_random_value_on_rare_path_passes_gate.py` |
| ENGINE-13, in part | With several partitions, a new Redis cache that serves another session's value is `state` if the key is older than 15 s, or if the control uses a provider or Redis. The gate allows 10% of those. | `stores/wrong_shared_cache_beside_call_is_inconclusive.py` |
| OPERATOR-3, in part | A table that is filled under the name of a dropped one, and renamed before the follower sees it, lacks those rows if it is a partition, if its owner then changes, or if a standby is followed and one transaction did it all. |  |
| ADOPT-6, in part | A wrong value inside a random number, or a random value of under 8 bytes, is not read back. Nor is one in a session's rows before its newest 1,024 with own values. `find_own_column` (`own_rows.rs`) and `MAX_ROW_COUNT` (`own_identifiers.rs`). | `adoption/wrong_value_in_random_number_matches.py` |
| SQL-13, in part | Rows that are inserted in the wrong order match if their key is `GENERATED ALWAYS`, if the read also returns newer rows, or if only a write depends on the order. `try_key_order` (`request/own_values.rs`) gives only reads unused keys in each side's order. One attempt with `GENERATED ALWAYS` did not reproduce that: all 4 reads were mismatches. | `sql/write_after_reversed_inserts_matches.py` |
| ADOPT-1, in part | A value that follows from a session's random cookie or Redis key is checked only for its format. Its first requests can be inconclusive. `find_drawn_fields` (`request/own_values.rs`) learns it only once the sides differ. | `adoption/wrong_digest_of_random_cookie_matches.py` |
| FAULT-18, in part | If a session moves to another worker between two equal, overlapping inserts, both can take one commit. The session then reads production's value in one row. Claims are not stored (`replay/src/engine/search/claims.rs`). |  |
| LOAD-2, in part | Above about 550 transactions/s, a partition's first writes that took over 14 s get `state`. One that took over 5 minutes always does. States are kept for `request_timeout` only up to 8,192 transactions. |  |
| LOAD-7, in part | A rare path can run on a state that has its own first commit, if that only deletes rows or changes their indexed values, shares no rare value with the request, and does so in a busy table. A regression in that write then matches. That doubt has a backoff (`replay/src/engine/search/doubts.rs`). |  |
| LOAD-1, in part | A transaction above 1 MiB in a change log of an earlier release is several states if masking has shrunk its parts below 64 KiB. Its request can then get a false verdict. Cut a generation after upgrading. No record marks a part. |  |
| RUNBOOK-2, in part | If production drops a unique index, a constraint or a unique column, or adds a label to an enum, requests can use that table's snapshot until the next generation. That is cut at once, but at most once in `min_interval`. The earlier generation refuses the change, so the table is stale. In two runs, a new session still used the earlier generation 5 s after the next one was registered, before the worker had started that. | `runbook/dropped_unique_index_turns_off_states.py` |
| RUNBOOK-7, in part | A table that one transaction creates, fills, drops and creates again keeps the first table's rows in the shadow. The stream and the catalog equal those of one table. | `a_table_that_one_transaction_creates_twice_has_the_second_ones_rows` |
| ONBOARD-2, in part | If a cluster's first load of the follower fails, or once the last change log has expired, a run on a copied generation passes the gate as one of a production that is never followed. |  |
| LIMIT-1 | A candidate's stale cache in memory can match if the request that would have filled it belongs to another partition. Each partition has its own processes. | `replay/cache_of_other_partition_matches.py` |
| PROTOCOL-14, in part | After a jump, two timers of one event loop that are less than an eighth of their delay apart can fire together. That can hide a difference, or cause one. A window with over 32 steps jumps, and its verdict is not always repeated in an exact one. |  |
| PROTOCOL-1, in part | A scheduler on the wall clock is awaited only if it polls a table on a shared branch. Its job then sees a time that is 5 s later for each closely preceding write. Only branches report the tables that a poller reads, and each extended window advances the wall clock. | `protocols/wall_clock_poller_in_private_database_matches.py` |
| PROTOCOL-8, in part | A consumer can miss the first entry of a Redis stream that does not exist yet in the request's state. That entry's ID comes from the clock, which can have gone back. | `protocols/consumer_misses_first_stream_entry.py` |
| ENGINE-5, in part | A time may be wrong by `clock_tolerance`, 60 s by default, in the effects of a job or a start, and in a round in real time. A job's time can come from its previous run, which no virtual duration bounds. | `a_time_in_the_row_of_a_job_is_exact` |
| LIMIT-2 | A race in work after the response is not found. That work overlaps the next request in the serial orders too. | `concurrency/race_after_response_passes_gate.py` |
| LIMIT-3 | An execution lacks the Redis writes of an earlier request that is still queued behind its own session. Inferred: keys are shared in the order of execution. |  |
| CLOCKED-9, in part | A rare wrong value in an added column can match if only a range, a join or a sum selects its row, and either 1,024 newer shared rows precede that read, or no sampled request of the route has read such a row yet. | `replay/wrong_new_column_before_sampled_read_matches.py` |
| BOUND-2, in part | A wrong value in an added column can match while the partition that has the table's first shared row is stalled. A table counts as shared only from its first imported row on, so no wait begins. |  |
| TIMELINE-1, in part | Exact and whole windows (`replay/src/engine/timeline.rs`) move the monotonic clock ahead of the captures and empty a short-lived cache, so a regression that needs one shows only between them. `shadowtee test` and `shadowtee replay` use only exact windows. | `replay/cache_after_exact_window_matches.py` |
| RECHECK-12, in part | A delayed write that overwrites the session's next one is missed if it precedes that request's response, if more than 32 requests or a move lie between them, or in an added column or a row without a key. Read from the code ([the design](write-order.md)). |  |
| LEDGER-3, in part | A session that stays on its worker through a stall of the change log gets its rows in `empty_tables` back only once a request differs. Read from the code ([the fix](bugs/ledger-2-moved-session-lacks-writes.md)). |  |
| CLIENT-2, in part | A write that the candidate moves behind its response is noticed only by its session's reads, with a change log, and not after that session has moved. A late write that it delays further matches. Only a write that the control makes before its response is hidden for the delay (`replay/src/engine/differences/delays.rs`). | `background/further_delayed_write_matches.py` |
| TIMELINE-6, in part | If another writer updates a row during a request's provider call, a candidate that ignores the update can match. That needs an update that differs from the control's only in a time, in the digits of a text or in a masked value, before the route has reproduced one there. Another time zone or a masked input looks the same (`replay/src/engine/commits/contradictions.rs`). | `replay/other_writers_time_confirms_first_request.py` |
| TIMELINE-7, in part | A wrong conditional write after a timer can run on a later request's rows, and change nothing. It is missed if a poller uses the same statement. `list_other_statements` (`replay/src/engine/pollers.rs`) knows a statement only by its text. One attempt did not reproduce that: all 6 wrong writes were mismatches. |  |
| BUSY-1 | On an overloaded machine, a request's wrong trim of a Redis key matched in 2 of 3 requests, beside a job that makes the same trim. Not diagnosed, and two further runs passed. | `stores/job_during_request_fails_gate.py` fails now and then |
| TIMELINE-10, in part | A known job's values after a run's last request are not compared if its previous run already had other values on each side. Their phases can have divided the work in other ways (`replay/src/engine/pool/drain.rs`). |  |
| TIMELINE-9, in part | In the short accuracy test, every same-route pair of `DELETE /selections/{selection}`, and once of `POST /carts/{cart_id}/lines`, was skipped. The cause is unknown; a guess is two guest sessions' patches of one row. A skipped route is listed as untested, and fails the gate only if no route that changes rows was checked. Both requests get one session's Redis keys, and sessions in memory are not rebuilt. |  |
| RELAY-2, in part | A blocking pop, or a pop of several keys, that finds nothing is not compared. Nor is such a `SPOP`, `LMOVE` or `RPOPLPUSH` after a timer. An idle worker sends the same commands. Production's Redis is not followed. | `stores/redis_pop_of_several_keys_matches.py` |
| CLIENT-3, in part | A request that also writes a Redis key sees an earlier request's late write to it too soon, since its version would otherwise lose that write. If both sides write late, a longer delay through a recurring timer is not noticed ([design](late-redis-writes.md)). | `stores/late_redis_write_is_visible_to_writer.py` |
| CLIENT-6, CLIENT-8, in part | Captures of earlier releases lack a stream's turns and the form of a gRPC error, and only the first 64 turns are recorded ([design](stream-turns.md)). | `stores/grpc_deadlock_after_64_turns_matches.py` |
| GROUP-2 = TOKEN-7, in part | A cleared boolean inside JSON or a Redis value is found only by its name. A whole column is set to `true` only for a route's first three requests that read its table. | `database/cleared_boolean_in_json_passes_gate.py` |
| SOURCE-4, in part | Without `primary_url`, a copy from a cascaded standby whose upstream lags has the current time. [No fix is possible](limits-of-following.md). | `database/lagging_upstream_gives_current_generation.py` |
| M6 | A tokenized input cannot select its real branch, so a regression there matches. A search by a tokenized prefix is `state`, not `masking`. The sign-off lists untested inputs, and needs no acknowledgement, since the demo's own version would then fail against itself. | `comparison/masked_order_and_prefix.py` |
| RELAY-6, in part | Calls below 10 ms and two-way streams get no delay, so a timeout that is too short for them matches. | `connectors/short_timeout_of_fast_call_matches.py` |
| AUDIT-6, in part | After a change that the migrated schema refuses, as for a rename or a `CHECK`, the requests that use its table run on the snapshot, and all requests if the migration adds a trigger. A regression in a read that needs production's later rows can then match, as it can without a change log, where other sessions' inserts, counters and times are not shared. | `replay/wrong_read_of_refused_row_matches.py` |
| RACE-1, in part | The race check samples pairs in one partition. On a route with under 243 pairs, a race without a timer, call, statement or Redis write in its window must occur in a fifth of simultaneous overlaps. |  |
| M10, in part | A choice that is fixed for less than about a fifth of the requests can be missed. That share is estimated from the threshold, not measured. Requests before a finding stay matches. | `comparison/choice_fixed_for_few_requests_matches.py` |
| VALUE-2, MUTANT-16, in part | A code from too few values without a constant first or last character shows only after 22 repeats. With one, its first requests can match. | `comparison/code_from_few_values_matches.py`, `comparison/first_predictable_token_matches.py` |
| MUTANT-8, in part | A field has one greatest distance for all requests. The bound on the ratio finds only a factor above 3, where the control stays within 1.5. | `comparison/doubled_jittered_value_matches.py` |
| MUTANT-9, in part | A recent constant time in seconds keeps its tolerance if a half second ends during the wait, if the waits differ, or if production's capture lacks it. | `comparison/constant_time_in_row_off_by_one_matches.py` |
| MUTANT-1, in part | Only an HMAC of `BODY` or `TIME.BODY` with a key from `environment` is verified. | `comparison/signature_of_other_scheme_matches.py` |
| MUTANT-2, in part | A constant `jti` matches. Without `iat`, only the digits of `exp` are counted. | `comparison/constant_jti_or_past_expiry_matches.py` |
| MUTANT-13, in part | A producer's `acks`, login and use of transactions are not compared. | `stores/kafka_producer_without_acks_matches.py` |
| RELAY-7, in part | Without `source_url` or `topics`, the Kafka sink knows neither production's topics nor their partitions, so a client can drop a wrong message before it is compared. The report lists that sink as untested, and the gate passes. [No run decides it](bugs/relay-7-message-dropped-by-client.md). | `stores/kafka_message_dropped_by_client_matches.py`, `stores/kafka_unknown_partition_matches.py` |
| MUTANT-4, in part | Calls are compared without their order. [A check of it](bugs/mutant-4-call-sequence.md) failed production's own version, and was undone. A `Retry-After` with a date is not checked. | `comparison/call_sequence_matches.py` |
| MUTANT-3, in part | `1000.0` for `1000` matches, although a provider may require an integer. [A correct port makes the same change](bugs/mutant-3-unreadable-call-body.md). | `comparison/float_for_integer_matches.py` |
| CALLER-1, CALLER-2, in part | Only gzip is restored in a service's input, and not for gRPC, an answer with a pause, a message with a digest or a signature, or an earlier release's capture. | `comparison/unsupported_grpc_compression_matches.py` |
| CALLER-3 | A replay gives every body a `Content-Length`, and a call's framing is not compared. | `comparison/chunked_message_regression_matches.py` |
| CALLER-4 | Captures have header names in lower case. A candidate that depends on their real case can also get a false mismatch. | `comparison/header_case_is_lost_in_replay.py` |
| MUTANT-6, in part | A request is preempted only if the control locks with `SET NX` or `SETNX` and the candidate's commands differ. Requests that share one connection to Redis cannot overtake each other. |  |
| MUTANT-11, in part | A leak of connections is not found on a private database, or if it needs the session's memory or a rare random path. It is confirmed by repeating one request on a spare pair. |  |
| REVIEW-12 = M9 = VALUE-1, in part | A wrong constant between two random parts of varying length can match if it has under 4 bytes, or first differs after the field's first 1,024 draws. One round then suffices. | `a_short_wrong_constant_between_parts_of_varying_length_is_no_match` |
| DURATION-1, in part | A constant whose change is at least 10 ms in some unit, and fits the sides' latencies (the virtual ones, unless `virtual_clock = false`), is taken as a duration (`diff/src/profile/duration.rs`). | `comparison/constant_that_fits_latency_matches.py` |
| ROUTE-6, in part | A password hash is verified only for bcrypt, Argon2, Django's and Werkzeug's formats, without a pepper, and if the policy redacts the password. | `verdicts/hash_of_wrong_password_in_other_format_matches.py` |
| M15, VALUE-4, in part | Not compared: the number of context-free calls and of reads from a stub, such a read without `baggage` after a timer or at a start, and a signature other than AWS's over a random value. A replica that is [listed in `addresses`](bugs/m15-replica-in-addresses.md) accepts writes. | `a_replica_that_is_listed_in_addresses_refuses_writes` |
| ROUTE-2, in part | The worker can verify only tokens whose key is a value of `environment`. A change between asymmetric keys, or keys in code or files, matches. | `a_change_between_two_unknown_signing_keys_is_a_mismatch` |
| REFUSAL-1, in part | A request that waits for a timer before it responds can match despite a refused connection, if a job tries the same destination. The gate still fails. A refusal after the first timer counts as a late effect. | `background/refusal_after_timer_matches.py` |
| EDGE-2, in part | A two-way gRPC message after 1 s of silence is unseen if the control is silent too. | `connectors/stream_message_after_common_silence_matches.py` |
| TRIAL-4, in part | The gate has no limit for latency that is only waiting. Statements are not counted on a private database, or after a timer that follows the response. An increase behind a response cache is not confirmed. | `verdicts/waiting_candidate_passes_gate.py` |
| TIMERS-6, in part | A 5xx status is cleared in a request that followed a reset of the clock if the reset causes the same status and body, even if it has a second cause. |  |
| RETEST-8, in part | The ID of another of the request's own transactions matches unless a later one has overwritten all of its rows. A response does not say which row an ID describes. |  |
| TIMERS-2 = RECHECK-9, in part | On a private database, a missing `ROLLBACK` passes the gate if the pool closes idle connections, and a job also ends its transactions by disconnecting. Such a database reports no statements. | `timers/job_hides_missing_rollback_in_private_database.py` |
| CALLER-13 | A changed Kafka partitioner matches if the keys are generated. Partitions are compared only for equal keys. | `clients/kafka_partitioner_change_matches.py` |

## Sensitive values

| ID | What remains, and why | Script or test |
|---|---|---|
| OPERATOR-9, in part | After a restore of both the controller and the log, the backup's policy is used if no agent with a cache reports within 2 s. Run `apply` right after the restore. [No fix is possible](limits-of-following.md). | `runbook/full_restore_without_agent_activates_withdrawn_policy.py` |
| MAINT-3, in part | A restored controller takes the kill switch from the log or an agent. It is undone if the log is restored too, and every agent has lost its process and cache. [No fix is possible](limits-of-following.md). | `operations/full_restore_undoes_kill_switch.py` |
| UPKEEP-6, in part | A lost generation that an earlier release created, or that only the log still has, has no ID for `snapshot remove`, and expires with its captures. |  |
| S1, in part | Without `known_keys` or `strict_keys`, a key is stored if it is an English word, has 3 letters, or contains a common word. | `a_key_that_is_a_name_and_an_english_word_is_tokenized_without_known_keys` |
| SECRET-2, in part | With such a policy, a postcode such as `90210` is stored as a key, unless its object is named after postcodes. | `a_numeric_postcode_is_tokenized_as_a_key_of_any_object` |
| S2, in part | A cleared boolean that is sent only when true shows its value by its presence, unless it is a redacted `flag`. That type does not cover multipart forms, and drafts do not give it to JSON columns. | `a_boolean_that_json_omits_if_false_is_stored_alike_for_both_values` |
| S3, in part | The detectors do not find names, addresses or bare numbers in a kept field without a type, nor a single name in a `label`. | `a_name_in_a_kept_field_is_tokenized` |
| S4, in part | Names, numbers and passwords outside connection strings and URLs are copied with the schema. Tokens there would cause false mismatches and violate checks. | `a_literal_in_the_schema_is_masked` |
| S6, in part | Not hidden: a secret in a mount, a printed fragment from the middle of a value, and an argument of common words or up to 5 digits in all. | `masking/argument_of_common_words_stored.py` |
| MASK-4, in part | `setup` takes a customer's subdomain for a provider's if it is an English word, and a customer's own domain if no sampled request or row has its URL. | `masking/draft_names_customer_subdomain.py` |
| ROUTE-3, in part | A draft keeps a secret in a path that no tokenized unique column has, if it has up to 3 digits, falls into its table's range of keys, or is named like an ID. Without such a table, one of 4 digits or in any key's range is kept in a decision. It cannot be told from a key. | `masking/draft_keeps_path_secret_in_key_range.py` |
| DRAFT-1, in part | A setting that a person or the trial keeps has the type `word`, which admits a password that is a dictionary word. A `value` in a catalog's JSON is kept, in a decision, if it has common words and numbers. | `public/word_type_keeps_dictionary_password.py` |
| S7 | Deterministic, format-preserving tokens of short values can be guessed. Drafts redact only small special-category domains. | `no_short_value_is_its_own_token` |
| S8, in part | Certificates never expire, and are revoked only by replacing the authority. The chart's workers are `Unconfined` by default. | `a_certificate_expires` |
| CONNECT-25, in part | With a `sample_ratio` between 0 and 1, the calls of a request without the session cookie precede the cookie that decides, so they are saved. | `a_request_that_creates_an_unsampled_session_has_no_calls_copied` |
| REVIEW-6, in part | So are those of a request whose offer of h2c, TLS or HTTP is then accepted. | `a_request_whose_offer_of_tls_is_accepted_has_no_calls_copied` |
| PUBLIC-4, in part | A card number is stored in a field whose sampled IDs have 14 to 16 digits and start with 0 or 2 to 6, if its decision is kept. One in ten IDs with a card's prefix also has its checksum. | `public/drafted_id_type_keeps_card.py` |
| PUBLIC-9, in part | A typed field admits a name of two common words in lower case, such as `bill long`. It cannot be told from a label. | `public/typed_field_keeps_lowercase_name.py` |
| PUBLIC-12, in part | A verdict can show a secret from a mount, or a value of `environment` with under 8 characters, or under 4 if its variable is named like a secret. Nothing marks those as secrets. | `public/short_or_mounted_secret_in_verdict.py` |
| ADOPT-9, in part | A draft keeps the slugs of a table that looks like a catalog, if all sampled names are dictionary words. They are listed in a decision. Such a table cannot be told from a catalog. | `adoption/draft_keeps_slugs_of_dictionary_names.py` |
| LIMIT-10 | Somebody with a test file who guesses a word that the control printed can recognize its token. A test must find the tokens without the key ([the options](draft-evidence.md)). | `masking/test_file_confirms_guessed_word.py` |
| OPERATOR-7, in part | If a snapshot node is killed between a snapshot's upload and its registration, that policy is then replaced, and the host never becomes active again, the snapshot and its change log stay until the preceding generation expires. |  |
| ADMIN-16, in part | A draft can keep a column of cookies or bearer tokens if it is text and they are beyond its first 1,000 rows, or if it is a `uuid` without a unique index. |  |
| ADMIN-17, in part | A draft makes a literal route of a name or a code in a path's first two segments if it has dictionary words, or if at most 12 such values are sampled. |  |
| ADMIN-19, in part | Restored controllers undo a later `exclude_routes` or `sample_ratio` if the log is restored too, if a setting is adjusted first, or until shard 0 answers. `apply --enable` checks only `exclude_routes`. |  |
| ADMIN-20, in part | A draft keeps older free text under a `NOT VALID` list of labels if no sampled row has any. |  |
| ADMIN-21, in part | `policy check` does not read the values of arrays, composites and geometric columns. A draft does. |  |
| ADMIN-24 | A row that production has deleted or overwritten can stay in the files of later generations, as a dead tuple of the follower. `method = "copy"` has none. | `operations/deleted_row_stays_in_later_generations.py` |
| ONBOARD-9, in part | A draft takes personal keys for fields if no sampled personal field has them, and they are fewer than six or in most of their objects. They cannot be told from fields in another language. | `adoption/draft_keeps_few_user_names_as_keys.py` |
| ONBOARD-10, in part | A draft gives no type to a kept text column whose check lists its labels, so it stores any text once production drops that check. A token of a label that is added later would violate the check. | `adoption/draft_keeps_text_after_dropped_check.py` |
| ONBOARD-3, in part | A run's summary keeps the names of fields, tables and refused destinations past retention, until `run delete`. A purge removes only the examples' values. | `runbook/field_names_outlive_retention.py` |

## Effects on production

| ID | What remains, and why | Script or test |
|---|---|---|
| E2 | A `POST` that crosses the upstream's close gets 502, because nothing proves that it was not processed. [No fix is possible](limits-of-following.md). | `a_post_that_the_upstream_closes_unread_is_answered` |
| CALLER-8 | A recorder turns a provider's refusal of a connection into a close, so a caller that retries only refusals does not retry. [No action is safe for all callers](limits-of-following.md). | `clients/recorder_defeats_connect_retries.py` |
| CONNECT-14, in part | h2 resets a client's stream whose query has a raw `"`, `<` or `>`, and has no option for that. | `connectors/http2_rejects_raw_query.py` |
| E5, in part | Unannounced trailers after an HTTP/2 body with a length reach HTTP/1.1 only in a response to a client that sent `TE: trailers`. | `unannounced_trailers_reach_any_http1_client` |
| E1 | The recorder's hop adds 2.2 to 2.8 ms to p99 with 1 MB bodies, about as much as a hop through Envoy or nginx. |  |
| E3 | In the promise check on one machine, user requests have taken over 1 s. Overload is inferred. |  |
| FLEET-7 | One of 300 gateways had 5,538 user errors in [the fleet's burst](where-time-goes-fleet.md#failed-checks). Its host had no idle time. No run without mirroring shows whether the tee or the agent caused them. |  |
| E4 | Single rounds with the Envoy module added over 1 ms. The cause is unknown. |  |
| GATEWAY-3, in part | A sandbox can lock `/dev/null` and five other device files of its host. They are the host's inodes. [No fix is possible](limits-of-following.md). |  |
| GATEWAY-8, in part | The proxy closes an HTTP/2 connection after 100 empty DATA frames that end no stream. h2 has that limit, and no option for it. Read from the code. | `gateway/empty_data_frames_close_connection.py` |
| PAGES-2 | On a host without an idle core, the packaged unit's `CPUWeight=idle` delays `apply --disable`. The local kill switch is not delayed. The weight applies to the agent's control thread too, and without it the agent competes with the gateway. |  |

## Order, and a session's own writes

| ID | What remains, and why | Script or test |
|---|---|---|
| ADOPT-2, in part | After a write that the control cannot reproduce, a session reads production's masked version of its signed row, and is inconclusive from then on. Once, all 8 sessions of django-oscar lost that row at the shipping address, for an unknown reason. See [own values](own-values.md#django-oscar). |  |
| DEFERRED-1, in part | If another session's late row changes what an `INSERT` writes to an added column, an update that the session has made meanwhile can keep the first execution's value. Later checks now wait for the insert's, but no script has shown the bug ([the design](write-order.md)). |  |
| PROMISE-1, in part | An update of an added column can lose another session's if it derives from another row's added column, or if production answered the two in another order than it committed them. Read from the code. |  |
| LEDGER-5, in part | A new generation's backfill can double an earlier increment of an added column in a row that only the candidate writes. After a checkpoint, it can also hide a write that followed the generation. Read from the code ([the fix](bugs/ledger-5-backfill-on-new-generation.md)). |  |
| LEDGER-11 | On a new generation, a row appears twice in an added table without a key if the migration has backfilled it too. `may_be_backfilled` [needs a key](bugs/ledger-11-backfilled-keyless-row.md). | `faults/new_generation_doubles_backfilled_keyless_row.py` |
| LOAD-8, in part | A session with a request whose compressed differences exceed 32 MiB is `state` after it has moved. Such differences are not logged. | `the_limit_applies_to_the_compressed_size_and_spares_the_shared_differences` shows the limit |
| LIMIT-7, in part | A session is `state` after a patch of 128 MiB, a large object above 16 MiB, or a `TRUNCATE` of more than 16 MiB of rows that the change log does not have for both sides. Without a change log, nothing bounds the memory of all sessions' patches together. | `sql/session_with_large_object_is_inconclusive.py` |
| LIMIT-9 | An intact session that begins within `idle_timeout` after a purged range is dropped as `overlay_lost`. Nothing shows that it had no earlier request. |  |
| SQL-18, in part | In an `SQL_ASCII` database, a session's patch has escaped text in place of bytes that are not UTF-8. The worker escapes the bytes that a branch reports. | `sql/latin1_patch_has_escaped_text.py` |
| REPEAT-1, in part | Once a repeated session has needed the rows of its requests older than 15 s, because the service remembers their keys, the partition's repeated sessions have an append to a text twice, and a row that only the candidate inserts. `undo_writes_of_production` (`replay/src/engine/request/references.rs`) takes back only inserts and numbers. |  |
| LOGEND-1, RECHECK-6, in part | A row that a session inserts after the change log has ended is looked up by its values after the logged updates. If several such rows with equal foreign keys have had updates without a difference, none fits, and the rest of the session is `state`. |  |
| HISTORY-11, HISTORY-12, in part | A Redis key is logged only if the sides differ in it and it has at most 256 KiB (`replay/src/engine/keys/differences.rs`). A larger one is lost at a move to a newer generation. An equal one that a repetition derives from doubled rows is `state`. | `faults/moved_session_loses_large_redis_value.py` |
| MOVE-3 | The updates that sessions share without a change log are not logged, so both sides lack them after a failover. With a migration or a rule, an engine whose change log has ended, or that has none, reads all commits since then before its first request. |  |
| B3 | Timestamps of two hosts are ordered only within their clock errors, which grow under overload. | `requests_of_two_hosts_are_ordered_despite_asymmetric_delays` |
| B4, in part | A session with a rotated cookie has a gap after a sole gateway's restart, after more than 8 rotations behind several gateways, and if its login was not copied (`sample_ratio` below 1 samples each cookie separately). The UI's session page and `capture export --session` show one cookie's requests. | `connectors/gateway_restart_breaks_rotated_session.py` |

## A correct candidate can fail the gate

| ID | What remains, and why | Script or test |
|---|---|---|
| ADOPT-7, in part | A candidate that newly checks a token's constant prefix is blamed, unless [masking keeps](../docs/masking.md#tokens) that prefix. The set is small, since a short word can be a name. | `adoption/check_of_masked_prefix_is_mismatch.py` |
| ONBOARD-5, in part | Once production has applied the candidate's migration, the candidate reads tokens in each new column that the policy has no rule for. It is blamed if it branches, computes or searches with one, or returns a number, a boolean or under three letters. Add those rules before the run. | `runbook/applied_table_fails_correct_candidate.py` |
| ENGINE-4, in part | A path that production's own version takes at random fails the gate if the control takes it neither in the run nor in 512 further executions, or by chance. |  |
| SQL-3, in part | The rows of an added trigger can appear twice for a write that was made while the change log had stopped. |  |
| SQL-15, in part | In a private database, an added default or trigger sees the sandbox's clock for production's changes, and not the time of their commit. | `sql/added_default_in_private_database_has_wrong_time.py` |
| SQL-20, in part | Two partitions can draw the same value for shared rows if one request draws more than 256 from a sequence, or if their slot ranges differ much in size. |  |
| SQL-8, in part | In a table without a primary key, the former version of a row with a value in an added column returns after a writer that is not replayed has changed it. | `sql/keyless_patched_row_is_inserted_again.py` |
| FAULT-10, in part | If a migration draws random values that are neither UUIDs nor generated keys, a session's patch refers to other values after a restart or on another worker. `find_migrated_values` (`replay/src/engine/request/references.rs`) looks up only those types. | `faults/restart_redraws_migrated_text.py` |
| FAULT-9, in part | A request that is repeated more than 15 s later sees an update that only the candidate made in it. Older differences are folded, and only its inserts are left out. |  |
| HISTORY-23, in part | The candidate's memory keeps a write that failed in production. Only that session's reads are excused, so another session's is a mismatch. Read from the code (`check_remembered_write`). In its script, that read is `not_reproduced`. | `faults/failed_write_in_memory_blames_other_session.py` |
| FAULT-14, in part | A read of an added table can be a mismatch if the copy of another session's write was dropped. | `faults/dropped_copy_of_other_session_blames_candidate.py` |
| SQL-17, in part | A PL/pgSQL assignment of `CURRENT_TIMESTAMP` that directly follows a procedure's `COMMIT` gets the real time. | `sql/current_timestamp_after_commit_is_real.py` |
| SQL-12, in part | The error of a transaction that an earlier execution left open can stay in a service's memory, as in a circuit breaker. It causes no restart, since a service can have one in each request. |  |
| PROTOCOL-7, in part | A difference that is caused by a wall clock that goes back or stands still is blamed, unless it is a 5xx status or a tie among one table's rows. Only those two are repeated on a forward-only or running clock. | `protocols/frozen_clock_fails_correct_candidate.py` |
| LIMIT-5 | `GETDEL` or `GETEX` in place of a deletion or renewal that depends on a read is a mismatch. A command that finds nothing is a write, and the conditional one is never sent. [A fix was undone](bugs/retest-3-placeholder-hides-condition.md). | `stores/conditional_redis_write_is_mismatch.py` |
| HISTORY-20, in part | After a session's write or its call was dropped, the candidate's read of a table that the control does not read is `not_reproduced`. | `faults/read_after_dropped_write_fails_gate.py` |
| LIMIT-6, in part | A stored or sent duration that a new lock lengthens by less than 10 ms is reported as a race. A count can change by as much. | `concurrency/slightly_lengthened_duration_is_race.py` |
| REVIEW-13 | A value in the candidate's memory that another session's request invalidates made 48 of 50 reads `not_reproduced`. Overlapping requests commit in another order than they respond, and the search for a state fills the caches of spare pairs ([the clock](capture-clock.md#order)). | `concurrency/added_cache_fails_gate_under_concurrency.py` |
| AFTER-4 | A pool of over 100 connections that opens one in each request is taken for a leak. The limit ignores production's `max_connections`. | `database/large_pool_is_leak.py` |
| CORE-1 | Without a change log, a candidate that skips an insert because its process remembers another session's row fails on that session's branch. All 30 requests were `not_reproduced`. The script passed with the two-stage engine. | `replay/other_sessions_cache_is_mismatch.py` |
| TIMELINE-8, in part | A sum of an added column can be a mismatch if a row was evicted (above 32,768 rows), or if its writer was not copied and precedes the retained states. | `replay/sum_over_old_uncopied_writer_is_mismatch.py` |
| PATCH-1, in part | A request that uses the table of a refused change runs on the snapshot, so its reads of other sessions' later inserts get no conclusive verdict. A required column is still refused if it has a domain, or is a date or UUID that never had a default. | `replay/required_date_column_stops_following.py` |
| CLOCKED-5, in part | A read can lack its route's first late write if production made that sooner than the serving pair's timer fires. That showed in 1 of 7 runs that tried to cause it, as one `not_reproduced` read, so it has no script ([the clock](capture-clock.md#late-writes-in-a-sessions-patch)). |  |
| SAMPLE-1, in part | A list of random rows is `not_reproduced` if both sides draw the same rows in another order, as in 1 of 720 simulated requests. |  |
| REVIEW-14, in part | A duration that covers only a part of the sides' difference in speed, or that is constant and changes by less than 10 ms, needs a `generated` rule. | `comparison/partial_duration_is_mismatch.py` |
| ISSUER-4, RESTORE-4, in part | Calls to a stub that the candidate batches or samples are a mismatch unless the stub has `telemetry = true`, which their scripts now set. | `connectors/batched_calls_to_stub_mismatch.py` |
| APPS-1, in part | Celery's heartbeat no longer stalls a run. But it, or another periodic write of the worker, can land in a request on one side or with another load average. That made 2 of 368 pretix requests `not_reproduced`, which fails its own gate. A later replay, at a load average near 190, had 6 verdicts in 8 minutes and was cancelled. It had counted heartbeats as uncompared, and each side's `_kombu.binding*` members at the start, whose UUID differs for each process. Why two starts of the control do not make that UUID noise is unknown. |  |
| JITTER-1, in part | Only the Redis counters of a job with a random schedule are [measured](bugs/jitter-1-counter-of-random-job.md). By the code, surplus runs that write rows or make calls count as a difference. |  |
| CALLER-6 | A request that refills its session's set and draws from it with `SPOP` mismatches production's own version. Each side keeps what its earlier draw has left ([an attempt](bugs/caller-6-spop-of-own-set.md)). | `stores/redis_spop_fails_own_version.py` |
| REDIS-1, in part | A value that only the candidate caches in Redis is a mismatch if another session's request has invalidated it and was not copied. | `stores/uncopied_invalidation_is_mismatch.py` |
| LEDGER-7 | A cache that the candidate updates only after `EXISTS` can be a mismatch after a restart, or with several partitions. [A fix was undone](bugs/ledger-7-write-through-cache.md), because it hid a missing invalidation. | `faults/restart_skips_update_of_redis_cache.py` |
| RECHECK-11, in part | A candidate that starts to buffer the answers of a two-way gRPC stream is a mismatch, even if no client waited for them. A capture shows order, not cause. | `stores/buffered_grpc_answers_mismatch.py` |
| RECHECK-13, in part | A random delay of under about 2% of the writes can be blamed until the control has had one too. It cannot be told from a delay that needs the serving process's memory. |  |
| XID-1, in part | `xmin` in a response differs between the sides if the change log or a patch wrote the row, and so does any transaction ID on a private database. Add an `ignore` rule. | `database/transaction_id_of_logged_row_is_blamed.py` |
| F3 | A choice that each process makes once between two values outlasts the restarts by chance, once in 4,096 times. It did not reproduce: a response with 4,096 such choices was inconclusive in three runs. With 16,384, one run did not finish in 240 s. |  |
| CALLER-14 | A candidate that stores the current time with another precision, such as a JavaScript `Date` in place of `now()`, is a mismatch. A time has no tolerance without a wait. | `clients/time_with_other_precision_is_mismatch.py` |
| CALLER-15 | A service that increments a random shard of a Redis counter can fail its own gate. Inferred: each side keeps its own earlier draws. | `clients/sharded_counter_fails_own_version.py` |

## Missing verdicts

| ID | What remains, and why | Script or test |
|---|---|---|
| B7 | Without a change log, nothing supplies a dropped copy's rows, so the rest of its session is `session_gap`. | `replay/known_b7_h1_session_gaps.py` |
| B5, in part | A masked session token has another hash, which is repaired only if the login is among the session's captures. No masking action covers digests. | `verdicts/hashed_token_of_earlier_login_is_inconclusive.py` |
| B12 | No state reproduces a request with another's commit between its transactions. File times stay real. | `verdicts/commit_between_transactions_is_inconclusive.py` |
| HISTORY-19, in part | A candidate that starts to read a Redis key gets `state` while the snapshot's value of that key is outdated. | `stores/read_of_outdated_redis_key_is_inconclusive.py` |
| POLL-1 | An executor has one request in flight, so a long poll that only another request can end, through the process's memory, is `control_failed`. | `long_polls_that_only_another_request_ends_match` |
| ENGINE-1, in part | A transaction that only the candidate leaves open fails the gate, but its request is `unverified_rows` instead of a mismatch. Inferred: uncommitted rows are not read. | `engine/missing_rollback_is_inconclusive.py` |
| SPLIT-1, in part | With a random choice between two providers, a route's first request is inconclusive if the control takes the other path in all of its 8 rounds. |  |
| DRAFT-2 | An HTML page that mixes kept values with tokens is `masking` under a draft, as is pretix's shop page. The trial of `setup` cannot repair a request that is not repeatable, and is skipped above 1 GiB. | `masking/draft_makes_html_page_inconclusive.py` |
| WIRE-4, in part | A context-free recording is not found by its route if an earlier release saved it, or if the search of tiered objects takes over 5 s. |  |
| B10, in part | Bytes that are not UTF-8 in the text of an `SQL_ASCII` schema fail the snapshot. | `database/latin1_schema_fails_snapshot.py` |
| B9 | A user's disconnect and Envoy's internal redirect are dropped as `aborted`. Envoy's `response_headers_to_add` count as the service's. | `a_field_that_the_route_adds_to_the_response_is_not_copied` |
| B11, in part | Without the type `id`, which drafts write only for sampled identifiers of 14 to 16 digits and the columns that join them, IDs that are taken for cards can collide. Tokens of checksums, and of packed Protocol Buffers fields without descriptors, can be invalid. | `identifiers_that_are_taken_for_cards_stay_distinct` |
| LEAK-16, in part | Without the type `phone`, which drafts write only if the sample has a number in both spellings, and for the fields that join it, landlines outside 15 countries and numbers of 7 digits have another token without their `+`. | `a_landline_number_has_one_token_with_and_without_its_plus` |
| RELAY-11, in part | A placeholder for a secret in a call's query, body or an unknown header gives `masking`. A name such as `key` does not tell a secret from data. | `a_placeholder_for_a_secret_in_the_query_of_a_call_matches` |
| ENDURANCE-2, in part | Dropping partitions with over 100,000 rows, or replacing a view, a function or a policy, ends the change log until the next generation. Renames, rewrites, other column types and the truncation of one partition reload that server. The follower cannot add a check whose expression has several lines in the dump to an existing table. | `database/replaced_view_ends_change_log.py` |
| SQL-7 = ENGINE-18, in part | A request whose rows tie only on the frozen clock of the database or the service is `clock`, and no match. The running clock only shows that the difference needs the frozen one. | `sql/tie_on_frozen_clock_is_inconclusive.py` |
| ONBOARD-13, in part | Unedited drafts of Directus and Wagtail leave needed decisions masked, such as `item` and `parent`, and those requests are inconclusive. `item` also holds the IDs of share links. |  |
| RETEST-24 | A draft takes an object with six or more optional fields outside the dictionary for a map, and tokenizes its keys. Production's own version was then `state` in 14 of 14 requests. It is the cost of the [fix of ONBOARD-9](bugs/onboard-9-repeated-names-as-keys.md), in `list_data_keys` (`audit/src/suggest/keys.rs`). | `adoption/draft_masks_optional_field_names.py` |
| PUBLIC-13, in part | A draft tokenizes the whole last segment of `/items/7;jsessionid=ID`, so that request gets no verdict. A segment has only one parameter. | `public/draft_tokenizes_id_with_jsessionid.py` |
| RECOVERY-1, unverified | After three kills of the worker, 344 of 844 verdicts of django-oscar were inconclusive, and that run has not been repeated. One cause of such verdicts is [fixed](bugs/recovery-1-measurement-not-due.md), and the promise check has not confirmed that it was the only one. |  |
| BUSY-2 | On an overloaded machine, four scripts each failed once and passed once. Three had `state` verdicts, and in the last production's own version failed its gate. Not diagnosed. | `comparison/concurrent_calls_with_duration.py`, `stores/redis_field_expiry_mismatches_own_version.py`, `public/attached_child_ignores_parent_rules.py` and `stores/random_redis_choice_fails_own_version.py` fail now and then |
| ORDERS-2 | In one run of the `orders` benchmark, 42 of 965 reads of a wrong added column were `not_reproduced` instead of mismatches. Not diagnosed. Each reproduced production on its first state, and three earlier runs had none. |  |
| PAGES-5, in part | A Connect call over `GET` does not replay if its message is compressed in the URL. The message is tokenized as text, since the masker compresses nothing again. Uncompressed JSON with `base64=1` did not replay either. | `connectors/compressed_connect_query_is_inconclusive.py` |
| CALLER-11 | A client that verifies SQS's `MD5OfMessageBody`, as the AWS SDK for JavaScript does by default, gets no conclusive verdict for a message with the time or a token. The recorded digest is not computed again. | `clients/sqs_checksum_fails_own_version.py` |
| CALLER-12 | A request is `state` if a gRPC provider has ended its client stream early. Replay sends the status only after the last message. | `clients/early_status_of_client_stream_fails_own_version.py` |

## Overload and availability

| ID | What remains, and why | Script or test |
|---|---|---|
| LOAD-4, in part | A Redis queue that another service consumes grows in the shadow, and each write reads and restores the whole key. Memory is bounded, but only 28,401 of 60,000 requests were compared before `max_lag` ([the measurements](memory-bounds.md)). |  |
| BOUND-5 | Responses with thousands of differently named random fields stall their partition for minutes. A round's deviations are lists that are searched for each field ([an attempt](bugs/bound-5-many-random-fields.md)). | `load/many_random_fields_stall_partition.py` |
| LOAD-6, in part | One row with 4,000 updates/s of an indexed column slows replay to about a tenth of real time. Inferred: each update's check for uniqueness visits all retained versions ([the design](hot-rows.md)). | `load/hot_indexed_row_stalls_live_run.py` |
| LIMIT-11, in part | A stalled change log, as while shard 0 is down, stops verdicts for `max_lag`, 10 minutes by default. A request waits for its state. | `failover/stalled_change_log_stops_verdicts.py` |
| SQL-9, in part | On a private database of PostgreSQL 13 or older, an endless statement outlives its service. Those releases lack `client_connection_check_interval`. |  |
| EMPTY-1, in part | If production drops a table that `empty_tables` names, a load or a copy fails on a host that has never seen that table, until the setting is corrected. That host cannot tell the pattern from a misspelled one. | `database/dropped_empty_table_fails_new_host.py` |
| FLEET-4 | A run with a database does not scale to 96 partitions: the fleet's checkout reached 2,950 verdicts/s on 24 workers. Partitions of a live run are never merged, and those of a saved range are never divided. Verdicts wait for the slowest partition, and each partition reads every commit's attachments ([the measurements](where-time-goes-fleet.md)). |  |
| HELD-1, unverified | One of three replays of the example checkout once committed nothing for 10 s. Its likely cause, a long session that the cost gate repeated, is bounded now, but the stall was never reproduced. An increase of CPU time that needs over 256 earlier requests in memory is no longer confirmed. |  |
| CORE-3, in part | With `tier_after` below `idle_timeout`, a live run waits while the object store is down if a session continues from a tiered span, or the leader has restarted since. The objects' key buckets are kept only in memory. |  |
| APPS-2, in part | A repeated session uses each earlier request's first view, not its accepted one. If a service has cached a wrong key from that, each attempt of a later search can restart a pair. `rule_out_stale_session` works on Vendure, but has no test. |  |
| APPS-3, unverified | Vendure finishes 441 requests, at 0.9 to 2.5 verdicts/s on four shared cores. The run with 3,000 requests that did not finish has not been repeated. A first mismatch still delays all later verdicts while its pairs start. |  |
| REPEAT-2, in part | After a failover, each request whose control does not reproduce production at first still repeats all earlier requests of its session, without a budget. |  |
| FOLLOWUP-8 | One write to Redis or to a table in `empty_tables` makes each move of its session repeat all earlier requests, reads included. Four sessions with 300 reads each waited 17.5 s instead of 3.9 s, in one run ([the cause](bugs/followup-8-move-repeats-reads.md)). |  |
| B8 | Under overload, a backlog is `late` and large exchanges drop singly, which cuts sessions. A healed outage shed 1,757 copies in one of three runs. |  |
| H3, in part | A shard is no longer handed to a leader that trails. That this caused the fleet's `late` captures is unconfirmed, but the one run since then had none. |  |
| H4 | With 300 agents and 16 shards on 8 contended cores, leaders change continually. |  |
| H6, in part | `report` and `ledger --json` need every shard, since partial totals would pass for whole ones. | `log/json_ledger_needs_every_shard.py` |
| H8 | A rebooted replica waits for all other voters, and without VMClock so do two that restart together. The shard then stops while one is down. That is deliberate. | `a_rebooted_replica_needs_only_a_quorum` |
| B13 | In the last run of the fleet, appends resumed after 2.3 s on the median gateway (target 2) and 21 s on the slowest. At a load average above 200 a failover took 17 s (target 15). |  |
| FLEET-1, in part | A slow worker delays a run with a database. A move stalled such a run for over a minute, so none is made. The final rules for other runs have not run on a fleet. |  |
| H9, in part | Matching differing calls without a rare word is quadratic, and a service with a spinning thread is never idle. | `differing_calls_without_a_rare_word_are_each_compared_with_few_recordings` |
| H2 | With the two-stage engine, the replay benchmark with 100,000 captures did not finish in 170 s, where 50,000 took 15 to 36 s. The cause is unknown. |  |
| H5 | At the end of two fleet runs, 1 and 27 requests stayed pending about 5 s after the rest. The cause is unknown. |  |
| PAGES-3 | A race check holds a spare pair, so a request's further rounds can wait for it. A pair of its own would cost two more copies of the service in every partition. |  |

## Counts and reports

| ID | What remains, and why | Script or test |
|---|---|---|
| UI-2, in part | A cancelled run's report lacks its start error if another controller took over before the run ended. Only the leader's memory has a partition's last failure until then. | `operations/cancelled_run_loses_start_error.py` |
| UI-7, in part | A token of under three characters is not marked as masked where it is shown without its field's name. Tokens are found by their text. |  |
| WEB-10, in part | An example shows a token tokenized again if only the snapshot or another request has it. | `an_example_shows_the_token_that_only_the_snapshot_has` |
| UI-10, in part | A replay of a range that no ended run covers, or of a part of one, lists fields that only later requests had as untested. Agents report those fields without a time. | `operations/partial_range_lists_later_field.py` |
| C1 | The exact count dies with a gateway's host. The cluster's `copied` has the bound, and runs use an estimate. | `the_count_of_a_lost_host_is_exact` |
| C2, in part | The requests of a host that is destroyed after a cut are only estimated, and not at all if it fell silent over an hour before the run. | `a_run_counts_a_host_that_has_been_cut_off_for_hours` |
| C3, in part | The tee has only counters, so a drop's time is an interval that can overlap two runs. | `a_drop_counts_in_only_one_of_two_adjacent_runs` |
| ADMIN-15, in part | Captures that a restore of the log has removed stay `in_flight` in the cluster's ledger while their tee is idle. Their finished run fails the gate. |  |
| C4 | One run of `benches/node_count` had 10,799 matches of 10,800. The cause is unknown. |  |
| PAGES-1 | While the object store is down, the `saved` and `pending` of a run over tiered captures are estimates. Only the objects have each capture's timestamp. |  |

## Weak tests

| ID | What remains, and why | Script or test |
|---|---|---|
| T2, in part | CI runs the short accuracy and fault tests, but not the promise check, the soak test or the deployment tests. |  |
| T5, in part | The soak test has met its targets only with days of 40 s at 40 requests/s. The power-cut test has not run at its restored rate, or with packet loss and clock steps on this engine ([the restored checks](weakened-checks.md)). |  |
| T7, in part | With the branch engine, the fleet's checks of `burst` have no result, because an export of verdicts timed out. [Ten of 50 checks failed](where-time-goes-fleet.md#failed-checks). |  |
| T11, in part | At 0252431a, under a load average above 100, 713 of 718 extended scripts ran, and 702 gave their listed result. Three needed more than the 600 s that they were given, five showed BUSY-1 or BUSY-2, one was too slow and passed later, and one passed although listed, and is now marked `(race)`. `operations/drain_omits_planned_shard.py` could not set up its trigger. |  |
| T9 | The cgroup tests are outside CI. The image was never built, and the security profiles were never loaded. |  |
| T19 | These reproductions have no script here: RETEST-22's in which production's own version failed its gate, FOLLOWUP-8's, ADMIN-16's with a text column beyond the sample, and ADMIN-15's with traffic after the restore. |  |
| T20 | `runbook/second_cluster_drops_slot.py` reads the refusal from the node's log. Its first version required it in `status`, also after three failed loads. No test now notices if `status` omits a foreign slot or a follower that cannot be loaded. |  |

## Without an ID

- A leader that only agents cannot reach keeps leading.
- Without a majority of shard 0, workers on other machines get no new changes, whichever shard they replay.
- `scan` does not decompress the blocks in `log/NAME/files`.
- `run start --mismatches-of` reads every record of the range.

**The branch engine**

- The noise profile is kept for each worker process and run, and is not stored.
- A partition allows five pairs [whatever their memory](bugs/bound-3-spare-pair-memory.md), for each generation in use, and each executor loads a whole copy of Redis.
- Some [limits](limits.md) can change an answer, by the code.
- The serving pair waits for up to a fifth of its time for a blocked session, to keep the captures' order.
- With several serving pairs, sessions are not executed in the order of their captures, which matters for memory that they share.
- A partition's first two requests that update a kept column with a number derived from a masked value are `state`.
- By the code, a race check that is still running 30 s after a run's last verdict may show as a stalled partition.
- The idle check does not see a thread that was created with `CLONE_UNTRACED` until another thread starts or ends.
- A session that began before the run has its differences only for its last 15 s. One that spans a change which a migration with a trigger refuses lacks its earlier writes.
- After a failover, a session's choice of an unlikely signature is forgotten.
- A service that sleeps for 0.1 ms in a loop took about 200 s for 30 requests under load, since an exact window visits every deadline.

**Following production**

- One snapshot node follows all databases, and standbys share no load.
- A worker's history holds 1 GiB, so a transaction of millions of rows stalls its states.
- After a failover, a reader that was ahead of the durable log can order two commits of different databases differently within the clock error.
- A state server's default partitions let an insert succeed for which production has no partition.
- A keyless table of fixed-width columns is reloaded if an insert and a later truncation are read together.

**Branches and state servers**

- A branch has no HOT updates, so an update that keeps a deferred unique key can wait where the heap does not (`FUZZER_SEED=5 FUZZER_ROUND_COUNT=400` on PostgreSQL 15). The cause is inferred.
- An update in a branch copies unchanged TOAST values, which is slow for large ones.
- `Summary::unchanged_states` ignores rows that exist only in other states.
- A worker that starts late in a generation first applies the whole change log, which took 25 s for 3 million rows ([the options](memory-bounds.md#a-worker-that-starts-late-in-a-generation)).
- An idle executor whose state falls behind the horizon gets SQL errors until its next reset.
- A private database ignores production's generated keys, has no early view, and reports no reads. Each replacement applies the change log from the generation on.
- A value that a service's start has updated is replaced again if production returns it to its old value.
- A state server applies production's `TRUNCATE` as `DELETE`, so a migration's added `DELETE` triggers fire instead of its `TRUNCATE` triggers.

## Leads

Testers (models) saw these once or read them from the code. No script reproduces one reliably, and later fixes may cover some.

- One find on the two-stage engine has no script in this repository, and was not repeated. A service that starts in 10 s got 2 verdicts in 122 s (TRIAL-7).
- Once, the unchanged `delivery` failed its gate in the short accuracy test, for 17 unowned `outbox` updates and calls of the control alone. Once, production answered 403 to a checkout of `pantry`. Neither is diagnosed.
- On four overloaded cores, the regressed `pantry` had 41 `state` verdicts of 645, and did not finish in 900 s. They look like timeouts of waits for earlier requests. A second replay had none in 873, and did not finish either.
- An old disk, a lagging replica and a slow one may together seal a change log short. `ImageCache` keeps the path of a lost disk.
- Reads by a Relay ID or a UUID's prefix were inconclusive. A wrong fee for a randomly chosen zone matched 14 of 14 times.
- A migration from `timestamp` to `timestamptz` makes each write of a fixed time a mismatch. A reserved key can overflow a candidate's `varchar(12)`.
- A service with KafkaJS 2.2.4, which has a permanent timer of 1 ms, made no progress for 136 s.
- A name has other tokens in NFD than in NFC. Some IPv6 tokens have a leading zero, which `inet` removes.
- A controller that fails during `run stop` may skip the last flush of effects.
- Once each under load, with the two-stage engine: 4 wrong requests matched in `verdicts/shadow_serial_taken_for_unix_time.py`, and one rating of the unchanged candidate was a mismatch in the short accuracy test.
  Neither is diagnosed.
- `background/rare_job_fails_own_version.py` had 1 `not_reproduced` verdict of 150 at fcf60804, because a job's UUID was taken as the request's.
- `tests/accuracy/run.py --services pantry --runs later-unchanged --seconds 4 --rate 25` had 148 correct verdicts of 293 at 404d6d23. After a signup, the control answered 401 to the rest of the session. One later run had 293. A possible cause is gone: one failed attempt discarded a session's own hash of its token for good.
- In one short fault test, 2 of 5,861 reads ran on the state after their session's next write, and were inconclusive. The likely cause, in `find_value_sources`, is fixed and has a unit test, but the failure recurred
  neither before nor after that fix.
- One start of a state server failed its self-test with "connection closed", under load, in `changes_are_spelled_and_annotated_as_a_change_streams_are`. That test then passed
  36 times. The cause is unknown. A run would use private databases after such a failure.
- In [simulation](noise-cost.md#error-rates-measured-by-simulation), a choice of three values got a false mismatch in 2 of 15,000 runs, and in 8 of 8,000 beside a real regression in that field.
  In one simulated session, a wrong constant in such a field was a mismatch once and then matched, probably as a learned identifier.
- A timeout of `select_stored_credentials` may leave a `uuid` column of credentials kept. The race check's Redis proxy drops pending replies when a client half-closes.
- A rollover at `max_age` may lose a session's patch.
- Cleared booleans are matched by name across all tables, so an unrelated `0` in a message may fail the gate.
- Sessions share a sandbox service's state.
- With unedited drafts, a FastAPI checkout had 36% conclusive verdicts and an Express one 65%, before the fixes of ROUTE-4 and ROUTE-8. Drafts tokenize
  `express-session`'s column, OAuth's `grant_type` and paging cursors.
- A snapshot's printed row count includes retried rows twice.
- A finished run of 0.1.0 loses its lines about `undeclared_route` drops and unclassified fields.
- An unrelated crash of the control may hide the candidate's crash.
- `SO_RCVTIMEO` and `SO_SNDTIMEO` stay real under virtual timers, so a client that relies on them outlasts a recorded timeout's stall.
- A virtual timerfd stops when the descriptor that set it is closed, although a duplicate is open. A process whose main thread has exited is killed when it sets one.
- A constant of each process on a path of 5% was `not_reproduced`.
- One of 60 requests got a `UniqueViolation` on a serial key, which the shadow seems to have supplied although the state had it. Two runs of 400 requests did not repeat it.
- A commit that production loses (`synchronous_commit = off`), or makes after the call window, may leave the candidate's added table wrong.
- A write that the control skips because of `masking` or `state` may blame the candidate, as in HISTORY-20.
- HISTORY-11 and HISTORY-13 may also hold for a cache in a process's memory. A failed `INSERT` that pairs with another session's may put its added columns on that row.
- `XTRIM`'s `LIMIT` is not compared. An XOAUTH2 token that varies may change an email's `login`. `echo_call_ids` may permute a JSON-RPC batch whose IDs are masked in one direction. A restart after a branch's refusal may drop open timers.
- Once, after a restore of the data directory, `up` was ready about 8 s before it reported the lost slot.
- A reset of a shared counter or an added column to the value that its execution saw may be lost. A counter that is made absolute for a new generation may lack uncopied increments which the backfill has. `list_overwrites` takes every integer column for a counter.
- A write that is inconclusive for another reason keeps its accepted rows private (`has_passed`), so other sessions' reads of an added table may mismatch. A write-through `INCR` on a stale cached value may hide an earlier invalidation. A moved session may lack its large objects.
- With overlapping requests of one session, 3 writes and 1 read of 1,400 were `state`. After a division and two worker faults, one request held back 303 results 3 minutes later.
- These regressions matched once: a body after a 204, an event stream that is buffered until its end, `Pay<b>5</b>` for `Pay <b>5</b>` in an email, a constant `Message-ID`, 100 immediate retries of a 429, and `set_config(..., false)` for `true` on a pooled connection. A changed comment in `a@shop.test (Name)` may match too.
- Production's own version with an RQ worker failed its gate in 1 of 4 runs, for writes of `rq:worker:{}`. An upsert of a random shard in SQL gave 1 `not_reproduced` verdict of 10. Correct candidates were mismatches for axios's `accept`, and for retries under an idempotency key in an unlisted header.
- A `Range` call for a part of a JSON object is dropped. A provider's reason phrase, its echo of a random `x-request-id`, and a recorder's `100 Continue` before a close are not replayed. A provider's signed gzip answer is compressed again unless its header's name suggests a signature.
- A control with one Redis connection cannot be preempted, so a candidate with a pool may be blamed for a race that both have. The Redis proxy sets no `TCP_NODELAY`, and has not run with TLS or pub/sub.
- Drafts kept these outside any decision: a UUID `advertising_id` or `client_id`, a card's expiry, a birthday in a column `date`, an invitation's UUID, and the text of a business table `account_migrations`. One tokenized `permissions text[]` outside any decision.
  If the lookup in `select_stored_credentials` fails or times out, a draft may keep that column of credentials without a warning.
- `scan --values` misses a listed value that starts with another listed one. After a change of the key, `scan` reports earlier card tokens as cards.
- `graphql_operation_routes` is not in the fingerprint. `teardown --object-store` does not check that no log node answers. `run start --replace` stops the old run before the new one is accepted. `run start --from --to` accepts a range of the previous key, and that run fails in a loop.
- A controller that is restored to when a run was live shows it as `finished` with the end `live`. A live run keeps its `method`, so the `copy` that `status` advises does not help it. Another process that fills `/dev/shm` cancels the trial or `calibrate`.

Leads about lanes, session replays and the concurrent replay were removed with that engine, without an attempt to reproduce them. So were GROUP-1 and ENDURANCE-3.

**Not tested:** a failover in which the former primary stops answering, the chart, a declared process's own `image`, Kafka's `source_url` with SCRAM or a real broker, the UI's search and `--mismatches-of` with several partitions, and the measurement of each GraphQL operation on Vendure.
Branches never ran on AArch64 or on the oldest supported minor releases (14.18, 15.13, 16.9, 17.5, 18.0), and their directed tests ran only on 15 and 18.
