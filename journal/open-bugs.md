# Open bugs

Every bug that is open or only partly fixed, for whoever continues. The [known issues](../docs/known-issues.md) describe them
for users. [`bugs/`](bugs) has the fixes with their limits, and why some bugs have none. Source paths are under `crates/`, and
[scripts](../docs/case-scripts.md) under `tests/cases/`, where `expected_failures.txt` lists them. A test's name is that of a `should_panic` test.
An empty cell means that no test shows what is open.

## Lost data

| ID | What remains, and why | Script or test |
|---|---|---|
| L1, in part | Without the VMClock generation counter, a restored node that is still running, or that meets a running stale replica, votes with an old disk. The counter was tested with a file, on no hypervisor. Two lost disks and `--trust-disk` can lose entries too. |  |

## A regression can match

| ID | What remains, and why | Script or test |
|---|---|---|
| CLOCKED-9, in part | A rare wrong value in an added column can match if only a range, a join or a sum selects its row, and its table has over 16 shared rows. Only a sample of matches gets the newest 1,024. |  |
| SERIAL-2 | A reference to the wrong new row matches if only some rounds have it, because the control varies in that field with the sequence. | `an_intermittent_wrong_reference_to_a_sequences_keys_does_not_match` |
| TIMELINE-1, in part | Exact windows and jumps (`replay/src/engine/timeline.rs`) move the monotonic clock ahead of the captures and empty a short-lived cache, so a regression that needs one shows only between them. `shadowtee test` and `shadowtee replay` use only exact windows. |  |
| TIMELINE-2, in part | A late write that both sides make and production did not is found only for a row that the request refers to. |  |
| TIMELINE-6, in part | Another writer's update is claimed as the control's counterpart. `is_contradicted` (`replay/src/engine/commits.rs`) refuses that for words, booleans, nulls and numbers of up to 9 digits in kept columns, but not for times, free text or masked columns. |  |
| TIMELINE-7, in part | A late statement that finds no row on a later request's branch is checked only at its 1st, 16th, 256th unexplained execution and so on, and never if a poller uses the same statement. | `background/late_statement_without_effect_hides_later_ones.py` |
| TIMELINE-10, in part | By the code, the timers that are drained at a run's end are not compared for a known job, and only by the kind of their effects if the last requests' windows were abandoned (`replay/src/engine/pool/drain.rs`). |  |
| TIMELINE-9, in part | In the short accuracy test, every same-route pair of `DELETE /selections/{selection}`, and once of `POST /carts/{cart_id}/lines`, was skipped. The cause is unknown; a guess is two guest sessions' patches of one row. A skipped route is listed as untested, and fails the gate only if no route that changes rows was checked. Both requests get one session's Redis keys, and sessions in memory are not rebuilt. |  |
| RELAY-7, in part | Without `source_url` or `topics`, the Kafka sink knows neither production's topics nor their partitions, so a client can drop a message before it is compared. Such a sink is not refused, because existing configurations have one. | `stores/kafka_unknown_partition_matches.py` |
| RELAY-2, in part | A blocking pop, `SPOP`, `LMPOP`, `ZMPOP`, `LMOVE`, `RPOPLPUSH` or `XAUTOCLAIM` on a key that the Redis copy lacks is no write. Production's Redis is not followed. | `a_move_from_a_missing_key_is_a_write` |
| GROUP-2 = TOKEN-7, in part | A cleared boolean inside JSON or a Redis value is found only by its name. A whole column is set to `true` only for a route's first three requests that read its table. |  |
| SOURCE-4, in part | Without `primary_url`, a copy from a cascaded standby whose upstream lags has the current time. | `database/lagging_upstream_gives_current_generation.py` |
| M6 | A tokenized input cannot select its real branch, so a regression there matches. A search by a tokenized prefix is `state`, not `masking`. The sign-off lists untested inputs, and needs no acknowledgement, since the demo's own version would then fail against itself. | `comparison/masked_order_and_prefix.py` |
| RELAY-6, in part | Calls below 10 ms and two-way streams get no delay, so a timeout that is too short for them matches. |  |
| AUDIT-6, in part | After a change that the migrated schema refuses, as for a rename or a `CHECK`, the requests that use its table run on the snapshot, and all requests if the migration adds a trigger. A regression in a read that needs production's later rows can then match, as it can without a change log, where other sessions' inserts, counters and times are not shared. |  |
| AUDIT-5, in part | A reader with a fallback for `NULL` in an added column waits for other partitions only after one wrong value has been a mismatch on its route (`RowDependence::may_depend`). A rare wrong value that is read before its writer's commit can match. | `replay/rare_wrong_new_column_of_other_partition_matches.py` |
| RACE-1, in part | The race check samples pairs in one partition. On a route with under 243 pairs, a race without a timer, call, statement or Redis write in its window must occur in a fifth of simultaneous overlaps. |  |
| RACE-2 | A failover loses the pending race checks, so a race passes the gate on a route without two further requests ([the options](race-check.md#pending-checks-at-a-failover)). | `failover/failover_loses_race_check.py` |
| M10, in part | A choice that is fixed for less than about a fifth of the requests can be missed. That share is estimated from the threshold, not measured. Requests before a finding stay matches. |  |
| VALUE-2, in part | A code from too few values that is not padded with zeros shows only after 22 repeats. |  |
| REVIEW-12 = M9 = VALUE-1, in part | A wrong constant between random parts of varying length can match once the field's noise is known. | `a_wrong_constant_between_parts_of_varying_length_is_found_without_sampling` |
| DURATION-1, in part | A constant whose change is at least 10 ms in some unit, and fits the sides' latencies (the virtual ones, unless `virtual_clock = false`), is taken as a duration (`diff/src/profile/duration.rs`). |  |
| ROUTE-6, in part | A password hash is verified only for bcrypt, Argon2, Django's and Werkzeug's formats, without a pepper, and if the policy redacts the password. |  |
| M15, VALUE-4, in part | Not compared: the number of context-free calls and of reads from a stub, such a read without `baggage` after a timer or at a start, and a signature other than AWS's over a random value. A replica in `addresses` accepts writes. | `a_replica_that_is_listed_in_addresses_refuses_writes` |
| ROUTE-2, in part | The worker can verify only tokens whose key is a value of `environment`. A change between asymmetric keys, or keys in code or files, matches. | `a_change_between_two_unknown_signing_keys_is_a_mismatch` |
| EDGE-2, in part | A two-way gRPC message after 1 s of silence is unseen if the control is silent too. |  |
| TRIAL-4, in part | The gate has no limit for latency that is only waiting. Statements are not counted on a private database, or after a timer that follows the response. An increase behind a response cache is not confirmed. |  |

## Sensitive values

| ID | What remains, and why | Script or test |
|---|---|---|
| MAINT-3, in part | A restored controller takes the kill switch from the log or an agent. It is undone if the log is restored too, and every agent has lost its process and cache. |  |
| UPKEEP-6, in part | A lost generation that an earlier release created, or that only the log still has, has no ID for `snapshot remove`, and expires with its captures. |  |
| S1, in part | Without `known_keys` or `strict_keys`, a key is stored if it is an English word, has 3 letters, or contains a common word. | `a_key_that_is_a_name_and_an_english_word_is_tokenized_without_known_keys` |
| SECRET-2, in part | With such a policy, a postcode such as `90210` is stored as a key, unless its object is named after postcodes. | `a_numeric_postcode_is_tokenized_as_a_key_of_any_object` |
| S2, in part | A cleared boolean that is sent only when true shows its value by its presence, unless it is a redacted `flag`. That type does not cover multipart forms, and drafts do not give it to JSON columns. | `a_boolean_that_json_omits_if_false_is_stored_alike_for_both_values` |
| S3, in part | The detectors do not find names, addresses or bare numbers in a kept field without a type, nor a single name in a `label`. | `a_name_in_a_kept_field_is_tokenized` |
| S4, in part | Names, numbers and passwords outside connection strings and URLs are copied with the schema. Tokens there would cause false mismatches and violate checks. | `a_literal_in_the_schema_is_masked` |
| S6, in part | Not hidden: a secret in a mount, a printed fragment from the middle of a value, and an argument of common words or up to 5 digits. |  |
| MASK-4, in part | `setup` takes a customer's subdomain for a provider's if it is an English word, and a customer's own domain if no sampled request or row has its URL. |  |
| ROUTE-3, in part | A draft keeps a secret in a path that no tokenized unique column has, if it has up to 4 digits, falls into a primary key's range, or is named like an ID. |  |
| DRAFT-1 | The type `word` keeps a password that is a dictionary word, if a setting that the sample lacked has one. |  |
| S7 | Deterministic, format-preserving tokens of short values can be guessed. Drafts redact only small special-category domains. | `no_short_value_is_its_own_token` |
| S8, in part | Certificates never expire, and are revoked only by replacing the authority. The chart's workers are `Unconfined` by default. | `a_certificate_expires` |
| CONNECT-25, in part | With a `sample_ratio` between 0 and 1, the calls of a request without the session cookie precede the cookie that decides, so they are saved. | `a_request_that_creates_an_unsampled_session_has_no_calls_copied` |
| REVIEW-6, in part | So are those of a request whose offer of h2c, TLS or HTTP is then accepted. | `a_request_whose_offer_of_tls_is_accepted_has_no_calls_copied` |

## Effects on production

| ID | What remains, and why | Script or test |
|---|---|---|
| E2 | A `POST` that crosses the upstream's close gets 502, because nothing proves that it was not processed. | `a_post_that_the_upstream_closes_unread_is_answered` |
| CONNECT-14, in part | h2 resets a client's stream whose query has a raw `"`, `<` or `>`, and has no option for that. | `connectors/http2_rejects_raw_query.py` |
| E5, in part | Unannounced trailers after an HTTP/2 body with a length reach HTTP/1.1 only in a response to a client that sent `TE: trailers`. | `unannounced_trailers_reach_any_http1_client` |
| E1 | The recorder's hop adds 2.2 to 2.8 ms to p99 with 1 MB bodies, about as much as a hop through Envoy or nginx. |  |
| E3 | In the promise check on one machine, user requests have taken over 1 s. Overload is inferred. |  |
| E4 | Single rounds with the Envoy module added over 1 ms. The cause is unknown. |  |

## Order, and a session's own writes

| ID | What remains, and why | Script or test |
|---|---|---|
| REPEAT-1, in part | Once a repeated session has needed the rows of its requests older than 15 s, because the service remembers their keys, all of the partition's repeated sessions have such rows twice. A candidate that alone counts them can then get a mismatch. |  |
| LOGEND-1 | A row with a serial key that a session inserts after the change log has ended has no known key in the next generation (`is_keyed` in `replay/src/engine/differences.rs`). The candidate's own values in it are lost, as are its later ones, and the rest of the session is `state`. In the promise check, a response with such a key was `state` too, which no script reproduces. | `failover/ended_change_log_loses_patch.py` |
| HISTORY-1 | The full fault test with `--snapshot-method follow` (seed 1, 9743391d, 20 shared cores) had 350 violations of P4 among 836,985 verdicts. Both sides lacked a matched update of their session that was about 1 s old, or had the write of a dropped copy without production's later ones. None of the verdicts was wrong. The cause is unknown; a guess is a session that spans the end of a change log. | The fault test |
| B3 | Timestamps of two hosts are ordered only within their clock errors, which grow under overload. | `requests_of_two_hosts_are_ordered_despite_asymmetric_delays` |
| B4, in part | A session with a rotated cookie has a gap after a sole gateway's restart, after more than 8 rotations behind several gateways, and if its login was not copied (`sample_ratio` below 1 samples each cookie separately). The UI's session page and `capture export --session` show one cookie's requests. |  |

## A correct candidate can fail the gate

| ID | What remains, and why | Script or test |
|---|---|---|
| REVIEW-13 | A value in the candidate's memory that another session's request invalidates made 48 of 50 reads `not_reproduced`. Overlapping requests commit in another order than they respond, and the search for a state fills the caches of spare pairs ([the clock](capture-clock.md#order)). | `concurrency/added_cache_fails_gate_under_concurrency.py` |
| ORDERS-1 | One of 19,790 verdicts in three runs of the `orders` benchmark was a false mismatch, in the queue position of `GET /restaurants/{id}/menu`. 6882c79c had none in 21,634. The cause is unknown. |  |
| CORE-1 | Without a change log, a candidate that skips an insert because its process remembers another session's row fails on that session's branch. All 30 requests were `not_reproduced`. The script passed with the two-stage engine. | `replay/other_sessions_cache_is_mismatch.py` |
| TIMELINE-8, in part | A sum of an added column over rows whose writer was not copied or was evicted (above 32,768 rows) can be a mismatch, and so can a counter there that two partitions change at once. A keyed read of such a row is `not_reproduced`. | `replay/sum_over_uncopied_writer_is_mismatch.py` |
| PATCH-1, in part | A request that uses the table of a refused change runs on the snapshot, so its reads of other sessions' later inserts get no conclusive verdict. A required column is still refused if it has a domain, or is a date or UUID that never had a default. |  |
| CLOCKED-5, in part | A read can lack its route's first late write if production made that sooner than the serving pair's timer fires. That showed in 1 of 7 runs that tried to cause it, as one `not_reproduced` read, so it has no script ([the clock](capture-clock.md#late-writes-in-a-sessions-patch)). |  |
| CLOCKED-6, in part | `export` does not add the sessions that wrote an added column or table. A correct read of it is `not_reproduced` in `shadowtee test`, which then fails. |  |
| SAMPLE-1 | A list of random rows was `not_reproduced` in 2 of 180 simulated requests, when the sides differed in another field in each round. Many such requests are `nondeterministic`. |  |
| REVIEW-14, in part | A duration that covers only a part of the sides' difference in speed, or that is constant and changes by less than 10 ms, needs a `generated` rule. |  |
| ISSUER-4, RESTORE-4, in part | Calls to a stub that the candidate batches or samples are a mismatch unless the stub has `telemetry = true`, which their scripts now set. |  |
| REDIS-1 | A value that only the candidate caches in Redis is a mismatch once a request of another partition has invalidated it. | `stores/redis_invalidation_in_other_partition.py` |
| XID-1 | `xmin` in a response, or `txid_current()` in an update or a response, differs between the sides. Only an inserted transaction ID is mapped. | `database/transaction_id_in_response_is_blamed.py` |
| F3 | A choice that each process makes once between two values outlasts the restarts by chance, once in 4,096 times. It did not reproduce: a response with 4,096 such choices was inconclusive in three runs. With 16,384, one run did not finish in 240 s. |  |

## Missing verdicts

| ID | What remains, and why | Script or test |
|---|---|---|
| B7 | Without a change log, nothing supplies a dropped copy's rows, so the rest of its session is `session_gap`. | `replay/known_b7_h1_session_gaps.py` |
| B5, in part | A masked session token has another hash, which is repaired only if the login is among the session's captures. No masking action covers digests. |  |
| UPSERT-1 | Four connections that upsert and update one key in one branch deadlocked once, although each transaction writes one row. The cause is unknown. | `concurrent_upserts_lose_no_update`, which fails rarely |
| B12 | No state reproduces a request with another's commit between its transactions. File times stay real. | `verdicts/commit_between_transactions_is_inconclusive.py` |
| POLL-1 | An executor has one request in flight, so a long poll that only another request can end, through the process's memory, is `control_failed`. | `long_polls_that_only_another_request_ends_match` |
| DRAFT-2 | An HTML page that mixes kept values with tokens is `masking` under a draft, as is pretix's shop page. The trial of `setup` cannot repair a request that is not repeatable, and is skipped above 1 GiB. |  |
| WIRE-4, in part | A context-free recording is not found by its route if an earlier release saved it, or if the search of tiered objects takes over 5 s. |  |
| B10, in part | Bytes that are not UTF-8 in the text of an `SQL_ASCII` schema fail the snapshot. |  |
| B9 | A user's disconnect and Envoy's internal redirect are dropped as `aborted`. Envoy's `response_headers_to_add` count as the service's. | `a_field_that_the_route_adds_to_the_response_is_not_copied` |
| B11, in part | Without the type `id`, which drafts write only for sampled identifiers of 13 or more digits, IDs that are taken for cards can collide. Tokens of checksums, and of packed Protocol Buffers fields without descriptors, can be invalid. | `identifiers_that_are_taken_for_cards_stay_distinct` |
| LEAK-16, in part | Without the type `phone`, which drafts write only if the sample has a number in both spellings, landlines outside 15 countries and numbers of 7 digits have another token without their `+`. | `a_landline_number_has_one_token_with_and_without_its_plus` |
| RELAY-11, in part | A placeholder for a secret in a call's query, body or an unknown header gives `masking`. A name such as `key` does not tell a secret from data. | `a_placeholder_for_a_secret_in_the_query_of_a_call_matches` |
| WEB-10, in part | An example shows a token tokenized again if only the snapshot or another request has it. | `an_example_shows_the_token_that_only_the_snapshot_has` |
| ENDURANCE-2, in part | Dropping partitions with over 100,000 rows ends the change log until the next generation. Renames, rewrites, changed functions, views and enums, dropped constraints, new roles and the truncation of one partition reload that server. |  |

## Overload and availability

| ID | What remains, and why | Script or test |
|---|---|---|
| CORE-3, in part | With `tier_after` below `idle_timeout`, only the object store knows whether a session is new, so a live run waits while it is down. | `log/store_outage_stalls_live_run.py` |
| APPS-1, in part | Celery's heartbeat no longer stalls a run. But it, or another periodic write of the worker, can land in a request on one side or with another load average. That made 2 of 368 pretix requests `not_reproduced`, which fails its own gate. |  |
| APPS-2, in part | A repeated session uses each earlier request's first view, not its accepted one. If a service has cached a wrong key from that, each attempt of a later search can restart a pair. `rule_out_stale_session` works on Vendure, but has no test. |  |
| APPS-3, unverified | Vendure finishes 441 requests, at 0.9 to 2.5 verdicts/s on four shared cores. The run with 3,000 requests that did not finish has not been repeated. A first mismatch still delays all later verdicts while its pairs start. |  |
| REPEAT-2, in part | After a failover, each request whose control does not reproduce production at first still repeats all earlier requests of its session, without a budget. |  |
| B8 | Under overload, a backlog is `late` and large exchanges drop singly, which cuts sessions. A healed outage shed 1,757 copies in one of three runs. |  |
| H3, in part | A shard is no longer handed to a leader that trails. That this caused the fleet's `late` captures is unconfirmed, but the one run since then had none. |  |
| H4 | With 300 agents and 16 shards on 8 contended cores, leaders change continually. |  |
| H6, in part | `report` and `ledger` need every shard. Dictionaries no longer need shard 0. | `log/ledger_needs_every_shard.py` |
| H8 | A rebooted replica waits for all other voters, and without VMClock so do two that restart together. The shard then stops while one is down. That is deliberate. | `a_rebooted_replica_needs_only_a_quorum` |
| B13 | Three of 297 gateways resumed after 2.02 to 2.07 s (target 2), and at a load average above 200 a failover took 17 s (target 15). |  |
| FLEET-1 | A slow host delays a whole run. Partitions stay on a slow worker, and reads from a slow log leader time out and are repeated. [Two runs of the fleet](fleet-runs.md#b-300-gateways) finished over 2 minutes late. |  |
| H9, in part | Matching differing calls without a rare word is quadratic, and a service with a spinning thread is never idle. | `differing_calls_without_a_rare_word_are_each_compared_with_few_recordings` |
| H2 | With the two-stage engine, the replay benchmark with 100,000 captures did not finish in 170 s, where 50,000 took 15 to 36 s. The cause is unknown. |  |
| H5 | At the end of two fleet runs, 1 and 27 requests stayed pending about 5 s after the rest. The cause is unknown. |  |

## Counts

| ID | What remains, and why | Script or test |
|---|---|---|
| C1 | The exact count dies with a gateway's host. The cluster's `copied` has the bound, and runs use an estimate. | `the_count_of_a_lost_host_is_exact` |
| C2, in part | The requests of a host that is destroyed after a cut are only estimated, and not at all if it fell silent over an hour before the run. | `a_run_counts_a_host_that_has_been_cut_off_for_hours` |
| C3, in part | The tee has only counters, so a drop's time is an interval that can overlap two runs. | `a_drop_counts_in_only_one_of_two_adjacent_runs` |
| C4 | One run of `benches/node_count` had 10,799 matches of 10,800. The cause is unknown. |  |

## Weak tests

| ID | What remains, and why | Script or test |
|---|---|---|
| T2, in part | CI runs the short accuracy and fault tests, but not the promise check, the soak test or the deployment tests. |  |
| T5, in part | The soak test's memory ratio depends on its last sample. It has not run with its stricter targets. |  |
| T7, in part | With the branch engine, the fleet's checks of `tokens`, `burst`, `loss` and the final ledger have no result, because the nodes stopped before the reports were read. Its scorer counts a read whose write was dropped as a missed regression. |  |
| T11, in part | At 9743391d, 427 of 433 extended scripts gave their listed result. Of the others, two need more than the 420 s that they were given, one is T12, one showed CORE-1, and one DURATION-2, which is fixed. `operations/drain_omits_planned_shard.py` could not set up its trigger under load. The four scripts that name an earlier release did not run. |  |
| T12 | `operations/calibrate_leaves_unmasked_overlays.py` never sees the unmasked value on disk, so it cannot set up its trigger. The cleanup after `SIGHUP` is unverified on the branch engine. |  |
| T8, in part | `replay/reports.rs` allows a factor of two in pace. |  |
| T9 | The cgroup tests are outside CI. The image was never built, and the security profiles were never loaded. |  |

## Without an ID

- A leader that only agents cannot reach keeps leading.
- Without a majority of shard 0, workers on other machines get no new changes, whichever shard they replay.
- `scan` does not decompress the blocks in `log/NAME/files`.
- `run stop --wait` gives up on a partition that has failed three times and has not started again yet.
- `run start --mismatches-of` reads every record of the range, and its first estimates of the remaining time are far too long. Its baseline table lists a refusal's total as "not seen, with less coverage".

**The branch engine**

- The noise profile is kept for each worker process and run, and is not stored.
- No budget limits the memory of spare pairs, and each executor loads a whole copy of Redis.
- With several serving pairs, sessions are not executed in the order of their captures, which matters for memory that they share.
- A route that needs other partitions' newest shared rows advances by one such request for each commit. Each partition decodes all commits of a run that has a migration or a rule.
- A partition's first two requests that update a kept column with a number derived from a masked value are `state`.
- By the code, a race check that is still running 30 s after a run's last verdict may show as a stalled partition.
- The idle check does not see a thread that was created with `CLONE_UNTRACED` until another thread starts or ends.
- A session that began before the run has its differences only for its last 15 s. One that spans a change which a migration with a trigger refuses lacks its earlier writes.
- After a failover, a session's Redis keys are restored only once a request differs, and its choice of an unlikely signature is forgotten.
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
- A worker gets `SIGBUS` if its data disk is full when it first touches a page of a state server's shared memory, which is a sparse file.
- An idle executor whose state falls behind the horizon gets SQL errors until its next reset.
- A private database ignores production's generated keys, has no early view, and reports no reads. Each replacement applies the change log from the generation on.
- A value that a service's start has updated is replaced again if production returns it to its old value.
- A state server applies production's `TRUNCATE` as `DELETE`, so a migration's added `DELETE` triggers fire instead of its `TRUNCATE` triggers.

## Leads

Testers (models) saw these once or read them from the code. No script reproduces one reliably, and later fixes may cover some.

- Two finds on the two-stage engine have no script in this repository, and were not repeated. A state before a recent commit was accepted although production wrote
  nothing (ENDURANCE-1). A service that starts in 10 s got 2 verdicts in 122 s (TRIAL-7).
- A controller that fails during `run stop` may skip the last flush of effects.
- Once each under load, with the two-stage engine: 4 wrong requests matched in `verdicts/shadow_serial_taken_for_unix_time.py`, and one rating of the unchanged candidate was a mismatch in the short accuracy test.
  Neither is diagnosed.
- `background/rare_job_fails_own_version.py` had 1 `not_reproduced` verdict of 150 at fcf60804, because a job's UUID was taken as the request's.
- `tests/accuracy/run.py --services pantry --runs later-unchanged --seconds 4 --rate 25` had 148 correct verdicts of 293 at 404d6d23. After a signup, the control answered 401 to the rest of the session. It is not diagnosed.
- In one short fault test, 2 of 5,861 reads ran on the state after their session's next write, and were inconclusive. The likely cause, in `find_value_sources`, is fixed and has a unit test, but the failure recurred
  neither before nor after that fix.
- One start of a state server failed its self-test with "connection closed", under load, in `changes_are_spelled_and_annotated_as_a_change_streams_are`. That test then passed
  36 times. The cause is unknown. A run would use private databases after such a failure.
- In [simulation](noise-cost.md#error-rates-measured-by-simulation), a choice of three values got a false mismatch in 2 of 15,000 runs, and in 8 of 8,000 beside a real regression in that field.
  In one simulated session, a wrong constant in such a field was a mismatch once and then matched, probably as a learned identifier.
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

Leads about lanes, session replays and the concurrent replay were removed with that engine, without an attempt to reproduce them. So were GROUP-1 and ENDURANCE-3.

**Not tested:** a failover in which the former primary stops answering, the chart, a declared process's own `image`, Kafka's `source_url` with SCRAM or a real broker, the UI's search and `--mismatches-of` with several partitions, and the measurement of each GraphQL operation on Vendure.
Branches never ran on AArch64 or on the oldest supported minor releases (14.18, 15.13, 16.9, 17.5, 18.0), and their directed tests ran only on 15 and 18.
