//! A rule applies to every pair of executions, before anything is derived from their deviations.

use crate::support::*;

#[test]
fn a_field_that_a_rule_covers_hides_no_regression_in_a_row() {
    for (rule, values) in [
        ("action = 'ignore'", ["1", "2", "3"]),
        ("action = 'ignore'", ["1", "[]", "null"]),
        ("action = 'tolerate', tolerance = 0.5", ["1.0", "1.2", "1.4"]),
    ] {
        for (total, expected) in [(5, "match"), (6, "mismatch; orders.total changed")] {
            let mut session =
                Session::with_rules(&format!("rule = [{{ field = 'body.n', {rule} }}]"));
            let description = session.describe_service("POST /a", |execution| {
                let row = format!("id=1,total={}", execution.select(5, total));
                respond_with_field("n", values[execution.role as usize])
                    .with_row("orders", "", &row)
            });
            assert_eq!(description, expected, "{rule}");
        }
    }
}

#[test]
fn a_rule_applies_between_the_sides_and_against_production_in_every_channel() {
    type BuildBehavior = fn(&str) -> Behavior;
    let cases: [(&str, BuildBehavior); 3] = [
        ("body.n", |value| respond_with_field("n", value)),
        ("POST pay.test/a body.n", |value| {
            respond_ok("").with_call("POST /a", &format!("n={value}"))
        }),
        ("orders.n", |value| respond_ok("").with_row("orders", "", &format!("id=1,n={value}"))),
    ];
    for (field, build_behavior) in cases {
        let describe = |rule, values: [&str; 3]| {
            let mut session =
                Session::with_rules(&format!("rule = [{{ field = '{field}', {rule} }}]"));
            session.describe("POST /b", values.map(build_behavior))
        };
        let tolerate = "action = 'tolerate', tolerance = 1";
        for values in [["5", "6", "6"], ["5", "5", "6"], ["5", "6", "5"], ["5", "6", "5.5"]] {
            for rule in ["action = 'ignore'", tolerate] {
                assert_eq!(describe(rule, values), "match", "{field} {values:?}");
            }
        }
        let expected = format!("mismatch; {field} changed");
        assert_eq!(describe(tolerate, ["5", "6", "8"]), expected);
    }
}
