use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde_json::json;
use shadowtee_capture::{DropReason, Fingerprint, ShardMap, Split};
use shadowtee_cluster::{ActivePolicy, HEARTBEAT_TIMEOUT, RunRequest, RunState};
use shadowtee_config::{CaptureConfig, Config, DatabaseConfig, ReplayConfig};
use shadowtee_log::TimeRange;
use shadowtee_replication::StateMachine;

use super::*;
use crate::fingerprints::RangeMasking;
use crate::health::needs_snapshot_node;
use crate::reconcile::is_ahead_of_log;
use crate::registry::Registry;

fn at_hour(hour: u64) -> Timestamp {
    Timestamp(0) + Duration::from_hours(hour)
}

/// Applies `command` in its stored form, then replaces the state with its own snapshot.
fn apply(state: &mut State, command: Command) -> Reply {
    let reply = state.apply(0, command.encode());
    let snapshot = std::mem::take(state).snapshot();
    state.restore(snapshot).unwrap();
    reply
}

fn activate_policy(state: &mut State, fingerprint_byte: u8, hour: u64) -> Reply {
    let policy =
        ActivePolicy { text: String::new(), fingerprint: Fingerprint([fingerprint_byte; 16]) };
    let settings = Settings { policy, capture: CaptureConfig::default() };
    let version = apply(
        state,
        Command::ApplySettings { settings, closed_timestamp: at_hour(hour), log_version: 0 },
    )?;
    apply(state, Command::ConfirmPolicy { version, timestamp: at_hour(hour + 1) })
}

fn change_settings(state: &mut State, change: SettingsChange) {
    let (closed_timestamp, log_version, has_lost_fingerprint, policy_time) = Default::default();
    let command = Command::ChangeSettings {
        change,
        closed_timestamp,
        log_version,
        has_lost_fingerprint,
        policy_time,
    };
    apply(state, command).unwrap();
}

fn add_generation(state: &mut State, fingerprint_byte: u8, hour: u64) -> Reply {
    let generation = json!({
        "id": 0,
        "timestamp": at_hour(hour),
        "fingerprint": Fingerprint([fingerprint_byte; 16]),
        "directory": format!("/snapshots/{hour}"),
        "size_bytes": 1,
    });
    apply(state, Command::AddGeneration(serde_json::from_value(generation).unwrap()))
}

fn start_run(
    state: &mut State,
    request_id: u64,
    start_hour: Option<u64>,
    end_hour: Option<u64>,
) -> Reply {
    apply(state, Command::StartRun(Box::new(build_new_run(request_id, start_hour, end_hour))))
}

fn build_new_run(request_id: u64, start_hour: Option<u64>, end_hour: Option<u64>) -> NewRun {
    let spec = json!({
        "candidate": { "name": "v2", "config": { "command": ["checkout"], "port": 80 } },
        "pace": "maximum",
        "replay": ReplayConfig { sandboxes_per_shard: 1, ..ReplayConfig::default() },
        "egress": {},
        "database": DatabaseConfig::default(),
        "compare": {},
    });
    let spec = serde_json::from_value(spec).unwrap();
    let request = RunRequest { spec, start: start_hour.map(at_hour), end: end_hour.map(at_hour) };
    let slot_table = ShardMap { shard_count: 2 }.into();
    let (last_log_run_id, purged_through) = Default::default();
    let masking = Some(RangeMasking::Unknown);
    NewRun {
        request_id,
        request,
        now: at_hour(100),
        slot_table,
        last_log_run_id,
        purged_through,
        masking,
        is_partition_count_automatic: false,
    }
}

fn build_state_with_live_run() -> State {
    let mut state = State::default();
    activate_policy(&mut state, 1, 0).unwrap();
    add_generation(&mut state, 1, 10).unwrap();
    assert_eq!(start_run(&mut state, 7, None, None), Ok(1));
    state
}

fn change_run(state: &mut State, change: RunChange, hour: u64) {
    apply(state, Command::ChangeRun { run: RunId(1), change, now: at_hour(hour) }).unwrap();
}

#[test]
fn live_run_starts_at_the_newest_snapshot_and_a_retry_returns_it() {
    let mut state = build_state_with_live_run();
    assert_eq!(start_run(&mut state, 7, None, None), Ok(1));
    assert_eq!(state.runs.len(), 1);
    assert_eq!(state.runs[&RunId(1)].start, at_hour(10));
    assert_eq!(state.iter_open_partitions().count(), 2);
}

#[test]
fn a_run_knows_when_a_context_free_route_was_withdrawn() {
    let mut state = build_state_with_live_run();
    let set_routes = |state: &mut State, route: &str, hour| {
        let mut settings = state.settings.clone().unwrap().settings;
        settings.capture.context_free_routes = vec![route.into()];
        let command =
            Command::ApplySettings { settings, closed_timestamp: Timestamp(0), log_version: 0 };
        let entry =
            AuditEntry { time: at_hour(hour), actor: "admin".into(), action: "applied".into() };
        apply(state, Command::Audited(entry, command.into())).unwrap();
    };
    let list_removal_times = |state: &State, id| {
        ["/messages", "/token"].map(|target| {
            let call = shadowtee_capture::Request { target: target.into(), ..Default::default() };
            state.runs[&RunId(id)].withdrawn_routes.find_removal_time(&call)
        })
    };
    set_routes(&mut state, "/*", 11);
    set_routes(&mut state, "/token", 12);
    start_run(&mut state, 8, Some(10), Some(20)).unwrap();
    for id in [1, 2] {
        assert_eq!(list_removal_times(&state, id), [Some(at_hour(12)), None]);
    }
    set_routes(&mut state, "/*", 13);
    assert_eq!(list_removal_times(&state, 1), [None, None]);
}

#[test]
fn run_is_refused_without_a_snapshot_that_precedes_it() {
    let mut state = State::default();
    assert!(start_run(&mut state, 1, None, None).unwrap_err().contains("shadowtee apply"));
    activate_policy(&mut state, 1, 0).unwrap();
    assert!(start_run(&mut state, 1, None, None).unwrap_err().contains("snapshot create"));
    assert!(add_generation(&mut state, 2, 10).unwrap_err().contains("fingerprint"));
    add_generation(&mut state, 1, 10).unwrap();
    assert!(start_run(&mut state, 1, Some(9), None).unwrap_err().contains("precedes"));
    assert!(start_run(&mut state, 1, Some(12), Some(11)).unwrap_err().contains("not after"));
}

#[test]
fn no_run_starts_in_a_range_that_retention_has_purged() {
    let mut state = build_state_with_live_run();
    let mut start_after_purge = |request_id, start_hour| {
        let new_run =
            NewRun { purged_through: at_hour(15), ..build_new_run(request_id, start_hour, None) };
        apply(&mut state, Command::StartRun(Box::new(new_run)))
    };
    assert!(start_after_purge(8, Some(12)).unwrap_err().contains("retention has purged"));
    assert_eq!((start_after_purge(8, Some(15)), start_after_purge(9, None)), (Ok(2), Ok(3)));
    assert_eq!(state.runs[&RunId(3)].start, at_hour(15));
}

#[test]
fn no_run_mixes_two_fingerprints() {
    let mut state = build_state_with_live_run();
    assert!(activate_policy(&mut state, 2, 20).unwrap_err().contains("run stop 1"));
    change_run(&mut state, RunChange::Stop, 19);
    activate_policy(&mut state, 2, 20).unwrap();

    assert!(start_run(&mut state, 8, Some(10), Some(22)).unwrap_err().contains("cannot mix"));
    assert!(start_run(&mut state, 8, None, None).unwrap_err().contains("snapshot create"));
    assert_eq!(start_run(&mut state, 8, Some(10), Some(20)), Ok(2));
    assert_eq!(state.runs[&RunId(2)].policy.fingerprint, Fingerprint([1; 16]));
}

#[test]
fn assignment_from_an_outdated_epoch_is_refused() {
    let mut state = build_state_with_live_run();
    let (previous, _) = state.iter_open_partitions().next().unwrap();
    let build_command = |name: &str| {
        let owner = WorkerId { name: name.into(), incarnation: 1 };
        Command::AssignPartition { previous, epoch: Epoch(1), owner }
    };
    apply(&mut state, build_command("a")).unwrap();
    apply(&mut state, build_command("b")).unwrap_err();
    assert_eq!(state.iter_open_partitions().next().unwrap().1.unwrap().name, "a");
}

#[test]
fn run_finishes_with_its_last_partition_and_keeps_its_end() {
    let mut state = build_state_with_live_run();
    change_run(&mut state, RunChange::Stop, 11);
    for slots in SlotRange::ALL.split(2) {
        assert!(state.runs[&RunId(1)].is_running());
        apply(&mut state, Command::FinishPartition { run: RunId(1), slots }).unwrap();
    }
    change_run(&mut state, RunChange::Cancel, 12);
    assert_eq!(state.runs[&RunId(1)].state, RunState::Finished);
    assert_eq!(state.runs[&RunId(1)].end, Some(at_hour(11)));
    change_run(&mut state, RunChange::Delete, 13);
    assert_eq!(start_run(&mut state, 8, None, None), Ok(2));
}

#[test]
fn the_partitions_after_a_split_wait_for_the_one_that_it_ends() {
    let mut state = build_state_with_live_run();
    let list_open_slots = |state: &State| {
        Vec::from_iter(state.iter_open_partitions().map(|(it, _)| it.slots.to_string()))
    };
    let outdated_table = SlotTable::from(ShardMap { shard_count: 2 });
    let mut table = outdated_table.clone();
    table.add_split(Split { after: at_hour(20), ..table.plan_split().unwrap() });
    for slot_table in [table.clone(), outdated_table, table] {
        apply(&mut state, Command::SplitPartitions { run: RunId(1), slot_table }).unwrap();
        assert_eq!(list_open_slots(&state), ["0..2048", "2048..4096"]);
    }
    change_run(&mut state, RunChange::Stop, 30);
    for (slots, end_hour) in SlotRange::ALL.split(2).zip([20, 30]) {
        assert_eq!(state.runs[&RunId(1)].get_partition_end(slots), Some(at_hour(end_hour)));
        apply(&mut state, Command::FinishPartition { run: RunId(1), slots }).unwrap();
    }
    assert_eq!(list_open_slots(&state), ["0..1024", "1024..2048"]);
}

#[test]
fn the_kill_switch_does_not_raise_the_version_of_the_fingerprint() {
    let mut state = State::default();
    for (fingerprint_byte, expected_version) in [(1, 1), (2, 4)] {
        activate_policy(&mut state, fingerprint_byte, 0).unwrap();
        for enabled in [Some(false), Some(true)] {
            change_settings(&mut state, SettingsChange::Adjust { enabled, sample_ratio: None });
            assert_eq!(state.get_fingerprint_activation().unwrap().version, expected_version);
        }
    }
}

#[test]
fn only_enabling_supersedes_an_agents_kill_switch() {
    let mut state = State::default();
    for fingerprint_byte in 1..=3 {
        activate_policy(&mut state, fingerprint_byte, 0).unwrap();
        assert!(state.has_lost_kill_switch(2));
    }
    for enabled in [Some(false), Some(true)] {
        change_settings(&mut state, SettingsChange::Adjust { enabled, sample_ratio: None });
        assert!(!state.has_lost_kill_switch(4));
    }
}

#[test]
fn a_run_loses_the_partitions_of_a_split_that_a_restore_has_undone() {
    let (mut state, run) = (build_state_with_live_run(), RunId(1));
    let expected = state.runs[&run].partitions.clone();
    let restored_table = SlotTable::from(ShardMap { shard_count: 2 });
    let mut table = restored_table.clone();
    table.add_split(Split { after: at_hour(20), ..table.plan_split().unwrap() });
    apply(&mut state, Command::SplitPartitions { run, slot_table: table.clone() }).unwrap();
    apply(&mut state, Command::FinishPartition { run, slots: expected[0].slots }).unwrap();
    let mut repeated_table = restored_table.clone();
    repeated_table.add_split(Split { after: at_hour(30), ..restored_table.plan_split().unwrap() });
    for (table, is_finished, is_expected) in [
        (&table, true, false),
        (&table, false, true),
        (&restored_table, true, true),
        (&repeated_table, true, true),
    ] {
        let log_partitions =
            list_periods(table).into_iter().map(|(slots, period)| (slots, (period, is_finished)));
        assert_eq!(is_ahead_of_log(&state.runs[&run], &log_partitions.collect()), is_expected);
    }
    let periods = list_periods(&restored_table);
    for command in [
        Command::ReplacePartitions { run, periods },
        Command::ResetPartitions { run, slot_table: restored_table },
    ] {
        apply(&mut state, command).unwrap();
        assert_eq!(state.runs[&run].partitions, expected);
        apply(&mut state, Command::SplitPartitions { run, slot_table: table.clone() }).unwrap();
    }
}

fn list_periods(table: &SlotTable) -> Vec<(SlotRange, TimeRange)> {
    table.iter_ownerships().map(|ownership| (ownership.slots, ownership.into())).collect()
}

#[test]
fn the_parts_of_a_divided_partition_are_due_once_it_has_finished() {
    let (mut state, run) = (build_state_with_live_run(), RunId(1));
    let [divided, other] = [0, 1].map(|index| state.runs[&run].partitions[index].slots);
    let mut periods = vec![(divided, TimeRange { through: at_hour(20), ..TimeRange::ALL })];
    periods.extend(
        divided.split(3).map(|it| (it, TimeRange { after: at_hour(20), ..TimeRange::ALL })),
    );
    let list_open_slots =
        |state: &State| Vec::from_iter(state.iter_open_partitions().map(|it| it.0.slots));
    for _ in 0..2 {
        apply(&mut state, Command::UpdatePartitions { run, periods: periods.clone() }).unwrap();
    }
    assert_eq!(list_open_slots(&state), [divided, other]);
    apply(&mut state, Command::FinishPartition { run, slots: divided }).unwrap();
    assert_eq!(
        list_open_slots(&state),
        Vec::from_iter([other].into_iter().chain(divided.split(3)))
    );
}

#[test]
fn an_outdated_slot_table_adds_no_partition_to_a_run_that_started_after_a_split() {
    let mut run = build_state_with_live_run().runs[&RunId(1)].clone();
    let (mut table, mut outdated_tables) = (SlotTable::from(ShardMap { shard_count: 1 }), vec![]);
    for split_hour in [2, 4, 6] {
        outdated_tables.push(table.clone());
        table.add_split(Split { after: at_hour(split_hour), ..table.plan_split().unwrap() });
    }
    run.partitions.clear();
    run.partitions = build_partitions(&run, &table);
    assert_eq!(run.iter_due_partitions().count(), 4);
    for outdated_table in outdated_tables {
        assert_eq!(build_partitions(&run, &outdated_table), run.partitions);
    }
}

#[test]
fn generation_stays_while_a_session_may_be_on_it() {
    let mut state = build_state_with_live_run();
    add_generation(&mut state, 1, 20).unwrap();
    let mut remove_at_cursor = |cursor| {
        let cursors = BTreeMap::from([(RunId(1), cursor)]);
        apply(&mut state, Command::RemoveGeneration { id: GenerationId(1), cursors })
    };
    assert!(remove_at_cursor(at_hour(21)).unwrap_err().contains("run 1 still needs"));
    remove_at_cursor(at_hour(20) + ReplayConfig::default().max_age).unwrap();
    assert_eq!(state.generations.len(), 1);
}

#[test]
fn drop_history_counts_only_the_drops_of_a_range() {
    let mut state = State::default();
    for (hour, count) in [(1, 5), (3, 12), (5, 40)] {
        let mut drops = DropCounts::default();
        drops.add(DropReason::Late, count);
        let command = json!({ "record_drops": { "timestamp": at_hour(hour), "drops": drops } });
        apply(&mut state, serde_json::from_value(command).unwrap()).unwrap();
    }
    let history = &state.drop_history;
    assert_eq!(count_drops(history, 0..9, Duration::ZERO, u64::MAX), 40);
    assert_eq!(count_drops(history, 2..4, Duration::ZERO, u64::MAX), 7);
    assert_eq!(count_drops(history, 2..4, Duration::from_hours(1), u64::MAX), 35);
    // The log has dated every drop after the first 10.
    assert_eq!(count_drops(history, 2..9, Duration::ZERO, 10), 5);
}

fn count_drops(history: &DropHistory, hours: Range<u64>, lag: Duration, max_count: u64) -> u64 {
    let mut limit = DropCounts::default();
    limit.add(DropReason::Late, max_count);
    let range = TimeRange { after: at_hour(hours.start), through: at_hour(hours.end) };
    history.count_between(range, lag, &limit).total()
}

#[test]
fn drop_history_of_format_1_is_restored() {
    let history: DropHistory =
        serde_json::from_value(json!([[at_hour(1), { "late": 5 }]])).unwrap();
    assert_eq!(count_drops(&history, 0..1, Duration::ZERO, u64::MAX), 5);
}

#[test]
fn drops_belong_to_the_range_in_which_they_happened() {
    let mut state = State::default();
    for (hour, earliest_hour, count) in [(3, 2, 5), (6, 5, 105), (8, 3, 951)] {
        let (mut drops, earliest) = (DropCounts::default(), Some(at_hour(earliest_hour)));
        drops.add(DropReason::Late, count);
        apply(&mut state, Command::RecordDrops { timestamp: at_hour(hour), drops, earliest })
            .unwrap();
    }
    assert_eq!(count_drops(&state.drop_history, 1..4, Duration::ZERO, u64::MAX), 5 + 846);
}

#[test]
fn only_an_explicit_change_turns_the_kill_switch_off() {
    let mut state = build_state_with_live_run();
    // Built while copying is enabled, as by an `apply` that races with `apply --disable`.
    let mut settings = state.settings.clone().unwrap().settings;
    settings.capture.sample_ratio = 0.25;
    let adjust = |enabled, sample_ratio| SettingsChange::Adjust { enabled, sample_ratio };
    for (change, expected) in [
        (adjust(Some(false), None), (false, 1.0)),
        (SettingsChange::Replace(Box::new(settings)), (false, 0.25)),
        (adjust(None, Some(0.5)), (false, 0.5)),
        (adjust(Some(true), None), (true, 0.5)),
    ] {
        change_settings(&mut state, change);
        let capture = &state.settings.as_ref().unwrap().settings.capture;
        assert_eq!((capture.enabled, capture.sample_ratio), expected);
    }
}

#[test]
fn restores_a_checkpoint_of_format_1() {
    let mut state = State::default();
    state.restore([b"\x01", &include_bytes!("checkpoint-v1.json")[..]].concat().into()).unwrap();
    assert_eq!(state.generations[0].timestamp, at_hour(10));
    assert_eq!(state.runs[&RunId(1)].spec.candidate.name, "v2");
    // The stored settings include the removed `reorder_window`.
    assert_eq!(state.runs[&RunId(1)].spec.replay.sandboxes_per_shard, 1);
    assert_eq!(state.iter_open_partitions().count(), 2);
    assert_eq!(start_run(&mut state, 7, None, None), Ok(1));
    assert_eq!(start_run(&mut state, 8, Some(10), Some(20)), Ok(2));
}

#[test]
fn newer_format_is_refused() {
    let error = State::default().restore(b"\x07{}"[..].into()).unwrap_err();
    assert!(error.to_string().contains("version Some(7)"));
}

#[test]
fn an_acceptance_and_its_revocation_of_format_2_still_apply() {
    let mut state = build_state_with_live_run();
    let location = json!({ "route": "GET /", "channel": "response", "field": "status" });
    let acceptance = json!({ "location": location, "kind": "changed", "reason": "r", "approver": "", "time": 0 });
    for (change, expected_count) in [
        (json!({ "accept_difference": acceptance }), 1),
        (json!({ "revoke_acceptance": [location, "changed"] }), 0),
    ] {
        change_run(&mut state, serde_json::from_value(change).unwrap(), 11);
        assert_eq!(state.runs[&RunId(1)].acceptances.len(), expected_count);
    }
}

#[test]
fn a_revocation_that_names_an_earlier_acceptance_is_refused() {
    let mut state = build_state_with_live_run();
    let location = json!({ "route": "GET /", "channel": "response", "field": "status" });
    let acceptance = json!({ "location": location, "kind": "changed", "reason": "r", "approver": "", "time": 2 });
    for (change, is_ok, expected_count) in [
        (json!({ "accept_difference": acceptance }), true, 1),
        (json!({ "revoke_acceptance": [location, "changed", null, 1] }), false, 1),
        (json!({ "revoke_acceptance": [location, "changed", null, 2] }), true, 0),
    ] {
        let change = serde_json::from_value(change).unwrap();
        assert_eq!(state.change_run(RunId(1), change, at_hour(11)).is_ok(), is_ok);
        assert_eq!(state.runs[&RunId(1)].acceptances.len(), expected_count);
    }
}

#[test]
fn a_run_gets_the_newest_text_of_its_fingerprint() {
    let mut state = build_state_with_live_run();
    let mut settings = state.settings.clone().unwrap().settings;
    settings.policy.text = "corrected".into();
    change_settings(&mut state, SettingsChange::Replace(Box::new(settings)));
    start_run(&mut state, 8, Some(10), Some(12)).unwrap();
    change_run(&mut state, RunChange::Stop, 19);
    activate_policy(&mut state, 2, 20).unwrap();
    start_run(&mut state, 9, Some(10), Some(12)).unwrap();
    let texts = state.runs.values().map(|run| run.policy.text.as_str());
    assert_eq!(Vec::from_iter(texts), ["", "corrected", "corrected"]);
}

#[test]
fn a_sample_ratio_ends_the_ramp_and_sizes_stay_exact() {
    let mut state = build_state_with_live_run();
    let mut settings = state.settings.clone().unwrap().settings;
    let ramp = json!({ "start": "2100-01-01T00:00:00Z", "duration": "1h", "initial_ratio": 0.5 });
    let capture = json!({ "sample_ramp": ramp, "max_body_bytes": "1100KB" });
    settings.capture = serde_json::from_value(capture).unwrap();
    change_settings(&mut state, SettingsChange::Replace(Box::new(settings)));
    change_settings(&mut state, SettingsChange::Adjust { enabled: None, sample_ratio: Some(0.0) });
    let capture = state.settings.unwrap().settings.capture;
    assert_eq!(capture.get_sample_ratio(std::time::UNIX_EPOCH), 0.0);
    assert_eq!(capture.max_body_bytes.as_u64(), 1_100_000);
}

#[test]
fn the_audit_log_has_only_the_commands_that_changed_a_run() {
    let mut state = build_state_with_live_run();
    for (action, change) in [
        ("stop", RunChange::Stop),
        ("again", RunChange::Stop),
        ("cancel", RunChange::Cancel),
        ("again", RunChange::Cancel),
    ] {
        let entry = AuditEntry { time: at_hour(11), actor: String::new(), action: action.into() };
        let command = Command::ChangeRun { run: RunId(1), change, now: at_hour(11) };
        apply(&mut state, Command::Audited(entry, Box::new(command))).unwrap();
    }
    assert_eq!(Vec::from_iter(state.audit_log.iter().map(|it| &it.action)), ["stop", "cancel"]);
}

#[test]
fn a_new_leader_misses_a_snapshot_node_that_was_not_stopped() {
    for exists in [false, true] {
        let mut state = build_state_with_live_run();
        apply(&mut state, Command::RecordSnapshotNode(exists)).unwrap();
        let is_needed = needs_snapshot_node(
            &state.runs[&RunId(1)],
            &Config::default(),
            state.has_snapshot_node,
        );
        let (mut registry, now) = (Registry::default(), Instant::now());
        registry.prune(now, |_| true);
        let counts = [now, now + HEARTBEAT_TIMEOUT]
            .map(|now| registry.list_snapshot_problems(is_needed, now).len());
        assert_eq!(counts, [0, usize::from(exists)]);
    }
}
