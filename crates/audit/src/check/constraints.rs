//! Tests each table's constraints against its masked sample.

use std::collections::{BTreeMap, HashSet};

use shadowtee_masking::{Action, ColumnType, Masker};
use shadowtee_snapshot::{Constraint, ConstraintKind, ValueType, quote_identifier};

use super::{Checker, FindingKind};
use crate::database::{TableSample, get_policy_name};
use crate::{AuditError, DatabaseSample};

struct MaskedColumn<'a> {
    type_name: &'a str,
    action: Action,
    raw_values: &'a [Option<String>],
    values: Vec<Option<String>>,
}

/// The columns of a table that are stored scalars, by name.
type MaskedColumns<'a> = BTreeMap<&'a String, MaskedColumn<'a>>;

impl Checker {
    pub(super) async fn check_constraints(
        &mut self,
        database: &DatabaseSample,
    ) -> Result<(), AuditError> {
        let client = database.source.connect().await?;
        for sample in &database.tables {
            let (table, columns) = (get_policy_name(&sample.table.name), self.mask_sample(sample));
            for Constraint { name, columns: names, kind } in &sample.table.constraints {
                let subject = format!("constraint {name} on {table} ({})", names.join(", "));
                let Some(columns) =
                    names.iter().map(|name| columns.get(name)).collect::<Option<Vec<_>>>()
                else {
                    self.report(
                        FindingKind::NotChecked,
                        format!("{subject} has a generated or non-scalar column"),
                    );
                    continue;
                };
                match kind {
                    ConstraintKind::ForeignKey { table: other_table, columns: other_names } => {
                        for ((own_name, own), other_name) in
                            names.iter().zip(&columns).zip(other_names)
                        {
                            let text = ColumnType::Text { max_length: None };
                            let other = self
                                .masker
                                .create_column_masker(
                                    &other_table.schema,
                                    &other_table.name,
                                    other_name,
                                    text,
                                )
                                .action();
                            if own.action != other {
                                let other_table = get_policy_name(other_table);
                                let message = format!(
                                    "{table}.{own_name} has the action {}, but references {other_table}.{other_name}, which has {other}",
                                    own.action
                                );
                                self.report(FindingKind::BrokenJoin, message);
                            }
                        }
                    }
                    ConstraintKind::PrimaryKey | ConstraintKind::Unique => {
                        if has_new_duplicates(&columns) {
                            self.report(
                                FindingKind::ViolatedConstraint,
                                format!(
                                    "{subject} is unique, but masking makes distinct values equal"
                                ),
                            );
                        }
                    }
                    ConstraintKind::Check { expression } if !columns.is_empty() => {
                        let parameters: Vec<_> =
                            columns.iter().map(|column| &column.values as _).collect();
                        let result = client
                            .query_one(&build_check_query(names, &columns, expression), &parameters)
                            .await;
                        // The error's text may quote a value.
                        let problem = match result.map(|row| row.get::<_, i64>(0)) {
                            Ok(0) => continue,
                            Ok(count) => format!(
                                "fails for {count} of {} sampled rows",
                                columns[0].values.len()
                            ),
                            Err(error) => format!(
                                "raises SQLSTATE {}",
                                error.code().map_or("unknown", |state| state.code())
                            ),
                        };
                        self.report(
                            FindingKind::ViolatedConstraint,
                            format!("after masking, {subject} {problem}"),
                        );
                    }
                    ConstraintKind::Check { .. } => {}
                }
            }
            // A domain's constraints apply when a value is cast to it.
            for (name, column) in
                columns.iter().filter(|(_, column)| column.values != column.raw_values)
            {
                let query = format!(
                    "SELECT count(value::{}) FROM unnest($1::text[]) AS value",
                    column.type_name
                );
                if client.query_one(&query, &[&column.values]).await.is_err() {
                    let message = format!(
                        "after masking, {table}.{name} has a value that is not a valid {}",
                        column.type_name
                    );
                    self.report(FindingKind::ViolatedConstraint, message);
                }
            }
        }
        Ok(())
    }

    fn mask_sample<'a>(&mut self, sample: &'a TableSample) -> MaskedColumns<'a> {
        let masker: Masker = self.masker.clone();
        let mut columns = MaskedColumns::new();
        for (column, raw_values) in sample.list_columns() {
            if column.is_generated || !matches!(column.value_type, ValueType::Scalar(_)) {
                continue;
            }
            let mut masker = sample.create_masker(&masker, column);
            let mask_value = |value: &Option<String>| {
                let mut output = String::new();
                value
                    .as_ref()
                    .map(|value| masker.mask_value(value, &mut output).map(|()| output))
                    .transpose()
            };
            match raw_values.iter().map(mask_value).collect() {
                Ok(values) => {
                    columns.insert(
                        &column.name,
                        MaskedColumn {
                            type_name: &column.type_name,
                            action: masker.action(),
                            raw_values,
                            values,
                        },
                    );
                }
                Err(error) => self.report(FindingKind::Unmaskable, error.detail),
            }
        }
        columns
    }
}

fn has_new_duplicates(columns: &[&MaskedColumn]) -> bool {
    let Some(first) = columns.first() else {
        return false;
    };
    let count_distinct = |is_masked: bool| {
        let get_key = |row: usize| -> Vec<_> {
            columns
                .iter()
                .map(|column| if is_masked { &column.values[row] } else { &column.raw_values[row] })
                .collect()
        };
        (0..first.values.len()).map(get_key).collect::<HashSet<_>>().len()
    };
    columns.iter().all(|column| column.action == Action::Redact)
        || count_distinct(true) < count_distinct(false)
}

/// Returns a query that counts the rows, given as one text array per column, that fail `expression`.
fn build_check_query(names: &[String], columns: &[&MaskedColumn], expression: &str) -> String {
    let format_column = |(index, (name, column)): (usize, (&String, &&MaskedColumn))| {
        format!(
            "unnest(${}::text[])::{} AS {}",
            index + 1,
            column.type_name,
            quote_identifier(name)
        )
    };
    let list: Vec<_> = names.iter().zip(columns).enumerate().map(format_column).collect();
    format!("SELECT count(*) FROM (SELECT {}) AS masked WHERE NOT ({expression})", list.join(", "))
}
