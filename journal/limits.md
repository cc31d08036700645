# What happens one past each limit

## Problem

A bound must never change an answer. Beyond a limit, the product may wait, give that one request an inconclusive verdict with its true
reason, or stop a search whose result is verified. Nobody had checked that for the named limits of `replay`, `diff`, `state` and `snapshot`.

## Method

A script listed each numeric constant of those crates with its uses. The tables have every one that is named `MAX_*` or `*TIMEOUT`, and some other capacities.
Polling intervals, margins, sample sizes and minimum lengths are left out, since nothing can exceed them.

**Evidence** is a script of `tests/cases` that exceeds the limit on the real programs, "unit test" if one names the constant, or "read". "Read" means only that a model
read the constant's comment and the statements that use it, and not always their callers. Most rows have no more than that.

## Bugs that this found

| Limit | One past it | Now |
|---|---|---|
| `MAX_SHARED_CALL_BYTES` | Further writes to a stub were discarded, and a wrong one matched | [BOUND-1](bugs/bound-1-stub-writes-discarded.md) |
| `max_lag / 2` of `DifferenceFeed`, and both `WRITER_TIMEOUT`s | The request was compared without earlier requests' rows or keys | [BOUND-2](bugs/bound-2-timed-out-wait-gives-verdict.md), [HISTORY-18](bugs/history-18-slow-start-hides-invalidation.md) |
| `CONFIRMATION_PAIR_COUNT` and the repetition pairs | No limit in bytes | [BOUND-3](bugs/bound-3-spare-pair-memory.md) |
| `MAX_SAMPLE_BYTES` | It did not count the Redis values that a sample keeps | [LOAD-4](bugs/load-4-redis-queue-memory.md) |
| `MAX_KEY_BYTES`, `MAX_REPLACED_BYTES` | They were per key, or beside 32 versions of any size | The same |

I expected false mismatches beyond the limits of pairing and of identifiers. `load/one_past_limits.py` had none.

## Limits that can still change an answer or stall

Those with an ID are in the [open bugs](open-bugs.md). The others were read, and no script shows a wrong verdict.

| Module | Limit | One past it | Evidence |
|---|---|---|---|
| `follower` | `MAX_HISTORY_BYTES`, `STALL_TIMEOUT` | Nothing is read until a hold advances. If one request's window needs more, it waits for `max_lag`, and then runs on earlier rows (LIMIT-11) | Read |
| `follower/stream/migrate` | `MAX_REMOVED_ROW_COUNT`, `MAX_REMOVAL_LAG` | The change log ends, and a generation follows | Read |
| `follower/migration` | `MAX_IGNORED_COUNT` | The follower diverges and reloads | Read |
| `engine/own_identifiers` | `MAX_ROW_COUNT`, `MAX_MAPPING_COUNT`, `MAX_MAPPING_LENGTH` | The session reads production's values in place of its own (ADOPT-6) | `load/one_past_limits.py` for the write; unit test |
| `engine/own_identifiers/own_values` | `MAX_BYTE_COUNT`, `VERSION_COUNT` | The same | Read |
| `engine/shared_rows` | `MAX_RELATED_ROW_COUNT`, `MAX_TERM_ROW_COUNT`, `MAX_VALUE_ROW_COUNT`, `MAX_VALUE_TERM_COUNT`, `MAX_RECENT_ROW_COUNT` | A first execution lacks those shared rows. A difference loads all of them, but a match is only sampled (CLOCKED-9) | Read |
| `engine/words` | `MAX_TEXT_BYTES`, `MAX_CALL_COUNT` | Later words select no shared rows, as above | Read |
| `engine/timer_steps` | `EXACT_STEP_COUNT`, `MAX_ORDERED_STEP_COUNT` | The clock jumps, and close timers can fire together (PROTOCOL-14) | `load/one_past_limits.py`, for one chain of timers |
| `engine/timeline` | `MAX_EXACT_SHORT_STEP_COUNT`, `MAX_STRETCHED_STEP` | A sleep below 1 ms lasts up to 10 ms | Read |
| `engine/keys` | `MAX_SESSION_KEY_COUNT` | The session reads its oldest keys as it reads other sessions', so another's later write of a collection hides its own | Read |
| `instance/store/redis/state_effects` | `MAX_LATE_WRITE_COUNT` | Further late writes of a key are visible with the last timed one | Read |
| `engine/differences` | `MAX_LATE_PART_COUNT` | The late transactions take effect together | One run with 20 matched, and found a wrong last one |
| `engine/request/shared_keys` | `OVERLAP_TIMEOUT`, `MAX_FILL_DELAY` | An overlapping write that is not published by then does not excuse a stale cache, which is then a mismatch | Read |
| `engine/request/unknown_rows` | `MAX_KEY_COUNT`, `MAX_RESPONSE_DELAY`, `OVERLAP_TIMEOUT`, `MAX_FAILED_WAIT_COUNT` | Further rows get no substitute, so a value that no request has written there does not excuse a mismatch | Read |
| `instance/recorder` | `MAX_SHARED_CALL_BYTES` | Further reads from a stub or a context-free recording are not compared | Read |
| `instance/recorder` | `MAX_UNOWNED_COUNT` | Further writes without a request fail the gate, but further such calls are discarded | Read |
| `profile` | `MAX_FIELD_COUNT`, `MAX_FORMAT_COUNT` | Nothing is learned about further fields, or the oldest format is forgotten | Read. An attempt to exceed it stalled first ([BOUND-5](bugs/bound-5-many-random-fields.md)) |
| `profile/reuse` | `SLOT_COUNT` | A reuse of an older random value is not noticed | Read |
| `identifier/session` | `MAX_MAPPING_COUNT`, `MAX_MAPPING_BYTES`, `MAX_IDENTIFIER_BYTES`, `MAX_NEW_SERIAL_COUNT`, `MAX_NAMESPACE_COUNT` | Both sides get production's identifier in place of their own | `load/one_past_limits.py` for the write. In one run, reads of 4 of 1,100 identifiers matched |
| `identifier/keys` | `GENERATION_LENGTH` | An older generated key is not recognized | Read |
| `identifier/relations` | `MAX_CONTAINER_COUNT`, `MAX_CONTAINER_LENGTH` | A random value inside a further one is not related to it | Read |
| `identifier/rewrite` | `MAX_SEPARATED_COUNT` | Further identifiers of several terms are not rewritten | Read |
| `channel/content/opaque` | `MAX_STRING_COUNT` | Further strings are compared as bytes, so a random one differs | Read |
| `channel/content/pickle` | `MAX_HEX_BYTES`, `MAX_REFERENCED_BYTES` | The value is compared as opaque bytes | Read |
| `map_entries` | `MAX_MAP_COUNT` | Further maps of a message are compared in order | Read |
| `escape` | `MAX_ENTITY_LENGTH`, `MAX_CHARACTER_COUNT` | Further escapes are not respelled | Read |
| `channel/rows/similarity` | `MAX_DESCENDANT_DEPTH` | Rows that differ only in deeper descendants are paired in order | Read |
| `false_fields` | `MAX_PATH_COUNT` | Further `false` fields of one effect are not checked for a cleared boolean | Read |
| `engine/races/sample` | `MAX_ROW_COUNT`, `MAX_WORD_COUNT`, `MAX_TEXT_BYTES` | Further rows and words relate no two requests, so their race is checked only by chance | Read |
| `engine/races/planner` | `MAX_SAMPLE_COUNT`, `MAX_SAMPLE_BYTES`, `MAX_SIMULTANEOUS_TRIAL_COUNT` | Older requests are no partners | Unit test |
| `engine/races` | `MAX_PENDING_COUNT` | No further check of two different routes starts | Read |
| `engine/races/counts` | `MAX_CLASS_COUNT` | Further pairs of routes are not checked | Read |
| `engine/races/check` | `MAX_OVERLAPS_PER_ANOMALY`, `MAX_CONTROL_OFFSET_COUNT` | A rare anomaly is not confirmed, or the control is not searched further for it | Read |
| `engine/races/schedule` | `MAX_STEP_COUNT` | Later steps of a request are not overlapped | Read |
| `engine/races/trial` | `MAX_HELD_STATEMENT_COUNT`, `STALL_TIMEOUT` | Further statements run freely, or the trial counts as deadlocked | Read |
| `reexecution/path_values` | `MAX_SEARCH_ROUND_COUNT`, `MAX_CONFIRMATION_ROUND_COUNT` | The values of a rarer path are not compared | Read |
| `engine/request/delayed_writes` | `MAX_EXECUTION_COUNT` | A rarer delay is not confirmed | Read |

## Limits that cost one request its verdict, or that fail visibly

| Module | Limit | One past it | Evidence |
|---|---|---|---|
| `engine/patch` | `MAX_PATCH_BYTES`, `MAX_UPDATE_KIND_COUNT` | The session is `state`; further kinds of update are not remembered | Unit test |
| `engine/request/write_details` | `MAX_TRUNCATED_BYTES` | The session is `state` | Read |
| `private/large_objects` | `MAX_OBJECT_BYTES` | The same | Read |
| `engine/differences/attachment` | `MAX_ATTACHMENT_BYTES` | The session is `state` after a restoration | `load/large_difference_stops_run.py` |
| `engine/shared_rows` | `MAX_TABLE_ROW_COUNT` | The shared rows count as incomplete | Unit test |
| `engine/keys/replaced_versions` | `MAX_CLASS_BYTES` | A read of a released version in which the sides differed is `state`. Otherwise both get another session's version | `load/redis_queue_exhausts_worker_memory.py`; unit test |
| `engine/request/session_rows` | `MIN_WRITER_TIMEOUT` | `state` | `replay/stalled_partition_hides_wrong_new_column.py`, for another partition |
| `engine/production` | `RETENTION`, `MAX_EXTENDED_STATE_COUNT`, `MAX_LEARNED_STATE_COUNT`, `MAX_EXTENDED_BYTES` | A slower write is `state` (LOAD-2) | `load/slow_request_regression_matches.py`, for the first |
| `engine/search` | `MAX_ATTEMPT_COUNT`, `MAX_RANKED_COUNT`, `MAX_TRACED_ROW_COUNT`, `MAX_VISIBILITY_DELAY` | The search stops. Without a state on which the control reproduces production, the request is inconclusive | `load/one_past_limits.py`; unit test |
| `engine/search/splits` | `MAX_EARLY_STATEMENT_COUNT`, `MAX_PAIR_COUNT` | The same | Read |
| `engine/search/doubts` | `MAX_SHARING_COUNT` | The value does not identify the request's commit (LOAD-7) | Read |
| `engine/commits` | `MAX_COUNTERPART_COUNT` | The write has no counterpart, so the request is not reproduced | `load/one_past_limits.py` |
| `engine/commits/contradictions` | `MAX_PLAIN_DIGIT_COUNT`, `MAX_REPRODUCED_VALUE_COUNT`, `MAX_SEARCHED_ROW_COUNT` | The value or row is no evidence against a state (TIMELINE-6) | Read |
| `history` (`state`) | `MAX_CANDIDATE_COUNT`, `MIN_PART_BYTES` | Further transactions are not ranked, as in a search that stops; LOAD-1 | Read |
| `history/terms` | `MAX_WORD_COUNT` | Further words rank no transaction | Read |
| `engine/restoration/resolver` | `MAX_CANDIDATE_COUNT` | Further rows are no candidates for a reference | Read |
| `engine/lookahead` | `MAX_LOOKAHEAD_COUNT` | A later overlapping write runs in the log's order | Read |
| `engine/session` | `MAX_SIGNATURE_COUNT` | A repetition uses the likeliest signature | Read |
| `engine/fallback` | `MAX_STALE_COUNT` | The request is not repeated on branches again | Read |
| `engine/request/failures` | `MAX_REPETITION_COUNT` | The execution with the timeout goes on to further rounds | Read |
| `decision` | `MAX_ROUND_COUNT`, `MAX_CONFIRMATION_ROUND_COUNT`, `MAX_INCONSISTENT_ROUND_COUNT`, `MAX_CHANCE_ROUND_COUNT` | Inconclusive | Read |
| `clearing` | `MAX_RARE_ROUND_COUNT` | The path is not cleared as rare | Read |
| `differences` | `MAX_DIFFERENCE_COUNT` | One more difference stands for the rest | `load/one_past_limits.py` |
| `instance/recorder` | `MAX_EXTRA_EFFECT_COUNT`, `MAX_EXTRA_CALL_BYTES` | Further effects are discarded, and the side already differs from production | Unit test |
| `instance/recorder` | `MAX_WRITE_BYTES` | `unverified_rows`, or a mismatch if only the candidate exceeds it | Read |
| `instance/email` | `MAX_LINE_COUNT` | The message is not parsed | Read |
| `http_client/http2` | `MAX_BODY_BYTES`, `MAX_HEAD_BYTES` | The side has failed | Read. Over HTTP/1.1, a candidate's 70 MB were a mismatch in one run |
| `http_client/conversation` | `TURN_TIMEOUT`, `MAX_CONTROL_WAIT` | The side has stalled in that turn | Read |
| `history` (`replay`) | `MAX_LATENCY` | Earlier calls of the request have no recording | Read |
| `rotation` | `MAX_ROTATION_COUNT` | The session has a gap (B4) | Read |
| `recordings` | `MAX_DECODED_BYTES`, `MAX_LOOKUP_COUNT` | The calls are read from the log again; a further one is not a candidate | Read |
| `run_log` | `CONTEXT_FREE_SEARCH_TIMEOUT`, `MAX_ROUTE_CALL_COUNT` | An older context-free call has no recording | Read |
| `values` | `MAX_TEXT_BYTES`, `MAX_VALUE_COUNT` | Further values relate no call to a request | Read |
| `policy_history` | `MAX_EARLIER_POLICY_COUNT` | An older policy is not loaded | Read |
| `engine/races/start` | `MAX_STATE_AGE` | The check does not start from the older request's state | Read |
| `instance` | `STORE_TIMEOUT` | The partition restarts | Read |
| `server` | `CONNECT_TIMEOUT` | The state server is replaced | Read |
| `shared` | `MAX_SLOT_COUNT` | An error, which `RESERVABLE_BRANCH_COUNT` prevents | Read |
| `partition/supervisor` | `MAX_ATTEMPT_COUNT` | The partition reports its failure, and the controller retries | Read |
| `test_file/format` | `MAX_FILE_BYTES` | An error | Read |
| `test_file/export` | `MAX_WRITER_DEPTH` | The file lacks those writers | Read |
| `test_file/writers` | `MAX_WRITER_COUNT` | The same | Read |
| `build` | `MAX_ATTEMPT_COUNT` | The snapshot fails | Read |
| `build/dump_relay` | `MAX_STARTUP_BYTES`, `MAX_HANDSHAKE_COUNT` | That connection is refused, or waits | Read |
| `masking/value` | `MAX_TOKEN_ATTEMPT_COUNT` | An error | Read |
| `follower/session` | `SILENCE_TIMEOUT` | The connection counts as broken | Read |
| `follower/slot` | `RELEASE_TIMEOUT` | An error | Read |
| `follower/stream` | `STALL_TIMEOUT` | `status` reports it, and a permanent cause ends the change log | Read |
| `follower/stream/schema` | `MAX_SCHEMA_CHECK_INTERVAL`, `MAX_MIGRATION_COUNT` | The schema is checked; that cut fails | Read |
| `follower/table_versions` | `VISIBILITY_TIMEOUT` | An error | Read |
| `generator/server` | `MAX_FAILED_LOAD_COUNT` | The next load waits for a generation | Read |
| `source` | `CONNECT_TIMEOUT` | An error | Read |
| `source/lock_monitor` | `RETRY_TIMEOUT` | An error | Read |
| `source/standby` | `REPLAY_TIMEOUT`, `PRIMARY_TIMEOUT` | An error; the primary counts as failed over | Read |
| `kafka`, `redis` | `TIMEOUT`, `MAX_NOTE_COUNT` | An error; further notes are merged | Read |

## Limits that cost only time, memory or detail

| Module | Limit | One past it | Evidence |
|---|---|---|---|
| `pairing` | `MAX_SMALL_COMBINATION_COUNT`, `MAX_COMBINATION_COUNT` | Elements are paired by features, and the rest in order | `load/one_past_limits.py` |
| `channel/random_targets` | `MAX_SURPLUS_COUNT` | Further surplus writes stay unpaired | Read |
| `channel/writes` | `MAX_STREAM_SKEW_MS` | The values are compared as they are | Read |
| `walk` | `MAX_TRANSLATION_COUNT`, `MAX_TRANSLATED_ELEMENT_COUNT`, `MAX_SELECTOR_COUNT` | No cache; pairing without translation; a shorter name | `load/one_past_limits.py`, for the first |
| `pair` | `MAX_LITERAL_COUNT`, `MAX_WORD_COUNT` | No cache; the key is not respelled | Read |
| `profile/choices` | `MAX_DIFFERENCE_COUNT`, `MAX_INTERVAL_EXPONENT` | The counts are halved; tests get no rarer | Read |
| `profile/duration` | `MAX_RELATIVE_ERROR`, `MAX_ROUNDING_SHARE` | The value is no duration | Read |
| `profile/edges` | `MAX_REQUESTED_DRAW_COUNT` | No further draw is requested | Read |
| `profile/format` | `MAX_CHOICE_COUNT`, `MAX_WORD_COUNT` | The field has a format instead of a set of values | Read |
| `profile/invariants` | `MAX_EQUAL_ROUND_COUNT`, `MAX_CHOICE_TEST_COUNT`, `MAX_INPUT_ROUND_COUNT`, `MAX_QUANTITY`, `MAX_SEARCHED_LENGTH` | Thresholds of statistical tests, whose [error rates](noise-cost.md) were simulated | Read |
| `timestamp` | `MAX_UNIX_TIME_DISTANCE` | The number is no time, and is compared exactly | Read |
| `evidence` | `MAX_BODY_BYTES`, `MAX_LINE_BYTES`, `MAX_ITEM_COUNT` | A report shows less | Read |
| `deviation` | `MAX_SHOWN_BYTES`, `MAX_PREFIX_BYTES` | The same | Read |
| `scope` | `MAX_FIELD_COUNT`, `MAX_FIELD_BYTES` | The same | Read |
| `cause`, `comparator`, `write` | `MAX_CAUSE_COUNT`, `MAX_EXAMPLE_GROUP_COUNT`, `MAX_TARGET_BYTES` | The same | Read |
| `instance/service_log` | `MAX_FILE_BYTES` | The file rotates | Read |
| `instance/recorder` | `MAX_DESTINATION_COUNT`, `MAX_JOB_ENDPOINT_COUNT`, `MIN_BODY_TIMEOUT`, `MAX_RESET_REPORT_DELAY` | Further ones are not remembered; a reset is no timeout | Read |
| `credentials/hmac`, `credentials/jwt`, `credentials/secrets` | `MAX_ACCEPTANCE_COUNT`, `MAX_CACHE_BYTES`, `MAX_CACHED_HASH_COUNT`, `MAX_HASH_LENGTH` | A cache is emptied; the text is no hash | Read |
| `engine/request/references` | `MAX_MIGRATED_VALUE_COUNT` | A cache is emptied | Read |
| `engine/request/late_rows`, `engine/request/own_values` | `MAX_FIELD_COUNT`, `MAX_DRAW_COUNT` | Further fields are checked for each request | Read |
| `engine/request/session_dependence`, `engine/timer_steps` | `MAX_KIND_COUNT` | Further kinds are always checked | Read |
| `engine/request/repetition` | `MAX_KNOWN_MISMATCH_COUNT`, `MAX_REPETITION_COUNT`, `MAX_SHORT_SESSION_LENGTH` | More repetitions, or restarts | `load/long_session_stalls_partition.py`, for the last |
| `engine/jobs`, `engine/pollers`, `engine/costs` | `MAX_SHAPE_COUNT`, `MAX_STATEMENT_COUNT`, `MAX_BACKGROUND_HASH_COUNT` | Further work is taken for a request's | Read |
| `engine/keys` | `MIN_VERSION_COUNT`, `MAX_KEY_COUNT` | Executions keep the versions that they have seen; a generation is cut | `load/hot_redis_key_hides_regression.py`; read |
| `engine/keys/differences` | `MAX_LOGGED_KEY_BYTES` | Only a repetition of the session restores the key | Read |
| `engine/notices` | `MAX_NOTICE_BYTES` | Other partitions wait for the verdict | Unit test |
| `engine/difference_feed` | `MAX_LEAD_TIME` | The partition waits | Read |
| `engine/open_windows`, `engine/pool` | `MAX_WINDOW_LIMIT`, `MAX_BLOCKED_TIME` | An exact window closes the open ones | Read |
| `engine/turns` | `MAX_WAIT` | A later request overtakes, which matters only for memory that sessions share | Unit test |
| `engine/pool/sessions`, `engine/spares`, `instance/images` | `MAX_SESSION_COUNT`, `IDLE_TIMEOUT` | A pair restarts or stops, or an image is loaded again | Read |
| `engine/production` | `MAX_PROBE_AGE` | The server is probed | Read |
| `engine/servers` | `RESERVABLE_BRANCH_COUNT` | A further state server starts | `load/many_partitions_exhaust_branches.py` |
| `instance` | `IDLE_TIMEOUT` | The sandbox is treated as one with a spinning thread (H9) | Read |
| `history` (`replay`) | `MAX_HISTORY_BYTES` | Payloads are read again when they are needed | Read |
| `intake` | `CALL_RETENTION` | The calls are read from the log | Read |
| `http_client` | `MAX_IDLE_TIME` | A new connection | Unit test |
| `partition` | `MAX_COMMIT_BYTES`, `REORDER_WINDOW`, `MAX_STARTED_COUNT` | Further requests wait | `load/large_candidate_responses_exhaust_memory.py`; read |
| `partition/inherited_races` | `REPLACEMENT_TIMEOUT` | The inherited check runs by itself | Read |
| `partition/purge_margin`, `partition/reader` | `MAX_MARGIN`, `MAX_CAUGHT_UP_LAG` | The margin stops growing; new sessions wait for a generation | Read |
| `scheduler`, `scheduler/order` | `MAX_TRAILING_TIME`, `MAX_WAIT` | The session can be shed first; the wait has another step | Read |
| `routes` | `MAX_ROUTE_COUNT`, `MAX_OPERATION_COUNT`, `MAX_FREE_COUNT`, `MAX_EXPONENT` | Routes share their measurements; checks get rarer, and then no rarer | Read |
| `startup` | `MAX_STARTUP_ROW_COUNT` | The service gets private databases | Read |
| `shared/applier` | `MAX_BATCH_LENGTH`, `MAX_SKIP_LENGTH`, `MAX_BATCH_ROW_COUNT` | A further batch | `load/one_past_limits.py`, for the first |
| `private/position`, `build/rows` | `MAX_STEP_LENGTH`, `MAX_PAGE_COUNT` | A further batch | Read |
| `shared/omitted_rows` | `MAX_GROUP_COUNT` | All rows are loaded | Read |
| `shared/process` | `EXIT_TIMEOUT` | A less precise error | Read |
| `follower/watermark` | `MAX_PENDING_COUNT` | The change log's progress is coarser | Read |
| `follower/preconditions` | `MAX_LISTED_TABLE_COUNT` | A message lists fewer tables | Read |
| `build/sequences`, `build/servers` | `MAX_HEADROOM`, `MAX_SLOT_NAME_BYTES` | The range is capped; the name ends in a hash | Read |
