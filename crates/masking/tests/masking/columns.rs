use shadowtee_masking::{ColumnType, MaskError};

use crate::{create_masker, expand_template, tokenize};

const TEXT: ColumnType = ColumnType::Text { max_length: None };
const POLICY: &str = r#"
    table."*".keep = ["id"]
    table."public.orders" = { keep = ["kept", "details.items[].sku"], redact = ["secret"], redact_as = { hash = "$2b$x" } }
"#;

fn mask_column(column: &str, column_type: ColumnType, value: &str) -> Result<String, MaskError> {
    let mut output = String::new();
    let mut masker =
        create_masker(POLICY).create_column_masker("public", "orders", column, column_type);
    masker.mask_value(value, &mut output).map(|()| output)
}

#[test]
fn columns_get_the_same_tokens_as_traffic() {
    let other = |name: &str| ColumnType::Other(name.into());
    for (column, column_type, template) in [
        ("new", TEXT, "«Margaret Lee, +44 7700 900123»"),
        ("new", ColumnType::Integer, "-«2147483647»"),
        ("new", ColumnType::Integer, "-32768"),
        ("new", ColumnType::Numeric, "«12.50»e+20"),
        ("new", ColumnType::Numeric, "-Infinity"),
        ("new", ColumnType::Uuid, "«3f2b8c1e-9a4d-4e6f-8b2a-1c3d5e7f9a0b»"),
        ("new", ColumnType::DateTime, "«1985-03-21 10:11:12.5+00»"),
        ("new", ColumnType::DateTime, "infinity"),
        ("new", ColumnType::Inet, "«192.0.2.7»/24"),
        ("new", ColumnType::Xml, "<a>«Ann»</a>"),
        ("new", other("hstore"), "\"name\"=>\"«Ann»\", \"«margaret»\"=>NULL"),
        ("new", other("hstore"), r#""note"=>"«Ann» \"«Lee»\" \\", "is_paid"=>"true""#),
        ("new", other("hstore"), ""),
        ("new", other("hstore"), "\"to\"=>\"«ann@example.test»\", \"tel\"=>\"«+44 7700 900123»\""),
        ("new", other("macaddr"), "«b8:27:eb:a1:12:30»"),
        ("new", other("interval"), "«04:05:06.5»"),
        ("new", other("interval"), "-«412» days +«04:05:06»"),
        ("new", other("interval"), "«37» years"),
        ("kept", other("interval"), "37 years 2 mons"),
        ("new", other("tsvector"), "'«ann»':1A '«lee»':2,7"),
        ("new", other("point"), "(«55.95»,-«3.19»)"),
        ("id", ColumnType::Integer, "17"),
        ("kept", ColumnType::Integer, "«4111111111111111»"),
        ("kept", TEXT, "paid by «ann@example.test»"),
        ("details", ColumnType::Json, r#"{"items": [{"sku": "A1", "for": "«Ann»"}]}"#),
        ("details", TEXT, r#"{"items": [{"sku": "A1", "for": "«Ann»"}]}"#),
    ] {
        let (value, expected) = expand_template(template);
        assert_eq!(mask_column(column, column_type, &value).unwrap(), expected);
    }
    let masked = mask_column("new", ColumnType::Bytea, &format!("\\x{}", hex::encode("Ann")));
    assert_eq!(masked.unwrap(), format!("\\x{}", hex::encode(tokenize("Ann"))));
}

#[test]
fn results_are_valid_for_their_type() {
    let labels = ["new", "paid", "sent"].map(String::from);
    let mut tokens = labels
        .clone()
        .map(|label| mask_column("new", ColumnType::Enum(labels.to_vec()), &label).unwrap());
    tokens.sort();
    assert_eq!(tokens, labels);
    assert!(mask_column("new", ColumnType::Inet, "192.0.2.0/24").unwrap().ends_with(".0/24"));
    assert_eq!(
        mask_column("secret", ColumnType::Text { max_length: Some(6) }, "abc").unwrap(),
        "Redact"
    );
    assert_eq!(mask_column("secret", ColumnType::Integer, "98765").unwrap(), "0");
    assert_eq!(mask_column("password_hash", TEXT, "$2b$12$abc").unwrap(), "Redacted-0000");
    assert_eq!(mask_column("hash", TEXT, "$2b$12$abc").unwrap(), "$2b$x");
    let hashed = mask_column("new", ColumnType::Bytea, "\\xff00ff00").unwrap();
    assert!(hashed.len() == 10 && hashed != "\\xff00ff00");
}

#[test]
fn an_unknown_type_is_an_error_that_names_the_column() {
    let error = mask_column("area", ColumnType::Other("geometry".into()), "0101").unwrap_err();
    assert!(error.detail.contains("orders.area") && error.detail.contains("geometry"), "{error}");
}

#[test]
fn an_interval_is_written_as_the_server_would_and_stays_distinct() {
    let syntax = r"^(1 (day|mon)|-1 (day|mon)s|-?([2-9]|1[01]) mons|-?([2-9]|\d\d) days|\d\d:[0-5]\d:[0-5]\d)$";
    let syntax = regex::Regex::new(syntax).unwrap();
    let values = (2..12)
        .map(|count| format!("{count} mons"))
        .chain((2..99).map(|count| format!("-{count} days")));
    let values = values.chain((0..99).map(|hours| format!("{hours:02}:30:00")));
    let values = Vec::from_iter(values.chain(["1 day", "-1 days", "1 mon"].map(String::from)));
    let mask =
        |value: &String| mask_column("new", ColumnType::Other("interval".into()), value).unwrap();
    let tokens = Vec::from_iter(values.iter().map(mask));
    assert_ne!(tokens, values);
    assert!(tokens.iter().all(|token| syntax.is_match(token)), "{tokens:?}");
    assert_eq!(std::collections::HashSet::<_>::from_iter(&tokens).len(), values.len());
}
