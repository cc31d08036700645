//! Learning and rewriting generated identifiers.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use shadowtee_capture::{Exchange, Headers, Request};
use shadowtee_diff::echo_generated_values;
use shadowtee_verdict::Side;

use crate::support::*;

const CART_IDS: [&str; 3] = ["7", "1000000001", "1000000002"];
const UUIDS: [&str; 3] = [
    "0b9f7e0c-52a1-4c5e-9d55-0f6f3f7f1a01",
    "6c1d2a9e-7b34-4f0a-8a11-5d2e9c4b7e02",
    "f3a85b17-90cd-4e62-b7f3-1c8a6d0e5f03",
];

fn fill(template: &str, values: [&str; 3]) -> [Behavior; 3] {
    values.map(|value| respond_ok(&template.replace('$', value)))
}

fn create_cart() -> Session {
    let mut session = Session::new();
    assert_eq!(session.describe("POST /carts", fill(r#"{"id":$}"#, CART_IDS)), "match");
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
    let sides = fill(r#"{"order_id":$}"#, ["7", "1000000002", "1000000001"]);
    assert_eq!(session.describe("POST /carts/7/checkout", sides), "match");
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
fn a_value_that_preceded_an_equal_serial_never_makes_its_name_an_alias() {
    let build_customer_request = |line| {
        let mut request = build_request(line, "");
        request.headers.push("x-customer-id", b"7");
        request
    };
    // The namespace of the second route's serial is inferred.
    for line in ["POST /carts", "POST /checkout"] {
        let mut session = Session::new();
        session.compare_request(build_customer_request(line), fill(r#"{"id":$}"#, CART_IDS));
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
        (["[7,7]", "[1000000001,7]", "[1000000002,1000000002]"], "match"),
        (["[7,5]", "[1000000001,5]", "[1000000002,6]"], "mismatch; body[] changed"),
        (["[7]", "[1000000001]", "[1000000002,123]"], "mismatch; body[] extra"),
        (["[7]", "[1000000001]", "[1000000001]"], "mismatch; body[] changed"),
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
    let sides = fill(r#"{"id":$}"#, ["8", "1000000005", "1000000002"]);
    assert_eq!(create_cart().describe("POST /carts", sides), "mismatch; body.id changed");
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
    assert_eq!(session.describe("POST /a", fill(r#"{"ref":"$"}"#, UUIDS)), "match");
    let template = "next=%2Fa%2F$&key=retry-$-2";
    let requests = session.rewrite(build_request("POST /b", &template.replace('$', UUIDS[0])));
    assert_eq!(requests.candidate.body, template.replace('$', UUIDS[2]));
    assert_eq!(
        session.describe("GET /a", fill(r#"{"$":{"url":"https://a.test/$"}}"#, UUIDS)),
        "match"
    );
}

#[test]
fn a_session_cookie_outlives_any_number_of_other_identifiers() {
    let mut session = Session::new();
    let cookies = ["aGVsbG8+d29y/bGQx==", "Zm9v/YmFy+YmF6cQ2==", "cXV4cXV1eHF1dXoz9=="];
    let sides = cookies
        .map(|value| respond_ok("{}").with_header("set-cookie", &format!("sid={value}; Path=/")));
    assert_eq!(session.describe("POST /login", sides), "match");
    for index in 0..3000 {
        let ids = [index, 1_000_000_000 + index, 1_000_000_001 + index].map(|id| id.to_string());
        session.compare("POST /carts", fill(r#"{"id":$}"#, ids.each_ref().map(String::as_str)));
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
    let sides = ["481516", "902734", "135798"]
        .map(|code| respond_ok("{}").with_call("POST /sms", &format!("text=Your+code+is+{code}")));
    assert_eq!(session.describe("POST /signup", sides), "match");
    assert_eq!(
        session.rewrite(build_request("POST /verify", "otp=481516")).candidate.body,
        "otp=135798"
    );
}

#[test]
fn a_token_in_an_html_form_is_rewritten() {
    let mut session = Session::new();
    let tokens = ["x8Kq2LmZ0pWv7RtY", "B4nH9sDf1GjU6cEa", "q7Tz3XoP5wLi0MbV"];
    assert_eq!(
        session.describe("GET /form", fill(r#"<p>Hi</p><input name="csrf" value="$">"#, tokens)),
        "match"
    );
    let requests = session.rewrite(build_request("POST /form", "csrf=x8Kq2LmZ0pWv7RtY"));
    assert_eq!(requests.control.body, "csrf=B4nH9sDf1GjU6cEa");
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
    let tokens = ["YgByOU2U19P6TtI7kd_eZA", "teTiFfJpS-JmT8g0fwT99Q", "cgppcAxgw_TKTxMEFIlrhA"];
    let sides = fill(r#"{"url":"https://a.test/t/$"}"#, tokens);
    assert_eq!(Session::new().describe("POST /a", sides), "match");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn random_tokens_match_and_are_rewritten(
        tokens in prop_oneof![
            ["[0-9a-f]{32}"; 3],
            ["[A-Za-z0-9_-]{22}"; 3],
            ["[A-Za-z0-9+/]{43}="; 3],
            ["tok_[A-Za-z0-9]{24}"; 3],
            ["[A-Za-z0-9_-]{30}\\.[A-Za-z0-9_-]{27}"; 3],
        ],
    ) {
        let mut session = Session::new();
        let sides = fill(r#"{"handle":"$"}"#, tokens.each_ref().map(String::as_str));
        prop_assert_eq!(session.describe("POST /a", sides), "match");
        let requests = session.rewrite(build_request("POST /b", &format!(r#"{{"a":"{}"}}"#, tokens[0])));
        prop_assert_eq!(requests.candidate.body, format!(r#"{{"a":"{}"}}"#, tokens[2]));
    }

    #[test]
    fn random_tokens_in_a_url_and_a_row_match(tokens in ["[A-Za-z0-9_-]{22}"; 3]) {
        let sides = tokens.map(|token| {
            respond_ok(&format!(r#"["https://a.test/t/{token}"]"#)).with_row("links", "", &format!("handle={token}"))
        });
        prop_assert_eq!(Session::new().describe("POST /a", sides), "match");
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

/// Compares 12 requests in as many sessions. `get_seeds` gives the seeds of the tokens of
/// production, the control and the candidate.
fn describe_sessions(
    build_behavior: fn(&str) -> Behavior,
    get_seeds: fn(u64) -> [u64; 3],
) -> Vec<String> {
    let mut session = Session::new();
    let describe_session = |index| {
        session.state = Default::default();
        let seeds = get_seeds(index);
        let sides = [0, 1, 2].map(|side| {
            let hash = xxhash_rust::xxh3::xxh3_128_with_seed(&[side as u8], seeds[side]);
            build_behavior(&format!("{hash:032x}"))
        });
        session.describe("POST /login", sides)
    };
    (0..12).map(describe_session).collect()
}

#[test]
fn a_token_that_only_the_candidate_gives_to_many_sessions_is_a_mismatch() {
    type BuildBehavior = fn(&str) -> Behavior;
    let cases: [(BuildBehavior, &str); 3] = [
        (|token| respond_ok(&format!(r#"{{"token":"{token}"}}"#)), "body.token"),
        (
            |token| respond_ok("").with_header("set-cookie", &format!("sid={token}")),
            "cookies.sid.value",
        ),
        (
            |token| respond_ok("").with_attempt("POST /charges", "{}", token, 200),
            "POST pay.test/charges headers.idempotency-key",
        ),
    ];
    for (build_behavior, field) in cases {
        let mismatch = format!("mismatch; {field} reused");
        let expected = [vec!["match"; 4], vec![&mismatch; 8]].concat();
        assert_eq!(describe_sessions(build_behavior, |index| [index, index, 0]), expected);
        let cached_tokens: [fn(u64) -> [u64; 3]; 4] = [
            |index| [index; 3],
            // Each side refreshes at its own time, or has several processes.
            |index| [index, (index + 2) / 5, index / 5],
            |index| [index, index % 4, 0],
            |index| [0, index, 0],
        ];
        for get_seeds in cached_tokens {
            assert_eq!(describe_sessions(build_behavior, get_seeds), ["match"; 12], "{field}");
        }
    }
}

#[test]
fn a_token_that_only_the_candidate_writes_to_many_rows_is_a_mismatch() {
    let insert_row =
        |token: &str| respond_ok("").with_row("users", "", &format!("id=1,salt={token}"));
    let descriptions = describe_sessions(insert_row, |index| [index, index, 0]);
    assert_eq!(descriptions, [vec!["match"; 4], vec!["mismatch; users.salt reused"; 8]].concat());
    assert_eq!(describe_sessions(insert_row, |index| [index; 3]), ["match"; 12]);
}
