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
        has_safe_method: false,
        has_succeeded: true,
        values,
    }
}

/// Returns an attempt that read the table, wrote nothing and has production's response.
fn create_attempt(view: View) -> Attempt {
    let reads = Reads { tables: vec![create_table()], unchanged_states: None, statement_count: 3 };
    Attempt {
        view,
        distance: 0,
        changed_values: Vec::new(),
        commits: CommitMatch::default(),
        reads,
    }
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
        View { state: 1, early_view: None, time: at_second(10), key_sources: vec![1] }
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
    assert!(search.is_reproduced() && !search.is_truncated());
}
