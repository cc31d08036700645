//! Each test shows an open bug, and must lose its `should_panic` when that is fixed.

use crate::support::*;

#[test]
#[should_panic(expected = "M13")]
fn without_a_control_a_wrong_digest_is_no_match() {
    let digests = [1, 2, 3].map(|seed| Random(seed).draw_text(HEX, 64));
    let sides = digests.map(|digest| respond_with_text("signature", &digest));
    assert_ne!(Session::new().without_control().describe("GET /a", sides), "match", "M13");
}

#[test]
#[should_panic(expected = "M15")]
fn a_wrong_signature_of_a_call_is_no_match() {
    let sides = ["0a", "1b", "2c"].map(|signature| {
        let value = format!("AWS4-HMAC-SHA256 Credential=a/20270107/s3, Signature={signature}");
        respond_ok("{}").with_call("POST /a", "").with_call_header("authorization", &value)
    });
    assert_ne!(Session::new().describe("POST /a", sides), "match", "M15");
}
