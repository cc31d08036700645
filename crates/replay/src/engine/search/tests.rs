use shadowtee_database::{ChangeLogBatch, LoggedChange, LoggedTransaction};

use super::*;
use crate::engine::fixtures::{create_change, create_table};

fn at_second(second: u64) -> Timestamp {
    Timestamp::default() + Duration::from_secs(second)
}

/// Returns a history whose transaction at index `i` makes one of `changes` at second `10 * (i + 1)`.
fn build_history(changes: &[(&str, &str)]) -> ChangeHistory {
    build_history_in_tables(changes, &["items"])
}

/// Like [`build_history`], but each transaction makes its change in each of `table_names`.
fn build_history_in_tables(changes: &[(&str, &str)], table_names: &[&str]) -> ChangeHistory {
    let transactions = (1..).zip(changes).map(|(number, (old_row, new_row))| LoggedTransaction {
        timestamp: at_second(10 * number),
        time_error: Duration::ZERO,
        changes: Vec::from_iter(table_names.iter().map(|&name| LoggedChange {
            row: RowChange {
                table: TableSchema { name: name.into(), ..(*create_table()).clone() }.into(),
                ..create_change(old_row, new_row)
            },
            unchanged_columns: Vec::new(),
        })),
    });
    let mut history = ChangeHistory::new(at_second(0), None);
    let (transactions, complete_through) = (transactions.collect(), at_second(1000));
    history.add_batch(ChangeLogBatch { transactions, complete_through, has_ended: false });
    history
}

fn describe_write<'a>(seconds: Range<u64>, values: &'a [&'a str]) -> SearchRequest<'a> {
    SearchRequest {
        interval: at_second(seconds.start)..at_second(seconds.end),
        clock_error: Duration::ZERO,
        min_state: 0,
        claimed_indexes: Vec::new(),
        has_safe_method: false,
        has_succeeded: true,
        values,
    }
}

/// Returns an attempt that read the table, wrote nothing and has production's response.
fn create_attempt(view: View) -> Attempt {
    let reads = Reads { tables: vec![create_table()], statement_count: 3, ..Reads::default() };
    Attempt { view, reads, ..Attempt::default() }
}

/// Attempts every view that the search proposes. Returns the search and the best view.
fn run_search(
    history: &ChangeHistory,
    request: &SearchRequest,
    execute: impl Fn(&mut Attempt),
) -> (StateSearch, View) {
    let mut search = StateSearch::new(history, request);
    let (mut next_view, mut best_view) = (Some(search.first_view().clone()), View::default());
    while let Some(view) = next_view {
        let mut attempt = create_attempt(view.clone());
        execute(&mut attempt);
        if search.add_attempt(attempt) {
            best_view = view;
        }
        next_view = search.propose_view(history);
    }
    (search, best_view)
}

const INSERTS: [(&str, &str); 3] = [("", "101 5 first"), ("", "102 5 second"), ("", "103 5 third")];

#[test]
fn a_write_starts_just_before_the_commit_that_shares_its_values() {
    let request = describe_write(5..35, &["second"]);
    let (search, view) =
        run_search(&build_history(&INSERTS), &request, |attempt| attempt.commits.indexes.push(1));
    assert_eq!(
        view,
        View { state: 1, time: at_second(10), key_sources: vec![1], ..View::default() }
    );
    assert_eq!(search.attempt_count(), 1);
}

#[test]
fn a_write_starts_before_the_insert_of_a_row_that_its_commit_updates() {
    let changes = [
        ("7 5 old", "7 4 old"),
        ("", "8 0 anonymous"),
        ("", "9 0 anonymous"),
        ("8 0 anonymous", "8 1 anonymous"),
        ("8 1 anonymous", "8 1 ordered"),
        ("7 4 old", "7 4 shipped"),
    ];
    for (value, expected) in [("ordered", vec![1, 3, 4]), ("shipped", vec![5])] {
        let search = StateSearch::new(&build_history(&changes), &describe_write(5..65, &[value]));
        let View { state, key_sources, .. } = search.first_view();
        assert_eq!((*state, key_sources), (expected[0], &expected));
    }
}

#[test]
fn a_concurrent_requests_similar_commit_bounds_the_state_but_supplies_no_keys() {
    let changes = [("", "101 700 green/large"), ("", "102 700 green/large")];
    let request = describe_write(5..25, &["700", "green", "large", "102"]);
    for (table_names, expected) in
        [(&["orders", "lines", "carts"][..], &[1][..]), (&["orders", "lines"], &[0, 1])]
    {
        let search = StateSearch::new(&build_history_in_tables(&changes, table_names), &request);
        let View { state, key_sources, .. } = search.first_view();
        assert_eq!((*state, &key_sources[..]), (0, expected), "{table_names:?}");
    }
}

#[test]
fn an_equal_response_without_a_write_does_not_end_the_search() {
    let history = build_history(&INSERTS);
    let (search, view) = run_search(&history, &describe_write(5..25, &[]), |attempt| {
        attempt.commits.indexes.extend((attempt.view.state == 2).then_some(2));
    });
    assert_eq!(view.state, 2);
    assert!(search.are_writes_verified(&history));
}

#[test]
fn a_write_that_production_lacks_is_not_verified() {
    let history = build_history(&INSERTS);
    let (search, _) = run_search(&history, &describe_write(5..35, &[]), |attempt| {
        attempt.commits.has_unmatched_write = true;
    });
    assert!(!search.is_reproduced() && !search.are_writes_verified(&history));
}

#[test]
fn no_state_of_a_write_lacks_its_sessions_earlier_commit() {
    let request = SearchRequest { min_state: 2, ..describe_write(5..35, &["first"]) };
    let (search, _) = run_search(&build_history(&INSERTS), &request, |attempt| {
        let View { state, early_view, .. } = attempt.view;
        assert!(early_view.map_or(state, |(early_state, _)| early_state) >= 2);
        attempt.distance = 1;
    });
    assert!(search.attempt_count() > 1);
}

#[test]
fn a_cached_read_goes_back_across_several_updates() {
    let history = build_history(&[("1 700 a", "1 800 a"), ("1 800 a", "1 900 a"), INSERTS[0]]);
    let request = SearchRequest { has_safe_method: true, ..describe_write(35..36, &[]) };
    let (search, view) = run_search(&history, &request, |attempt| {
        let stock = ["700", "800", "900", "900"][attempt.view.state];
        attempt.changed_values.extend((stock != "700").then(|| ("700".into(), stock.into())));
        attempt.distance = attempt.changed_values.len();
    });
    assert_eq!((view.state, search.attempt_count()), (0, 3));
}

#[test]
fn a_commit_between_two_statements_needs_a_split_view() {
    let request = SearchRequest { has_safe_method: true, ..describe_write(5..15, &[]) };
    let (search, view) = run_search(&build_history(&INSERTS), &request, |attempt| {
        attempt.distance = usize::from(attempt.view.early_view != Some((0, 2)));
    });
    assert!(search.is_reproduced());
    assert_eq!(view.state, 1);
}

#[test]
fn a_read_finds_the_update_of_its_row_among_equal_updates_of_others() {
    let rows = Vec::from_iter((1..=40).map(|id| [format!("{id} 0 ab"), format!("{id} 0 abd")]));
    let history = build_history(&Vec::from_iter(rows.iter().map(|[old, new]| (&**old, &**new))));
    // The timestamp of the update of row 1 precedes the request, which did not see that update.
    let request = SearchRequest { has_safe_method: true, ..describe_write(405..406, &[]) };
    let (search, view) = run_search(&history, &request, |attempt| {
        let is_updated = attempt.view.state > 0;
        attempt.reads.unchanged_states = Some(if is_updated { 1..=40 } else { 0..=0 });
        attempt.changed_values.extend(is_updated.then(|| ("ab".into(), "abd".into())));
        attempt.distance = attempt.changed_values.len();
    });
    assert_eq!((view.state, search.attempt_count()), (0, 2));
}

/// Returns the best state and the number of attempts for an idempotent request whose commits are all of `rows`.
fn search_idempotent_inserts(rows: &[String], values: &[&str]) -> (State, usize) {
    let history = build_history(&Vec::from_iter(rows.iter().map(|row| ("", &**row))));
    let (search, view) = run_search(&history, &describe_write(5..900, values), |attempt| {
        attempt.commits.indexes.extend(attempt.view.state..rows.len());
    });
    assert!(search.are_writes_verified(&history));
    (view.state, search.attempt_count())
}

#[test]
fn the_first_view_precedes_all_of_many_commits() {
    let ids = Vec::from_iter((700..740).map(|id| id.to_string()));
    let format_row = |(index, id)| format!("{id} 5 {}", if index < 30 { "usual" } else { "rare" });
    let values = Vec::from_iter(ids.iter().map(String::as_str).chain(["usual", "rare"]));
    let rows = Vec::from_iter(ids.iter().enumerate().map(format_row));
    assert_eq!(search_idempotent_inserts(&rows, &values), (0, 1));
}

#[test]
fn a_first_commit_that_shares_few_values_with_its_request_is_not_skipped() {
    let rows = ["701 5 plain", "702 988 green/large"].map(String::from);
    assert_eq!(search_idempotent_inserts(&rows, &["701", "702", "988", "green", "large"]), (0, 2));
}

#[test]
fn commits_of_other_rows_do_not_displace_a_split_view() {
    let rows = Vec::from_iter((100..170).map(|id| format!("{id} 5 open")));
    let history = build_history(&Vec::from_iter(rows.iter().map(|row| ("", &**row))));
    let request = SearchRequest { has_safe_method: true, ..describe_write(5..705, &[]) };
    let (search, _) = run_search(&history, &request, |attempt| {
        attempt.reads.unchanged_states =
            Some(if attempt.view.state > 60 { 61..=70 } else { 0..=60 });
        attempt.distance = usize::from(attempt.view.early_view != Some((0, 2)));
    });
    assert!(search.is_reproduced() && search.attempt_count() < MAX_ATTEMPT_COUNT);
}

#[test]
fn a_write_starts_before_the_commit_that_its_session_has_not_claimed() {
    let history = build_history(&[("", "101 700 equal"), ("", "102 700 equal")]);
    let request = SearchRequest { claimed_indexes: vec![0], ..describe_write(5..25, &["700"]) };
    let View { state, key_sources, .. } = StateSearch::new(&history, &request).first_view;
    assert_eq!((state, key_sources), (1, vec![1]));
}

/// Returns the search of a request whose commits are `first_change` and an insert with its only value. Its control
/// skips the former if the state has it, and fetches the rows of `unchanged_states` there.
fn search_skipped_commit(
    first_change: (&str, &str),
    unchanged_states: RangeInclusive<State>,
) -> (ChangeHistory, StateSearch, View) {
    let history = build_history(&[first_change, ("", "702 5 second")]);
    let (search, view) = run_search(&history, &describe_write(5..25, &["702"]), |attempt| {
        attempt.commits.indexes.extend(attempt.view.state..2);
        attempt.reads.unchanged_states =
            Some(if attempt.view.state == 0 { 0..=0 } else { unchanged_states.clone() });
    });
    (history, search, view)
}

#[test]
fn a_fetched_row_of_a_commit_in_flight_needs_the_state_before_it() {
    let (_, search, view) = search_skipped_commit(("", "1 5 first"), 1..=2);
    assert_eq!((view.state, search.attempt_count()), (0, 2));
}

#[test]
fn an_insert_that_the_control_has_not_fetched_costs_no_attempt() {
    let (history, search, view) = search_skipped_commit(("", "1 5 first"), 0..=2);
    assert_eq!((view.state, search.attempt_count(), search.list_doubts(&history)), (1, 1, vec![]));
}

#[test]
fn a_deleted_row_is_a_doubt_that_needs_the_state_before_it() {
    let (history, mut search, _) = search_skipped_commit(("1 5 first", ""), 0..=2);
    search.pursue_doubts(search.list_doubts(&history));
    assert_eq!(search.propose_view(&history).map(|view| view.state), Some(0));
}

#[test]
fn a_bisection_finds_an_own_commit_after_one_that_the_request_needs() {
    let rows = Vec::from_iter((100..200).map(|id| format!("{id} 5 open")));
    let history = build_history(&Vec::from_iter(rows.iter().map(|row| ("", &**row))));
    let (search, view) = run_search(&history, &describe_write(5..1005, &["199"]), |attempt| {
        attempt.reads.unchanged_states = Some(attempt.view.state..=attempt.view.state);
        match attempt.view.state {
            ..=90 => attempt.distance = shadowtee_diff::OTHER_STATUS_DISTANCE,
            91 => attempt.commits.indexes.extend([91, 99]),
            _ => attempt.commits.indexes.push(99),
        }
    });
    assert!(view.state == 91 && search.are_writes_verified(&history), "{view:?}");
}

#[test]
fn no_view_is_between_the_parts_of_a_transaction() {
    let create_part = |row: String| LoggedTransaction {
        timestamp: at_second(10),
        time_error: Duration::ZERO,
        changes: vec![LoggedChange { row: create_change("", &row), unchanged_columns: Vec::new() }],
    };
    let mut history = ChangeHistory::new(at_second(0), None);
    let transactions =
        (701..704).map(|id| create_part(format!("{id} 5 {}", "x".repeat(1 << 20)))).collect();
    history.add_batch(ChangeLogBatch {
        transactions,
        complete_through: at_second(20),
        has_ended: false,
    });
    let (search, _) = run_search(&history, &describe_write(5..15, &["702"]), |attempt| {
        assert!([0, 3].contains(&attempt.view.state), "{:?}", attempt.view);
        attempt.distance = 1;
    });
    assert_eq!(search.first_view().state, 0);
}

#[test]
fn a_state_that_is_not_found_supports_only_a_difference_that_every_attempt_has() {
    let history = build_history(&INSERTS);
    let request = SearchRequest { has_safe_method: true, ..describe_write(5..35, &[]) };
    let (search, _) = run_search(&history, &request, |attempt| {
        let state = attempt.view.state;
        attempt.distance = 2;
        attempt.unreproduced_fields = [("count".into(), state as u64), ("masked".into(), 0)].into();
        attempt.regressions = ["count", "masked", "price"].map(String::from).into();
        attempt.regressions.extend((state != 3).then(|| "discount".into()));
    });
    let mut fields = Vec::from(["count", "masked", "price", "discount"].map(String::from));
    fields.retain(|field| search.supports_blame(&history, field));
    assert_eq!(fields, ["masked", "price"]);
}

#[test]
fn a_search_that_is_cut_short_settles_no_unreproduced_field() {
    let history = build_history(&INSERTS);
    let mut search = StateSearch::new(&history, &describe_write(5..35, &[]));
    let unreproduced_fields = [("count".into(), 0)].into();
    search.add_attempt(Attempt {
        distance: 1,
        unreproduced_fields,
        ..create_attempt(search.first_view().clone())
    });
    assert_eq!(search.list_unsettled_fields(&history), ["count"]);
}

#[test]
fn a_split_view_joins_the_states_that_reproduce_each_field() {
    let rows =
        Vec::from_iter((100..170).map(|count| [count, count + 1].map(|it| format!("1 {it} open"))));
    let history = build_history(&Vec::from_iter(rows.iter().map(|[old, new]| (&**old, &**new))));
    let request = SearchRequest { has_safe_method: true, ..describe_write(5..705, &[]) };
    let (search, view) = run_search(&history, &request, |attempt| {
        let View { state, early_view, .. } = attempt.view;
        let first_state = early_view.map_or(state, |it| it.0);
        let second_state = early_view.filter(|it| it.1 > 1).map_or(state, |it| it.0);
        for (field, expected, actual) in [("first", 35, first_state), ("second", 41, second_state)]
        {
            if expected != actual {
                attempt.unreproduced_fields.insert(field.into(), actual as u64);
                attempt
                    .changed_values
                    .push(((100 + expected).to_string(), (100 + actual).to_string()));
            }
        }
        attempt.distance = attempt.changed_values.len();
    });
    assert_eq!((view.early_view, view.state, search.attempt_count()), (Some((35, 1)), 41, 3));
}
