//! Learning and rewriting generated identifiers.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use shadowtee_capture::{Exchange, Headers, Request};
use shadowtee_diff::echo_generated_values;
use shadowtee_verdict::Side;

use crate::support::*;

/// The serials of a session's first request.
const CART_IDS: [&str; 3] = ["7", "1000000001", "1000000002"];

fn fill(template: &str, values: [&str; 3]) -> [Behavior; 3] {
    values.map(|value| respond_ok(&template.replace('$', value)))
}

fn respond_with_serial(execution: Execution) -> Behavior {
    respond_with_field("id", execution.serial)
}

fn create_cart() -> Session {
    let mut session = Session::new();
    assert_eq!(session.describe_service("POST /carts", respond_with_serial), "match");
    session
}

#[test]
fn each_side_gets_its_own_serial_and_equal_numbers_of_other_kinds_stay() {
    let body =
        r#"{"cart_id": 7, "menu_item_id": 7, "quantity": 7, "price": 7.7, "next": "/carts/7"}"#;
    let requests =
        create_cart().rewrite(build_request("POST /carts/7/items/7?cartId=7&page=7", body));
    assert_eq!(requests.control.target, "/carts/1000000001/items/7?cartId=1000000001&page=7");
    assert_eq!(
        requests.candidate.body,
        r#"{"cart_id": 1000000002, "menu_item_id": 7, "quantity": 7, "price": 7.7, "next": "/carts/1000000002"}"#
    );
}

#[test]
fn equal_serials_of_two_entities_are_told_apart() {
    let mut session = create_cart();
    let description = session.describe_service("POST /carts/7/checkout", |execution| {
        let concurrent_id = [7, 1_000_000_002, 1_000_000_001][execution.role as usize];
        let id = if execution.is_alone { execution.serial } else { concurrent_id };
        respond_with_field("order_id", id)
    });
    assert_eq!(description, "match");
    let requests = session.rewrite(build_request("GET /orders/7?cart_id=7", ""));
    assert_eq!(requests.candidate.target, "/orders/1000000001?cart_id=1000000002");
}

#[test]
fn a_name_that_always_carries_the_identifier_becomes_its_alias() {
    let mut session = create_cart();
    let bodies =
        [(); 4].map(|()| session.rewrite(build_request("POST /pay", "basket_id=7")).candidate.body);
    assert_eq!(bodies[0], "basket_id=7");
    assert_eq!(bodies[3], "basket_id=1000000002");
}

#[test]
fn a_link_in_a_body_is_rewritten_like_a_path() {
    let mut session = Session::new();
    session.compare_request(build_request("POST /basket/add-product", ""), &respond_with_serial);
    let body = r#"{"basket": "http://shop.test/baskets/7/", "date": "1/7/2027"}"#;
    let request = session.rewrite(build_request("POST /checkout", body)).candidate;
    assert_eq!(request.body, body.replace("baskets/7", "baskets/1000000002"));
}

#[test]
fn a_value_that_preceded_an_equal_serial_never_makes_its_name_an_alias() {
    let build_customer_request = |line| {
        let mut request = build_request(line, "");
        request.headers.push("x-customer-id", b"7");
        request
    };
    // The namespace of the second route's serial is inferred.
    for line in ["POST /carts", "POST /checkout"] {
        let mut session = Session::new();
        session.compare_request(build_customer_request(line), &respond_with_serial);
        let requests =
            [(); 8].map(|()| session.rewrite(build_customer_request("GET /baskets/7")).candidate);
        for request in &requests {
            assert_eq!(request.headers.get("x-customer-id").unwrap(), b"7", "{line}");
        }
        assert_eq!(requests[7].target, "/baskets/1000000002");
    }
}

#[test]
fn a_known_identifier_must_come_back_unchanged() {
    let mut session = create_cart();
    let template = r#"{"cart_id":$,"text":"Cart $ is open","key":"cart-$-v1"}"#;
    assert_eq!(session.describe("GET /carts/7", fill(template, CART_IDS)), "match");
    let sides = fill(r#"{"cart_id":$}"#, ["7", "1000000001", "1000000003"]);
    assert_eq!(session.describe("GET /carts/7", sides), "mismatch; body.cart_id changed");
}

#[test]
fn a_known_identifier_excuses_only_a_whole_term_of_its_own_side() {
    for (values, expected) in [
        (["[7,7]", "[1000000001,7]", "[1000000002,7]"], "match"),
        (["[7,7]", "[1000000001,7]", "[1000000002,1000000002]"], "mismatch; body[] changed"),
        (["[7,5]", "[1000000001,5]", "[1000000002,6]"], "mismatch; body[] changed"),
        (["[7]", "[1000000001]", "[1000000002,123]"], "mismatch; body[] extra"),
        (["[7]", "[1000000001]", "[1000000003]"], "mismatch; body[] changed"),
        (["[7.5]", "[7.5]", "[1000000002.5]"], "mismatch; body[] changed"),
        (["[0.7]", "[0.7]", "[0.1000000002]"], "mismatch; body[] changed"),
        (["[57]", "[57]", "[51000000002]"], "mismatch; body[] changed"),
        ([r#"["7"]"#, r#"["7"]"#, "[1000000002]"], "mismatch; body[] type_changed"),
    ] {
        assert_eq!(create_cart().describe("GET /a", fill("$", values)), expected, "{values:?}");
    }
}

#[test]
fn a_reused_identifier_is_a_mismatch() {
    let description = create_cart().describe_service("POST /carts", |execution| {
        respond_with_field("id", execution.select(execution.serial, 1_000_000_002))
    });
    assert_eq!(description, "mismatch; body.id changed");
}

#[test]
fn an_amount_is_never_learned() {
    for amounts in [["1250", "1250", "1000000002"], ["1250", "1000000001", "1000000002"]] {
        let mut session = Session::new();
        let description = session.describe("POST /orders", fill(r#"{"total_cents":$}"#, amounts));
        assert!(description.contains("body.total_cents changed"), "{description}");
        assert_eq!(session.state.mapping_count(), 0);
    }
}

#[test]
fn a_uuid_is_rewritten_wherever_it_reappears() {
    let mut session = Session::new();
    let draw_uuid = |execution: Execution| execution.random.draw_uuid();
    let service = |execution| respond_with_text("ref", &draw_uuid(execution));
    assert_eq!(session.describe_service("POST /a", service), "match");
    let uuids = session.get_learned_executions().map(draw_uuid);
    let template = "next=%2Fa%2F$&key=retry-$-2";
    let requests = session.rewrite(build_request("POST /b", &template.replace('$', &uuids[0])));
    assert_eq!(requests.candidate.body, template.replace('$', &uuids[2]));
    let sides = fill(r#"{"$":{"url":"https://a.test/$"}}"#, uuids.each_ref().map(String::as_str));
    assert_eq!(session.describe("GET /a", sides), "match");
}

#[test]
fn a_session_cookie_outlives_any_number_of_other_identifiers() {
    let mut session = Session::new();
    let draw_cookie = |execution: Execution| execution.random.draw_text(BASE64, 22) + "==";
    let description = session.describe_service("POST /login", |execution| {
        respond_ok("{}")
            .with_header("set-cookie", &format!("sid={}; Path=/", draw_cookie(execution)))
    });
    assert_eq!(description, "match");
    let cookies = session.get_learned_executions().map(draw_cookie);
    for _ in 0..3000 {
        session.compare_service("POST /carts", respond_with_serial);
        let headers = Headers::from_iter([("cookie", format!("a=1; sid={}", cookies[0]))]);
        let requests = session.rewrite(Request { headers, ..build_request("GET /a", "") });
        assert_eq!(
            requests.candidate.headers.get("cookie").unwrap(),
            format!("a=1; sid={}", cookies[2]).as_bytes()
        );
    }
    assert!(session.state.mapping_count() <= 1024);
}

#[test]
fn a_code_sent_by_text_message_is_rewritten() {
    let mut session = Session::new();
    let draw_code = |execution: Execution| execution.random.draw_text(DIGITS, 6);
    let description = session.describe_service("POST /signup", |execution| {
        respond_ok("{}")
            .with_call("POST /sms", &format!("text=Your+code+is+{}", draw_code(execution)))
    });
    assert_eq!(description, "match");
    let bodies = session.get_learned_executions().map(|found| format!("otp={}", draw_code(found)));
    assert_eq!(
        session.rewrite(build_request("POST /verify", &bodies[0])).candidate.body,
        bodies[2]
    );
}

#[test]
fn a_token_in_an_html_form_is_rewritten() {
    let mut session = Session::new();
    let draw_token = |execution: Execution| execution.random.draw_text(ALPHANUMERIC, 16);
    let description = session.describe_service("GET /form", |execution| {
        respond_ok(&format!(r#"<p>Hi</p><input name="csrf" value="{}">"#, draw_token(execution)))
    });
    assert_eq!(description, "match");
    let bodies =
        session.get_learned_executions().map(|found| format!("csrf={}", draw_token(found)));
    assert_eq!(session.rewrite(build_request("POST /form", &bodies[0])).control.body, bodies[1]);
}

#[test]
fn a_recorded_answer_echoes_the_identifiers_of_the_shadow_call_but_not_its_amount() {
    let recorded = build_request("POST /charges", "amount=7&metadata%5Border_id%5D=7");
    let shadow = build_request("POST /charges", "amount=9&metadata%5Border_id%5D=1000000002");
    let outcome = respond_ok(r#"{"amount":7,"metadata":{"order_id":"7"}}"#).outcome;
    let mut response = outcome.response().unwrap().clone();
    echo_generated_values(&recorded, &shadow, &mut response);
    assert_eq!(response.body, r#"{"amount":7,"metadata":{"order_id":"1000000002"}}"#);
}

#[test]
fn an_echoed_token_that_equals_an_earlier_serial_is_not_mapped_to_that_serial() {
    let session = create_cart();
    // 7 is the token of production's second cart, and also its first cart.
    let request = build_request("POST /charges", "cart_id=7");
    let outcome = respond_ok(r#"{"cart_id":"7"}"#).outcome;
    let call = build_request("POST /charges", "cart_id=1000000009");
    let rewrite = |request| {
        let recording = Exchange { request, outcome: outcome.clone() };
        let answer =
            session.comparator.rewrite_answer(&session.state, Side::Candidate, &recording, &call);
        answer.response().unwrap().body.clone()
    };
    assert_eq!(rewrite(request), r#"{"cart_id":"1000000009"}"#);
    assert_eq!(rewrite(call.clone()), r#"{"cart_id":"1000000002"}"#);
}

#[test]
fn tokens_with_the_same_joiners_by_chance_are_whole_tokens() {
    let description = Session::new().describe_service("POST /a", |execution| {
        let mut token = execution.random.draw_text(ALPHANUMERIC, 21);
        token.insert(1 + execution.random.fork(1).draw_below(19), '_');
        respond_with_text("url", &format!("https://a.test/t/{token}"))
    });
    assert_eq!(description, "match");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn random_tokens_match_and_are_rewritten(seed: u64, format_index in 0..5_usize) {
        let draw_token = |Execution { random, .. }| match format_index {
            0 => random.draw_text(HEX, 32),
            1 => random.draw_text(BASE64_URL, 22),
            2 => random.draw_text(BASE64, 43) + "=",
            3 => format!("tok_{}", random.draw_text(ALPHANUMERIC, 24)),
            _ => random.draw_text(BASE64_URL, 30) + "." + &random.fork(1).draw_text(BASE64_URL, 27),
        };
        let mut session = Session { seed, ..Session::new() };
        let service = |execution| respond_with_text("handle", &draw_token(execution));
        prop_assert_eq!(session.describe_service("POST /a", service), "match");
        let bodies = session.get_learned_executions().map(|found| format!(r#"{{"a":"{}"}}"#, draw_token(found)));
        prop_assert_eq!(session.rewrite(build_request("POST /b", &bodies[0])).candidate.body, &bodies[2]);
    }

    #[test]
    fn random_tokens_in_a_url_and_a_row_match(seed: u64) {
        let description = Session { seed, ..Session::new() }.describe_service("POST /a", |execution| {
            let token = execution.random.draw_text(BASE64_URL, 22);
            respond_ok(&format!(r#"["https://a.test/t/{token}"]"#)).with_row("links", "", &format!("handle={token}"))
        });
        prop_assert_eq!(description, "match");
    }

    #[test]
    fn any_change_that_the_control_does_not_share_is_a_mismatch(texts in ["[0-9a-cé:.T_ -]{0,24}"; 2]) {
        let [production, candidate] = texts.each_ref().map(String::as_str);
        let description = Session::new().describe("GET /a", fill(r#"["$"]"#, [production, production, candidate]));
        prop_assert_eq!(description == "match", production == candidate);
    }

    #[test]
    fn arbitrary_text_never_panics(texts in [r"([0-9]{2}:[0-9]{2}|[0-9]{10}|[a-zA-Z0-9]{18}|id|[é%\\.,_ /<>=-]|[0-9]){0,8}"; 4]) {
        let mut session = Session::new();
        session.compare("POST /a", [0, 1, 2].map(|index| respond_ok(&texts[index])));
        let requests = session.rewrite(build_request("POST /a", &texts[3]));
        prop_assert_eq!(requests.candidate.target, "/a");
    }
}

/// Compares 12 requests in as many sessions. `get_random` gives the source of an execution's token,
/// for the request with an index.
fn describe_sessions(
    build_behavior: fn(&str) -> Behavior,
    get_random: fn(Execution, u64) -> Random,
) -> Vec<String> {
    let mut session = Session::new();
    let describe_session = |index| {
        session.state = Default::default();
        session.describe_service("POST /login", |execution| {
            build_behavior(&get_random(execution, index).draw_text(HEX, 32))
        })
    };
    (0..12).map(describe_session).collect()
}

#[test]
fn a_token_that_only_the_candidate_gives_to_many_sessions_is_a_mismatch() {
    type BuildBehavior = fn(&str) -> Behavior;
    let cases: [(BuildBehavior, &str); 4] = [
        (|token| respond_with_text("token", token), "body.token"),
        (
            |token| respond_ok("").with_header("set-cookie", &format!("sid={token}")),
            "cookies.sid.value",
        ),
        (
            |token| respond_ok("").with_attempt("POST /charges", "{}", token, 200),
            "POST pay.test/charges headers.idempotency-key",
        ),
        (|token| respond_ok("").with_row("users", "", &format!("id=1,salt={token}")), "users.salt"),
    ];
    for (build_behavior, field) in cases {
        let reused_tokens: [fn(Execution, u64) -> Random; 2] = [
            |execution, _| execution.select(execution.random, Random(0)),
            |execution, _| execution.select(execution.random, execution.process),
        ];
        for (index, get_random) in reused_tokens.into_iter().enumerate() {
            assert_eq!(
                describe_sessions(build_behavior, get_random)[4..],
                vec![format!("mismatch; {field} reused"); 8],
                "case {index}"
            );
        }
        let cached_tokens: [fn(Execution, u64) -> Random; 4] = [
            |execution, _| execution.random,
            |execution, _| execution.process,
            // Each side refreshes at its own time, or has several processes.
            |execution, index| execution.process.fork((index + execution.select(2, 0)) / 5),
            |execution, index| execution.process.fork(execution.select(index % 4, 0)),
        ];
        for (index, get_random) in cached_tokens.into_iter().enumerate() {
            let descriptions = describe_sessions(build_behavior, get_random);
            assert_eq!(descriptions, ["match"; 12], "{field}, case {index}");
        }
    }
}

#[test]
fn the_token_of_a_known_serial_does_not_stand_for_a_later_key() {
    let mut session = create_cart();
    // Masking has turned production's `INV-7` into this.
    let numbers = ["INV-9", "INV-1000000001", "INV-1000000002"];
    session.compare("GET /carts/7/invoice", numbers.map(|text| respond_with_text("number", text)));
    assert_eq!(session.state.mapping_count(), 1);
}

#[test]
fn a_second_name_of_a_known_token_keeps_the_candidates_counterpart() {
    let mut session = Session::new();
    let [first, second, control, candidate] =
        [1, 2, 3, 4].map(|seed| Random(seed).draw_text(ALPHANUMERIC, 22));
    for production in [&first, &second] {
        let tokens = [production, &control, &candidate];
        session.compare("POST /shares", tokens.map(|text| respond_with_text("token", text)));
    }
    let requests = session.rewrite(build_request(&format!("GET /shares/{second}"), ""));
    assert_eq!(requests.candidate.target, format!("/shares/{candidate}"));
}

#[test]
fn a_token_with_separators_that_requests_use_outlives_newer_ones() {
    let mut session = Session::new();
    let draw_token =
        |seed| [0, 1].map(|part| Random(seed).fork(part).draw_text(ALPHANUMERIC, 22)).join(".");
    for round in 0..40 {
        let tokens = [1, 2, 3].map(|side| draw_token(round * 3 + side));
        session.compare("POST /tokens", tokens.map(|text| respond_with_text("token", &text)));
        let requests =
            session.rewrite(build_request(&format!("GET /?token={}", draw_token(1)), ""));
        assert_eq!(requests.control.target, format!("/?token={}", draw_token(2)), "{round}");
    }
}
