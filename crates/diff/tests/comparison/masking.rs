//! Production's side masked by the real masker.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::support::*;

const POLICY: &str = r#"
[inbound."POST /orders"]
keep = ["response.order_id"]
[inbound."POST /login"]
[inbound."GET /me"]
[outbound."POST pay.test/sms"]
"#;

#[test]
fn literals_masked_data_and_generated_identifiers_match_in_one_sentence() {
    for (verb, expected) in
        [("confirmed", "match"), ("cancelled", "mismatch; POST pay.test/sms body.text changed")]
    {
        let mut session = Session::with_policy(POLICY);
        let token = session.masker.as_ref().unwrap().tokenize_text("Ada");
        let description = session.describe_service("POST /orders", |execution| {
            let name = if execution.role == Role::Production { "Ada" } else { &token };
            let (id, verb) = (execution.serial + 994, execution.select("confirmed", verb));
            let text = format!(
                "Thanks {name}, order {id} {verb}. Ask help@gullane.test or +44 7700 900123."
            );
            respond_ok(&format!(r#"{{"order_id":{id},"status":"paid","fee":250,"ratio":0.25}}"#))
                .with_call("POST /sms", &format!(r#"{{"text":"{text}"}}"#))
        });
        assert_eq!(description, expected);
    }
}

#[test]
fn a_masked_credential_and_time_are_generated_and_the_credential_is_rewritten() {
    let mut session = Session::with_policy(POLICY);
    let draw_token =
        |execution: Execution| format!("ses_{}", execution.random.draw_text(ALPHANUMERIC, 16));
    let description = session.describe_service("POST /login", |execution| {
        let (token, time) = (draw_token(execution), execution.format_time());
        respond_ok(&format!(r#"{{"session":"{token}","at":"{time}"}}"#))
    });
    assert_eq!(description, "match");
    let tokens = session.get_learned_executions().map(draw_token);
    let mut request = build_request("GET /me", "");
    request.headers.push("authorization", format!("Bearer {}", tokens[0]).as_bytes());
    let headers = session.rewrite(request).candidate.headers;
    assert_eq!(headers.get("authorization").unwrap(), format!("Bearer {}", tokens[2]).as_bytes());
}

#[test]
fn a_difference_in_a_masked_page_is_named_after_its_tag() {
    let sides = ["1.4", "1.4", "1.5"].map(|version| {
        respond_ok(&format!(
            "<h1>Hi</h1><link href='/a.css?v={version}'><path d='M5.142.75.75 0 1 1-1.498.07'/>"
        ))
    });
    assert_eq!(
        Session::with_policy(POLICY).describe("GET /me", sides),
        "mismatch; body[].link changed"
    );
}

#[test]
fn a_constant_cookie_is_returned_to_the_service_unmasked() {
    let mut session = Session::with_policy(POLICY);
    let sides = [(); 3].map(|()| {
        respond_ok("<a href='/in?next=%2fuser'>").with_header("set-cookie", "flash=account-created")
    });
    assert_eq!(session.describe("POST /login", sides), "match");
    let mut request = build_request("GET /me", "");
    request.headers.push("cookie", b"flash=account-created");
    assert_eq!(
        session.rewrite(request).candidate.headers.get("cookie").unwrap(),
        b"flash=account-created"
    );
}

#[test]
fn what_the_candidate_invents_is_scrubbed_before_it_is_stored() {
    let leak = r#"{"ada@example.test":"card 4242424242424242"}"#;
    let candidate = respond_ok(leak)
        .with_header("x-note", "ada@example.test")
        .with_call("POST /sms", leak)
        .with_row("log", "", "text=ada@example.test");
    let comparison = Session::with_policy(POLICY)
        .compare("GET /me", [respond_ok("{}"), respond_ok("{}"), candidate]);
    let stored = format!("{comparison:?}");
    assert!(comparison.evidence.is_some() && comparison.verdict.differences.len() == 4, "{stored}");
    assert!(!stored.contains("ada@") && !stored.contains("4242424242424242"), "{stored}");
}

#[test]
fn examples_show_the_tokens_of_the_capture() {
    let mut session = Session::with_policy(POLICY);
    let token = session.masker.as_ref().unwrap().tokenize_text("ada@example.test");
    let sides = ["ada@example.test".into(), token.clone(), format!("{token} bob@example.test")]
        .map(|text| respond_ok(&format!(r#"{{"email":"{text}"}}"#)));
    let comparison = session.compare("GET /me", sides);
    let (difference, evidence) =
        (&comparison.verdict.differences[0], comparison.evidence.as_ref().unwrap());
    let bodies = [&evidence.production, &evidence.candidate].map(|side| &side.response.body);
    for text in [&difference.production, &difference.candidate].into_iter().flatten().chain(bodies)
    {
        assert!(text.contains(&token) && !text.contains("bob@"), "{text}");
    }
}

#[test]
fn a_short_word_keeps_its_token_only_in_the_context_that_the_capture_has() {
    let masker = Session::with_policy(POLICY).masker.unwrap();
    let address = masker.tokenize_text("78 Hawthorn Road");
    let (saved_text, last_word) =
        (format!(r#"{{"delivery_address":"{address}"}}"#), &address[12..]);
    let scrub_text = |text: &str| masker.scrub_new_text(text, &[saved_text.as_bytes()]);
    assert_eq!(scrub_text(&saved_text), saved_text);
    let invented_text = format!(r#"{{"delivery_address":"5 Invented {last_word}"}}"#);
    assert!(!scrub_text(&invented_text).contains(last_word));
}

#[test]
fn a_wrong_amount_whose_token_is_the_right_amount_is_a_mismatch() {
    let mut session = Session::with_policy(
        r#"[inbound."GET /me"]
        keep = ["response.total"]"#,
    );
    let right_total = session.masker.as_ref().unwrap().tokenize_text("9445");
    let sides = [right_total.as_str(), &right_total, "9445"]
        .map(|total| respond_ok(&format!(r#"{{"total":{total}}}"#)));
    assert_eq!(session.describe("GET /me", sides), "mismatch; body.total changed");
}

#[test]
fn only_a_tokenized_field_is_compared_by_its_token() {
    const KEEPING_POLICY: &str = r#"
        [inbound."GET /me"]
        keep = [
            "response", "response.lines[].total", "response.invoice.total", "header.x-total",
            "cookie.total",
        ]
        [outbound."POST pay.test/charges"]
        keep = ["request.card.amount", "query.amount"]
        [outbound."POST pay.test/refunds/{amount}"]
        keep = ["path.amount"]"#;
    const TOKENIZING_POLICY: &str = r#"
        [inbound."GET /me"]
        [outbound."POST pay.test/charges"]
        [outbound."POST pay.test/refunds/{amount}"]"#;
    let behaviors: [fn(&str) -> Behavior; 9] = [
        |total| respond_ok(&format!(r#"{{"lines":[{{"total":{total}}}]}}"#)),
        |total| respond_ok(&format!("<p>Pay {total} now</p>")),
        |total| {
            let body = format!("<invoice><total unit='p'>{total}</total></invoice>");
            respond_with_type("application/xml", &body)
        },
        |total| respond_ok("{}").with_header("x-total", total),
        |total| respond_ok("{}").with_header("set-cookie", &format!("total={total}")),
        |total| respond_ok("{}").with_call("POST /charges", &format!("card[amount]={total}")),
        |total| {
            let body = format!(r#"{{"card":{{"amount":{total}}}}}"#);
            respond_ok("{}").with_call("POST /charges", &body)
        },
        |total| respond_ok("{}").with_call(&format!("POST /charges?amount={total}"), ""),
        |total| respond_ok("{}").with_call(&format!("POST /refunds/{total}"), ""),
    ];
    for (index, build_behavior) in behaviors.into_iter().enumerate() {
        let describe = |policy, production_total: &str| {
            let mut session = Session::with_policy(policy);
            session.describe("GET /me", [production_total, "9445", "9445"].map(build_behavior))
        };
        let token = Session::with_policy("").masker.unwrap().tokenize_text("9445");
        let description = describe(KEEPING_POLICY, &token);
        assert!(description.ends_with(" changed (unattributed)"), "case {index}: {description}");
        assert_eq!(describe(KEEPING_POLICY, "9445"), "match", "case {index}");
        assert_eq!(describe(TOKENIZING_POLICY, "9445"), "match", "case {index}");
    }
}

#[test]
fn a_wrong_amount_that_is_the_token_of_the_right_amount_is_a_mismatch() {
    let mut session = Session::with_policy(POLICY);
    let token = session.masker.as_ref().unwrap().tokenize_text("9445");
    let sides =
        ["9445", "9445", &token].map(|total| respond_ok(&format!(r#"{{"total":{total}}}"#)));
    let expected = "mismatch; body.total changed";
    assert_eq!(session.describe("GET /me", sides), expected);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn masked_random_values_match_in_every_channel_and_are_rewritten(seed: u64) {
        let mut session = Session { seed, ..Session::with_policy(POLICY) };
        let draw_values = |Execution { random, .. }| [
            random.fork(0).draw_text(BASE64_URL, 32),
            random.fork(1).draw_text(BASE64_URL, 22),
            (100_000 + random.fork(2).draw_below(900_000)).to_string(),
        ];
        let description = session.describe_service("POST /login", |execution| {
            let ([cookie, token, code], digest) = (draw_values(execution), execution.random.draw_text(HEX, 64));
            let text = format!("Your code is {code}. Track it at https://a.test/t/{token}");
            respond_ok(&format!(r#"{{"url":"https://a.test/t/{token}"}}"#))
                .with_header("set-cookie", &format!("sid={cookie}; Path=/"))
                .with_call("POST /sms", &format!(r#"{{"text":"{text}"}}"#))
                .with_row("logins", "", &format!("hash={digest},code={code},token={token}"))
        });
        prop_assert_eq!(description, "match");
        let [production, control, candidate] = session.get_learned_executions().map(|execution| {
            let [cookie, token, code] = draw_values(execution);
            format!("otp={code}&t={token}&c={cookie}")
        });
        let requests = session.rewrite(build_request("POST /login", &production));
        prop_assert_eq!([requests.control.body, requests.candidate.body], [control, candidate]);
    }
}

#[test]
fn a_tokenized_time_is_compared_with_the_controls() {
    let mismatch = "mismatch; body.at changed";
    for (production, control, wrong_time) in [
        ("1984-03-21", "1984-03-21", "1984-03-20"),
        ("2027-01-07T12:30:58.123Z", "2027-01-07T12:31:02.456Z", "2027-01-07T13:30:58.123Z"),
        ("2027-01-07 00:00:20+01:00", "2027-01-06 23:59:50+01:00", "2027-01-06 23:59:50+02:00"),
        ("Due at 23:59.", "Due at 00:00.", "Due at 00:15."),
        ("1799325000", "1799325003", "1799328600"),
        ("1799323200504", "1799323202371", "1799326802371"),
    ] {
        for (candidate, expected) in [(control, "match"), (wrong_time, mismatch)] {
            let sides = [production, control, candidate].map(|time| respond_with_text("at", time));
            let description = Session::with_policy(POLICY).describe("GET /me", sides);
            assert_eq!(description, expected, "{candidate}");
        }
    }
}

#[test]
fn a_masked_page_has_the_tree_of_the_sides() {
    let page = "<!DOCTYPE html><HTML><body class=a><h1>Hi &amp; bye</h1><br><ul><li>a<li><a href='/b'>b</a></li></ul>\
        <svg><g/></svg><my-card>c</my-card><script>if (a < b) x = '</p>'</script></b></body></HTML>";
    let sides = [page; 3].map(respond_ok);
    assert_eq!(Session::with_policy(POLICY).describe("GET /me", sides), "match");
}

#[test]
fn a_boolean_that_masking_clears_is_compared_with_the_control() {
    for (candidate_value, expected) in
        [(true, "match"), (false, "mismatch; body.has_lupus changed")]
    {
        let description = Session::with_policy(POLICY).describe_service("GET /me", |execution| {
            respond_ok(&format!(r#"{{"has_lupus":{}}}"#, execution.select(true, candidate_value)))
        });
        assert_eq!(description, expected);
    }
}

#[test]
fn a_digest_that_is_not_productions_is_compared_with_the_controls() {
    let mut session = Session::new();
    for (index, total) in [5, 5, 6, 5].into_iter().enumerate() {
        let description = session.describe_service("GET /a", |execution| {
            let total = execution.select(5, total);
            let secret = Random((execution.role == Role::Production).into());
            let digest = secret.fork(index as u64).fork(total).draw_text(HEX, 64);
            respond_ok(&format!(r#"{{"signature":"{digest}","total":{total}}}"#))
        });
        let mismatch = "mismatch; body.signature changed; body.total changed";
        assert_eq!(description, if total == 5 { "match" } else { mismatch }, "request {index}");
    }
}

#[test]
fn a_wrong_date_is_a_mismatch_although_it_is_the_value_of_productions_token() {
    let policy = "[inbound.'POST /a']";
    let masker = Session::with_policy(policy).masker.unwrap();
    let dates = (1950..2000).flat_map(|year| {
        (1..=12).flat_map(move |month| {
            (13..28).map(move |day| [day, day + 1].map(|day| format!("{year}-{month:02}-{day}")))
        })
    });
    // A candidate that subtracts one day from the token returns the real date.
    let [date, token] = { dates }.find(|[date, next]| masker.tokenize_text(date) == *next).unwrap();
    let sides = [&date, &token, &date].map(|date| respond_with_text("born", date));
    let description = Session::with_policy(policy).describe(&format!("POST /a?born={date}"), sides);
    assert_eq!(description, "mismatch; body.born changed");
}

#[test]
fn a_kept_page_matches_although_a_name_follows_its_label_in_another_element() {
    for (name, expected) in [("Lee", "match"), ("Kim", "mismatch")] {
        let sides = ["Lee", "Lee", name].map(|name| {
            respond_ok(&format!("<!DOCTYPE html><html><td>Surname:</td><td>{name}</td> </html>"))
        });
        let mut session = Session::with_policy("[inbound.'GET /a']\nkeep = ['response']");
        let description = session.describe("GET /a", sides);
        assert!(description.starts_with(expected), "{description}");
    }
}

#[test]
fn a_redacted_binary_response_is_compared_with_the_controls() {
    let respond = |body: &'static [u8]| {
        let mut behavior = respond_ok("").with_header("content-type", "application/pdf");
        if let shadowtee_capture::Outcome::Response(response) = &mut behavior.outcome {
            response.body = body.into();
        }
        behavior
    };
    for document in [&b"%PDF-1.7\n\xe2\xe3\xcf\xd3\nTotal 12"[..], b"%PDF-1.7\nTotal 12"] {
        for (body, expected) in [(document, "match"), (b"", "mismatch"), (b"%PDF\xe2", "mismatch")]
        {
            let mut session =
                Session::with_policy(r#"inbound."GET /receipt".redact = ["response"]"#);
            let description =
                session.describe("GET /receipt", [document, document, body].map(respond));
            assert_eq!(description.split(';').next(), Some(expected), "{description}");
        }
    }
}

#[test]
fn the_token_of_the_controls_constant_matches_unless_it_can_be_a_chance() {
    let mismatch = "mismatch; body.order_id changed";
    for (constant, stored, expected) in [
        ("USD", "USD", "match"),
        ("In Progress", "In Progress", "match"),
        ("USD", "EUR", mismatch),
        ("In Progress", "In Transfer", mismatch),
        ("no", "no", mismatch),
        ("250", "250", mismatch),
    ] {
        let mut session = Session::with_policy(POLICY);
        let token = session.masker.as_ref().unwrap().tokenize_text(stored);
        let description = session.describe_service("POST /orders", |execution| {
            let value = execution.select(constant, &token);
            respond_ok(&format!(r#"{{"order_id":"{value}"}}"#))
        });
        assert_eq!(description, expected, "{constant} against the token of {stored}");
    }
}
