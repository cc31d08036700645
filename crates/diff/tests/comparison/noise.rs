//! Noise is measured: it needs no rule, and it hides no regression.

use std::collections::BTreeMap;

use shadowtee_diff::Repetition;

use crate::support::*;

/// The requests of one run.
const REQUEST_COUNT: usize = 50;

type Generator = fn(Execution) -> String;
type BuildBehavior = fn(&str) -> Behavior;

const RANDOM_IDS: [(&str, Generator); 14] = [
    ("UUID", |execution| execution.random.draw_uuid()),
    ("ULID", |execution| format!("01J9ZK3V7Q{}", execution.random.draw_text(CROCKFORD, 16))),
    ("8 hex digits", |execution| execution.random.draw_text(HEX, 8)),
    ("4 hex digits", |execution| execution.random.draw_text(HEX, 4)),
    ("4 digits", |execution| execution.random.draw_text(DIGITS, 4)),
    ("integer", |execution| execution.random.draw_below(1_000_000).to_string()),
    ("fraction", |execution| (execution.random.draw_below(1 << 30) as f64 / 1e9).to_string()),
    ("lower case", |execution| execution.random.draw_text(&ALPHANUMERIC[26..52], 10)),
    ("booking code", |execution| execution.random.draw_text(CROCKFORD, 6)),
    ("prefixed", |execution| format!("ord_{}", execution.random.draw_text(ALPHANUMERIC, 14))),
    ("Nano ID", |execution| execution.random.draw_text(BASE64_URL, 21)),
    ("short base64", |execution| execution.random.draw_text(BASE64_URL, 11)),
    ("time and suffix", |execution| {
        format!("{}-{}", execution.unix_ms, execution.random.draw_text(CROCKFORD, 5))
    }),
    ("words", |Execution { random, .. }| {
        let words = ["red", "quiet", "brave", "otter", "maple", "harbour", "owl", "lantern"];
        [0, 1, 2].map(|index| words[random.fork(index).draw_below(words.len())]).join("-")
    }),
];

/// Each puts a value in another channel or position.
const POSITIONS: [(&str, BuildBehavior); 4] = [
    ("body.reference", |value| respond_with_text("reference", value)),
    ("body.text", |value| respond_with_text("text", &format!("Quote {value} at the desk"))),
    ("POST pay.test/charges body.reference", |value| {
        respond_ok("{}").with_call("POST /charges", &format!(r#"{{"reference":"{value}"}}"#))
    }),
    ("orders.reference", |value| {
        respond_ok("{}").with_row("orders", "", &format!("id=1,reference={value}"))
    }),
];

/// Compares the requests of `run_count` runs and counts each description.
/// `service` also gets a seed that stands for the request's data.
fn count_verdicts(
    run_count: u64,
    service: impl Fn(Execution, Random) -> Behavior,
) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for seed in 0..run_count {
        let mut session = Session { seed, ..Session::new() };
        for index in 0..REQUEST_COUNT as u64 {
            session.state = Default::default();
            let data = Random(!seed).fork(index);
            let description = session.describe_service("POST /a", |found| service(found, data));
            *counts.entry(description).or_default() += 1;
        }
    }
    counts
}

/// Collects the cases that fail, so that a test shows all of them.
struct Failures {
    /// The runs of each case.
    run_count: u64,
    messages: Vec<String>,
}

impl Failures {
    fn new(run_count: u64) -> Self {
        Self { run_count, messages: Vec::new() }
    }

    /// Expects that at least `min_share` of the descriptions start with `expected`, and that all others
    /// are inconclusive. That is right if production has drawn a value that the control then does not.
    fn check(
        &mut self,
        name: &str,
        (expected, min_share): (&str, f64),
        service: impl Fn(Execution, Random) -> Behavior,
    ) {
        let counts = count_verdicts(self.run_count, service);
        let count = |prefix: &str| -> usize {
            counts.iter().filter(|(found, _)| found.starts_with(prefix)).map(|found| found.1).sum()
        };
        if (count(expected) as f64) < min_share * count("") as f64
            || count("match") + count("mismatch") > count(expected)
        {
            self.messages.push(format!("{name}: {counts:?}"));
        }
    }

    fn check_match(&mut self, name: &str, service: impl Fn(Execution, Random) -> Behavior) {
        self.check(name, ("match", 1.0), service);
    }

    fn check_mismatch(
        &mut self,
        name: &str,
        field: &str,
        service: impl Fn(Execution, Random) -> Behavior,
    ) {
        self.check(name, (&format!("mismatch; {field} "), 1.0), service);
    }

    #[track_caller]
    fn assert_empty(self) {
        assert!(self.messages.is_empty(), "\n{}", self.messages.join("\n"));
    }
}

fn choose<const N: usize>(random: Random, values: [&str; N]) -> &str {
    values[random.draw_below(N)]
}

#[test]
fn random_identifiers_of_any_form_match() {
    let mut failures = Failures::new(6);
    for (name, generate) in RANDOM_IDS {
        for (field, build_behavior) in POSITIONS {
            failures.check_match(&format!("{name} in {field}"), |execution, _| {
                build_behavior(&generate(execution))
            });
        }
    }
    failures.assert_empty();
}

#[test]
fn a_placeholder_for_a_random_identifier_is_a_mismatch() {
    let mut failures = Failures::new(6);
    // The placeholder has the format of random words.
    for (name, generate) in RANDOM_IDS.into_iter().filter(|(name, _)| *name != "words") {
        for (field, build_behavior) in POSITIONS {
            failures.check_mismatch(&format!("{name} in {field}"), field, |execution, _| {
                build_behavior(execution.select(&generate(execution), "undefined-undefined"))
            });
        }
    }
    failures.assert_empty();
}

#[test]
fn a_random_choice_of_a_value_matches() {
    let mut failures = Failures::new(40);
    let generators: [(&str, Generator); 3] = [
        ("two words", |execution| choose(execution.random, ["spring", "autumn"]).into()),
        ("five words", |execution| {
            choose(execution.random, ["a", "free_delivery", "Half price", "x2", "none"]).into()
        }),
        ("small number", |execution| execution.random.draw_below(20).to_string()),
    ];
    for (name, generate) in generators {
        for (field, build_behavior) in POSITIONS {
            failures.check(&format!("{name} in {field}"), ("match", 0.999), |execution, _| {
                build_behavior(&generate(execution))
            });
        }
    }
    failures.check("rare word", ("match", 0.97), |execution, _| {
        let is_rare = execution.random.draw_below(10) == 0;
        respond_with_text("plan", if is_rare { "trial" } else { "standard" })
    });
    failures.check("boolean", ("match", 0.999), |execution, _| {
        respond_with_field("is_sampled", choose(execution.random, ["true", "false"]))
    });
    failures.assert_empty();
}

#[test]
fn a_random_choice_of_a_path_matches() {
    let mut failures = Failures::new(40);
    failures.check("provider", ("match", 0.99), |execution, _| {
        let line = choose(execution.random, ["POST /first", "POST /second"]);
        respond_ok("{}").with_call(line, "amount=5")
    });
    failures.check("optional member", ("match", 0.999), |execution, _| {
        respond_ok(choose(execution.random, [r#"{"n":1}"#, r#"{"n":1,"banner":"sale"}"#]))
    });
    failures.check("sampled row", ("match", 0.999), |execution, _| {
        match execution.random.draw_below(4) {
            0 => respond_ok("{}").with_row("samples", "", "id=1"),
            _ => respond_ok("{}"),
        }
    });
    failures.assert_empty();
}

#[test]
fn a_regression_beside_a_random_choice_of_a_path_is_a_mismatch() {
    let mut failures = Failures::new(20);
    failures.check("call body", ("mismatch; POST pay.test/", 0.99), |execution, _| {
        let line = choose(execution.random, ["POST /first", "POST /second"]);
        respond_ok("{}").with_call(line, execution.select("amount=5", "amount=6"))
    });
    failures.check("optional member", ("mismatch; body.n ", 1.0), |execution, _| {
        let banner = choose(execution.random, ["", r#","banner":"sale""#]);
        respond_ok(&format!(r#"{{"n":{}{banner}}}"#, execution.select(1, 2)))
    });
    failures.check("no call", ("mismatch; POST pay.test/", 0.99), |execution, _| {
        let line = choose(execution.random, ["POST /first", "POST /second"]);
        execution.select(respond_ok("{}").with_call(line, "amount=5"), respond_ok("{}"))
    });
    failures.assert_empty();
}

fn shuffle<T: Copy>(random: Random, values: &[T]) -> Vec<T> {
    let mut indexes = Vec::from_iter(0..values.len());
    indexes.sort_by_key(|&index| random.fork(index as u64).0);
    indexes.into_iter().map(|index| values[index]).collect()
}

const TAGS: [&str; 5] = ["vegan", "halal", "spicy", "new", "local"];

#[test]
fn the_order_of_a_set_matches_but_its_elements_are_compared() {
    let mut failures = Failures::new(10);
    let respond_with_tags =
        |random, tags: &[&str]| respond_with_field("tags", format!("{:?}", shuffle(random, tags)));
    for length in [2, 5] {
        failures.check_match(&format!("{length} elements"), |execution, _| {
            respond_with_tags(execution.process, &TAGS[..length])
        });
    }
    failures.check("another element", ("mismatch", 1.0), |execution, _| {
        respond_with_tags(execution.process, execution.select(&TAGS[..4], &TAGS[1..]))
    });
    failures.check_mismatch("another deterministic order", "body.tags[]", |execution, data| {
        let mut tags = shuffle(data, &TAGS);
        tags.rotate_left(execution.select(0, 1));
        respond_with_field("tags", format!("{tags:?}"))
    });
    failures.assert_empty();
}

#[test]
fn values_that_are_specific_to_a_process_match() {
    let mut failures = Failures::new(10);
    let generators: [(&str, Generator); 4] = [
        ("process ID", |execution| (2 + execution.process.draw_below(32_000)).to_string()),
        ("hostname", |execution| format!("web-{}", execution.process.draw_text(HEX, 5))),
        ("instance", |execution| execution.process.draw_uuid()),
        ("shard", |execution| choose(execution.process, ["east", "west", "north"]).into()),
    ];
    for (name, generate) in generators {
        for (field, build_behavior) in POSITIONS {
            failures.check_match(&format!("{name} in {field}"), |execution, _| {
                build_behavior(&generate(execution))
            });
        }
    }
    failures.assert_empty();
}

/// Returns a signature of `message` with `key`.
fn sign_message(key: u64, message: u64) -> String {
    Random(key).fork(message).draw_text(HEX, 64)
}

#[test]
fn a_signature_with_the_wrong_key_is_a_mismatch() {
    let mut failures = Failures::new(10);
    for (field, build_behavior) in POSITIONS {
        // Production signs unmasked data, so no side has its signature.
        let sign_data = |execution: Execution, data: Random, key| {
            let message = data.fork((execution.role == Role::Production).into()).0;
            build_behavior(&sign_message(execution.select(1, key), message))
        };
        failures.check_match(field, |execution, data| sign_data(execution, data, 1));
        failures.check_mismatch(field, field, |execution, data| sign_data(execution, data, 2));
    }
    failures.assert_empty();
}

#[test]
fn a_signature_of_a_serial_is_checked_where_the_sides_have_equal_inputs() {
    for (field, build_behavior) in POSITIONS {
        for (key, expected) in [(1, "match".into()), (2, format!("mismatch; {field} changed"))] {
            let mut session = Session::new();
            for _ in 0..20 {
                let description = session.describe_service("POST /a", |execution| {
                    build_behavior(&sign_message(execution.select(1, key), execution.serial))
                });
                assert_eq!(description, expected);
            }
        }
    }
}

#[test]
fn a_regression_next_to_noise_is_a_mismatch() {
    let mut failures = Failures::new(10);
    for (name, generate) in RANDOM_IDS {
        let get_total = |execution: Execution, data: Random| {
            1000 + data.draw_below(8000) + execution.select(0, 1)
        };
        failures.check_mismatch(&format!("{name}, member"), "body.total", |execution, data| {
            let (id, total) = (generate(execution), get_total(execution, data));
            respond_ok(&format!(r#"{{"reference":"{id}","total":{total}}}"#))
        });
        failures.check_mismatch(&format!("{name}, sentence"), "body.text", |execution, data| {
            let (id, total) = (generate(execution), get_total(execution, data));
            respond_with_text("text", &format!("Quote {id} and pay {total} pence"))
        });
        failures.check_mismatch(&format!("{name}, word"), "body.text", |execution, _| {
            let (id, verb) = (generate(execution), execution.select("confirmed", "cancelled"));
            respond_with_text("text", &format!("Order {id} is {verb}"))
        });
        failures.check_mismatch(&format!("{name}, array"), "body[].value", |execution, data| {
            let (id, total) = (generate(execution), get_total(execution, data));
            respond_ok(&format!(r#"[{{"value":"{id}"}},{{"value":"{total}"}}]"#))
        });
        failures.check_mismatch(&format!("{name}, row"), "notes.text", |execution, data| {
            let (id, total) = (generate(execution), get_total(execution, data));
            respond_ok("{}").with_row("notes", "", &format!("id=1,text=Quote {id} and pay {total}"))
        });
    }
    failures.check("choice", ("mismatch; body.banner ", 1.0), |execution, _| {
        let banner = choose(execution.random, ["spring", "autumn"]);
        respond_with_text("banner", execution.select(banner, "winter"))
    });
    failures.assert_empty();
}

#[test]
fn a_changed_format_of_a_known_random_value_is_a_mismatch() {
    let regressions: [fn(&str) -> String; 5] = [
        |value| value.into(),
        |value| format!("{value}0000"),
        |value| value[..value.len() / 2].into(),
        |value| value.to_uppercase(),
        |_| "null".into(),
    ];
    let mut mismatch_count = 0;
    for (seed, (name, generate)) in (0..).zip(RANDOM_IDS) {
        for (field, build_behavior) in POSITIONS {
            let mut session = Session { seed, ..Session::new() };
            for index in 0..200 {
                session.state = Default::default();
                let regress = regressions[if index < 100 { 0 } else { index % regressions.len() }];
                let description = session.describe_service("POST /a", |execution| {
                    // Every round sees the same values of a request that may have a regression.
                    let fixed = Random(seed).fork(index as u64).fork(execution.role as u64);
                    let random = if index < 100 { execution.random } else { fixed };
                    let value = generate(Execution { random, ..execution });
                    build_behavior(execution.select(&value, &regress(&value)))
                });
                assert!(index >= 100 || description == "match", "{name} in {field}: {description}");
                mismatch_count += usize::from(description.starts_with("mismatch"));
            }
        }
    }
    assert!(mismatch_count > 2000, "{mismatch_count}");
}

#[test]
fn a_constant_in_place_of_a_random_value_is_found_however_rare_it_is() {
    let mut session = Session::new();
    for index in 1..=500 {
        session.state = Default::default();
        let is_affected = index % 100 == 0;
        let description = session.describe_service("POST /a", |execution| {
            let constant = if is_affected { Random(0) } else { execution.random };
            let random = execution.select(execution.random, constant);
            respond_with_text("token", &random.draw_text(HEX, 32))
        });
        let expected = if is_affected { "mismatch; body.token reused" } else { "match" };
        assert_eq!(description, expected, "request {index}");
    }
}

#[test]
fn a_constant_is_found_at_once_after_one_random_value() {
    let mut session = Session::new();
    for (is_affected, expected) in [(false, "match"), (true, "mismatch; body.token reused")] {
        let description = session.describe_service("POST /a", |execution| {
            let constant = if is_affected { Random(0) } else { execution.random };
            let token = execution.select(execution.random, constant).draw_text(HEX, 32);
            respond_with_text("token", &token)
        });
        assert_eq!(description, expected);
    }
}

#[test]
fn a_value_that_is_productions_at_another_time_is_no_noise() {
    let (mut session, round_count) = (Session::new(), std::cell::Cell::new(0));
    let description = session.describe_service("POST /cancel", |execution| {
        round_count.update(|count| {
            count + usize::from(execution.is_alone && execution.role == Role::Candidate)
        });
        // The engine moves the clock to the request's end in its sixth round.
        let is_late = execution.role == Role::Production || round_count.get() > 5;
        respond_with_field("refund", if is_late { execution.select(750, 1000) } else { 1000 })
    });
    assert_eq!(description, "mismatch; body.refund changed");
}

#[test]
fn a_known_regression_needs_one_round() {
    let mut session = Session::new();
    for expected_round_count in [8, 1] {
        session.counters.round_count = 0;
        let description = session.describe_service("GET /a", |execution| {
            respond_with_field("total", execution.select(5, 6))
        });
        assert_eq!(description, "mismatch; body.total changed");
        assert_eq!(session.counters.round_count, expected_round_count);
    }
}

#[test]
fn a_failed_attempt_at_pairing_two_transactions_is_no_reuse() {
    let build_side = |total: u64, random: Random| {
        write(&[("orders", "", &format!("id=1,total={total},salt={}", random.draw_text(HEX, 32)))])
    };
    let mut session = Session::new();
    for _ in 0..8 {
        session.compare_service("POST /a", |execution| build_side(1, execution.random));
    }
    let can_pair = |sides: [(u64, u64); 2]| {
        let [left, right] = sides.map(|(total, seed)| build_side(total, Random(seed)).observe(&[]));
        let (effects, time) =
            ([&left.effects[0], &right.effects[0]], CAPTURE_TIME.parse().unwrap());
        session.comparator.pair_effects(&mut Default::default(), effects, time)
    };
    let attempts = [[(5, 1), (6, 2)], [(5, 1), (5, 3)], [(6, 4), (6, 2)], [(7, 1), (7, 5)]];
    assert_eq!(attempts.map(can_pair), [false, true, true, false]);
}

#[test]
fn the_reverse_of_an_order_by_tokens_is_a_mismatch_even_where_it_is_productions() {
    let mut session = Session::new();
    let sides = ["[1,2]", "[2,1]", "[1,2]"].map(|order| respond_with_field("ids", order));
    let description = session.describe("GET /a", sides);
    assert!(description.starts_with("mismatch; body.ids"), "{description}");
}

#[test]
fn a_random_value_that_production_lacks_is_no_mismatch() {
    // The sandbox does not know the session, so both sides begin another.
    let counts = count_verdicts(2, |execution, _| match execution.role {
        Role::Production => respond_ok("{}"),
        _ => respond_ok("{}")
            .with_header("set-cookie", &format!("sid={}", execution.random.draw_text(HEX, 32))),
    });
    assert!(counts.keys().all(|description| description.starts_with("state;")), "{counts:?}");
}

#[test]
fn a_short_random_code_is_learned_although_the_control_differs_in_a_row_each_time() {
    let (mut session, execution_count) = (Session::new(), std::cell::Cell::new(0));
    for index in 0..3 {
        let description = session.describe_service("POST /a", |execution| {
            execution_count.update(|count| count + u32::from(execution.is_alone));
            let response = respond_with_text("pin", &execution.random.draw_text(DIGITS, 4));
            // A job runs on both sides in every other round.
            match execution.is_alone && (execution_count.get() - 1) / 2 % 2 == 1 {
                true => response.with_row("heartbeats", "", "id=1"),
                false => response,
            }
        });
        assert_eq!(description, "match", "request {index}");
    }
}

#[test]
fn a_mismatch_that_another_comparator_has_confirmed_needs_one_round() {
    let profile = shadowtee_diff::SharedProfile::default();
    let round_counts = [(); 2].map(|()| {
        let mut session = Session::new();
        session.comparator = session.comparator.with_profile(profile.clone());
        let sides = [5, 5, 6].map(|total| respond_with_field("total", total));
        assert_eq!(session.describe("GET /a", sides), "mismatch; body.total changed");
        session.counters.round_count
    });
    assert_eq!(round_counts, [8, 1]);
}

#[test]
fn a_request_that_was_not_reproduced_does_not_stop_the_rounds_for_a_varying_field() {
    let mut session = Session::new();
    let sides = ["spring", "autumn", "autumn"].map(|banner| respond_with_text("banner", banner));
    assert!(session.describe("GET /a", sides).starts_with("state"));
    // Production has `spring`. These are the candidate's and the control's values in each round.
    for rounds in [
        [("autumn", "spring"), ("autumn", "autumn"), ("spring", "spring")],
        [("autumn", "autumn"), ("autumn", "autumn"), ("spring", "spring")],
    ] {
        let execution_count = std::cell::Cell::new(0);
        let description = session.describe_service("GET /a", |execution| {
            let (candidate, control) = rounds[execution_count.get() / 2 % rounds.len()];
            execution_count.update(|count| count + usize::from(execution.is_alone));
            let banner =
                if execution.is_alone { execution.select(control, candidate) } else { "spring" };
            respond_with_text("banner", banner)
        });
        assert_eq!(description, "match");
    }
}

#[test]
fn a_path_that_the_control_has_left_on_warm_processes_needs_twenty_rounds() {
    let execution_count = std::cell::Cell::new(0);
    let description = Session::new().describe_service("POST /a", |execution| {
        let round_index = execution_count.get() / 2;
        execution_count.update(|count| count + usize::from(execution.is_alone));
        let has_other_path =
            execution.is_alone && execution.select(matches!(round_index, 0 | 2), round_index < 16);
        respond_ok("{}").with_call(if has_other_path { "POST /second" } else { "POST /first" }, "")
    });
    assert_eq!(description, "match");
}

#[test]
fn a_deviation_is_not_random_if_a_repetition_has_it_too_or_reproduces_production() {
    for (repeated_total, expected) in [(7, true), (6, false), (5, false)] {
        let mut session = Session::new();
        let production =
            session.build_production(build_request("GET /a", ""), respond_with_field("total", 5));
        let [first, second] = [6, repeated_total].map(|total| {
            let service = |_| respond_with_field("total", total);
            session.execute_round(&production, &service, Repetition::default())
        });
        let actual = session.comparator.may_have_random_value(&second, &first);
        assert_eq!(actual, expected, "repeated_total = {repeated_total}");
    }
}
