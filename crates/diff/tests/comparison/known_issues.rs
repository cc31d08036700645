//! Each test shows an open bug, and must lose its `should_panic` when that is fixed.

use crate::support::*;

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
        session.state = Default::default();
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
