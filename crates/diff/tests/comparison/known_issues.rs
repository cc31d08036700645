//! Each test shows an open bug, and must lose its `should_panic` when that is fixed.

use crate::support::*;

#[test]
#[should_panic(expected = "RELAY-11")]
fn a_placeholder_for_a_secret_in_the_query_of_a_call_matches() {
    let sides = ["AbC93kdLq0Zx81mnPw4T", "placeholder", "placeholder"]
        .map(|secret| respond_ok("{}").with_call(&format!("POST /a?key={secret}"), ""));
    assert_eq!(Session::new().describe("POST /a", sides), "match", "RELAY-11");
}
