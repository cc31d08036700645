//! Open bugs. Each test states the correct result, and is expected to fail.

use super::*;

const JSON: &str = "application/json";

#[test]
#[should_panic(expected = "baker")]
fn a_key_that_is_a_name_and_an_english_word_is_tokenized_without_known_keys() {
    assert_body("", JSON, r#"{"likes":{"«baker»":null}}"#);
}

#[test]
#[should_panic(expected = "Fairweather")]
fn a_name_in_a_kept_field_is_tokenized() {
    assert_body("shared.keep = ['body.note']", JSON, r#"{"note":"for «Fairweather»"}"#);
}

#[test]
#[should_panic(expected = "is its own token")]
fn no_short_value_is_its_own_token() {
    for value in (1..1000).map(|number| number.to_string()) {
        assert!(tokenize(&value) != value, "{value} is its own token");
    }
}

#[test]
#[should_panic(expected = "tokenized again")]
fn an_example_shows_the_token_that_only_the_snapshot_has() {
    let token = tokenize("ann@example.test");
    let shown = create_masker("").scrub_new_text(&token, &[b"/orders"]);
    assert!(shown == token, "the token is tokenized again");
}

#[test]
#[should_panic(expected = "share a token")]
fn identifiers_that_are_taken_for_cards_stay_distinct() {
    let values = (0..200_000_u64).map(|index| format!("4{index:011}1111"));
    let tokens: std::collections::HashSet<_> = values.map(|value| tokenize(&value)).collect();
    assert!(tokens.len() == 200_000, "identifiers share a token");
}

#[test]
#[should_panic(expected = "two tokens")]
fn a_landline_number_has_one_token_with_and_without_its_plus() {
    let number = "46812345678";
    assert!(tokenize(&format!("+{number}"))[1..] == tokenize(number), "it has two tokens");
}

#[test]
#[should_panic(expected = "S2")]
fn a_boolean_that_json_omits_if_false_is_stored_alike_for_both_values() {
    assert_eq!(mask_body("", JSON, r#"{"has_lupus":true}"#), mask_body("", JSON, "{}"), "S2");
}

#[test]
#[should_panic(expected = "90210")]
fn a_numeric_postcode_is_tokenized_as_a_key_of_any_object() {
    assert_body("", JSON, r#"{"deliveries":{"«90210»":null}}"#);
}
