//! Open bugs. Each test states the correct result, and is expected to fail.

use super::*;

const JSON: &str = "application/json";

#[test]
#[should_panic(expected = "margaret")]
fn a_key_that_is_one_name_is_tokenized_without_known_keys() {
    assert_body("", JSON, r#"{"likes":{"«margaret»":null}}"#);
}

#[test]
#[should_panic(expected = "has_lupus")]
fn a_personal_boolean_with_an_unknown_name_is_redacted() {
    assert_eq!(mask_body("", JSON, r#"{"has_lupus":true}"#), r#"{"has_lupus":false}"#);
}

#[test]
#[should_panic(expected = "fairweather")]
fn a_name_in_a_request_id_is_tokenized() {
    let masked = mask_request("", "GET /", &[("x-request-id", "fairweather-1")], b"").unwrap();
    let actual = str::from_utf8(masked.headers.get("x-request-id").unwrap()).unwrap();
    assert_eq!(actual, tokenize("fairweather-1"));
}

#[test]
#[should_panic(expected = "invalid day")]
fn a_date_that_starts_with_its_day_stays_valid() {
    for token in (10..=28).map(|day| tokenize(&format!("{day}/03/1985"))) {
        assert!(token[..2] <= *"31", "invalid day in {token}");
    }
}
