//! Grouping follow-on differences under their first cause.

use crate::support::*;

#[test]
fn a_wrong_total_explains_its_charge_its_row_and_its_later_read() {
    let mut session = Session::new();
    let sides = [(1250, "12.50"), (1250, "12.50"), (1000, "10.00")].map(|(cents, pounds)| {
        respond_ok(&format!(r#"{{"total":{cents}}}"#))
            .with_call("POST /sms", &format!("text=You+paid+{pounds}"))
            .with_row("orders", "", &format!("id=1,total={cents}"))
            .with_row("users", "id=1,spent=7", &format!("id=1,spent={}", cents + 7))
    });
    assert_eq!(
        session.describe("POST /checkout", sides),
        "mismatch; body.total changed; POST pay.test/sms body.text changed <- body.total; \
         orders.total changed <- body.total; users.spent changed <- body.total"
    );
    let sides = [(1250, "a"), (1250, "a"), (1000, "b")]
        .map(|(cents, name)| respond_ok(&format!(r#"{{"paid":{cents},"name":"{name}"}}"#)));
    assert_eq!(
        session.describe("GET /orders/1", sides),
        "mismatch; body.paid changed <- body.total; body.name changed"
    );
}

#[test]
fn a_refused_call_explains_the_failure_its_missing_effects_and_the_later_not_found() {
    let mut session = Session::new();
    let success = || respond_ok("{}").with_call("POST /sms", "").with_row("orders", "", "id=1");
    assert_eq!(
        session.describe(
            "POST /checkout",
            [success(), success(), respond(500, "{}").with_refusal("a.test")]
        ),
        "mismatch; a.test refused; status changed <- a.test; POST pay.test/sms missing <- a.test; \
         orders insert missing <- a.test"
    );
    let sides = [200, 200, 404].map(|status| respond(status, "{}"));
    assert_eq!(session.describe("GET /orders/1", sides), "mismatch; status changed <- a.test");
}

#[test]
fn independent_regressions_in_one_request_stay_first_causes() {
    let side = |total| respond_ok(&format!("[{total}]")).with_call("POST /charges", "");
    let candidate = side(2).with_call("POST /charges", "").with_refusal("a.test");
    let verdict = Session::new().compare("POST /a", [side(1), side(1), candidate]).verdict;
    assert_eq!(
        verdict.differences.iter().filter(|difference| difference.cause.is_none()).count(),
        3
    );
}
