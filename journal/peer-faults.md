# Faults that other tools have had, and the tests for them here

The kinds come from the issue trackers of APISIX, nginx, Envoy, Istio, GoReplay, OpenSearch Migrations,
AREX, Keploy, Hoverfly, Diffy, Greenmask and others. Going through them found one missing feature
(oversized drops had no route) and two missing tests (`Host`, and a closed idle connection).

| Kind of fault | Test |
|---|---|
| A slow or dead mirror delays the next request on a connection, with large bodies too | `a_missing_or_stalled_agent_costs_only_copies`; rule P1 of the fault test; the `burst` and `burst_16kb` benchmarks |
| A dead target exhausts the gateway's memory | `a_drop_names_its_session_until_the_queue_is_full`, `concurrent_threads_lose_no_count_and_no_chunk`; the `outage` benchmark |
| Memory climbs until a crash | `make soak` |
| Large bodies are cut | `every_length_around_a_chunk_boundary_survives`, `copies_bodies_of_exactly_the_limit_while_other_copies_are_open`, `saves_an_exchange_with_the_largest_bodies` |
| Requests go missing without a cause | `totals_are_exact_after_a_gateway_is_killed_under_load`; rule P5 of the fault test |
| A failed copy cannot be identified; idle connections are reset | `every_capture_has_one_outcome_and_both_ledgers_balance_after_every_step`, `a_connection_is_reused_only_while_it_is_open_and_fresh` |
| Large bodies are skipped, which biases coverage unseen | `an_oversized_exchange_is_counted_under_its_route` |
| The copy has another `Host` | `sets_the_framing_and_the_baggage_and_rejects_injection`, `messages_pass_unchanged_on_reused_connections` |
| A copy has no marker, or a client forges it | `connection_fields_and_a_clients_context_are_removed` |
| Mixed versions or limits crash a node | `the_agent_skips_a_tee_of_another_layout_version`, `a_node_refuses_to_start_with_another_shard_count`, `refuses_bodies_past_the_limits` |
| Order is lost across connections, gateways or skewed clocks | `sessions_keep_their_order_across_skewed_hosts_leader_changes_and_reboots`, `a_paced_replay_divides_the_recorded_intervals_by_the_speed` |
| Follow-up requests outrun the mapping of generated IDs | `sessions_that_begin_with_a_login_match_with_generated_cookies_identifiers_and_tokens`, `a_uuid_is_rewritten_wherever_it_reappears` |
| One bad record halts the replay | `a_request_that_breaks_the_sandbox_every_time_is_dropped_and_the_run_continues` |
| An abort is settled twice or never | `an_abort_by_either_side_reaches_the_other`, `a_repeated_commit_counts_once_even_after_fencing` |
| Metrics disagree with what was sent | `ui_and_metrics_show_the_run` |
| A quiet gateway holds everything back | `a_silent_host_is_written_off_as_an_upper_bound_and_corrected_by_a_late_report` |
| Work after the response escapes or is not recorded | `a_write_after_the_response_belongs_to_its_request_within_the_call_window`, `joins_the_calls_before_and_within_the_call_window`, `a_daemon_dies_with_the_command_that_started_it` |
| A call loses its context | `repeated_and_omitted_calls_are_mismatches_with_and_without_context` |
| A new dependency needs a real call | `a_stub_answers_its_route_and_other_calls_get_a_clear_error` |
| More connections than were recorded, or statements prepared before recording | The database is a real server, so nothing is recorded. The three language tests use pools. |
| A call takes another's answer | `concurrent_calls_get_their_own_answers_in_any_order` |
| Polling gets only the first answer | `repeats_match_in_order_despite_random_values` |
| Random values make everything differ, and examples fill the memory | `random_tokens_match_and_are_rewritten`, `evidence_is_built_only_for_the_first_examples_of_a_group`; the demo's fixed candidate |
| Order in arrays cannot be ignored | `an_unordered_array_of_many_numbers_is_paired_by_value`, `rules_decide_the_verdict_and_what_is_listed` |
| Ignored fields still show | `rules_decide_the_verdict_and_what_is_listed`, `only_the_rules_that_applied_count_as_used` |
| Secrets end up in recordings | `planted_values_are_in_nothing_that_the_cluster_wrote` |
| The key is ignored | `every_kind_of_token_depends_on_the_key`, `captures_under_another_key_or_an_old_policy_are_refused_and_their_nodes_named` |
| Masked emails collide | `ten_million_emails_stay_distinct`, `columns_get_the_same_tokens_as_traffic` |
| Masking is slow | `repeated_detector_prefixes_take_linear_time`; the masking benchmark |

## Oversized drops by route

The tee has no policy, so it cannot name a route. It now frees the body's chunks and publishes only the request line and the
authority, and the agent counts the drop as it does a masking failure. Publishing the whole copy would have held 8 MiB of the
ring for each one. The first version assumed that the head is written before the body. The Envoy module writes it later, so an
oversized upload panicked there and was counted as `tee_panic`; that case now has a test.
