//! Suggests the action on each column.

use std::collections::BTreeMap;

use shadowtee_masking::{Action, ColumnType, Key, Masker, Policy, scrub_key};
use shadowtee_snapshot::{Column, ConstraintKind, Table};

use super::classify::{Suggestion, UNKNOWN, ValueSummary, classify_field};
use super::{Draft, quote_string};
use crate::DatabaseSample;
use crate::database::{get_policy_name, get_scalar_type, list_leaves};

pub fn draft_tables(database: &DatabaseSample, draft: &mut Draft) {
    let masker = Masker::new(&Key::generate(), &Policy::default());
    let mut suggestions = BTreeMap::new();
    for sample in &database.tables {
        for (column, values) in sample.list_columns().filter(|(column, _)| !column.is_generated) {
            let mut fields = BTreeMap::<Vec<String>, ValueSummary>::new();
            for leaf in list_leaves(&mut sample.create_masker(&masker, column), column, values) {
                let inner_keys = leaf.keys[1..].iter().map(|key| scrub_key(key).to_owned());
                fields
                    .entry([column.name.clone()].into_iter().chain(inner_keys).collect())
                    .or_default()
                    .add_value(&leaf.value);
            }
            if fields.is_empty() {
                fields.insert(vec![column.name.clone()], ValueSummary::default());
            }
            for (keys, values) in fields {
                let by_name = classify_field(&keys, values);
                let suggestion = if keys.len() == 1 {
                    refine_suggestion(&sample.table, column, by_name)
                } else {
                    by_name
                };
                suggestions.insert((&sample.table.name, keys), suggestion);
            }
        }
    }

    let mut joins = Vec::new();
    for table in database.tables.iter().map(|sample| &sample.table) {
        for constraint in &table.constraints {
            if let ConstraintKind::ForeignKey { table: referenced_table, columns } =
                &constraint.kind
            {
                let pairs = constraint.columns.iter().zip(columns);
                joins.extend(pairs.map(|(own, other)| {
                    [(&table.name, vec![own.clone()]), (referenced_table, vec![other.clone()])]
                }));
            }
        }
    }
    // Both sides of a foreign key get the stricter action. Each step makes one column stricter.
    while let Some(weaker) = joins.iter().find_map(|[left, right]| {
        let [left_action, right_action] = [suggestions.get(left)?.0, suggestions.get(right)?.0];
        (left_action != right_action).then(|| {
            (if left_action < right_action { left } else { right }, left_action.max(right_action))
        })
    }) {
        suggestions.insert(weaker.0.clone(), Suggestion(weaker.1, "joined with a masked column"));
    }
    for ((table, keys), suggestion) in suggestions {
        let name = format!("table.{}", quote_string(&get_policy_name(table)));
        draft.sections.entry(name).or_default().add_field(&keys, suggestion);
    }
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
        _ if by_name != UNKNOWN => return by_name,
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
