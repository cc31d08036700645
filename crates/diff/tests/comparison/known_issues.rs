//! Each test shows an open bug, and must lose its `should_panic` when that is fixed.

use std::cell::Cell;

use shadowtee_diff::{Effect, KeyMap};

use crate::support::*;

#[test]
#[should_panic(expected = "RELAY-11")]
fn a_placeholder_for_a_secret_in_the_query_of_a_call_matches() {
    let sides = ["AbC93kdLq0Zx81mnPw4T", "placeholder", "placeholder"]
        .map(|secret| respond_ok("{}").with_call(&format!("POST /a?key={secret}"), ""));
    assert_eq!(Session::new().describe("POST /a", sides), "match", "RELAY-11");
}

#[test]
#[should_panic(expected = "ENGINE-5")]
fn a_time_in_the_row_of_a_job_is_exact() {
    let [candidate, control] = ["12:00:30", "12:01:00"].map(|time| {
        Effect::Transaction(
            write(&[("leases", "", &format!("id=1,ends_at=2027-01-07 {time}+00"))]).rows,
        )
    });
    let (keys, time) = (&mut KeyMap::default(), CAPTURE_TIME.parse().unwrap());
    assert!(
        !Session::new().comparator.pair_effects(keys, [&candidate, &control], time),
        "ENGINE-5"
    );
}

#[test]
#[should_panic(expected = "ENGINE-10")]
fn a_random_value_in_place_of_a_stored_one_that_production_does_not_show_is_no_match() {
    let insert = |key: &str| write(&[("orders", "", &format!("id=1,key={key}"))]);
    let mut session = Session::new();
    for _ in 0..1100 {
        session.describe_service("POST /a", |it| insert(&it.random.draw_uuid()));
    }
    let description = session.describe_service("POST /a", |execution| match execution.role {
        Role::Production => write(&[]),
        _ => insert(&execution.select(Random(1).draw_uuid(), execution.random.draw_uuid())),
    });
    assert!(description != "match", "ENGINE-10");
}

#[test]
#[should_panic(expected = "ENGINE-11")]
fn another_choice_than_the_stored_one_in_one_round_is_no_match() {
    let insert =
        |index: usize| write(&[("orders", "", ["id=1,store=north", "id=1,store=south"][index])]);
    let mut session = Session::new();
    for _ in 0..20 {
        session.describe_service("POST /a", |it| insert(it.random.draw_below(2)));
    }
    let is_first = Cell::new(true);
    let description = session.describe_service("POST /a", |it| {
        insert(usize::from(it.is_alone && it.role == Role::Candidate && is_first.take()))
    });
    assert!(description != "match", "ENGINE-11");
}

#[test]
#[should_panic(expected = "REVIEW-12")]
fn a_short_wrong_constant_between_parts_of_varying_length_is_no_match() {
    let mut session = Session::new();
    for index in 0..60 {
        session.state = Default::default();
        let description = session.describe_service("POST /a", |execution| {
            let [first, last] = [0, 1].map(|part_index| {
                let random = execution.random.fork(part_index);
                random.draw_text(HEX, 16 + random.fork(2).draw_below(8) as u64)
            });
            let amount = if index < 50 { 10 } else { execution.select(10, 13) };
            respond_with_text("text", &format!("{first}{amount}{last}"))
        });
        assert!(index < 50 || description != "match", "REVIEW-12");
    }
}
