//! The control and the candidate agree with each other, and not with production.

use shadowtee_verdict::Channel;

use crate::support::*;

fn respond_with_field(name: &str, values: [&str; 3]) -> [Behavior; 3] {
    values.map(|value| respond_ok(&format!(r#"{{"{name}":{value}}}"#)))
}

/// Returns a session that is replayed 2 hours after production.
fn create_delayed_session(policy_rule: &str) -> Session {
    let session = Session::with_policy(&format!("[inbound.'GET /a']\n{policy_rule}"));
    let wall_clock = "2027-01-07T14:00:00Z".parse().unwrap();
    session.comparator.record_replay_time(CAPTURE_TIME.parse().unwrap(), wall_clock);
    session
}

#[test]
fn a_deadline_must_move_by_the_delay_of_the_replay() {
    const OTHER_BRANCH: &str = "control_differs; body.due_at changed (unattributed)";
    for (production, shadow, expected) in [
        (r#""2027-01-07T15:00:07Z""#, r#""2027-01-07T17:00:08Z""#, "match"),
        (r#""2027-01-07T15:00:07Z""#, r#""2027-01-07T15:00:08Z""#, OTHER_BRANCH),
        (r#""2027-01-07T12:00:07Z""#, r#""2027-01-07T15:00:08Z""#, OTHER_BRANCH),
        ("1799334007", "1799341208", "match"),
        ("1799334007", "1799344808", OTHER_BRANCH),
        // A rounded time, and a time in the past.
        (r#""2027-01-07T18:00:00Z""#, r#""2027-01-08T09:00:00Z""#, "match"),
        (r#""2027-01-07T11:00:07Z""#, r#""2027-01-06T08:00:08Z""#, "match"),
    ] {
        let sides = respond_with_field("due_at", [production, shadow, shadow]);
        let mut session = create_delayed_session("keep = ['response.due_at']");
        assert_eq!(session.describe("GET /a", sides), expected, "{production} {shadow}");
    }
    let times = [r#""2027-01-07T15:00:07Z""#, "", r#""2027-01-07T18:00:08Z""#];
    for (policy_rule, expected) in
        [("keep = ['response.due_at']", "mismatch; body.due_at changed"), ("", "match")]
    {
        let mut session = create_delayed_session(policy_rule);
        session.has_control = false;
        assert_eq!(session.describe("GET /a", respond_with_field("due_at", times)), expected);
    }
}

#[test]
fn a_random_uuid_that_both_sides_return_is_not_generated() {
    let [production, shadow] =
        [r#""0b9f7e0c-52a1-4c5e-9d55-0f6f3f7f1a01""#, r#""6c1d2a9e-7b34-4f0a-8a11-5d2e9c4b7e02""#];
    let expected = "control_differs; body.plan changed (unattributed)";
    assert_field("plan", [production, shadow, shadow], expected);
}

#[test]
fn a_field_that_equals_only_the_control_is_recorded() {
    let mut session = Session::with_rules("rule = [{ action = 'use_control', field = 'body.n' }]");
    let mut list_unconfirmed_fields = |name, values| {
        let comparison = session.compare("GET /a", respond_with_field(name, values));
        assert_eq!(comparison.verdict.kind.as_str(), "match");
        comparison.unconfirmed_fields
    };
    assert_eq!(
        list_unconfirmed_fields("n", ["1", "2", "2"]),
        [(Channel::Response, "body.n".into())]
    );
    let digests = [r#""x8Kq2LmZ0pWv7RtY""#, r#""B4nH9sDf1GjU6cEa""#, r#""q7Tz3XoP5wLi0MbV""#];
    assert_eq!(list_unconfirmed_fields("digest", digests), []);
    let digests = [digests[2], digests[0], digests[0]];
    assert_eq!(list_unconfirmed_fields("key", digests), [(Channel::Response, "body.key".into())]);
}

#[test]
fn rows_that_equal_those_of_a_failed_control_are_unverified() {
    let sides = || [200, 500, 200].map(|status| respond(status, "{}"));
    assert_eq!(Session::new().describe("POST /a", sides()), "unverified_rows");
    assert_eq!(Session::new().describe("GET /a", sides()), "match");
}

#[test]
fn writes_to_a_resource_are_unverified_after_the_control_missed_one() {
    let build_write = || [(); 3].map(|()| respond_ok("{}").with_row("orders", "", "id=1,total=5"));
    for (coupon_path, checkout_path, other_path) in [
        ("/carts/7/coupon", "/carts/7/checkout", "/carts/71/checkout"),
        ("/cart/coupon", "/cart/checkout", "/profile"),
    ] {
        let mut session = Session::new();
        let mut post = |path, sides| session.describe(&format!("POST {path}"), sides);
        assert_eq!(
            post(coupon_path, respond_with_field("is_applied", ["true", "false", "false"])),
            "control_differs; body.is_applied changed (unattributed)"
        );
        assert_eq!(post(checkout_path, build_write()), "unverified_rows");
        assert_eq!(post(other_path, build_write()), "match");
        assert_eq!(post(coupon_path, build_write()), "match");
        assert_eq!(post(checkout_path, build_write()), "match");
    }
}

#[test]
fn a_stale_field_in_a_read_that_updates_a_row_leaves_later_writes_verified() {
    let add_row = |side: Behavior| side.with_row("tokens", "id=1,use_count=1", "id=1,use_count=2");
    let mut session = Session::new();
    let read = respond_with_field("size", ["29", "28", "28"]).map(add_row);
    assert!(session.describe("GET /cart", read).starts_with("control_differs"));
    assert_eq!(
        session.describe("POST /cart/items", ["{}"; 3].map(respond_ok).map(add_row)),
        "match"
    );
}
