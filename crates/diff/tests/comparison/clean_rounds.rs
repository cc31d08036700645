//! A round without a difference clears only what the control's own executions also show.

use std::cell::Cell;

use crate::support::*;

/// Returns whether `execution` is the concurrent replay's, production's, or has the first processes of
/// the rounds, which have served earlier requests.
fn create_warm_check() -> impl Fn(Execution) -> bool {
    let first_processes = [Cell::new(None), Cell::new(None), Cell::new(None)];
    move |execution| {
        let first = &first_processes[execution.role as usize];
        first.update(|known| known.or(execution.is_alone.then_some(execution.process.0)));
        !execution.is_alone || first.get() == Some(execution.process.0)
    }
}

fn write_amount(amount: u32) -> Behavior {
    respond_ok("{}").with_row("charges", "", &format!("id=1,amount={amount}"))
}

#[test]
fn a_value_that_leaks_from_an_earlier_request_is_no_match() {
    let is_warm = create_warm_check();
    let description = Session::new().describe_service("POST /a", |execution| {
        write_amount(if is_warm(execution) { execution.select(1287, 1250) } else { 1287 })
    });
    assert_eq!(description, "not_reproduced; charges.amount changed (unattributed)");
}

#[test]
fn a_restart_that_erases_the_state_of_both_sides_clears_nothing() {
    let is_warm = create_warm_check();
    let description = Session::new().describe_service("POST /a", |execution| {
        write_amount(if is_warm(execution) { execution.select(500, 5000) } else { 0 })
    });
    assert_eq!(description, "not_reproduced; charges.amount changed (unattributed)");
}

#[test]
fn a_difference_that_one_round_shows_is_neither_a_match_nor_held_against_the_candidate() {
    let round_count = Cell::new(0);
    let description = Session::new().describe_service("POST /a", |execution| {
        round_count.update(|count| count + u32::from(execution.is_alone));
        write_amount(if round_count.get() <= 2 { execution.select(500, 5000) } else { 500 })
    });
    assert_eq!(description, "nondeterministic; charges.amount changed (unattributed)");
}

#[test]
fn omitting_a_call_whose_recording_was_dropped_is_no_match() {
    for line in ["POST /a", "GET /a"] {
        let control = respond_ok("{}").with_call("POST /charges", "amount=5");
        let description =
            Session::new().describe(line, [respond_ok("{}"), control, respond_ok("{}")]);
        assert!(description.starts_with("incomplete_recording"), "{line}: {description}");
    }
}

#[test]
fn the_name_of_a_field_excuses_no_value() {
    for name in ["elapsed", "took_ms"] {
        assert_field(name, ["12", "12", "720"], &format!("mismatch; body.{name} changed"));
    }
}

#[test]
fn a_cache_that_only_undone_rows_have_outdated_matches() {
    let (is_warm, mut session) =
        (create_warm_check(), Session { is_verified: true, ..Session::new() });
    let description = session.describe_service("POST /a", |execution| {
        let is_stale = execution.is_alone && is_warm(execution);
        write_amount(if is_stale { execution.select(500, 0) } else { 500 })
    });
    assert_eq!(description, "match");
}
