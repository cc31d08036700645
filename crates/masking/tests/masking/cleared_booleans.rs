//! The `false` values of masked data that may have been `true`.

use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};

use super::*;

#[test]
fn lists_each_cleared_field_that_no_rule_keeps_or_redacts() {
    let mut masker = create_masker(
        "[inbound.'POST /a']\nkeep = ['body.is_halved']\nredact = ['body.has_lupus']\ntokenize = ['body.items']",
    );
    let body = br#"{"items":[{"is_refrigerated":true,"is_paid":false}],"is_halved":false,"has_lupus":true,"is_boxed":1,"sprockets":0}"#;
    let exchange =
        build_exchange("POST /a?vegan=true", &[("content-type", "application/json")], body);
    let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap();
    let expected = ["query.vegan", "request.is_boxed", "request.items.is_refrigerated"];
    assert_eq!(
        masker.list_cleared_fields(Direction::Inbound, &masked),
        expected.map(|selector| format!("POST /a {selector}"))
    );
}

#[test]
fn lists_each_cleared_column_of_a_written_row() {
    let cells = [
        ("is_refrigerated", "boolean", "f"),
        ("is_halved", "boolean", "f"),
        ("is_boxed", "boolean", "t"),
        ("is_paid", "boolean", "f"),
        ("sprockets", "integer", "0"),
        ("details", "jsonb", r#"{"vegan": false, "active": false}"#),
    ];
    let columns = cells.map(|(name, type_name, _)| ColumnSchema {
        name: name.into(),
        type_name: type_name.into(),
        ..ColumnSchema::default()
    });
    let (schema, name) = ("public".into(), "items".into());
    let table =
        Arc::new(TableSchema { schema, name, columns: columns.into(), ..Default::default() });
    let new_values = cells.map(|(.., value)| Some(value.into())).into();
    let row = RowChange { new_values, ..RowChange::without_values(table, RowOperation::Insert) };
    let names = create_masker("table.items.keep = ['is_halved']").list_cleared_columns(&row);
    assert_eq!(names, ["items.details.vegan", "items.is_refrigerated"]);
}

#[test]
fn lists_each_cleared_boolean_of_a_redis_key() {
    let mut masker =
        create_masker("redis.'item:{id}'.keep = ['value.is_halved']\nredis.'vegan:{id}' = {}");
    let fields = [
        ("is_boxed", "0"),
        ("is_halved", "false"),
        ("details", r#"{"vegan":false,"active":false}"#),
    ];
    let contents = fields.map(|(field, content)| (Some(field.as_bytes()), content.as_bytes()));
    assert_eq!(
        masker.list_cleared_contents(b"item:7", contents.into()),
        ["item:{id}.value.details.vegan", "item:{id}.value.is_boxed"]
    );
    let paths = masker.list_cleared_contents(b"vegan:7", vec![(None, b"false")]);
    assert_eq!(paths, ["vegan:{id}.value"]);
}
