//! Only what the control does on the same request, in the same term, clears a difference of the candidate.

use std::cell::Cell;

use shadowtee_diff::{Measuring, Reexecution, Repetition, ReplacedExecution};
use shadowtee_verdict::{InconclusiveReason, RunSummary, VerdictKind};

use crate::support::*;

/// Returns a function that gives the index of the round to which an execution belongs.
fn create_round_counter() -> impl Fn(Execution) -> Option<u64> {
    let execution_count = Cell::new(0);
    move |execution| {
        execution.is_alone.then(|| execution_count.replace(execution_count.get() + 1) / 2)
    }
}

/// Puts `text` in the response, a call, or a row.
fn emit_text(behavior: Behavior, channel_index: usize, text: &str) -> Behavior {
    match channel_index {
        0 => behavior.with_header("x-text", text),
        1 => behavior.with_call("POST /messages", &format!(r#"{{"text":"{text}"}}"#)),
        _ => behavior.with_row("messages", "", &format!("id=1,text={text}")),
    }
}

/// A generated request, whose candidate has a wrong amount in some rounds.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    channel_index: usize,
    /// A bit for each round with the wrong amount.
    wrong_rounds: u64,
    has_accepted_difference: bool,
    /// Whether a random code follows the amount in its text.
    has_noisy_term: bool,
    has_noisy_field: bool,
    /// Whether the control has varied in the amount on an earlier request.
    has_earlier_variation: bool,
}

impl Scenario {
    fn execute(self, execution: Execution, amount: u64) -> Behavior {
        let code = match self.has_noisy_term {
            true => execution.random.draw_text(HEX, 16),
            false => "nothing".into(),
        };
        let id = if self.has_noisy_field { execution.random.draw_uuid() } else { "none".into() };
        let version = execution.select(1, 1 + u8::from(self.has_accepted_difference));
        let response = respond_ok(&format!(r#"{{"version":{version},"trace":"{id}"}}"#));
        emit_text(response, self.channel_index, &format!("Paid {amount} cents. Track with {code}"))
    }

    fn describe(self, seed: u64) -> String {
        let rule = r#"rule = [{ action = "accept", field = "body.version", reason = "New" }]"#;
        let mut session = Session { seed, ..Session::with_rules(rule) };
        if self.has_earlier_variation {
            // Both sides have an outdated cache in the second round.
            let count_round = create_round_counter();
            session.describe_service("POST /a", |execution| {
                self.execute(execution, if count_round(execution) == Some(1) { 1900 } else { 2000 })
            });
        }
        let count_round = create_round_counter();
        session.describe_service("POST /a", |execution| {
            let is_wrong =
                count_round(execution).is_some_and(|it| self.wrong_rounds >> it & 1 == 1);
            self.execute(execution, execution.select(2250, if is_wrong { 1750 } else { 2250 }))
        })
    }
}

/// Iterates over a scenario of `seed` with each combination of what must not change its verdict.
fn list_scenarios(seed: u64, wrong_rounds: u64) -> impl Iterator<Item = Scenario> {
    (0..16).map(move |bits| Scenario {
        channel_index: Random(seed).fork(0).draw_below(3),
        wrong_rounds,
        has_accepted_difference: bits & 1 != 0,
        has_noisy_term: bits & 2 != 0,
        has_noisy_field: bits & 4 != 0,
        has_earlier_variation: bits & 8 != 0,
    })
}

#[test]
fn no_accepted_difference_noise_or_clean_round_turns_a_finding_into_a_match() {
    for seed in 0..60 {
        // The first round is wrong, and from none to all of the others are.
        let [left, right] = [1, 2].map(|index| Random(seed).fork(index).0);
        let wrong_rounds = 1 | [0, left & right, left, left | right, !0][seed as usize % 5];
        for scenario in list_scenarios(seed, wrong_rounds) {
            let description = scenario.describe(seed);
            let is_finding =
                description.starts_with("mismatch") || description.starts_with("not_reproduced");
            assert!(is_finding, "seed {seed}, {scenario:?}: {description}");
        }
    }
}

#[test]
fn the_same_scenarios_match_without_a_wrong_round() {
    for seed in 0..60 {
        for scenario in list_scenarios(seed, 0) {
            let description = scenario.describe(seed);
            assert!(description.starts_with("match"), "seed {seed}, {scenario:?}: {description}");
        }
    }
}

#[test]
fn a_random_value_in_place_of_a_sent_or_stored_one_is_a_mismatch_after_any_number_of_draws() {
    let key = Random(1).draw_uuid();
    let insert = |key: &str| respond_ok("{}").with_row("orders", "", &format!("id=1,key={key}"));
    for is_sent in [true, false] {
        let mut session = Session::new();
        for _ in 0..700 {
            let description =
                session.describe_service("POST /a", |it| insert(&it.random.draw_uuid()));
            assert_eq!(description, "match");
        }
        let line = if is_sent { format!("POST /a?key={key}") } else { "POST /a".into() };
        let description = session.describe_service(&line, |execution| match execution.role {
            Role::Production if is_sent => respond_ok("{}"),
            _ => insert(&execution.select(key.clone(), execution.random.draw_uuid())),
        });
        assert_eq!(description, "mismatch; orders.key changed", "{is_sent}");
    }
}

#[test]
fn the_runs_summary_explains_a_rare_path_unless_the_candidate_takes_it_more_often() {
    for (candidate_interval, expected) in [(100, true), (12, false)] {
        let mut explained_count = 0;
        for seed in 0..10 {
            let (mut session, mut summary) =
                (Session { seed, ..Session::new() }, RunSummary::default());
            for _ in 0..600 {
                summary.add(&session.compare_service("POST /a", |execution| {
                    match execution.random.draw_below(execution.select(100, candidate_interval)) {
                        0 => write(&[("reviews", "", "order_id=7")]),
                        _ => write(&[]),
                    }
                }));
            }
            assert_eq!(summary.verdicts.mismatches, 0, "seed {seed}");
            let count = summary.rare_paths.count_explained_requests("POST /a");
            explained_count += u64::from(count == summary.verdicts.inconclusive);
        }
        assert_eq!(explained_count, if expected { 10 } else { 0 }, "{candidate_interval}");
    }
}

const STORES: [&str; 2] = ["north", "south"];

/// Returns a session that has seen the control choose one of `STORES` at random.
fn learn_stores(seed: u64, channel_index: usize) -> Session {
    let mut session = Session { seed, ..Session::new() };
    for _ in 0..20 {
        let description = session.describe_service("POST /a", |execution| {
            emit_text(respond_ok("{}"), channel_index, STORES[execution.random.draw_below(2)])
        });
        assert_eq!(description, "match", "seed {seed}");
    }
    session
}

#[test]
fn a_random_choice_in_place_of_a_stored_one_is_no_match() {
    for seed in 0..30 {
        let channel_index = seed as usize % 3;
        let mut session = learn_stores(seed, channel_index);
        let mut descriptions = (0..12).map(|_| {
            session.describe_service("POST /a", |execution| {
                let store = STORES[execution.select(0, execution.random.draw_below(2))];
                emit_text(respond_ok("{}"), channel_index, store)
            })
        });
        assert!(descriptions.any(|it| it != "match"), "seed {seed}");
    }
}

#[test]
fn another_choice_than_the_requests_in_one_round_is_no_match() {
    for channel_index in 0..3 {
        let (mut session, count_round) = (learn_stores(0, channel_index), create_round_counter());
        let description = session.describe_service("POST /a?store=north", |execution| {
            let is_wrong = count_round(execution) == Some(0) && execution.role == Role::Candidate;
            emit_text(respond_ok("{}"), channel_index, STORES[usize::from(is_wrong)])
        });
        assert!(description.starts_with("not_reproduced"), "{channel_index}: {description}");
    }
}

#[test]
fn a_wrong_amount_beside_a_random_path_is_a_mismatch() {
    let mut unreproduced_count = 0;
    for seed in 0..400 {
        let mut session = Session { seed, ..Session::new() };
        for index in 0..2 {
            let description = session.describe_service("POST /a", |execution| {
                let (choice, total) = (execution.random.draw_below(2), execution.select(500, 501));
                match seed % 2 {
                    0 => respond_ok("{}").with_call(
                        ["POST /alpha", "POST /beta"][choice],
                        &format!(r#"{{"total":{total}}}"#),
                    ),
                    _ => {
                        respond_ok(&format!(r#"{{"store":"{}","total":{total}}}"#, STORES[choice]))
                    }
                }
            });
            // The control takes the other path in each of a first request's 8 rounds once in 256 times.
            let is_unreproduced = index == 0 && description.starts_with("incomplete_recording");
            unreproduced_count += u32::from(is_unreproduced);
            let is_expected = is_unreproduced || description.starts_with("mismatch");
            assert!(is_expected, "seed {seed}, {index}: {description}");
        }
    }
    assert!(unreproduced_count <= 2, "{unreproduced_count}");
}

/// Returns the verdict of a request whose rounds are clean. The control and the candidate have written the
/// `amounts` in an execution on the serving pair that was replaced, and in its repetition.
fn decide_with_replaced_execution(amounts: [[u32; 2]; 2]) -> VerdictKind {
    let write_amount = |amount| write(&[("charges", "", &format!("id=1,amount={amount}"))]);
    let mut session = Session::new();
    let production = session.build_production(build_request("POST /a", ""), write(&[]));
    let execute = |session: &mut Session, [control, candidate]: [u32; 2], repetition| {
        session.execute_round(
            &production,
            &|it| write_amount(it.select(control, candidate)),
            repetition,
        )
    };
    let [round, repetition, first] = [amounts[0], amounts[1], [700; 2]]
        .map(|it| execute(&mut session, it, Repetition::default()));
    let mut rounds =
        Reexecution::from_first_execution(&session.comparator, first, Vec::new(), Measuring::IfDue);
    let mut execution = ReplacedExecution::new(round, true);
    execution.repetition = Some(repetition);
    rounds.add_replaced_execution(&session.comparator, execution);
    while let Some(repetition) = rounds.get_repetition() {
        let round = execute(&mut session, [700; 2], repetition);
        rounds.add_round(&session.comparator, round);
    }
    rounds.finish(&session.comparator, &mut session.state).verdict.kind
}

#[test]
fn a_replaced_execution_counts_unless_its_inputs_or_the_control_explain_it() {
    let unexplained = VerdictKind::Inconclusive(InconclusiveReason::NotReproduced);
    for (amounts, expected) in [
        ([[500, 450], [500, 500]], unexplained),
        ([[500, 450], [0, 0]], unexplained),
        ([[500, 450], [500, 450]], VerdictKind::Match),
        ([[500, 450], [450, 450]], VerdictKind::Match),
    ] {
        assert_eq!(decide_with_replaced_execution(amounts), expected, "{amounts:?}");
    }
}

#[test]
fn a_service_with_a_random_value_on_a_random_path_rarely_fails_against_itself() {
    let mut failures = Vec::new();
    for seed in 0..90 {
        let (mut session, mut summary) =
            (Session { seed, ..Session::new() }, RunSummary::default());
        let interval = [2, 5, 12][seed as usize % 3];
        for _ in 0..80 {
            session.state = Default::default();
            summary.add(&session.compare_service("POST /a", |execution| {
                let code = execution.random.fork(1).draw_uuid();
                match (execution.random.draw_below(interval), seed / 3 % 3) {
                    (0, 0) => respond_with_text("coupon", &code),
                    (0, 1) => respond_ok(&format!(r#"{{"coupon":{{"code":"{code}"}}}}"#)),
                    (0, _) => write(&[("coupons", "", &format!("code={code}"))]),
                    _ => write(&[]),
                }
            }));
        }
        let reasons = summary.count_inconclusive_reasons();
        let count = reasons.get(&InconclusiveReason::NotReproduced).copied().unwrap_or(0);
        if summary.verdicts.mismatches > 0
            || count > summary.rare_paths.count_explained_requests("POST /a")
        {
            failures.push(format!("seed {seed}: {:?} {reasons:?}", summary.verdicts));
        }
    }
    // The counts of a short run can be unbalanced by chance.
    assert!(failures.len() <= 1, "{failures:?}");
}

#[test]
fn a_random_write_to_another_row_clears_no_wrong_number() {
    for seed in 0..20 {
        let count_round = create_round_counter();
        let description =
            Session { seed, ..Session::new() }.describe_service("POST /a", |execution| {
                let is_first = count_round(execution) == Some(0);
                let account = execution.select(73_000_000, 73_000_000 + u32::from(is_first));
                let behavior = write(&[("orders", "", &format!("id=1,account={account}"))]);
                // Values are comparable only in a round in which both sides take one path.
                match is_first || execution.random.draw_below(2) == 0 {
                    true => behavior,
                    false => behavior.with_row("orders", "id=2,account=5", "id=2,account=6"),
                }
            });
        assert!(description.starts_with("not_reproduced"), "seed {seed}: {description}");
    }
}

/// Whether the gate passes a run of 400 requests, of which a random 2% get a voucher with the amount of `get_amount`.
fn passes_with_vouchers(seed: u64, get_amount: impl Fn(Execution) -> usize) -> bool {
    let (mut session, mut summary) = (Session { seed, ..Session::new() }, RunSummary::default());
    for _ in 0..400 {
        summary.add(&session.compare_service("POST /a", |execution| {
            let (amount, has_voucher) =
                (get_amount(execution), execution.random.draw_below(50) == 0);
            let behavior = write(&[("orders", "", "id=1")]);
            match (seed % 3, has_voucher) {
                (0, true) => behavior.with_row("vouchers", "", &format!("id=1,amount={amount}")),
                (1, true) => respond_ok(&format!(r#"{{"voucher":{{"amount":{amount}}}}}"#)),
                (2, _) => {
                    let amount = if has_voucher { amount } else { 0 };
                    write(&[("orders", "", &format!("id=1,discount={amount}"))])
                }
                (1, false) => respond_ok("{}"),
                _ => behavior,
            }
        }));
    }
    passes_gate(&summary)
}

fn passes_gate(summary: &RunSummary) -> bool {
    let reasons = summary.count_inconclusive_reasons();
    let count = reasons.get(&InconclusiveReason::NotReproduced).copied().unwrap_or(0);
    summary.verdicts.mismatches == 0
        && count <= summary.rare_paths.count_explained_requests("POST /a")
}

#[test]
fn a_wrong_value_on_a_rare_path_of_both_sides_fails_the_gate() {
    let seeds = (0..18).filter(|&seed| passes_with_vouchers(seed, |it| it.select(500, 50_000)));
    assert_eq!(Vec::from_iter(seeds), [0; 0]);
}

#[test]
fn a_constant_or_random_value_on_a_rare_path_passes_against_itself() {
    for value_count in [1, 2, 1000] {
        let get_amount = |it: Execution| 500 + it.random.fork(1).draw_below(value_count);
        let seeds = Vec::from_iter((0..18).filter(|&seed| !passes_with_vouchers(seed, get_amount)));
        // The counts of a short run can be unbalanced by chance.
        assert!(seeds.len() <= 1, "{value_count}: {seeds:?}");
    }
}

#[test]
fn a_wrong_amount_in_a_round_with_different_random_paths_is_no_match() {
    for seed in 0..20 {
        let mut session = Session { seed, ..Session::new() };
        let execute = |has_audit_row: bool, amount: u32| {
            let behavior = write(&[("orders", "", &format!("id=1,amount={amount}"))]);
            if has_audit_row { behavior.with_row("audits", "", "id=1") } else { behavior }
        };
        for _ in 0..20 {
            session.describe_service("POST /a", |it| execute(it.random.draw_below(2) == 0, 700));
        }
        let count_round = create_round_counter();
        let description = session.describe_service("POST /a", |it| match count_round(it) {
            Some(0) => execute(it.select(false, true), it.select(700, 70)),
            _ => execute(it.random.draw_below(2) == 0, 700),
        });
        assert!(description.starts_with("not_reproduced"), "seed {seed}: {description}");
    }
}

/// Returns the verdicts of `request_count` requests, of which the control reviews a random `percentages[0]`, and the
/// candidate `percentages[1]`.
fn summarize_reviews(seed: u64, request_count: usize, percentages: [usize; 2]) -> RunSummary {
    let (mut session, mut summary) = (Session { seed, ..Session::new() }, RunSummary::default());
    for _ in 0..request_count {
        summary.add(&session.compare_service("POST /a", |execution| {
            let percentage = execution.select(percentages[0], percentages[1]);
            match execution.random.draw_below(100) < percentage {
                true => write(&[("reviews", "", "order_id=7")]),
                false => write(&[]),
            }
        }));
    }
    summary
}

#[test]
fn a_random_write_fails_the_gate_only_if_the_candidate_has_another_frequency() {
    for (percentages, expected) in [
        ([25, 0], 0),
        ([25, 100], 0),
        ([25, 75], 0),
        ([75, 100], 0),
        ([25, 25], 20),
        ([50, 50], 20),
        ([90, 90], 20),
    ] {
        let seeds = (0..20).filter(|&seed| passes_gate(&summarize_reviews(seed, 60, percentages)));
        assert_eq!(seeds.count(), expected, "{percentages:?}");
    }
}

#[test]
fn a_round_in_which_only_the_control_writes_confirms_none_in_which_only_the_candidate_does() {
    let count_round = create_round_counter();
    let description = Session::new().describe_service("POST /a", |execution| {
        // The sides change their paths with the first new processes.
        let is_early = count_round(execution).is_none_or(|index| index < 3);
        match execution.select(!is_early, is_early) {
            true => write(&[("reviews", "", "order_id=7")]),
            false => write(&[]),
        }
    });
    assert!(!description.starts_with("mismatch"), "{description}");
}

#[test]
fn a_repeated_and_an_extra_call_are_one_surplus_of_the_candidate() {
    let passed_seeds = (0..20).filter(|&seed| {
        let (mut session, mut summary) =
            (Session { seed, ..Session::new() }, RunSummary::default());
        for _ in 0..40 {
            summary.add(&session.compare_service("POST /a", |execution| {
                let bodies = &["kind=open", "kind=open", "kind=close"];
                let count = [1, 3][execution.random.draw_below(2)];
                (bodies[..count].iter())
                    .fold(respond_ok("{}"), |side, body| side.with_call("POST /stub/events", body))
            }));
        }
        passes_gate(&summary)
    });
    assert_eq!(passed_seeds.count(), 20);
}
