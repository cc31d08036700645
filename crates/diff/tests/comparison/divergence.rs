//! The control and the candidate agree with each other, and not with production.

use shadowtee_diff::Caveat;
use shadowtee_verdict::{Channel, InconclusiveReason};

use crate::support::*;

fn build_sides(name: &str, values: [&str; 3]) -> [Behavior; 3] {
    values.map(|value| respond_with_field(name, value))
}

#[test]
fn a_kept_time_must_be_productions_because_the_sides_see_its_clock() {
    const KEEP_RULE: &str = "keep = ['response.due_at']";
    const OTHER_TIME: &str = "clock; body.due_at changed (unattributed)";
    let create_session = |rule| Session::with_policy(&format!("[inbound.'GET /a']\n{rule}"));
    for (production, shadow, expected) in [
        (r#""2027-01-07T15:00:07Z""#, r#""2027-01-07T15:00:08Z""#, "match"),
        (r#""2027-01-07T15:00:07Z""#, r#""2027-01-07T17:00:08Z""#, OTHER_TIME),
        (r#""2027-01-07T12:00:07Z""#, r#""2027-01-07T15:00:08Z""#, OTHER_TIME),
        ("1799334007", "1799334008", "match"),
        ("1799334007", "1799341208", OTHER_TIME),
        // A rounded time, and a time in the past.
        (r#""2027-01-07T18:00:00Z""#, r#""2027-01-08T09:00:00Z""#, OTHER_TIME),
        (r#""2027-01-07T11:00:07Z""#, r#""2027-01-06T08:00:08Z""#, OTHER_TIME),
    ] {
        let sides = build_sides("due_at", [production, shadow, shadow]);
        let description = create_session(KEEP_RULE).describe("GET /a", sides);
        assert_eq!(description, expected, "{production} {shadow}");
    }
    let [right, wrong] = [r#""2027-01-07T15:00:07Z""#, r#""2027-01-07T18:00:08Z""#];
    for policy_rule in [KEEP_RULE, ""] {
        let sides = build_sides("due_at", [right, right, wrong]);
        let description = create_session(policy_rule).describe("GET /a", sides);
        assert_eq!(description, "mismatch; body.due_at changed");
    }
}

#[test]
fn a_value_that_is_computed_from_masked_data_names_masking_as_the_reason() {
    let sides = build_sides("name_length", ["29", "35", "35"]);
    assert_eq!(
        Session::with_policy("[inbound.'GET /a']").describe("GET /a", sides),
        "masking; body.name_length changed (unattributed)"
    );
}

#[test]
fn a_random_uuid_that_both_sides_return_is_not_generated() {
    let [production, shadow] =
        [r#""0b9f7e0c-52a1-4c5e-9d55-0f6f3f7f1a01""#, r#""6c1d2a9e-7b34-4f0a-8a11-5d2e9c4b7e02""#];
    let expected = "state; body.plan changed (unattributed)";
    assert_field("plan", [production, shadow, shadow], expected);
}

#[test]
fn a_field_that_equals_only_the_control_is_recorded() {
    let mut session = Session::with_rules("rule = [{ action = 'use_control', field = 'body.n' }]");
    let mut list_unconfirmed_fields = |service: fn(Execution) -> Behavior| {
        let comparison = session.compare_service("GET /a", service);
        assert_eq!(comparison.verdict.kind.as_str(), "match");
        comparison.unconfirmed_fields
    };
    assert_eq!(
        list_unconfirmed_fields(|execution| {
            respond_with_field("n", if execution.role == Role::Production { 1 } else { 2 })
        }),
        [(Channel::Response, "body.n".into())]
    );
    assert_eq!(
        list_unconfirmed_fields(|execution| {
            respond_with_text("nonce", &execution.random.draw_text(HEX, 32))
        }),
        []
    );
    assert_eq!(
        list_unconfirmed_fields(|execution| {
            let input = Random((execution.role == Role::Production).into());
            respond_with_text("digest", &input.draw_text(HEX, 32))
        }),
        [(Channel::Response, "body.digest".into())]
    );
}

#[test]
fn rows_that_equal_those_of_a_failed_control_are_unverified() {
    let sides = || [200, 500, 200].map(|status| respond(status, "{}"));
    let description = Session::new().describe("POST /a", sides());
    assert!(description.starts_with("unverified_rows"), "{description}");
    assert_eq!(Session::new().describe("GET /a", sides()), "match");
}

#[test]
fn equal_writes_on_an_unverified_state_are_no_match_but_different_ones_are_a_mismatch() {
    let caveats = vec![Caveat::Unverified(InconclusiveReason::UnverifiedRows)];
    let mut session = Session { caveats, ..Session::new() };
    let mut describe = |totals: [u32; 3]| {
        let write = |total| respond_ok("{}").with_row("orders", "", &format!("id=1,total={total}"));
        session.describe("POST /checkout", totals.map(write))
    };
    assert_eq!(describe([5; 3]), "unverified_rows");
    assert_eq!(describe([5, 5, 6]), "mismatch; orders.total changed");
}

#[test]
fn a_stale_field_in_a_read_that_updates_a_row_leaves_later_writes_verified() {
    let add_row = |side: Behavior| side.with_row("tokens", "id=1,use_count=1", "id=1,use_count=2");
    let mut session = Session::new();
    let read = build_sides("size", ["29", "28", "28"]).map(add_row);
    assert!(session.describe("GET /cart", read).starts_with("state"));
    assert_eq!(
        session.describe("POST /cart/items", ["{}"; 3].map(respond_ok).map(add_row)),
        "match"
    );
}
