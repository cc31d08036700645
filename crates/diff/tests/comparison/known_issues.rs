//! Each test shows an open bug, and must lose its `should_panic` when that is fixed.

use crate::support::*;

#[test]
#[should_panic(expected = "M15")]
fn a_wrong_signature_of_a_call_is_no_match() {
    let sides = ["0a", "1b", "2c"].map(|signature| {
        let value = format!("AWS4-HMAC-SHA256 Credential=a/20270107/s3, Signature={signature}");
        respond_ok("{}").with_call("POST /a", "").with_call_header("authorization", &value)
    });
    assert_ne!(Session::new().describe("POST /a", sides), "match", "M15");
}

#[test]
#[should_panic(expected = "M13")]
fn without_a_control_a_wrong_row_is_no_match() {
    let sides = [5, 5, 6].map(|total| write(&[("orders", "", &format!("id=1,total={total}"))]));
    assert_ne!(Session::new().without_control().describe("POST /a", sides), "match", "M13");
}

#[test]
#[should_panic(expected = "M10")]
fn a_choice_that_is_fixed_for_every_other_request_is_found() {
    let mut session = Session { is_verified: true, ..Session::new() };
    let mut descriptions = (0..100).map(|index| {
        session.describe_service("POST /a", |execution| {
            let choice_count = if index < 9 || index % 2 == 0 { 2 } else { execution.select(2, 1) };
            respond_with_text("plan", ["north", "east"][execution.random.draw_below(choice_count)])
        })
    });
    assert!(descriptions.any(|description| description != "match"), "M10");
}

#[test]
#[should_panic(expected = "VALUE-2")]
fn a_code_from_too_few_values_is_found_in_a_short_run() {
    let mut session = Session { is_verified: true, ..Session::new() };
    let mut descriptions = (0..12).map(|_| {
        session.describe_service("POST /a", |execution| {
            let step = execution.select(1, 1000);
            let code = execution.random.draw_below(1_000_000) / step * step;
            respond_with_text("pin", &format!("{code:06}"))
        })
    });
    assert!(descriptions.any(|description| description != "match"), "VALUE-2");
}

#[test]
#[should_panic(expected = "REVIEW-14")]
fn a_duration_may_change_by_less_than_the_rest_of_the_request_takes() {
    let mut session = Session::new();
    for _ in 0..8 {
        let description = session.describe_service("POST /a", |execution| {
            let reported_us =
                execution.select(50_000, 10_000) + execution.random.draw_below(2000) as u64;
            let mut behavior = respond_with_field("n", format!("{:.1}", reported_us as f64 / 1e3));
            behavior.latency = std::time::Duration::from_micros(reported_us + 100_000);
            behavior
        });
        assert_eq!(description, "match", "REVIEW-14");
    }
}

#[test]
#[should_panic(expected = "RELAY-11")]
fn a_placeholder_for_a_secret_in_the_query_of_a_call_matches() {
    let sides = ["AbC93kdLq0Zx81mnPw4T", "placeholder", "placeholder"]
        .map(|secret| respond_ok("{}").with_call(&format!("POST /a?key={secret}"), ""));
    assert_eq!(Session::new().describe("POST /a", sides), "match", "RELAY-11");
}

#[test]
#[should_panic(expected = "REVIEW-12")]
fn a_wrong_constant_between_parts_of_varying_length_is_found_without_sampling() {
    let mut session = Session::new();
    for index in 0..60 {
        (session.state, session.is_verified) = (Default::default(), index < 50);
        let description = session.describe_service("POST /a", |execution| {
            let [first, last] = [0, 1].map(|part_index| {
                let random = execution.random.fork(part_index);
                random.draw_text(HEX, 16 + random.fork(2).draw_below(8) as u64)
            });
            let amount = if index < 50 { 1000 } else { execution.select(1000, 1003) };
            respond_with_text("text", &format!("{first}{amount}{last}"))
        });
        assert!(index < 50 || description != "match", "REVIEW-12");
    }
}

#[test]
#[should_panic(expected = "RELAY-9")]
fn without_a_control_a_newly_compressed_call_is_no_match() {
    let build_side = || respond_ok("{}").with_call("POST /a", "");
    let candidate = build_side().with_call_header(shadowtee_diff::CALL_ENCODING, "gzip");
    let sides = [build_side(), build_side(), candidate];
    assert_ne!(Session::new().without_control().describe("POST /a", sides), "match", "RELAY-9");
}

#[test]
#[should_panic(expected = "DELTA-2")]
fn a_race_on_a_short_value_in_a_call_to_a_stub_is_counted() {
    let mut session = Session::new();
    session.compare_request(build_request("POST /a", r#"{"total":117}"#), &|execution| {
        if execution.role == Role::Production {
            return respond_ok("{}");
        }
        let total = if execution.is_alone { 117 } else { execution.select(117, 118) };
        respond_ok("{}").with_call("POST /stub/sms", &format!(r#"{{"total":{total}}}"#))
    });
    assert!(session.unreproduced_side.is_some(), "DELTA-2");
}

#[test]
#[should_panic(expected = "ROUTE-5")]
fn a_random_token_after_a_prefix_must_be_the_one_that_the_response_has() {
    let description = Session::new().describe_service("POST /a", |execution| {
        let [order_id, reference] = [0, execution.select(0, 1)]
            .map(|index| execution.random.fork(index).draw_text(HEX, 32));
        respond_with_text("order_id", &order_id)
            .with_call("POST /charges", &format!(r#"{{"reference":"order-{reference}"}}"#))
    });
    assert_ne!(description, "match", "ROUTE-5");
}
