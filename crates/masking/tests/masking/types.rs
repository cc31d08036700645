//! `types` and `strict_keys`.

use std::collections::HashSet;

use super::*;

type Encoder = fn(&[(&str, &str)]) -> String;

const JSON: &str = "application/json";
const FORM: &str = "application/x-www-form-urlencoded";

#[test]
fn a_kept_field_tokenizes_a_value_that_is_not_of_its_type() {
    let policy = "[shared]
        keep = ['body.page', 'body.status']
        types = { number = ['body.page'], label = ['body.status'] }";
    assert_body(policy, JSON, r#"{"page":[2,"-2.5e3","1,2","last","","«Fairweather»","«山田»"]}"#);
    assert_body(policy, JSON, r#"{"status":["flat-rate_2","in progress","«for» «Fairweather»"]}"#);
    assert_body(policy, FORM, "page=2&page=«Fairweather»&status=«Ann»+«Lee»");
}

#[test]
fn identifiers_with_a_cards_checksum_stay_distinct_if_they_are_declared() {
    let mut masker = create_masker("shared.types.id = ['body.ids']");
    let values =
        Vec::from_iter((0..200_000_u64).map(|index| 4_000_000_000_001_111 + index * 10_000));
    let body = serde_json::json!({ "ids": values }).to_string();
    let exchange = build_exchange("POST /", &[("content-type", JSON)], body.as_bytes());
    let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request.body;
    let masked: serde_json::Value = serde_json::from_slice(&masked).unwrap();
    let tokens =
        Vec::from_iter(masked["ids"].as_array().unwrap().iter().map(|it| it.as_u64().unwrap()));
    assert_eq!(HashSet::<_>::from_iter(&tokens).len(), values.len());
    assert!(
        tokens.iter().zip(&values).all(|(token, value)| token != value && token.ilog10() == 15)
    );

    // An ID without the checksum has the token of an undeclared field, and text has that of a number.
    assert_body("shared.types.id = ['body.id']", JSON, r#"{"id":["«4111111111111112»",«483920»]}"#);
    let masked = mask_body(
        "shared.types.id = ['body.id']",
        JSON,
        r#"{"id":["4111111111111111",4111111111111111]}"#,
    );
    assert_eq!(masked[8..24], masked[26..42]);
    let policy = "shared = { keep = ['body.id'], types.id = ['body.id'] }";
    assert_body(policy, JSON, r#"{"id":["4111111111111111",4111111111111111]}"#);
}

#[test]
fn a_declared_phone_number_has_one_token_with_and_without_its_plus() {
    let token = &tokenize("+46812345678")[1..];
    let body = r#"{"to":["46812345678",46812345678,"+46812345678"]}"#;
    let masked = mask_body("shared.types.phone = ['body.to']", JSON, body);
    assert_eq!(masked, body.replace("46812345678", token));
}

#[test]
fn a_redacted_flag_is_stored_alike_for_both_values() {
    let policy = "[shared]
        redact = ['body.has_lupus', 'body.smokes', 'query.smokes']
        types.flag = ['body.has_lupus', 'body.smokes', 'query.smokes']";
    let fields = [("count", "null"), ("has_lupus", "true"), ("page", "null"), ("smokes", "1")];
    let encoders: [(&str, Encoder); 3] = [
        (JSON, |fields| build_object(fields).to_string()),
        (JSON, |fields| format!("{:#}", build_object(fields))),
        (FORM, |fields| {
            Vec::from_iter(fields.iter().map(|(name, value)| format!("{name}={value}"))).join("&")
        }),
    ];
    for (content_type, encode) in encoders {
        for subset in 0..1 << fields.len() {
            let mut present =
                Vec::from_iter((0..4).filter(|bit| subset >> bit & 1 == 1).map(|bit| fields[bit]));
            let masked = mask_body(policy, content_type, &encode(&present));
            present.retain(|(_, value)| *value == "null");
            assert_eq!(masked, encode(&present));
        }
    }
    assert_eq!(&mask_request(policy, "GET /?smokes=on", &[], b"").unwrap().target[..], "/");
}

fn build_object(fields: &[(&str, &str)]) -> serde_json::Value {
    fields
        .iter()
        .map(|(name, value)| (*name, value.parse::<serde_json::Value>().unwrap()))
        .collect()
}

#[test]
fn strict_keys_tokenizes_common_words_and_numbers_that_the_file_does_not_name() {
    let policy = "strict_keys = true
        [shared]
        known_keys = ['likes', 'deliveries', 'item_7', 'items']
        types.id_map = ['body.stock']";
    let template = r#"{"likes":{"«price»":null},"deliveries":{"«90210»":null,"17":null},"stock":{"90210":null,"«price»":null},"item_5120":null}"#;
    assert_body(policy, JSON, template);
    assert_body(policy, FORM, "items[12][likes]=&«price»=");
    assert_body(&policy.replace("true", "false"), JSON, &template.replace(['«', '»'], ""));
}

#[test]
fn a_type_and_strict_keys_change_the_fingerprint() {
    let policies = [
        "",
        "strict_keys = true",
        "shared.tokenize_keys = ['body.a']",
        "shared.types.id = ['body.a']",
        "shared.types.phone = ['body.a']",
    ];
    let fingerprints = policies.map(|policy| format!("{}", create_masker(policy).fingerprint()));
    assert_eq!(HashSet::<_>::from_iter(&fingerprints).len(), policies.len());
}

#[test]
fn the_type_word_keeps_only_dictionary_words() {
    let policy = "shared = { keep = ['body.a'], types.word = ['body.a'] }";
    assert_body(
        policy,
        JSON,
        r#"{"a":["in progress","given_family","USD","p","step2","10","Created"]}"#,
    );
    for value in
        ["Baker", "margaret", "ann.lee", "next door neighbor", "4711", "hunter2", "a1b2c3", "Jörg"]
    {
        let body = serde_json::json!({ "a": value }).to_string();
        assert_eq!(mask_body(policy, JSON, &body), mask_body("", JSON, &body), "{value}");
    }
}

#[test]
fn no_type_keeps_a_name_or_an_address_of_common_words() {
    for type_name in ["number", "time", "uuid", "label", "id", "word"] {
        let policy = format!("shared = {{ keep = ['body.a'], types.{type_name} = ['body.a'] }}");
        for value in [
            "14 High Street",
            "Flat 3, 27 Main Street 90210",
            "Bill Long",
            "high street",
            "Jowan%20Penhaligon",
        ] {
            let body = serde_json::json!({ "a": value }).to_string();
            assert_eq!(mask_body(&policy, JSON, &body), mask_body("", JSON, &body), "{type_name}");
        }
        assert_body(&policy, JSON, r#"{"a":["all","in progress","12",12]}"#);
    }
}

#[test]
fn the_type_word_tokenizes_a_long_json_number_as_it_does_its_text() {
    let policy = "shared = { keep = ['body.a'], types.word = ['body.a'] }";
    assert_body(policy, JSON, r#"{"a":«48213907»}"#);
    assert_body(policy, JSON, r#"{"a":[«447700900123»,"«447700900123»",-«4821»,120]}"#);
}

#[test]
fn the_types_time_and_uuid_keep_no_name() {
    let policy = "[shared]
        keep = ['body.at', 'body.id']
        types = { time = ['body.at'], uuid = ['body.id'] }";
    let times = r#""2026-01-31T12:00:00Z","Sat, 31 Jan 2026 12:00:00 GMT","9:30 am",1769860800"#;
    assert_body(policy, JSON, &format!(r#"{{"at":[{times},"«Fairweather»"]}}"#));
    assert_body(
        policy,
        JSON,
        r#"{"id":["6d92078a-8246-4ba4-ae5b-76104861e7dc",7,"«Fairweather»"]}"#,
    );
}

#[test]
fn a_short_value_of_the_type_phone_has_the_token_of_an_integer() {
    assert_body(
        "shared.types.phone = ['body.to']",
        JSON,
        r#"{"to":["«5»",«25»,"«555»","«4412»"]}"#,
    );
}

#[test]
fn strict_keys_applies_to_a_route_or_table_without_known_keys() {
    let template = r#"{"«shoemaker»":null,"«560034»":null,"size":null}"#;
    let policy = "strict_keys = true\ntable.posts.keep = ['id', 'options.size']";
    assert_body(policy, JSON, template);
    let (value, expected) = crate::expand_template(template);
    for table in ["posts", "polls"] {
        let column_type = shadowtee_masking::ColumnType::Json;
        let mut masker =
            create_masker(policy).create_column_masker("public", table, "a", column_type);
        let mut masked = String::new();
        masker.mask_value(&value, &mut masked).unwrap();
        assert_eq!(masked, expected, "{table}");
    }
}

#[test]
fn a_kept_hstore_obeys_a_wildcard_rule_for_its_fields() {
    for (rule, template) in [
        ("", r#""color"=>"Fairweather""#),
        ("tokenize = ['tags.*']", r#""color"=>"«Fairweather»""#),
        ("tokenize_keys = ['tags']", r#""«color»"=>"«Fairweather»""#),
    ] {
        let masker = create_masker(&format!("[table.posts]\nkeep = ['tags']\n{rule}"));
        let column_type = shadowtee_masking::ColumnType::Other("hstore".into());
        let mut masker = masker.create_column_masker("public", "posts", "tags", column_type);
        let ((value, expected), mut masked) = (crate::expand_template(template), String::new());
        masker.mask_value(&value, &mut masked).unwrap();
        assert_eq!(masked, expected, "{rule}");
    }
}
