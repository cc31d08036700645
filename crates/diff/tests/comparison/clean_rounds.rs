//! A round without a difference clears only what the control's own executions also show.

use std::cell::Cell;

use crate::support::*;

/// Returns whether `execution` belongs to no round, or has the first processes of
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
fn a_difference_that_one_round_shows_is_no_match() {
    let round_count = Cell::new(0);
    let description = Session::new().describe_service("POST /a", |execution| {
        round_count.update(|count| count + u32::from(execution.is_alone));
        write_amount(if round_count.get() <= 2 { execution.select(500, 5000) } else { 500 })
    });
    assert_eq!(description, "not_reproduced; charges.amount changed (unattributed)");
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
fn a_cache_that_only_a_repetition_has_outdated_matches() {
    let (is_warm, execution_count) = (create_warm_check(), Cell::new(0));
    let description = Session::new().describe_service("POST /a", |execution| {
        execution_count.update(|count| count + u32::from(execution.is_alone));
        let is_stale = execution.is_alone && is_warm(execution) && execution_count.get() > 2;
        let amount = if is_stale { execution.select(500, 0) } else { 500 };
        respond_ok(&format!(r#"{{"id":"{}","amount":{amount}}}"#, execution.random.draw_uuid()))
    });
    assert!(execution_count.get() > 2);
    assert_eq!(description, "match");
}

/// Compares a request whose response has a number from a sequence. `production_number` is production's, and
/// the candidate adds `offset`. The first round draws 101, and each further set of inputs the next.
fn describe_pickup_number(production_number: u64, offset: u64) -> String {
    Session::new().describe_service("POST /a", |execution| {
        let number = match execution.role {
            Role::Production => production_number,
            _ => execution.serial % 100 + 100 + execution.select(0, offset),
        };
        respond_ok(&format!("{{\"pickup\":{number}}}"))
    })
}

#[test]
fn a_wrong_value_from_a_sequence_is_no_match_where_it_happens_to_be_productions() {
    for production_number in 100..108 {
        let descriptions = [0, 1].map(|offset| describe_pickup_number(production_number, offset));
        let expected = ["match", "mismatch; body.pickup changed"];
        assert_eq!(descriptions, expected, "{production_number}");
    }
}

#[test]
fn a_candidate_that_always_has_productions_value_needs_further_rounds_only_once() {
    let mut session = Session::new();
    let round_counts = [(); 2].map(|()| {
        let sides = ["7", "8", "7"].map(|value| respond_ok(&format!("{{\"fee\":{value}}}")));
        assert_eq!(session.describe("POST /a", sides), "match");
        std::mem::take(&mut session.counters.round_count)
    });
    assert_eq!(round_counts, [2, 1]);
}

const ACCEPTED_VERSION: &str =
    r#"rule = [{ action = "accept", field = "body.version", reason = "New" }]"#;

/// The candidate always has another `version`, and a wrong amount only in the round with `wrong_round_index`.
fn describe_intermittent_amount(session: &mut Session, wrong_round_index: Option<u32>) -> String {
    let execution_count = Cell::new(0);
    session.describe_service("POST /a", |execution| {
        let round_index = execution_count.get() / 2;
        execution_count.update(|count| count + u32::from(execution.is_alone));
        let is_wrong = execution.is_alone && Some(round_index) == wrong_round_index;
        let amount = if is_wrong { execution.select(500, 5000) } else { 500 };
        let body = format!(r#"{{"version":{}}}"#, execution.select(1, 2));
        respond_ok(&body).with_row("charges", "", &format!("id=1,amount={amount}"))
    })
}

#[test]
fn an_accepted_difference_does_not_clear_an_intermittent_one() {
    let expected = "not_reproduced; body.version changed (unattributed); charges.amount changed (unattributed)";
    for wrong_round_index in 0..8 {
        let mut session = Session::with_rules(ACCEPTED_VERSION);
        let description = describe_intermittent_amount(&mut session, Some(wrong_round_index));
        assert_eq!(description, expected);
        let description = describe_intermittent_amount(&mut session, None);
        assert_eq!(description, "match; body.version changed (accepted)");
        let description = describe_intermittent_amount(&mut session, Some(0));
        assert_eq!(description, expected);
    }
}

#[test]
fn a_mismatch_lists_an_intermittent_difference_beside_the_confirmed_one() {
    for wrong_round_index in 0..8 {
        let description =
            describe_intermittent_amount(&mut Session::new(), Some(wrong_round_index));
        let mut parts = Vec::from_iter(description.split("; "));
        parts.sort_unstable();
        assert_eq!(parts, ["body.version changed", "charges.amount changed", "mismatch"]);
    }
}
