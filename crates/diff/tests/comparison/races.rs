//! An overlap of two requests must have the result of one of their orders.

use shadowtee_diff::{CallAnswer, Effect, ExcusedFields, ObservedCall, RaceAnalysis, Trial};

use crate::support::*;

fn build_trial(behaviors: [Behavior; 2]) -> Trial {
    let [first, second] = behaviors.map(|behavior| behavior.observe(&[]));
    let is_call = |effect: &Effect| effect.as_call().is_some();
    let [(first_calls, mut writes), (second_calls, other_writes)] =
        [first.effects, second.effects].map(|it| it.into_iter().partition::<Vec<_>, _>(is_call));
    writes.extend(other_writes);
    Trial {
        outcomes: [first.outcome, second.outcome],
        calls: [first_calls, second_calls],
        writes,
        latencies: Default::default(),
    }
}

fn use_analysis<T>(rules: &str, action: impl FnOnce(&mut RaceAnalysis) -> T) -> T {
    let mut session = Session::with_rules(rules);
    let productions = [(); 2]
        .map(|()| session.build_production(build_request("POST /a", "{}"), respond_ok("{}")));
    let (comparator, excused) = (&session.comparator, &mut ExcusedFields::default());
    action(&mut RaceAnalysis { comparator, productions: productions.each_ref(), excused })
}

fn describe_races(analysis: &RaceAnalysis, serial: &[Trial; 2], overlapped: &Trial) -> String {
    let races = analysis.list_races(serial, overlapped).into_iter();
    Vec::from_iter(races.map(|(index, race)| format!("{index} {} {}", race.field, race.kind)))
        .join("; ")
}

/// The trials are the two orders, and then the overlap.
fn find_races(trials: [[Behavior; 2]; 3]) -> String {
    let [first, second, overlapped] = trials.map(build_trial);
    use_analysis("", |analysis| describe_races(analysis, &[first, second], &overlapped))
}

fn build_totals(totals: [u32; 2]) -> Trial {
    build_trial(totals.map(|total| respond_with_field("total", total)))
}

#[test]
fn results_of_different_orders_do_not_combine() {
    let (winner, loser) = (|| respond(201, "{}"), || respond(409, "{}"));
    let find = |overlap| find_races([[winner(), loser()], [loser(), winner()], overlap]);
    assert_eq!(find([loser(), winner()]), "");
    assert_eq!(find([winner(), winner()]), "1 status changed");
}

#[test]
fn a_lost_update_is_a_race_of_both_requests() {
    let update = |old: u32, new: u32| {
        respond_ok("{}").with_row(
            "dishes",
            &format!("id=1,stock={old}"),
            &format!("id=1,stock={new}"),
        )
    };
    let serial = || [update(9, 8), update(8, 7)];
    let races = find_races([serial(), serial(), [update(9, 8), update(8, 8)]]);
    assert_eq!(races, "0 dishes.stock changed; 1 dishes.stock changed");
}

#[test]
fn exchanged_sequence_values_are_no_race_and_hide_none() {
    let insert = |id: u32, customer: u32, cents: u32| {
        (respond_with_field("id", id))
            .with_row("orders", "", &format!("id={id},customer={customer}"))
            .with_row("payments", "", &format!("id={id},order_id={id},cents={cents}"))
    };
    let (low, high) = (1_000_000_001, 1_000_000_002);
    let serial = || [insert(low, 1, 10), insert(high, 2, 20)];
    let find =
        |cents| find_races([serial(), serial(), [insert(high, 1, cents), insert(low, 2, 20)]]);
    assert_eq!(find(10), "");
    assert_eq!(find(20), "0 payments.cents changed; 1 payments.cents changed");
}

#[test]
fn a_value_in_a_call_to_a_stub_is_a_race_only_if_it_is_the_other_requests() {
    let send = |values: [u32; 2]| {
        values
            .map(|it| respond_ok("{}").with_call("POST /stub/events", &format!(r#"{{"n":{it}}}"#)))
    };
    assert_eq!(find_races([send([1, 1]), send([1, 1]), send([2, 1])]), "");
    let races = find_races([send([7, 8]), send([7, 8]), send([8, 8])]);
    assert!(races.starts_with("0 ") && races.ends_with("body.n changed"), "{races}");
}

#[test]
fn a_rule_a_variation_or_a_race_of_the_control_excuses_a_field() {
    let (serial, overlapped) = ([[1, 2], [1, 2]].map(build_totals), build_totals([2, 2]));
    let find = |rules, prepare: &dyn Fn(&mut RaceAnalysis)| {
        use_analysis(rules, |analysis| {
            prepare(analysis);
            describe_races(analysis, &serial, &overlapped)
        })
    };
    assert_eq!(
        find("", &|it| assert!(!it.excuse_anomalies(&serial, &serial[0]))),
        "0 body.total changed"
    );
    assert_eq!(find("", &|it| assert!(it.excuse_anomalies(&serial, &build_totals([1, 1])))), "");
    assert_eq!(find("", &|it| it.excuse_variations(&serial[0], &build_totals([1, 3]))), "");
    assert_eq!(find("rule = [{ action = 'ignore', field = 'body.total' }]", &|_| {}), "");
}

#[test]
fn a_call_is_no_race_if_only_its_answer_differs() {
    let publish = |answers: &[CallAnswer]| {
        let mut trial = build_totals([1, 2]);
        trial.calls[0].extend(answers.iter().map(|&answer| {
            Effect::Call(ObservedCall { request: build_request("POST /events", "{}"), answer })
        }));
        trial
    };
    let serial = [(); 2].map(|()| publish(&[CallAnswer::StubbedWrite]));
    let find = |answers: &[CallAnswer]| {
        use_analysis("", |analysis| describe_races(analysis, &serial, &publish(answers)))
    };
    assert_eq!([find(&[CallAnswer::Recording(0)]), find(&[CallAnswer::Unanswered])], [""; 2]);
    let races = find(&[CallAnswer::Recording(0), CallAnswer::StubbedWrite]);
    assert!(races.contains("/events#shared"), "{races}");
}

#[test]
fn a_value_is_no_race_only_if_it_has_grown_by_its_requests_waiting_time() {
    let build = |totals, latencies_ms: [u64; 2]| Trial {
        latencies: latencies_ms.map(std::time::Duration::from_millis),
        ..build_totals(totals)
    };
    for (totals, latencies_ms, is_race) in [
        ([40, 80], [42, 82], false),
        ([40, 78], [42, 82], true),
        ([80, 40], [42, 82], true),
        ([40, 41], [42, 43], true),
    ] {
        let serial = [(); 2].map(|()| build([40, 40], [42, 42]));
        let races = use_analysis("", |it| it.list_races(&serial, &build(totals, latencies_ms)));
        assert_eq!(!races.is_empty(), is_race, "{totals:?}");
    }
    // An amount above the latency is no duration.
    let serial = [(); 2].map(|()| build([900, 900], [42, 42]));
    assert!(
        !use_analysis("", |it| it.list_races(&serial, &build([900, 940], [42, 82]))).is_empty()
    );
}
