//! No value of a column or a field makes masking fail or panic, under any type and action.

use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use shadowtee_masking::ColumnType;

use super::*;

const SECRET: &str = "Zebediah";
const TYPES: [&str; 9] =
    ["number", "time", "uuid", "label", "word", "id", "phone", "flag", "id_map"];
const RULES: [&str; 5] = [
    "keep = [FIELD]",
    "tokenize = [FIELD]",
    "redact = [FIELD]",
    "mask_as_url = [FIELD]",
    "generalize = { FIELD = 0.01 }",
];

/// A masker for each type and action on the column `t.c` and the field `body.c`, in versions 6 and 7.
static MASKERS: LazyLock<Vec<Masker>> = LazyLock::new(|| {
    let mut maskers = Vec::new();
    for (type_name, rule) in TYPES.iter().flat_map(|name| RULES.map(|rule| (name, rule))) {
        let rules = format!("{rule}\ntypes.{type_name} = [FIELD]\n");
        let [shared, table] = ["'body.c'", "'c'"].map(|field| rules.replace("FIELD", field));
        for version in [6, 7] {
            let text = format!(
                "[shared]\n{shared}[table.t]\n{table}\n# shadowtee algorithm version {version}\n"
            );
            maskers.push(Masker::new(
                &Key::from_bytes([7; 32]),
                &Policy::parse_stored(&text).unwrap(),
            ));
        }
    }
    maskers
});

fn mask_column(masker: &Masker, column_type: ColumnType, value: &str) -> String {
    let mut output = String::new();
    let mut masker = masker.create_column_masker("public", "t", "c", column_type);
    masker.mask_value(value, &mut output).unwrap();
    output
}

fn generate_text() -> impl Strategy<Value = String> {
    prop_oneof![
        "[0-9]{1,3}",
        "[+(-]?0{0,3}[0-9]{0,24}",
        "[-+() ./:0-9TZe]{0,30}",
        r#"([\[\]{}":,\\%@<>&=;'.-]|%25|%2|eyJ|[0-9]{1,4}|[a-zA-Z]{1,5}|Ã¶|[ é山🎉]){0,16}"#,
        "\\PC{0,20}",
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 10_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
    })]

    #[test]
    fn any_text_is_masked(index in 0..MASKERS.len(), text in generate_text()) {
        let masker = &MASKERS[index];
        mask_column(masker, ColumnType::Text { max_length: Some(8) }, &text);
        mask_column(masker, ColumnType::Bytea, &format!("\\x{}", hex::encode(&text)));
        mask_column(masker, ColumnType::Xml, &format!("<a>{}</a>", quick_xml::escape::escape(&text)));
        let document = serde_json::json!({ "c": text, &text: [&text] }).to_string();
        let masked = mask_column(masker, ColumnType::Json, &document);
        prop_assert!(serde_json::from_str::<serde_json::Value>(&masked).unwrap().is_object());
        let exchange = build_exchange("POST /", &[("content-type", "application/json")], document.as_bytes());
        prop_assert!(masker.clone().mask_exchange(Direction::Inbound, &exchange).is_ok());
    }

    #[test]
    fn any_number_stays_a_number(
        index in 0..MASKERS.len(),
        literal in "-?(0|[1-9][0-9]{0,2}|[1-9][0-9]{0,24})(\\.[0-9]{1,20})?(e[-+]?[0-9]{1,2})?",
    ) {
        for column_type in [ColumnType::Numeric, ColumnType::Json] {
            let masked = mask_column(&MASKERS[index], column_type, &literal);
            prop_assert!(masked.parse::<f64>().is_ok(), "{literal} became {masked}");
        }
    }
}

#[test]
fn a_stored_value_beyond_a_limit_is_tokenized() {
    const TEXT: ColumnType = ColumnType::Text { max_length: None };
    let deep_json = format!("{}\"{SECRET}\"{}", "{\"a\":".repeat(300), "}".repeat(300));
    let deep_escape = format!("{SECRET} %{}41", "25".repeat(300));
    let values = [
        (TEXT, "[".repeat(300)),
        (TEXT, deep_json.clone()),
        (TEXT, deep_escape.clone()),
        (ColumnType::Bytea, format!("\\x{}", hex::encode(&deep_json))),
        (ColumnType::Json, deep_json.clone()),
        (ColumnType::Json, format!("\"{deep_escape}\"")),
        (ColumnType::Xml, format!("{}{SECRET}{}", "<a>".repeat(300), "</a>".repeat(300))),
        (ColumnType::Xml, format!("<!DOCTYPE a [<!ENTITY b \"{SECRET}\">]><a>&b;</a>")),
        (ColumnType::Other("hstore".into()), format!("\"a\"=>\"{deep_escape}\"")),
    ];
    for policy in ["", "table.t.keep = ['c']"] {
        let mut masker = create_masker(policy);
        for (column_type, value) in &values {
            let masked = mask_column(&masker, column_type.clone(), value);
            assert!(!masked.contains(SECRET) && !masked.contains(&hex::encode(SECRET)), "{masked}");
            if *column_type == ColumnType::Json {
                serde_json::from_str::<serde_json::Value>(&masked).unwrap();
            }
        }
        let mut key_masker = masker.create_redis_masker(b"note").unwrap();
        assert!(key_masker.mask_content(None, deep_escape.as_bytes()).is_ok());
    }
    let masker = create_masker("table.t.generalize.c = 0.01");
    assert_eq!(mask_column(&masker, ColumnType::Other("point".into()), "(NaN,NaN)"), "(0,0)");
}

#[test]
fn a_text_of_many_brackets_has_one_token_in_a_body_and_a_column() {
    let text = format!("{}{SECRET}", "[".repeat(300));
    let token = mask_column(&create_masker(""), ColumnType::Text { max_length: None }, &text);
    assert_eq!(token, text.replace(SECRET, &tokenize(SECRET)));
    let body = mask_body("", "application/json", &format!(r#"{{"note":"{text}"}}"#));
    assert_eq!(body, format!(r#"{{"note":"{token}"}}"#));
}
