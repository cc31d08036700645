//! The response channel, the control and the rules.

use shadowtee_capture::Failure;
use shadowtee_diff::Caveats;

use crate::support::*;

#[test]
fn a_difference_is_a_mismatch_only_where_the_control_agrees_with_production() {
    assert_field("total", ["10", "10", "10"], "match");
    assert_field("total", ["10", "10", "11"], "mismatch; body.total changed");
    assert_field("total", ["10", "12", "10"], "match");
    assert_field("total", ["10", "12", "12"], "control_differs; body.total changed (unattributed)");
    assert_field("total", ["10", "12", "11"], "control_differs; body.total changed (unattributed)");
}

#[test]
fn a_stale_field_does_not_hide_a_regression_in_another() {
    assert_bodies(
        [r#"{"stock":5,"total":1}"#, r#"{"stock":9,"total":1}"#, r#"{"stock":9,"total":2}"#],
        "mismatch; body.total changed; body.stock changed (unattributed)",
    );
}

#[test]
fn a_generated_time_keeps_its_type_notation_and_approximate_value() {
    let (production, control) = (r#""2027-01-07T12:00:00.5Z""#, r#""2027-01-07T12:00:20.25Z""#);
    for (candidate, expected) in [
        (r#""2027-01-07T12:00:21Z""#, "match"),
        (r#""2027-01-07T13:00:20.25Z""#, "mismatch; body.at changed"),
        (r#""2027-01-07 12:00:20""#, "mismatch; body.at changed"),
        ("1799323220", "mismatch; body.at type_changed"),
        ("null", "mismatch; body.at type_changed"),
    ] {
        assert_field("at", [production, control, candidate], expected);
    }
    assert_field("created", ["1799323200", "1799323220", "1799323221"], "match");
    assert_field(
        "created",
        ["1799323200", "1799323220", "1799323220000"],
        "mismatch; body.created changed",
    );
}

#[test]
fn noise_in_a_sentence_does_not_hide_the_words_around_it() {
    let (production, control) = (r#""Due 12:30, pay 9.50""#, r#""Due 12:31, pay 9.50""#);
    assert_field("text", [production, control, r#""Due 12:31, pay 9.50""#], "match");
    assert_field(
        "text",
        [production, control, r#""Due 12:31, pay 9.75""#],
        "mismatch; body.text changed",
    );
    assert_field(
        "text",
        [production, control, r#""Due at 12:31, pay 9.50""#],
        "mismatch; body.text changed",
    );
}

#[test]
fn an_array_of_another_length_is_reported_once() {
    assert_field("items", ["[1,2,3,4]", "[1,2,3,4]", "[1,3,4]"], "mismatch; body.items[] missing");
    assert_field("items", ["[1,2]", "[1,2]", "[0,1,2]"], "mismatch; body.items[] extra");
    assert_field(
        "items",
        ["[1,2]", "[1,2,3]", "[1,5,3]"],
        "control_differs; body.items[] extra (unattributed); body.items[] changed (unattributed)",
    );
}

#[test]
fn an_array_in_another_order_is_reported_once() {
    let (sorted, swapped) =
        (r#"[{"a":1,"b":1},{"a":2,"b":2}]"#, r#"[{"a":2,"b":2},{"a":1,"b":1}]"#);
    assert_bodies([sorted, sorted, swapped], "mismatch; body[] reordered");
}

#[test]
fn failures_are_blamed_only_on_a_candidate_that_fails_alone() {
    let describe = |sides| Session::new().describe("GET /a", sides);
    let (ok, timeout) = (|| respond_ok("{}"), || fail(Failure::Timeout));
    assert_eq!(describe([ok(), ok(), timeout()]), "mismatch; status failed");
    assert_eq!(describe([ok(), ok(), respond(500, "oops")]), "mismatch; status changed");
    assert_eq!(
        describe([ok(), timeout(), timeout()]),
        "control_failed; status failed (unattributed)"
    );
    assert_eq!(describe([ok(), timeout(), ok()]), "match");
    assert_eq!(describe([timeout(), ok(), ok()]), "production_failed");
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
    assert_eq!(
        describe(
            "set-cookie",
            ["s=aaaaaaaaaaaaaaaa; HttpOnly", "s=bbbbbbbbbbbbbbbb; HttpOnly", "s=cccccccccccccccc"]
        ),
        "mismatch; cookies.s.httponly missing"
    );
}

#[test]
fn a_caveat_names_the_reason_but_excuses_nothing_that_the_control_confirms() {
    let mut session = Session::new();
    session.caveats.session_gap = true;
    let sides = [200, 404, 404].map(|status| respond(status, "{}"));
    assert_eq!(session.describe("GET /a", sides), "session_gap; status changed (unattributed)");
    (session.caveats.session_gap, session.caveats.uncertain_order) = (false, true);
    let sides = [200, 404, 404].map(|status| respond(status, "{}"));
    assert_eq!(session.describe("GET /a", sides), "uncertain_order; status changed (unattributed)");
    assert_eq!(
        session.describe("GET /a", ["[1]", "[1]", "[2]"].map(respond_ok)),
        "mismatch; body[] changed"
    );
    assert_eq!(session.describe("GET /a", ["[1]", "[1]", "[1]"].map(respond_ok)), "match");
}

#[test]
fn without_a_control_only_the_shape_of_a_value_makes_it_noise() {
    let mut session = Session::new();
    session.has_control = false;
    let production = r#"{"id":7,"at":"2027-01-07T12:00:00Z","total":5}"#;
    let mut describe =
        |candidate| session.describe("GET /a", [production, "", candidate].map(respond_ok));
    assert_eq!(describe(r#"{"id":1000000007,"at":"2027-01-07T12:00:30Z","total":5}"#), "match");
    assert_eq!(
        describe(r#"{"id":8,"at":"2020-01-01T00:00:00Z","total":5000000000}"#),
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
fn a_request_in_its_call_window_holds_no_body_and_its_evidence_is_still_complete() {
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
        assert!(evidence.is_some());
        assert_eq!(evidence, reference.compare("GET /a", build_sides()).evidence);
        assert!(session.pending_byte_count < 1500, "{}", session.pending_byte_count);
        assert!(reference.pending_byte_count > 9000, "{}", reference.pending_byte_count);
    }
}

#[test]
fn a_timing_caveat_excuses_what_the_control_confirms_and_keeps_the_difference() {
    let none = Caveats::default();
    for (caveats, reason) in [
        (Caveats { sandbox_stall: true, ..none }, "sandbox_failed"),
        (Caveats { replay_race: true, ..none }, "replay_race"),
        (Caveats { live_table_race: true, ..none }, "stale_state"),
    ] {
        let mut session = Session { caveats, ..Session::new() };
        let mut describe = |statuses: [u16; 3]| {
            session.describe("GET /a", statuses.map(|status| respond(status, "{}")))
        };
        assert_eq!(describe([200, 200, 500]), format!("{reason}; status changed (unattributed)"));
        assert_eq!(describe([200; 3]), "match");
    }
}
