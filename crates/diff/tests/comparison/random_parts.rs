//! Only the random part of a text is noise.

use crate::support::*;

/// Returns the distinct descriptions of 40 requests. `build_text` gets the account and a random seed.
fn describe_texts(
    candidate_account: u64,
    build_text: fn(u64, Random) -> String,
) -> std::collections::BTreeSet<String> {
    let mut session = Session::new();
    let describe_request = |index| {
        session.state = Default::default();
        session.describe_service("POST /a", |execution| {
            // The control's noise is known before the first wrong request.
            let account = if index < 20 { 4100 } else { execution.select(4100, candidate_account) };
            respond_with_text("text", &build_text(account + index, execution.random))
        })
    };
    Vec::from_iter((0..60).map(describe_request)).split_off(20).into_iter().collect()
}

#[test]
fn a_wrong_account_beside_a_random_value_is_a_mismatch() {
    let builders: [fn(u64, Random) -> String; 8] = [
        |account, random| {
            format!("Open https://shop.test/?k={} as {account}", random.draw_text(BASE64, 32))
        },
        |account, random| {
            let greeting =
                ["Thanks!", "Enjoy your meal!", "Good choice, friend."][random.draw_below(3)];
            format!("{greeting} We charged account {account}")
        },
        |account, random| format!("/accounts/{account}/transfers/{}", random.draw_uuid()),
        |account, random| format!("/{account}/{}", random.draw_uuid()),
        |account, random| format!("{account}:{}", random.draw_text(HEX, 32)),
        |account, random| format!("{},{account}.99,GBP", random.draw_uuid()),
        |account, random| format!("v1:{account}:{}=", random.draw_text(BASE64, 43)),
        |account, random| {
            format!("/{}/accounts/{account}/{}", random.draw_uuid(), random.fork(1).draw_uuid())
        },
    ];
    for (index, build_text) in builders.into_iter().enumerate() {
        assert_eq!(describe_texts(4100, build_text), ["match".into()].into(), "{index}");
        let expected = ["mismatch; body.text changed".into()].into();
        assert_eq!(describe_texts(7300, build_text), expected, "{index}");
    }
}

#[test]
fn a_random_code_at_the_end_of_a_long_text_is_checked_like_any_other() {
    let prefix = "<p>Thank you for your order.</p> ".repeat(300);
    for (is_code_fixed, expected) in [(false, "match"), (true, "mismatch; body.text reused")] {
        let mut session = Session::new();
        for _ in 0..3 {
            let description = session.describe_service("POST /a", |execution| {
                let is_fixed = is_code_fixed && execution.role == Role::Candidate;
                let code = if is_fixed { Random(1) } else { execution.random }.draw_text(HEX, 16);
                respond_with_text("text", &format!("{prefix}Your code is {code}"))
            });
            assert_eq!(description, expected);
            session.state = Default::default();
        }
    }
}

#[test]
fn each_side_gets_its_own_key_back_in_a_url_that_has_a_known_key() {
    let (mut session, keys) = (Session::new(), [1, 2, 3].map(|seed| Random(seed).draw_uuid()));
    let production = session.build_production(
        build_request("POST /carts", ""),
        respond(201, "{}").with_header("location", &format!("/carts/{}", keys[0])),
    );
    let round = session.execute_round(
        &production,
        &|execution| {
            let key = &keys[execution.role as usize];
            let response = respond(201, "{}").with_header("location", &format!("/carts/{key}"));
            response.with_row("carts", "", &format!("id={key}"))
        },
        Default::default(),
    );
    session.state = session.comparator.learn_identifiers(&round).messages;
    let requests = session.rewrite(build_request(&format!("GET /carts/{}", keys[0]), ""));
    assert_eq!(requests.candidate.target, format!("/carts/{}", keys[2]));
}

/// Returns the distinct descriptions of 30 requests, which have the same data.
fn describe_requests(service: impl Fn(Execution) -> Behavior) -> Vec<String> {
    let mut session = Session::new();
    let descriptions = (0..30).map(|_| session.describe_service("POST /a", &service));
    Vec::from_iter(std::collections::BTreeSet::from_iter(descriptions))
}

#[test]
fn the_claims_of_a_token_with_a_random_one_are_compared() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    for (subject, expected) in
        [(4100, "match"), (7300, "mismatch; body.token.(claims).sub changed")]
    {
        let descriptions = describe_requests(|execution| {
            let (subject, id) = (execution.select(4100, subject), execution.random.draw_uuid());
            let seconds = execution.unix_ms / 1000;
            let [header, claims] = [
                r#"{"alg":"HS256"}"#,
                &format!(r#"{{"sub":{subject},"iat":{seconds},"jti":"{id}"}}"#),
            ]
            .map(|text| BASE64_URL_SAFE_NO_PAD.encode(text));
            let signature = execution.random.fork(1).draw_text(BASE64_URL, 43);
            respond_with_text("token", &format!("{header}.{claims}.{signature}"))
        });
        assert!(descriptions.iter().all(|found| found.starts_with(expected)), "{descriptions:?}");
    }
}

/// Only the keys `access` and `refresh` are known to the comparator.
fn check_signing_keys(control_key: &str, candidate_key: &str, expected: &str) {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let sign_message = |key: &str, message: &str| {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let words = [0, 1, 2, 3].map(|index| hasher.hash_one((index, key, message)).to_le_bytes());
        format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(words.as_flattened()))
    };
    let mut session = Session::new();
    session.comparator = session.comparator.with_secret_finder(move |token| {
        let message = token.rsplit_once('.').unwrap().0;
        ["access", "refresh"].iter().position(|key| sign_message(key, message) == token)
    });
    let service = |execution: Execution| {
        let claims = format!(r#"{{"jti":"{}"}}"#, execution.random.draw_uuid());
        let parts = [r#"{"alg":"HS256"}"#, &claims].map(|it| BASE64_URL_SAFE_NO_PAD.encode(it));
        let key = execution.select(control_key, candidate_key);
        respond_with_text("token", &sign_message(key, &parts.join(".")))
    };
    for _ in 0..30 {
        let description = session.describe_service("POST /a", service);
        assert!(description.starts_with(expected), "unexpected verdict: {description}");
    }
}

#[test]
fn a_token_that_only_the_control_signs_validly_is_a_mismatch() {
    check_signing_keys("access", "access", "match");
    check_signing_keys("refresh", "refresh", "match");
    check_signing_keys("unknown", "unknown", "match");
    for (control_key, candidate_key) in [("access", "refresh"), ("refresh", "unknown")] {
        let expected = "mismatch; body.token.(claims).(verified) changed";
        check_signing_keys(control_key, candidate_key, expected);
    }
}

#[test]
#[should_panic(expected = "unexpected verdict: match")]
fn a_change_between_two_unknown_signing_keys_is_a_mismatch() {
    check_signing_keys("unknown", "other", "mismatch");
}

#[test]
fn two_random_values_are_equal_on_both_sides_or_on_neither() {
    for [is_equal_in_control, is_equal_in_candidate] in [[true, false], [false, true]] {
        let descriptions = describe_requests(|execution| {
            let index = u64::from(!execution.select(is_equal_in_control, is_equal_in_candidate));
            let [stored, sent] =
                [0, index].map(|index| execution.random.fork(index).draw_text(DIGITS, 6));
            respond_ok(&format!(r#"{{"stored":"{stored}","sent":"{sent}"}}"#))
        });
        assert_eq!(descriptions, ["mismatch; body.sent changed"]);
    }
}

#[test]
fn a_constant_short_code_is_a_mismatch() {
    let descriptions = describe_requests(|execution| {
        respond_with_text(
            "code",
            execution.select(&execution.random.draw_text(DIGITS, 6), "123456"),
        )
    });
    assert!(descriptions.iter().all(|found| found.starts_with("mismatch")), "{descriptions:?}");
}

#[test]
fn a_time_with_jitter_is_noise_and_one_far_outside_it_is_not() {
    for (day, expected) in [(7, "match"), (9, "mismatch; body.retry_at changed")] {
        let descriptions = describe_requests(|execution| {
            let (day, minute) = (execution.select(7, day), execution.random.draw_below(60));
            let second = execution.random.fork(1).draw_below(60);
            respond_with_text("retry_at", &format!("2027-01-0{day}T12:{minute:02}:{second:02}Z"))
        });
        assert_eq!(descriptions, [expected]);
    }
}

#[test]
fn a_random_value_that_no_format_describes_blames_nobody() {
    let descriptions = describe_requests(|execution| {
        let flags = (0..30).map(|index| execution.random.fork(index).draw_below(2) == 0);
        respond_with_field("flags", format!("{:?}", Vec::from_iter(flags)))
    });
    assert!(descriptions.iter().all(|found| !found.starts_with("mismatch")), "{descriptions:?}");
}

#[test]
fn the_members_of_shuffled_objects_with_random_keys_are_compared() {
    for (surcharge, expected) in [(0, "match"), (40, "mismatch; body.items[].price changed")] {
        let descriptions = describe_requests(|execution| {
            let mut items = Vec::from_iter((0..8).map(|index| {
                let (id, price) = (
                    execution.random.fork(index).draw_uuid(),
                    100 * index + execution.select(100, 100 + surcharge),
                );
                format!(r#"{{"id":"{id}","sku":"item{index}","price":{price}}}"#)
            }));
            items.sort();
            respond_with_field("items", format!("[{}]", items.join(",")))
        });
        assert_eq!(descriptions, [expected]);
    }
}

#[test]
fn an_ignored_member_does_not_pair_unordered_elements_and_a_boolean_can_be_generated() {
    let mut session = Session::with_rules(
        r#"rule = [
            { action = "unordered", field = "body.items" },
            { action = "ignore", field = "body.items[].position" },
            { action = "generated", field = "body.is_cached" },
        ]"#,
    );
    let build_side = |[first, second]: [&str; 2], is_cached| {
        respond_ok(&format!(
            r#"{{"items":[{{"sku":"{first}","position":0}},{{"sku":"{second}","position":1}}],"is_cached":{is_cached}}}"#
        ))
    };
    let reference = build_side(["pizza", "salad"], false);
    let sides = [reference.clone(), reference, build_side(["salad", "pizza"], true)];
    assert_eq!(session.describe("GET /a", sides), "match");
}

#[test]
fn a_random_time_of_day_matches() {
    for template in ["$", "Arrives at $."] {
        let descriptions = describe_requests(|execution| {
            let minute = 12 * 60 + 20 + execution.random.draw_below(90);
            respond_with_text(
                "slot",
                &template.replace('$', &format!("{:02}:{:02}", minute / 60, minute % 60)),
            )
        });
        assert_eq!(descriptions, ["match"], "{template}");
    }
}

#[test]
fn rows_that_are_sorted_by_time_ordered_keys_match_while_the_clock_stands_still() {
    for row_count in [2, 3, 6] {
        let descriptions = describe_requests(|execution| {
            let mut items = Vec::from_iter((0..row_count).map(|index| {
                // Each insert takes a millisecond, except in a round.
                let time =
                    format!("{:012x}", execution.unix_ms + index * u64::from(!execution.is_alone));
                let random = &execution.random.fork(index).draw_uuid()[15..];
                format!(r#"{{"id":"{}-{}-7{random}","sku":"item{index}"}}"#, &time[..8], &time[8..])
            }));
            items.sort();
            respond_with_field("items", format!("[{}]", items.join(",")))
        });
        assert_eq!(descriptions, ["match"], "{row_count}");
    }
}

#[test]
fn a_random_token_after_a_prefix_must_be_the_one_that_the_response_has() {
    for (candidate_index, expected) in [(0, "match"), (1, "mismatch")] {
        let description = Session::new().describe_service("POST /a", |execution| {
            let [order_id, reference] = [0, execution.select(0, candidate_index)]
                .map(|index| execution.random.fork(index).draw_text(HEX, 32));
            respond_with_text("order_id", &order_id)
                .with_call("POST /charges", &format!(r#"{{"reference":"order-{reference}"}}"#))
        });
        assert!(description.starts_with(expected), "{description}");
    }
}

#[test]
fn a_random_sample_of_rows_is_no_mismatch() {
    let cuisines = ["japanese", "lebanese", "american", "vietnamese", "caribbean", "ethiopian"];
    let mut failures = Vec::new();
    for seed in 0..60 {
        let mut session = Session { seed, ..Session::new() };
        for index in 0..3 {
            let description = session.describe_service("GET /a", |execution| {
                let mut ids = Vec::from_iter(100..300);
                ids.sort_by_cached_key(|&id| execution.random.fork(id as u64).0);
                let format_item =
                    |id: &usize| format!(r#"{{"id":{id},"cuisine":"{}"}}"#, cuisines[id % 6]);
                let items = Vec::from_iter(ids[..20].iter().map(format_item));
                respond_with_field("items", format!("[{}]", items.join(",")))
            });
            if description.starts_with("mismatch") {
                failures.push(format!("seed {seed}, request {index}: {description}"));
            }
        }
    }
    assert_eq!(failures, [""; 0]);
}

/// Returns how often each verdict occurs for a list of one constant row and `length` of `row_count` random ones.
/// `change_ids` gets the candidate's.
fn count_sample_verdicts(
    (row_count, length): (usize, usize),
    change_ids: impl Fn(&mut Vec<usize>),
) -> std::collections::BTreeMap<String, usize> {
    let cuisines = ["japanese", "lebanese", "american", "vietnamese", "caribbean", "ethiopian"];
    let mut counts = std::collections::BTreeMap::new();
    for seed in 0..60 {
        let mut session = Session { seed, ..Session::new() };
        for _ in 0..6 {
            let description = session.describe_service("GET /a", |execution| {
                let mut ids = Vec::from_iter(100..100 + row_count);
                ids.sort_by_cached_key(|&id| execution.random.fork(id as u64).0);
                ids.truncate(length);
                ids.insert(0, 100 + row_count);
                if execution.role == Role::Candidate {
                    change_ids(&mut ids);
                }
                let format_item =
                    |id: &usize| format!(r#"{{"id":{id},"cuisine":"{}"}}"#, cuisines[id % 6]);
                let items = Vec::from_iter(ids.iter().map(format_item));
                respond_with_field("items", format!("[{}]", items.join(",")))
            });
            *counts.entry(description.split(';').next().unwrap().into()).or_default() += 1;
        }
    }
    counts
}

#[test]
fn a_random_sample_of_rows_matches_unless_its_constant_row_is_replaced() {
    for size in [(200, 3), (12, 4)] {
        let counts = count_sample_verdicts(size, |_| {});
        // The sides can draw the same rows in another order, which is `not_reproduced`.
        assert!(counts["match"] >= 359 && !counts.contains_key("mismatch"), "{size:?}: {counts:?}");
        let counts = count_sample_verdicts(size, |ids| ids[0] = ids[1] ^ 1);
        assert!(
            !counts.contains_key("match") && counts.contains_key("mismatch"),
            "{size:?}: {counts:?}"
        );
    }
}
