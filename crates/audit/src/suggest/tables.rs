//! Suggests the action on each column.

use std::collections::BTreeMap;

use shadowtee_masking::{Action, ColumnType, Key, Masker, Policy, scrub_key};
use shadowtee_snapshot::{Column, ConstraintKind, QualifiedName, Table};

use super::classify::{Suggestion, ValueSummary, classify_field};
use super::draft::{Draft, Field};
use super::quote_string;
use crate::DatabaseSample;
use crate::database::{get_policy_name, get_scalar_type, list_leaves};

pub fn draft_tables(database: &DatabaseSample, draft: &mut Draft) {
    let masker = Masker::new(&Key::generate(), &Policy::default());
    for sample in &database.tables {
        let table = &sample.table;
        for (column, values) in sample.list_columns().filter(|(column, _)| !column.is_generated) {
            let mut fields = BTreeMap::<Field, ValueSummary>::new();
            let whole_column = build_field(&table.name, &column.name);
            for leaf in list_leaves(&mut sample.create_masker(&masker, column), column, values) {
                let mut field = whole_column.clone();
                field.keys.extend(leaf.keys[1..].iter().map(|key| scrub_key(key).to_owned()));
                draft.joins.add_value(&field, &leaf.value);
                fields.entry(field).or_default().add_value(&leaf.value);
            }
            if fields.is_empty() {
                fields.insert(whole_column, ValueSummary::default());
            }
            for (field, values) in fields {
                let mut suggestion = classify_field(&field.keys, values);
                if field.keys.len() == 1 {
                    suggestion = refine_suggestion(table, column, suggestion);
                    draft.joins.add_field(&field, &[table.name.name.clone(), column.name.clone()]);
                }
                draft.suggestions.insert(field, suggestion);
            }
        }
        for constraint in &table.constraints {
            if let ConstraintKind::ForeignKey { table: referenced_table, columns } =
                &constraint.kind
            {
                let pairs = constraint.columns.iter().zip(columns);
                draft.foreign_keys.extend(pairs.map(|(own, other)| {
                    [build_field(&table.name, own), build_field(referenced_table, other)]
                }));
            }
        }
    }
}

fn build_field(table: &QualifiedName, column_name: &str) -> Field {
    let section = format!("table.{}", quote_string(&get_policy_name(table)));
    Field { section, keys: vec![column_name.into()] }
}

/// Decides by type and constraints where the name and the values say nothing.
fn refine_suggestion(table: &Table, column: &Column, by_name: Suggestion) -> Suggestion {
    let has_constraint = |is_kind: fn(&ConstraintKind) -> bool| {
        table.constraints.iter().any(|constraint| {
            is_kind(&constraint.kind) && constraint.columns.contains(&column.name)
        })
    };
    let column_type = get_scalar_type(&column.value_type);
    let is_short = matches!(
        column_type,
        ColumnType::Integer | ColumnType::Uuid | ColumnType::Text { max_length: Some(..=8) }
    );
    let reason = match column_type {
        ColumnType::Boolean => "boolean",
        _ if !by_name.is_undecided() => return by_name,
        ColumnType::Enum(_) => "enum",
        ColumnType::DateTime => "date or time: check that it is not personal",
        _ if column.is_partition_key => "partition key",
        _ if column.is_serial => "identifier",
        _ if has_constraint(|kind| matches!(kind, ConstraintKind::ForeignKey { .. })) => {
            "foreign key"
        }
        _ if is_short && has_constraint(|kind| *kind == ConstraintKind::PrimaryKey) => {
            "primary key"
        }
        _ if has_constraint(
            |kind| matches!(kind, ConstraintKind::Check { expression } if expression.contains("= ANY")),
        ) =>
        {
            "enum by a check constraint"
        }
        _ => return by_name,
    };
    Suggestion(Action::Keep, reason)
}
