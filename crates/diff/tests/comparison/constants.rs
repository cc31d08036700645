//! What is constant in all executions of the control is no noise, wherever it is.

use std::collections::BTreeSet;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::support::*;

/// Returns the distinct verdicts of `request_count` requests with each seed. `service` also gets
/// the request's index.
fn list_verdicts(request_count: u64, service: impl Fn(Execution, u64) -> Behavior) -> Vec<String> {
    let mut verdicts = BTreeSet::new();
    for seed in 0..6 {
        // A worker executes a route's first matches again.
        let mut session = Session { seed, ..Session::new() };
        for index in 0..request_count {
            session.state = Default::default();
            let description = session.describe_service("POST /a", |found| service(found, index));
            verdicts.insert(description.split(';').next().unwrap().to_owned());
        }
    }
    Vec::from_iter(verdicts)
}

#[test]
fn a_random_term_beside_a_masked_one_is_no_mismatch() {
    let verdicts = list_verdicts(3, |execution, _| {
        let initial = if execution.role == Role::Production { "M" } else { "D" };
        let reference = execution.random.fork(0).draw_text(HEX, 8);
        respond_with_text("text", &format!("Order {reference} for Ann {initial} is confirmed"))
    });
    assert!(verdicts.iter().all(|it| it != "mismatch" && it != "match"), "{verdicts:?}");
}

fn draw_words(random: Random) -> String {
    let words = ["red", "green", "blue", "amber"];
    let draw_word = |index| words[random.fork(index as u64).draw_below(words.len())];
    Vec::from_iter((0..2 + random.draw_below(4)).map(draw_word)).join(" ")
}

#[test]
fn a_wrong_constant_between_or_inside_random_terms_is_a_mismatch() {
    let builders: [fn(u64, Random) -> String; 8] = [
        |amount, random| {
            let [first, second] = [0, 1].map(|index| random.fork(index).draw_text(BASE64, 64));
            format!("{first} amount {amount} {second}")
        },
        |amount, random| format!("{}_{amount}", random.draw_text(HEX, 16)),
        |amount, random| format!("{}-{amount}", random.draw_text(BASE64_URL, 32)),
        |amount, random| format!("{amount}{}", random.draw_text(HEX, 24)),
        |amount, random| format!("{} {amount} {}", draw_words(random), random.draw_text(HEX, 12)),
        |amount, random| {
            let id = random.draw_uuid();
            BASE64_STANDARD.encode(format!(r#"{{"id":"{id}","amount":{amount}}}"#))
        },
        |amount, random| {
            let id = [0, 1].map(|index| random.fork(index).0.to_le_bytes());
            BASE64_STANDARD.encode([&id[0][..], &id[1], &[amount as u8]].concat())
        },
        |amount, random| format!("{}|role={amount}|", random.draw_text(BASE64, 40)),
    ];
    let positions: [fn(&str) -> Behavior; 3] = [
        |text| respond_with_text("text", text),
        |text| respond_ok("{}").with_header("set-cookie", &format!("sid={text}")),
        |text| respond_ok("{}").with_row("notes", "", &format!("id=1,text={text}")),
    ];
    let mut failures = Vec::new();
    for (index, build_text) in builders.into_iter().enumerate() {
        for (position, build_behavior) in positions.into_iter().enumerate() {
            for (error, expected) in [(0, "match"), (3, "mismatch")] {
                let verdicts = list_verdicts(8, |execution, request_index| {
                    let amount = 1000 + request_index + execution.select(0, error);
                    build_behavior(&build_text(amount, execution.random))
                });
                if verdicts != [expected] {
                    failures.push(format!("{index}, {position}, {error}: {verdicts:?}"));
                }
            }
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[test]
fn a_column_that_is_random_for_other_requests_is_compared_exactly() {
    let mut session = Session::new();
    for index in 0..60 {
        let (is_random, is_wrong) = (index % 3 == 0, index > 30 && index % 3 == 1);
        let description = session.describe_service("POST /a", |execution| {
            let courier = match is_random {
                true => execution.random.draw_below(40),
                false => execution.select(20, 20 + usize::from(is_wrong)),
            };
            write(&[("jobs", "", &format!("id=1,courier={courier}"))])
        });
        let expected = if is_wrong { "mismatch; jobs.courier changed" } else { "match" };
        assert_eq!(description, expected, "request {index}");
    }
}

#[test]
fn a_part_that_each_process_draws_once_matches_and_needs_few_restarts() {
    let mut session = Session::new();
    for index in 0..40 {
        let round_count = session.counters.round_count;
        let description = session.describe_service("POST /a", |execution| {
            let parts = [execution.process, execution.random].map(|it| it.draw_text(HEX, 12));
            respond_with_text("id", &parts.concat())
        });
        assert_eq!(description, "match");
        assert!(index == 0 || session.counters.round_count - round_count <= 2, "request {index}");
    }
}

#[test]
fn a_candidate_that_always_makes_one_of_the_controls_choices_is_a_mismatch() {
    for choice_count in [2, 5] {
        for (candidate_count, expected) in [(choice_count, "match"), (1, "mismatch")] {
            let verdicts = list_verdicts(10, |execution, index| {
                let choice =
                    execution.random.draw_below(execution.select(choice_count, candidate_count));
                // Nothing shows a choice while all executions happen to make the same.
                let choice =
                    if index == 0 && execution.role == Role::Production { 1 } else { choice };
                respond_with_text(
                    "warehouse",
                    ["north", "east", "south", "west", "central"][choice],
                )
            });
            assert_eq!(verdicts, [expected], "{candidate_count} of {choice_count}");
        }
    }
}

#[test]
fn a_code_from_too_few_values_is_found() {
    for (value_count, is_found) in [(1_000_000, false), (1000, true)] {
        let mut session = Session::new();
        let mut descriptions = (0..3000).map(|_| {
            session.state = Default::default();
            session.describe_service("POST /a", |execution| {
                let step = 1_000_000 / execution.select(1_000_000, value_count);
                let code = execution.random.draw_below(1_000_000) / step * step;
                respond_with_text("pin", &format!("{code:06}"))
            })
        });
        assert!(descriptions.by_ref().take(2900).count() > 0);
        let expected = if is_found { "mismatch; body.pin reused" } else { "match" };
        assert_eq!(BTreeSet::from_iter(descriptions), [expected.to_owned()].into());
    }
}

#[test]
fn a_list_with_random_ties_must_keep_the_order_of_its_other_elements() {
    for (sign, expected) in [(1, "match"), (-1, "mismatch")] {
        let verdicts = list_verdicts(8, |execution, _| {
            let mut items = Vec::from_iter(0..12_i64);
            let get_key = |&item: &i64| {
                (item / 3 * execution.select(1, sign), execution.random.fork(item as u64).0)
            };
            items.sort_by_key(get_key);
            respond_with_field("items", format!("{items:?}"))
        });
        assert_eq!(verdicts, [expected]);
    }
}

#[test]
fn a_number_may_differ_by_as_much_as_the_latency_and_not_otherwise() {
    // The candidate's reported and real milliseconds. The control's are 50.
    for (reported_ms, real_ms, expected) in [
        (10, 10, "match"),
        (200, 200, "match"),
        (10, 50, "mismatch"),
        (200, 50, "mismatch"),
        (600, 10, "mismatch"),
    ] {
        let verdicts = list_verdicts(8, |execution, _| {
            let [jitter_us, overhead_us] =
                [0, 1].map(|index| execution.random.fork(index).draw_below(2000) as u64);
            let [reported_us, real_us] =
                [reported_ms, real_ms].map(|value| execution.select(50, value) * 1000 + jitter_us);
            let mut behavior = respond_with_field("n", format!("{:.1}", reported_us as f64 / 1e3));
            behavior.latency = Duration::from_micros(real_us + 1000 + overhead_us);
            behavior
        });
        assert_eq!(verdicts, [expected], "{reported_ms} ms in {real_ms} ms");
    }
}

#[test]
fn a_random_number_is_no_further_from_the_controls_than_two_of_the_controls_were() {
    let verdicts = list_verdicts(8, |execution, _| {
        respond_with_field("delay", execution.select(300, 500) + execution.random.draw_below(100))
    });
    assert_eq!(verdicts, ["mismatch"]);
}

#[test]
fn a_choice_that_is_fixed_only_for_later_requests_is_found() {
    let mut session = Session::new();
    let descriptions = Vec::from_iter((0..150).map(|index| {
        session.describe_service("POST /a", |execution| {
            let choice_count = if index < 20 { 2 } else { execution.select(2, 1) };
            respond_with_text("plan", ["north", "east"][execution.random.draw_below(choice_count)])
        })
    }));
    assert_eq!(descriptions[140..], ["mismatch; body.plan reused"; 10], "M10");
}

#[test]
fn a_rare_wrong_constant_in_a_random_value_is_found() {
    let mut session = Session::new();
    for index in 1..=300 {
        session.state = Default::default();
        let is_affected = index % 100 == 0;
        let description = session.describe_service("POST /a", |execution| {
            let currency = execution.select("usd", if is_affected { "eur" } else { "usd" });
            let (time, id) = (execution.unix_ms, execution.random.draw_text(HEX, 16));
            respond_with_text("token", &format!("{time}{id}{currency}"))
        });
        let expected = if is_affected { "mismatch; body.token changed" } else { "match" };
        assert_eq!(description, expected, "request {index}");
    }
}

#[test]
fn rounds_with_a_running_clock_need_no_further_rounds_and_hide_no_constant() {
    let mut session = Session { has_slow_rounds: true, ..Session::new() };
    for index in 0..40 {
        let (is_wrong, round_count) = (index >= 30, session.counters.round_count);
        let description = session.describe_service("POST /a", |execution| {
            let amount = execution.select(1000, 1000 + u64::from(is_wrong));
            respond_with_text("id", &format!("{}{amount}", execution.random.draw_text(HEX, 24)))
        });
        assert_eq!(description, if is_wrong { "mismatch; body.id changed" } else { "match" });
        assert!(is_wrong || session.counters.round_count - round_count <= 5, "request {index}");
    }
}

#[test]
fn a_fixed_choice_beside_a_serial_is_a_mismatch() {
    for (candidate_count, expected) in [(3, "match"), (1, "mismatch")] {
        let verdicts = list_verdicts(10, |execution, _| {
            let choice = execution.random.draw_below(execution.select(3, candidate_count));
            let warehouse = ["north", "east", "south"][choice];
            respond_with_text("location", &format!("{warehouse}/{}", execution.serial))
        });
        assert_eq!(verdicts.last().unwrap(), expected, "{verdicts:?}");
    }
}

#[test]
fn a_code_that_is_padded_with_zeros_is_found_in_a_short_run() {
    let mut session = Session::new();
    let mut descriptions = (0..32).map(|_| {
        session.describe_service("POST /a", |execution| {
            let step = execution.select(1, 1000);
            let code = execution.random.draw_below(1_000_000) / step * step;
            respond_with_text("pin", &format!("{code:06}"))
        })
    });
    assert!(descriptions.any(|description| description == "mismatch; body.pin reused"));
}

#[test]
fn a_changed_constant_is_no_duration_although_it_fits_the_latencies_in_microseconds() {
    let description = Session::new().describe_service("POST /a", |execution| {
        let mut behavior = respond_with_field("fee", execution.select(300, 900));
        behavior.latency = std::time::Duration::from_micros(execution.select(700, 1100));
        behavior
    });
    assert_eq!(description, "mismatch; body.fee changed");
}

#[test]
fn a_choice_that_is_fixed_for_every_other_request_is_found() {
    let mut session = Session::new();
    let mut descriptions = (0..100).map(|index| {
        session.describe_service("POST /a", |execution| {
            let choice_count = if index < 9 || index % 2 == 0 { 2 } else { execution.select(2, 1) };
            respond_with_text("plan", ["north", "east"][execution.random.draw_below(choice_count)])
        })
    });
    assert!(descriptions.any(|description| description == "mismatch; body.plan reused"));
}

#[test]
fn a_code_from_too_few_values_is_found_in_a_short_run() {
    let mut session = Session::new();
    let mut descriptions = (0..12).map(|_| {
        session.describe_service("POST /a", |execution| {
            let step = execution.select(1, 1000);
            let code = execution.random.draw_below(1_000_000) / step * step;
            respond_with_text("pin", &format!("{code:06}"))
        })
    });
    assert!(descriptions.any(|description| description == "mismatch; body.pin reused"));
}

#[test]
fn a_duration_may_change_by_less_than_the_rest_of_the_request_takes() {
    let mut session = Session::new();
    for _ in 0..8 {
        let description = session.describe_service("POST /a", |execution| {
            let reported_us =
                execution.select(50_000, 10_000) + execution.random.draw_below(2000) as u64;
            let mut behavior = respond_with_field("n", format!("{:.1}", reported_us as f64 / 1e3));
            behavior.latency = Duration::from_micros(reported_us + 100_000);
            behavior
        });
        assert_eq!(description, "match");
    }
}

#[test]
fn a_constant_is_a_duration_only_if_it_changes_as_the_virtual_latency_does() {
    // Both sides' real latencies fit the values 30 and 50 as milliseconds.
    for (virtual_ms, expected) in [
        ([30, 50], "match"),
        ([530, 550], "match"),
        ([0, 0], "mismatch; body.n changed"),
        ([30, 55], "mismatch; body.n changed"),
        ([10, 30], "mismatch; body.n changed"),
    ] {
        let virtual_latencies = virtual_ms.map(Duration::from_millis);
        let mut session = Session { virtual_latencies, ..Session::new() };
        let description = session.describe_service("POST /a", |execution| {
            let mut behavior = respond_with_field("n", execution.select(30, 50));
            behavior.latency = Duration::from_millis(execution.select(32, 52));
            behavior
        });
        assert_eq!(description, expected, "{virtual_ms:?}");
    }
}

#[test]
fn a_constant_that_changes_as_the_rounding_of_timers_does_is_no_duration() {
    let virtual_latencies = [12, 13].map(Duration::from_millis);
    let mut session = Session { virtual_latencies, ..Session::new() };
    let description = session
        .describe_service("POST /a", |execution| respond_with_field("n", execution.select(10, 11)));
    assert_eq!(description, "mismatch; body.n changed");
}

#[test]
fn a_well_measured_random_value_needs_one_round_and_hides_no_constant() {
    let builders: [fn(u64, Random) -> String; 3] = [
        |amount, random| format!("01J9ZK3V7Q{}{amount}", random.draw_text(CROCKFORD, 16)),
        |amount, random| {
            BASE64_STANDARD.encode(format!(r#"{{"id":"{}","n":{amount}}}"#, random.draw_uuid()))
        },
        |amount, random| format!("Enter {} to pay {amount}", random.draw_text(DIGITS, 6)),
    ];
    for (builder_index, build_text) in builders.into_iter().enumerate() {
        let mut session = Session::new();
        for index in 0..1200 {
            if index == 1000 {
                session.counters.round_count = 0;
            }
            session.state = Default::default();
            let description = session.describe_service("POST /a", |execution| {
                respond_with_text("text", &build_text(1000 + index, execution.random))
            });
            assert_eq!(description, "match", "builder {builder_index}, request {index}");
        }
        let round_count = session.counters.round_count;
        assert!(round_count <= 210, "builder {builder_index}: {round_count} rounds");
        let description = session.describe_service("POST /a", |execution| {
            respond_with_text("text", &build_text(execution.select(1000, 1003), execution.random))
        });
        assert_eq!(description, "mismatch; body.text changed", "builder {builder_index}");
    }
}

#[test]
fn a_set_in_the_hash_order_of_each_process_matches() {
    for seed in 0..100 {
        let mut session = Session { seed, ..Session::new() };
        for index in 0..3 {
            let description = session.describe_service("POST /a", |execution| {
                let names =
                    ["celery", "egg", "gluten", "milk", "mustard", "peanut", "sesame", "soy"];
                let mut items = Vec::from_iter((0..).zip(names));
                items.sort_by_key(|item| execution.process.fork(item.0).0);
                let names = Vec::from_iter(items.iter().map(|item| item.1));
                respond_with_field("allergens", format!("{names:?}"))
            });
            assert_eq!(description, "match", "seed {seed}, request {index}");
        }
    }
}

#[test]
fn a_regression_in_a_random_choice_does_not_blame_other_requests() {
    for seed in 0..100 {
        let mut session = Session { seed, ..Session::new() };
        for index in 0..7 {
            session.state = Default::default();
            let is_wrong = index % 5 == 0;
            let description = session.describe_service("POST /a", |execution| {
                let banners = ["free_delivery", "new_menus", "refer_a_friend"];
                let banner = banners[execution.random.draw_below(banners.len())];
                let candidate_banner = if is_wrong { "undefined" } else { banner };
                respond_with_text("banner", execution.select(banner, candidate_banner))
            });
            let expected = if is_wrong { "mismatch; body.banner changed" } else { "match" };
            assert_eq!(description, expected, "seed {seed}, request {index}");
        }
    }
}

#[test]
fn a_wrong_constant_between_parts_of_varying_length_is_found_without_sampling() {
    let mut session = Session::new();
    for index in 0..60 {
        session.state = Default::default();
        let description = session.describe_service("POST /a", |execution| {
            let [first, last] = [0, 1].map(|part_index| {
                let random = execution.random.fork(part_index);
                random.draw_text(HEX, 16 + random.fork(2).draw_below(8) as u64)
            });
            let amount = if index < 50 { 1000 } else { execution.select(1000, 1003) };
            respond_with_text("text", &format!("{first}{amount}{last}"))
        });
        assert!(index < 50 || description != "match", "request {index}");
    }
}

#[test]
fn a_random_number_is_no_duration_although_it_fits_the_latencies_in_nanoseconds() {
    let verdicts = list_verdicts(4, |execution, _| {
        let ttl_seconds = execution.select(3600, 1800) + execution.random.draw_below(100);
        let mut behavior = respond_with_field("ttl_ms", ttl_seconds * 1000);
        behavior.latency = Duration::from_micros(execution.select(4300, 2500));
        behavior
    });
    assert_eq!(verdicts, ["mismatch"]);
}

#[test]
fn the_jitter_of_a_large_number_does_not_excuse_a_wrong_small_one() {
    for (candidate_base, expected) in [(600, "match"), (6000, "mismatch; body.ttl changed")] {
        let mut session = Session::new();
        for index in 0..12 {
            let description = session.describe_service("POST /a", |execution| {
                let base =
                    if index % 2 == 0 { 864_000 } else { execution.select(600, candidate_base) };
                respond_with_field("ttl", base + execution.random.draw_below(base / 5))
            });
            assert_eq!(description, if index % 2 == 0 { "match" } else { expected }, "{index}");
        }
    }
}

#[test]
fn another_version_of_a_random_uuid_is_a_mismatch() {
    let verdicts = list_verdicts(2, |execution, _| {
        let mut id = execution.random.draw_uuid();
        id.replace_range(14..15, execution.select("4", "1"));
        respond_with_text("token", &id)
    });
    assert_eq!(verdicts, ["mismatch"]);
}

#[test]
fn a_code_whose_first_digit_is_constant_is_found_in_a_short_run() {
    let mut session = Session::new();
    let mut descriptions = (0..12).map(|_| {
        session.describe_service("POST /a", |execution| {
            let code = 100_000 + execution.random.draw_below(execution.select(900_000, 100_000));
            respond_with_text("pin", &code.to_string())
        })
    });
    assert!(descriptions.any(|description| description == "mismatch; body.pin reused"));
}
