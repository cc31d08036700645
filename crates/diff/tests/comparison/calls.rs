//! The channel of outbound calls.

use shadowtee_diff::Caveat;
use shadowtee_verdict::InconclusiveReason;

use crate::support::*;

const CHARGE: &str = "POST /charges";

/// Builds a side from the idempotency key and status of each attempt at the same charge.
fn charge(attempts: &[(&str, u16)]) -> Behavior {
    attempts.iter().fold(respond_ok("{}"), |side, &(key, status)| {
        side.with_attempt(CHARGE, "amount=5", key, status)
    })
}

fn describe(production: &[(&str, u16)], candidate: &[(&str, u16)]) -> String {
    Session::new().describe("POST /a", [production, production, candidate].map(charge))
}

#[test]
fn a_retry_is_not_a_second_charge() {
    let repeated = "mismatch; POST pay.test/charges repeated";
    assert_eq!(describe(&[("a", 200)], &[("a", 0), ("a", 0)]), "match");
    assert_eq!(describe(&[("", 503), ("", 200)], &[("", 0), ("", 0)]), "match");
    assert_eq!(describe(&[("a", 200)], &[("a", 0), ("b", 0)]), repeated);
    assert_eq!(describe(&[("", 200)], &[("", 0), ("", 0)]), repeated);
    assert_eq!(describe(&[("a", 503), ("a", 200)], &[("a", 0), ("b", 0)]), repeated);
}

#[test]
fn an_added_retry_without_a_key_is_a_second_charge_if_the_first_may_have_succeeded() {
    let repeated = "mismatch; POST pay.test/charges repeated";
    assert_eq!(describe(&[("", 504)], &[("", 0), ("", 0), ("", 0)]), repeated);
    assert_eq!(describe(&[("a", 504)], &[("a", 0), ("a", 0)]), "match");
    assert_eq!(describe(&[("", 429)], &[("", 0), ("", 0)]), "match");
    let read = |count| {
        (0..count).fold(respond_ok("{}"), |side, _| side.with_attempt("GET /menu", "", "", 504))
    };
    assert_eq!(Session::new().describe("POST /a", [1, 1, 2].map(read)), "match");
}

#[test]
fn missing_extra_and_abandoned_calls_are_mismatches() {
    assert_eq!(describe(&[("", 200)], &[]), "mismatch; POST pay.test/charges missing");
    assert_eq!(describe(&[], &[("", 0)]), "mismatch; POST pay.test/charges extra");
    // A provider also asks for a retry with 409 for a key in use, and with a header whatever the status.
    for status in [503, 409, SHOULD_RETRY_STATUS] {
        assert_eq!(
            describe(&[("a", status), ("a", 200)], &[("a", 0)]),
            "mismatch; POST pay.test/charges missing"
        );
    }
}

#[test]
fn the_fields_of_a_call_are_compared_but_not_the_order_of_calls() {
    let send = |bodies: [&str; 2]| {
        bodies.iter().fold(respond_ok("{}"), |side, body| side.with_call(CHARGE, body))
    };
    let production = ["to=a&amount=1", "to=b&amount=2"];
    let describe = |candidate| {
        Session::new().describe("POST /a", [production, production, candidate].map(send))
    };
    assert_eq!(describe(["amount=2&to=b", "to=a&amount=1"]), "match");
    assert_eq!(
        describe(["to=b&amount=3", "to=a&amount=1"]),
        "mismatch; POST pay.test/charges body.amount changed"
    );
}

#[test]
fn a_call_that_was_not_recorded_is_not_blamed_on_the_candidate() {
    let mut session = Session::new();
    session.caveats.push(Caveat::Shared(InconclusiveReason::IncompleteRecording));
    assert_eq!(
        session.describe("POST /a", [&[][..], &[("", 0)], &[("", 0)]].map(charge)),
        "incomplete_recording; POST pay.test/charges extra (unattributed)"
    );
}

#[test]
fn a_dropped_recording_is_never_a_mismatch() {
    let known_drop = Caveat::Shared(InconclusiveReason::IncompleteRecording);
    for caveats in [Vec::new(), vec![known_drop]] {
        // Each side gets an error for the call, which it may ignore, retry or pass on.
        for (status, attempt_count) in [(200, 1), (200, 3), (502, 1)] {
            let side = (0..attempt_count)
                .fold(respond(status, "{}"), |side, _| side.with_call(CHARGE, "amount=5"));
            let mut session = Session { caveats: caveats.clone(), ..Session::new() };
            let description = session.describe("POST /a", [charge(&[]), side.clone(), side]);
            assert!(description.starts_with("incomplete_recording"), "{description}");
        }
    }
    let sides = [&[("", 200)][..], &[("", 0)], &[("", 0), ("", 0)]].map(charge);
    assert_eq!(
        Session::new().describe("POST /a", sides),
        "mismatch; POST pay.test/charges repeated"
    );
}

#[test]
fn a_refusal_is_a_mismatch_unless_the_control_is_refused_too() {
    let (quiet, refused) = (|| respond_ok("{}"), || respond_ok("{}").with_refusal("a.test:443"));
    let describe = |sides| Session::new().describe("POST /a", sides);
    assert_eq!(describe([quiet(), quiet(), refused()]), "mismatch; a.test:443 refused");
    assert_eq!(
        describe([quiet(), refused(), refused()]),
        "state; a.test:443 refused (unattributed)"
    );
}

#[test]
fn many_differences_in_the_response_hide_neither_a_second_charge_nor_their_own_overflow() {
    let build_side = |value| {
        let members = Vec::from_iter((0..30).map(|index| format!(r#""field_{index}":{value}"#)));
        respond_ok(&format!("{{{}}}", members.join(","))).with_call("POST /charges", "amount=5")
    };
    let sides =
        [build_side(1), build_side(1), build_side(2).with_call("POST /charges", "amount=5")];
    let description = Session::new().describe("POST /a", sides);
    assert!(description.contains("; POST pay.test/charges repeated;"), "{description}");
    assert!(
        description.contains("; (other) changed") && !description.contains("field_24"),
        "{description}"
    );
}

#[test]
fn a_surplus_call_with_other_content_is_no_repeat() {
    let once = || respond_ok("{}").with_call(CHARGE, "amount=5");
    let comparison = Session::new()
        .compare("POST /a", [once(), once(), once().with_call(CHARGE, "amount=99999")]);
    let [difference] = &comparison.verdict.differences[..] else { panic!("{comparison:?}") };
    assert_eq!(difference.kind.as_str(), "extra");
    assert!(difference.candidate.as_ref().unwrap().contains("99999"), "{difference:?}");
}

#[test]
fn the_headers_of_a_retry_are_compared() {
    let retry = |account| {
        charge(&[("a", 503)])
            .with_call_header("stripe-account", "first")
            .with_attempt(CHARGE, "amount=5", "a", 200)
            .with_call_header("stripe-account", account)
    };
    assert_eq!(
        Session::new().describe("POST /a", ["first", "first", "second"].map(retry)),
        "mismatch; POST pay.test/charges headers.stripe-account changed"
    );
}

#[test]
fn an_offer_of_h2c_is_not_a_difference() {
    let offer = || {
        charge(&[("", 200)])
            .with_call_header("upgrade", "h2c")
            .with_call_header("http2-settings", "AAEA")
    };
    assert_eq!(
        Session::new().describe("POST /a", [charge(&[("", 200)]), offer(), offer()]),
        "match"
    );
}

#[test]
fn the_credential_of_a_call_is_the_controls_and_is_not_shown() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let build_token = |claims: &str| {
        let parts =
            [r#"{"alg":"HS256"}"#, claims, claims].map(|it| BASE64_URL_SAFE_NO_PAD.encode(it));
        format!("Bearer {}", parts.join("."))
    };
    let token = build_token(r#"{"sub":"tenant-a","iat":1}"#);
    let build_times = |iat: u64, exp: u64| build_token(&format!(r#"{{"iat":{iat},"exp":{exp}}}"#));
    let now = CAPTURE_UNIX_MS / 1000;
    let timed_token = build_times(now, now + 300);
    let signature = "AWS4-HMAC-SHA256 Credential=tenant-a/20270107/s3, Signature=0a";
    for (name, control, candidate, is_match) in [
        ("x-api-key", "tenant-a", "tenant-a", true),
        ("x-api-key", "tenant-a", "tenant-b", false),
        ("authorization", "Bearer tenant-a", "bearer tenant-a", true),
        ("authorization", "Bearer tenant-a", "Bearer tenant-b", false),
        ("authorization", "Bearer tenant-a", "Basic tenant-a", false),
        ("authorization", &token, &build_token(r#"{"iat":2,"sub":"tenant-a"}"#), true),
        ("authorization.sub", &token, &build_token(r#"{"sub":"tenant-b","iat":1}"#), false),
        ("authorization", &token, &build_token(r#"{"iat":1}"#), false),
        ("authorization", &timed_token, &build_times(now - 90, now + 211), true),
        ("authorization.exp", &timed_token, &build_times(now, 300), false),
        ("authorization.iat", &timed_token, &build_times(now * 1000, now * 1000 + 300), false),
        ("authorization", &timed_token, &build_token(&format!(r#"{{"iat":{now}}}"#)), false),
        ("authorization", "AccessKey tenant-a", "AccessKey None", false),
        (
            "authorization.key",
            r#"Token key="tenant-a", user="c,d""#,
            r#"Token key="tenant-b", user="c,d""#,
            false,
        ),
        ("authorization", "Token key=tenant-a, user=c", "Token user=c,key=tenant-a", true),
        ("authorization.(signature)", "HMAC 0a", "HMAC 1b", false),
        (
            "authorization.(signature)",
            "OAuth key=a, signature=0a",
            "OAuth key=a, signature=1b",
            false,
        ),
        ("authorization.(signature)", signature, &signature.replace("=0a", "=1b"), false),
        ("authorization", signature, &signature.replace("-a", "-b"), false),
    ] {
        let header = name.split('.').next().unwrap();
        let sides = ["Bearer secret", control, candidate]
            .map(|value| respond_ok("{}").with_call("POST /a", "").with_call_header(header, value));
        let verdict = Session::new().compare("POST /a", sides).verdict;
        let fields = Vec::from_iter(verdict.differences.iter().map(|it| it.field.clone()));
        let expected = (!is_match).then(|| format!("POST pay.test/a headers.{name}.(credential)"));
        assert_eq!(fields, Vec::from_iter(expected), "{candidate}");
        assert_eq!(verdict.kind.as_str(), if is_match { "match" } else { "mismatch" });
        assert!(!format!("{verdict:?}").contains("tenant"));
    }
}

#[test]
fn a_path_parameter_of_a_shared_call_is_compared() {
    for (currencies, expected) in [
        (&["EUR"][..], "match"),
        (&["USD", "EUR"], "match"),
        (&[], "match"),
        (&["USD"], "mismatch; GET pay.test/stub/{}#shared path changed"),
    ] {
        let sides = [&[], &["EUR"][..], currencies].map(|currencies| {
            currencies.iter().fold(respond_ok("{}"), |behavior, currency| {
                behavior.with_call(&format!("GET /stub/{currency}"), "")
            })
        });
        assert_eq!(Session::new().describe("GET /a", sides), expected);
    }
}

#[test]
fn the_number_of_writes_to_a_stub_is_compared() {
    for (control_count, candidate_count, expected) in [
        (1, 1, "match"),
        (0, 1, "mismatch; POST pay.test/stub/sms#shared extra"),
        (1, 0, "mismatch; POST pay.test/stub/sms#shared missing"),
        (1, 2, "mismatch; POST pay.test/stub/sms#shared repeated"),
    ] {
        let sides = [0, control_count, candidate_count].map(|count| {
            (0..count)
                .fold(respond_ok("{}"), |behavior, _| behavior.with_call("POST /stub/sms", ""))
        });
        assert_eq!(Session::new().describe("POST /a", sides), expected);
    }
}

#[test]
fn a_timeout_that_does_not_expire_is_compared_only_with_the_control() {
    for (is_control_waiting, is_candidate_waiting, expected) in [
        (true, true, "match"),
        (true, false, "match"),
        (false, true, "mismatch; GET pay.test/a headers.unexpired-timeout extra"),
    ] {
        let sides = [false, is_control_waiting, is_candidate_waiting].map(|is_waiting| {
            let behavior = respond_ok("{}").with_call("GET /a", "");
            match is_waiting {
                true => {
                    behavior.with_call_header(shadowtee_capture::UNEXPIRED_TIMEOUT_HEADER, "true")
                }
                false => behavior,
            }
        });
        assert_eq!(Session::new().describe("GET /a", sides), expected);
    }
}

#[test]
fn a_placeholder_for_a_providers_secret_is_compared_only_between_the_sides() {
    for name in ["x-amz-security-token", "x-goog-api-key"] {
        for (candidate_secret, expected) in [("placeholder", "match"), ("other", "mismatch")] {
            let sides = ["AbC93kdLq0Zx81mnPw4T", "placeholder", candidate_secret].map(|secret| {
                respond_ok("{}").with_call("POST /a", "").with_call_header(name, secret)
            });
            let description = Session::new().describe("POST /a", sides);
            assert!(description.starts_with(expected), "{name}: {description}");
        }
    }
}

#[test]
fn a_call_with_a_compression_that_the_control_does_not_use_is_a_mismatch() {
    for (codings, expected) in [
        ([None, None, Some("gzip")], "mismatch"),
        ([None, Some("gzip"), Some("br")], "mismatch"),
        ([None, Some("gzip"), Some("gzip")], "match"),
        ([None, Some("gzip"), None], "match"),
    ] {
        let sides = codings.map(|coding| {
            let side = respond_ok("{}").with_call("POST /a", "");
            match coding {
                Some(coding) => side.with_call_header(shadowtee_diff::CALL_ENCODING, coding),
                None => side,
            }
        });
        let description = Session::new().describe("POST /a", sides);
        assert!(description.starts_with(expected), "{codings:?}: {description}");
    }
}

#[test]
fn a_uuid_after_a_prefix_must_be_the_one_that_the_response_has() {
    for (candidate_index, expected) in [(0, "match"), (1, "mismatch")] {
        let mut session = Session::new();
        for _ in 0..5 {
            let description = session.describe_service("POST /a", |execution| {
                let [order_id, reference] = [0, execution.select(0, candidate_index)]
                    .map(|index| execution.random.fork(index).draw_uuid());
                respond_with_text("order_id", &order_id)
                    .with_call(CHARGE, &format!(r#"{{"reference":"order-{reference}"}}"#))
            });
            assert!(description.starts_with(expected), "{description}");
        }
    }
}

#[test]
fn a_forwarded_user_and_the_key_id_of_a_token_are_compared() {
    // The headers are `{"kid":"a"}` and `{"kid":"b"}`.
    let tokens = ["eyJraWQiOiJhIn0", "eyJraWQiOiJiIn0"]
        .map(|header| format!("Bearer {header}.eyJpc3MiOiJzaG9wIn0.c2lnbmF0dXJlc2lnbmF0dXJl"));
    for (name, [control, candidate], expected) in [
        ("x-forwarded-user", ["100", "101"], "mismatch"),
        ("x-forwarded-for", ["192.0.2.1", "192.0.2.2"], "match"),
        ("authorization", [&tokens[0], &tokens[1]], "mismatch"),
        ("authorization", [&tokens[0], &tokens[0]], "match"),
    ] {
        let sides = [control, control, candidate]
            .map(|value| respond_ok("{}").with_call(CHARGE, "").with_call_header(name, value));
        let description = Session::new().describe("POST /a", sides);
        assert!(description.starts_with(expected), "{name}: {description}");
    }
}

#[test]
fn a_wrong_signature_of_a_call_is_no_match() {
    let describe_request = |user_agents: [&str; 2]| {
        let mut session = Session::new();
        session.describe_service("POST /a", |execution| {
            let signature = execution.select("0a", "1b");
            let value = format!("AWS4-HMAC-SHA256 Credential=a/20270107/s3, Signature={signature}");
            (respond_ok("{}").with_call("POST /a", "").with_call_header("authorization", &value))
                .with_call_header("user-agent", execution.select(user_agents[0], user_agents[1]))
        })
    };
    let description = describe_request(["sdk/1", "sdk/1"]);
    assert!(description.starts_with("mismatch"), "{description}");
    assert!(description.contains("headers.authorization.(signature)"), "{description}");
    // The signature may cover this header.
    assert_eq!(describe_request(["sdk/1", "sdk/2"]), "match");
}

#[test]
fn a_randomized_signature_of_a_call_is_noise() {
    let mut session = Session::new();
    let description = session.describe_service("POST /a", |execution| {
        let value = format!("RSA-PSS {}", execution.random.draw_text(HEX, 64));
        respond_ok("{}").with_call("POST /a", "").with_call_header("authorization", &value)
    });
    assert_eq!(description, "match");
}

#[test]
fn a_wildcard_in_accept_equals_no_header() {
    let call = || respond_ok("{}").with_call("POST /a", "");
    for (accept, expected) in
        [("*/*", "match"), ("text/csv", "mismatch; POST pay.test/a headers.accept missing")]
    {
        let control = call().with_call_header("accept", accept);
        assert_eq!(
            Session::new().describe("POST /a", [control.clone(), control, call()]),
            expected
        );
    }
}

#[test]
fn a_signature_must_be_valid_for_its_own_bytes() {
    let send_event = |body, signature, key: Option<&str>| {
        let side =
            respond_ok("{}").with_call("POST /a", body).with_call_header("x-signature", signature);
        key.iter().fold(side, |side, key| {
            side.with_call_header(shadowtee_diff::VERIFIED_SIGNATURE, &format!("{signature} {key}"))
        })
    };
    let mismatch = "mismatch; POST pay.test/a headers.x-signature changed";
    for (signature, key, expected) in
        [("c2d3", Some("01"), "match"), ("a0b1", None, mismatch), ("c2d3", Some("02"), mismatch)]
    {
        let sides = [
            send_event(r#"{"a": 1}"#, "a0b1", None),
            send_event(r#"{"a": 1}"#, "a0b1", Some("01")),
            send_event(r#"{"a":1}"#, signature, key),
        ];
        assert_eq!(Session::new().describe("POST /a", sides), expected, "{key:?}");
    }
}

#[test]
fn the_spelling_of_a_call_counts_where_its_receiver_depends_on_it() {
    let build_xml =
        |encoding, text| format!(r#"<?xml version="1.0" encoding="{encoding}"?><a>{text}</a>"#);
    let [utf8, latin1] =
        ["UTF-8", "ISO-8859-1"].map(|it| [build_xml(it, "Tea"), build_xml(it, "Café")]);
    for (media_type, control, candidate, difference) in [
        ("application/x-ndjson", "1\n", "1", Some("(last newline).(whitespace) missing")),
        ("text/plain", "a  \n", "a\n", Some("(padding).(whitespace) missing")),
        ("application/xml", &utf8[1], &latin1[1], Some("(misdeclared encoding) extra")),
        ("application/xml", &latin1[1], &utf8[1], None),
        ("application/xml", &utf8[0], &latin1[0], None),
        ("application/xml; charset=utf-8", &utf8[1], &latin1[1], None),
    ] {
        let sides = [control, control, candidate].map(|body| {
            let mut side = respond_ok("{}").with_call("POST /a", body);
            side.calls[0].0.headers = [("content-type", media_type)].into_iter().collect();
            side
        });
        let expected =
            difference.map_or("match".into(), |it| format!("mismatch; POST pay.test/a body.{it}"));
        assert_eq!(Session::new().describe("POST /a", sides), expected);
    }
}

#[test]
fn only_the_tokens_of_a_graphql_document_are_compared() {
    let describe = |reference: &str, candidate: &str| {
        let send = |query| {
            let body = serde_json::json!({ "query": query }).to_string();
            respond_ok("{}").with_call("POST /graphql", &body)
        };
        Session::new().describe("POST /a", [reference, reference, candidate].map(send))
    };
    let document = r#"query Items { items(first: 5, tag: "a b") { id name } }"#;
    let indented = "query Items{\n  items(first:5 tag:\"a b\"){\n    id,\n    name\n  }\n}\n";
    assert_eq!(describe(document, indented), "match");
    let changed = "mismatch; POST pay.test/graphql body.query changed";
    for (old, new) in
        [("5", "6"), ("a b", "a  b"), ("name", "na me"), ("id,", "# id,"), ("}\n}", "}")]
    {
        assert_eq!(describe(document, &indented.replace(old, new)), changed, "{new}");
    }
    assert_eq!(describe("name: a b", "name: a, b"), changed);
}

#[test]
fn a_header_that_a_client_library_adds_is_not_compared() {
    let describe = |name| {
        let reference = respond_ok("{}").with_call(CHARGE, "amount=5");
        let candidate = reference.clone().with_call_header(name, "7.1.1");
        Session::new().describe("POST /a", [reference.clone(), reference, candidate])
    };
    assert_eq!(
        ["sec-fetch-mode", "x-amz-user-agent", "x-goog-api-client"].map(describe),
        ["match"; 3]
    );
    assert!(describe("x-amz-acl").starts_with("mismatch"));
}
