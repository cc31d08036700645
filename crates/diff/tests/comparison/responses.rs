//! The response channel, the control and the rules.

use shadowtee_capture::Failure;
use shadowtee_diff::Caveat;
use shadowtee_verdict::InconclusiveReason;

use crate::support::*;

#[test]
fn the_candidate_must_equal_production_or_a_deterministic_control() {
    assert_field("total", ["10", "10", "10"], "match");
    assert_field("total", ["10", "10", "11"], "mismatch; body.total changed");
    assert_field("total", ["10", "12", "10"], "match");
    assert_field("total", ["10", "12", "12"], "state; body.total changed (unattributed)");
    assert_field("total", ["10", "12", "11"], "mismatch; body.total changed");
}

#[test]
fn a_stale_field_does_not_hide_a_regression_in_another() {
    assert_bodies(
        [r#"{"stock":5,"total":1}"#, r#"{"stock":9,"total":1}"#, r#"{"stock":9,"total":2}"#],
        "mismatch; body.total changed; body.stock changed (unattributed)",
    );
}

#[test]
fn a_generated_time_keeps_its_type_notation_and_value() {
    type FormatTime = fn(Execution) -> String;
    let describe = |reference: FormatTime, candidate: FormatTime| {
        Session::new().describe_service("GET /a", |execution| {
            respond_with_field("at", execution.select(reference, candidate)(execution))
        })
    };
    let format_text: FormatTime = |execution| format!(r#""{}""#, execution.format_time());
    assert_eq!(describe(format_text, format_text), "match");
    let cases: [(FormatTime, &str); 4] = [
        (|execution| format!(r#""{}""#, execution.format_time().replace("T12", "T13")), "changed"),
        (
            |execution| format!(r#""{}""#, execution.format_time()[..19].replace('T', " ")),
            "changed",
        ),
        (|execution| (execution.unix_ms / 1000).to_string(), "type_changed"),
        (|_| "null".into(), "type_changed"),
    ];
    for (candidate, kind) in cases {
        assert_eq!(describe(format_text, candidate), format!("mismatch; body.at {kind}"));
    }
    let format_seconds: FormatTime = |execution| (execution.unix_ms / 1000).to_string();
    assert_eq!(describe(format_seconds, format_seconds), "match");
    assert_eq!(
        describe(format_seconds, |execution| execution.unix_ms.to_string()),
        "mismatch; body.at changed"
    );
}

#[test]
fn noise_in_a_sentence_does_not_hide_the_words_around_it() {
    for (candidate, expected) in [
        ("Due $, pay 9.50", "match"),
        ("Due $, pay 9.75", "mismatch; body.text changed"),
        ("Due at $, pay 9.50", "mismatch; body.text changed"),
    ] {
        let description = Session::new().describe_service("GET /a", |execution| {
            let template = execution.select("Due $, pay 9.50", candidate);
            respond_with_text("text", &template.replace('$', &execution.format_time()[11..19]))
        });
        assert_eq!(description, expected, "{candidate}");
    }
}

#[test]
fn an_array_of_another_length_is_reported_once() {
    assert_field("items", ["[1,2,3,4]", "[1,2,3,4]", "[1,3,4]"], "mismatch; body.items[] missing");
    assert_field("items", ["[1,2]", "[1,2]", "[0,1,2]"], "mismatch; body.items[] extra");
    assert_field("items", ["[1,2]", "[1,2,3]", "[1,5,3]"], "mismatch; body.items[] changed");
}

#[test]
fn an_array_in_another_order_is_reported_once() {
    let (sorted, swapped) =
        (r#"[{"a":1,"b":1},{"a":2,"b":2}]"#, r#"[{"a":2,"b":2},{"a":1,"b":1}]"#);
    assert_bodies([sorted, sorted, swapped], "mismatch; body[] reordered");
}

#[test]
fn an_outage_in_production_is_no_mismatch() {
    let sides = [503, 200, 200].map(|status| respond(status, "{}"));
    let description = Session::new().describe("GET /a", sides);
    assert_eq!(description, "production_failed; status changed (unattributed)");
}

#[test]
fn failures_are_blamed_only_on_a_candidate_that_fails_alone() {
    let describe = |sides| Session::new().describe("GET /a", sides);
    let (ok, timeout) = (|| respond_ok("{}"), || fail(Failure::Timeout));
    assert_eq!(describe([ok(), ok(), timeout()]), "mismatch; status failed");
    assert_eq!(describe([ok(), ok(), respond(500, "{}")]), "mismatch; status changed");
    assert_eq!(
        describe([ok(), timeout(), timeout()]),
        "control_failed; status failed (unattributed)"
    );
    assert_eq!(describe([ok(), timeout(), ok()]), "match");
    assert_eq!(
        describe([timeout(), ok(), ok()]),
        "production_failed; status changed (unattributed)"
    );
}

#[test]
fn headers_and_cookie_attributes_are_compared_but_transport_headers_are_not() {
    let describe = |name, values: [&str; 3]| {
        Session::new()
            .describe("GET /a", values.map(|value| respond_ok("{}").with_header(name, value)))
    };
    assert_eq!(describe("server", ["a", "a", "b"]), "match");
    assert_eq!(
        describe("cache-control", ["no-store", "no-store", "public"]),
        "mismatch; headers.cache-control changed"
    );
    let description = Session::new().describe_service("GET /a", |execution| {
        let (value, attributes) =
            (execution.random.draw_text(HEX, 16), execution.select("; HttpOnly", ""));
        respond_ok("{}").with_header("set-cookie", &format!("s={value}{attributes}"))
    });
    assert_eq!(description, "mismatch; cookies.s.httponly missing");
}

#[test]
fn a_shared_caveat_names_the_reason_but_excuses_nothing_that_the_control_confirms() {
    for reason in [InconclusiveReason::SessionGap, InconclusiveReason::UncertainOrder] {
        let mut session = Session { caveats: vec![Caveat::Shared(reason)], ..Session::new() };
        let sides = [200, 404, 404].map(|status| respond(status, "{}"));
        assert_eq!(
            session.describe("GET /a", sides),
            format!("{reason}; status changed (unattributed)")
        );
        assert_eq!(
            session.describe("GET /a", ["[1]", "[1]", "[2]"].map(respond_ok)),
            "mismatch; body[] changed"
        );
        assert_eq!(session.describe("GET /a", ["[1]", "[1]", "[1]"].map(respond_ok)), "match");
    }
}

#[test]
fn the_noise_of_one_route_excuses_nothing_on_another() {
    let mut session = Session::new();
    let description = session.describe_service("GET /a", |execution| {
        let (id, time) = (execution.serial, execution.format_time());
        respond_ok(&format!(r#"{{"id":{id},"at":"{time}","total":5}}"#))
    });
    assert_eq!(description, "match");
    let production = r#"{"id":9,"at":"2027-01-07T12:00:00Z","total":5}"#;
    let candidate = r#"{"id":8,"at":"2020-01-01T00:00:00Z","total":5000000000}"#;
    assert_eq!(
        session.describe("GET /b", [production, production, candidate].map(respond_ok)),
        "mismatch; body.id changed; body.at changed; body.total changed"
    );
}

const RULES: &str = r#"rule = [
    { action = "ignore", field = "body.debug" },
    { action = "ignore", field = "body.total", route = "GET /other" },
    { action = "unordered", field = "body.tags" },
    { action = "tolerate", field = "body.km", tolerance = 0.1 },
    { action = "accept", field = "body.label", reason = "new wording" },
    { action = "generated", field = "body.slot" },
    { action = "use_control", field = "body.stock" },
]"#;

#[test]
fn rules_decide_the_verdict_and_what_is_listed() {
    for (name, values, expected) in [
        ("debug", [r#"{"a":1}"#, r#"{"a":1}"#, r#"{"b":[]}"#], "match"),
        ("debugger", ["1", "1", "2"], "mismatch; body.debugger changed"),
        ("total", ["1", "1", "2"], "mismatch; body.total changed"),
        ("tags", ["[1,2,2]", "[2,1,2]", "[2,2,1]"], "match"),
        ("tags", ["[1,2,2]", "[1,2,2]", "[2,1,1]"], "mismatch; body.tags[] changed"),
        (
            "tags",
            ["[[1,[3]],[2,[4]]]", "[[1,[3]],[2,[4]]]", "[[2,[3]],[1,[4]]]"],
            "mismatch; body.tags[][] changed",
        ),
        ("km", ["1.0", "1.0", "1.1"], "match"),
        ("km", ["1.0", "1.0", "1.11"], "mismatch; body.km changed"),
        ("label", ["1", "1", "2"], "match; body.label changed (accepted)"),
        ("slot", ["1", "1", "2"], "match"),
        ("slot", ["1", "2", "null"], "mismatch; body.slot type_changed"),
        ("stock", ["1", "2", "2"], "match"),
        ("stock", ["1", "2", "3"], "mismatch; body.stock changed"),
    ] {
        let sides = values.map(|value| respond_ok(&format!("{{\"{name}\":{value}}}")));
        assert_eq!(
            Session::with_rules(RULES).describe("GET /a", sides),
            expected,
            "{name} {values:?}"
        );
    }
}

#[test]
fn an_unordered_array_of_many_numbers_is_paired_by_value() {
    let ascending: Vec<_> = (-2000..2000).collect();
    let descending: Vec<_> = ascending.iter().rev().collect();
    let [sorted, reversed] = [format!("{ascending:?}"), format!("{descending:?}")]
        .map(|tags| respond_ok(&format!(r#"{{"tags":{tags}}}"#)));
    let sides = [sorted.clone(), sorted, reversed];
    assert_eq!(Session::with_rules(RULES).describe("GET /a", sides), "match");
}

#[test]
fn only_the_rules_that_applied_count_as_used() {
    let sides = [r#"{"debug":1,"km":1}"#, r#"{"debug":1,"km":1}"#, r#"{"debug":2,"km":9}"#];
    let comparison = Session::with_rules(RULES).compare("GET /a", sides.map(respond_ok));
    assert_eq!(comparison.used_rules, ["ignore body.debug".into()]);
}

#[test]
fn evidence_is_built_only_for_the_first_examples_of_a_group() {
    let mut session = Session::new();
    let has_evidence = [(); 5].map(|()| {
        session.compare("GET /a", ["[1]", "[1]", "[2]"].map(respond_ok)).evidence.is_some()
    });
    assert_eq!(has_evidence, [true, true, true, false, false]);
}

#[test]
fn the_evidence_of_a_first_mismatch_is_complete() {
    let build_response = |total: u32| {
        let text = "word ".repeat(300);
        respond_ok(&format!(r#"{{"first":"{text}","total":{total},"last":"{text}"}}"#))
    };
    for (total, has_call) in [(2, false), (1, true)] {
        let build_sides = || {
            let candidate = build_response(total);
            let candidate = if has_call { candidate.with_call("POST /a", "{}") } else { candidate };
            [build_response(1), build_response(1), candidate]
        };
        let (mut session, mut reference) = (Session::new(), Session::new());
        reference.comparator = Session::new().comparator.with_full_evidence();
        let evidence = session.compare("GET /a", build_sides()).evidence;
        assert!(evidence.as_ref().unwrap().production.response.body.contains("word word"));
        assert_eq!(evidence, reference.compare("GET /a", build_sides()).evidence);
    }
}

#[test]
fn an_unequal_caveat_excuses_what_the_control_confirms_and_keeps_the_difference() {
    for reason in [InconclusiveReason::SandboxFailed, InconclusiveReason::AmbiguousCall] {
        let mut session = Session { caveats: vec![Caveat::Unequal(reason)], ..Session::new() };
        let mut describe = |statuses: [u16; 3]| {
            session.describe("GET /a", statuses.map(|status| respond(status, "{}")))
        };
        assert_eq!(describe([200, 200, 500]), format!("{reason}; status changed (unattributed)"));
        assert_eq!(describe([200; 3]), "match");
    }
}

#[test]
fn another_status_does_not_hide_the_body() {
    let sides = || {
        [(200, 1014), (200, 1014), (201, 1)]
            .map(|(status, total)| respond(status, &format!(r#"{{"total":{total}}}"#)))
    };
    for (rule, expected) in [
        (
            "action = 'accept'\nreason = 'New'",
            "mismatch; body.total changed; status changed (accepted)",
        ),
        ("action = 'ignore'", "mismatch; body.total changed"),
    ] {
        let mut session = Session::with_rules(&format!("[[rule]]\nfield = 'status'\n{rule}"));
        assert_eq!(session.describe("GET /a", sides()), expected);
    }
}

#[test]
fn headers_that_carry_the_meaning_of_a_response_are_compared() {
    for (line, name) in [("HEAD /a", "content-length"), ("GET /a", "x-ratelimit-limit")] {
        let sides = ["100", "100", "0"].map(|value| respond_ok("").with_header(name, value));
        assert_eq!(
            Session::new().describe(line, sides),
            format!("mismatch; headers.{name} changed")
        );
    }
    for (media_type, expected) in
        [("text/html", "mismatch; headers.content-type changed"), ("application/json", "match")]
    {
        let sides = ["; charset=utf-8", "; charset=utf-8", ""]
            .map(|charset| respond_with_type(&format!("{media_type}{charset}"), "[]"));
        assert_eq!(Session::new().describe("GET /a", sides), expected);
    }
}

#[test]
fn a_multipart_body_needs_the_boundary_that_its_header_declares() {
    let body = "--a1\r\nContent-Disposition: form-data; name=\"n\"\r\n\r\n5\r\n--a1--\r\n";
    for (parameter, expected) in [
        ("; Boundary=\"a1\"", "match"),
        ("; boundary=b2", "mismatch; body type_changed"),
        ("", "mismatch; body type_changed"),
    ] {
        let sides = ["; boundary=a1", "; boundary=a1", parameter]
            .map(|parameter| respond_with_type(&format!("multipart/form-data{parameter}"), body));
        assert_eq!(Session::new().describe("GET /a", sides), expected);
    }
}

#[test]
fn repeated_fields_equal_their_joined_value() {
    let repeated = || respond_ok("{}").with_header("vary", "Accept").with_header("vary", "Origin");
    let joined = respond_ok("{}").with_header("vary", "Accept,Origin");
    assert_eq!(Session::new().describe("GET /a", [joined, repeated(), repeated()]), "match");
}

#[test]
fn a_shuffled_list_leaves_the_rest_of_its_page_in_order() {
    for (amounts, expected) in
        [([5, 90], "match"), ([90, 5], "mismatch; body[].(main>dl)[] reordered")]
    {
        let mut session = Session::new();
        for _ in 0..10 {
            let description = session.describe_service("GET /a", |execution| {
                let mut items = Vec::from_iter((0..20).map(|index| format!("<li>dish {index}</li>")));
                items.sort_by_key(|item| execution.random.fork(xxhash_rust::xxh3::xxh3_64(item.as_bytes())).0);
                let ([tip, total], items) = (execution.select([5, 90], amounts), items.concat());
                respond_ok(&format!(
                    "<main><ul>{items}</ul><dl><dt>Tip</dt><dd>{tip}</dd><dt>Total</dt><dd>{total}</dd></dl></main>"
                ))
            });
            assert_eq!(description, expected);
        }
    }
}

#[test]
fn the_spelling_of_an_escape_is_no_difference_but_its_absence_can_be() {
    for (reference, candidate, expected) in [
        ("<p>Joe&#39;s caf&eacute;</p>", "<p>Joe&#x27;s café</p>", "match"),
        ("<a href='/a%2fb?x=1+2&amp;y'>", "<a href='/a%2Fb?x=1%202&#38;y'>", "match"),
        ("<a href='/a%2Fb'>", "<a href='/a/b'>", "mismatch; body[].a changed"),
        ("<i title='a&#39; b'>", "<i title='a' b'>", "mismatch; body[].i changed"),
        ("<b>&lt;b&gt;", "<b><b>", "mismatch; body[].b changed"),
        ("<b>&amp;lt;", "<b>&lt;", "mismatch; body[].b changed"),
        (
            "<script>a && b</script>",
            "<script>a &amp;&amp; b</script>",
            "mismatch; body[].script changed",
        ),
        (r#"[{"p":"&#39;"}]"#, r#"[{"p":"'"}]"#, "mismatch; body[].p changed"),
    ] {
        assert_bodies([reference, reference, candidate], expected);
    }
    for (candidate, is_match) in [("/a/%7Ex%2F", true), ("/a/~x/", false)] {
        let sides = ["/a/~x%2f", "/a/~x%2f", candidate].map(|path| {
            respond_ok("{}").with_header("location", path).with_call(&format!("GET {path}"), "")
        });
        assert_eq!(Session::new().describe("GET /a", sides) == "match", is_match, "{candidate}");
    }
}

#[test]
fn a_byte_order_mark_is_compared() {
    let sides =
        ["\u{feff}a,b", "\u{feff}a,b", "a,b"].map(|body| respond_with_type("text/csv", body));
    assert_eq!(
        Session::new().describe("GET /a", sides),
        "mismatch; body.(byte order mark) missing"
    );
}

#[test]
fn an_entity_tag_and_a_request_count_are_compared_with_the_controls() {
    let describe = |name, values: [&str; 3], candidate_body| {
        let mut session = Session::new();
        session.describe_service("GET /a", |execution| {
            let response = respond_ok(execution.select("[1]", candidate_body));
            response.with_header(name, values[execution.role as usize])
        })
    };
    for name in ["etag", "x-ratelimit-remaining"] {
        assert_eq!(describe(name, ["7", "8", "8"], "[1]"), "match");
        assert_eq!(
            describe(name, ["7", "8", "0"], "[1]"),
            format!("mismatch; headers.{name} changed")
        );
    }
    assert_eq!(describe("etag", ["7", "8", "0"], "[ 1 ]"), "match");
    let mut session = Session::new();
    let description = session.describe_service("GET /a", |execution| {
        respond_ok("{}").with_header("etag", &execution.random.draw_text(HEX, 32))
    });
    assert_eq!(description, "match");
}

#[test]
fn an_equivalent_escape_beside_a_random_value_matches() {
    for (spellings, is_match) in [
        (["<p>Joe&#39;s order ID</p>", "<p>Joe&#x27;s order ID</p>"], true),
        (["<p>Joe&#39;s caf&eacute; ID</p>", "<p>Joe's café ID</p>"], true),
        (["<a href='/%7Ejoe/ID?q=a+b'>", "<a href='/~joe/ID?q=a%20b'>"], true),
        (["<a href='/a%2Fb/ID'>", "<a href='/a/b/ID'>"], false),
        (["<i title='a&#39; b ID'>", "<i title='a' b ID'>"], false),
        (["<p>&amp;lt; ID</p>", "<p>&lt; ID</p>"], false),
    ] {
        for [reference, candidate] in [spellings, [spellings[1], spellings[0]]] {
            let description = Session::new().describe_service("GET /a", |execution| {
                let template = execution.select(reference, candidate);
                respond_ok(&template.replace("ID", &execution.random.draw_uuid()))
            });
            assert_eq!(description == "match", is_match, "{candidate}: {description}");
        }
    }
}

#[test]
fn only_a_candidate_that_adds_an_unaccepted_content_coding_is_a_mismatch() {
    for (marks, expected) in [
        ([false, false, true], "mismatch"),
        ([false, true, true], "match"),
        ([false, true, false], "match"),
    ] {
        let sides = marks.map(|is_marked| match is_marked {
            true => respond_ok("{}").with_header(shadowtee_diff::UNACCEPTED_ENCODING, "gzip"),
            false => respond_ok("{}"),
        });
        let description = Session::new().describe("GET /a", sides);
        assert!(description.starts_with(expected), "{marks:?}: {description}");
    }
}

#[test]
fn a_key_that_a_response_issues_is_compared_as_a_value() {
    let sides = ["a", "a", "b"].map(|key| respond_ok("{}").with_header("x-new-api-key", key));
    assert_eq!(Session::new().describe("GET /a", sides), "mismatch; headers.x-new-api-key changed");
}

#[test]
fn two_long_fields_with_one_prefix_are_two_differences() {
    let key = "section_".repeat(40);
    let bodies = [5, 5, 6].map(|it| format!(r#"{{"{key}":{{"label":{it},"total":{it}}}}}"#));
    let comparison = Session::new().compare("GET /a", bodies.map(|body| respond_ok(&body)));
    assert_eq!(comparison.verdict.differences.len(), 2);
}
