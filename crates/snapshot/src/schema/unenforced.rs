//! The constraints that a snapshot does not enforce, because cleared booleans or tokenized intervals
//! can violate them. The choice does not depend on the rows, since the follower adds rows later.

use std::collections::{BTreeSet, HashMap};

use shadowtee_database::{SqlContext, UNENFORCED_CONSTRAINT_COMMENT, quote_identifier};
use shadowtee_masking::{ColumnType, Masker};
use tokio_postgres::{Client, Row};

use super::{Column, QualifiedName, Table, ValueType};
use crate::error::Result;
use crate::masking::LiteralMasker;

/// A constraint or unique index that a snapshot replaces with a placeholder.
pub struct UnenforcedConstraint {
    /// The unquoted name.
    pub name: String,
    /// The masked columns that can violate it.
    pub columns: Vec<String>,
    pub(crate) table_name: QualifiedName,
    /// Its OID in production.
    pub(crate) oid: u32,
    /// Replaces the constraint with one that every row satisfies.
    pub(crate) constraint_statement: Option<String>,
    /// Creates its index, without uniqueness.
    pub(crate) index_statement: Option<String>,
}

impl UnenforcedConstraint {
    /// Returns `statement`, which is one of its own, followed by one that marks the placeholder.
    pub(crate) fn format_placeholder(&self, statement: &str) -> String {
        let [schema, name] = [&self.table_name.schema, &self.name].map(|it| quote_identifier(it));
        // A migration may replace the table's own comment.
        let placeholder = match self.constraint_statement {
            Some(_) => format!("CONSTRAINT {name} ON {}", self.table_name.quote()),
            None => format!("INDEX {schema}.{name}"),
        };
        format!("{statement}; COMMENT ON {placeholder} IS '{UNENFORCED_CONSTRAINT_COMMENT}';")
    }
}

/// Lists the constraints of `tables` that a snapshot under `masker` does not enforce. `client` is a
/// session in production.
pub async fn list_unenforced_constraints(
    client: &Client,
    tables: &[&Table],
    masker: &Masker,
) -> Result<Vec<UnenforcedConstraint>> {
    list_placeholders(client, tables, masker, &BTreeSet::new()).await
}

/// Like [`list_unenforced_constraints`], with each check or foreign key of `violated_names` that has a column
/// without a rule.
pub(crate) async fn list_placeholders(
    client: &Client,
    tables: &[&Table],
    masker: &Masker,
    violated_names: &BTreeSet<String>,
) -> Result<Vec<UnenforcedConstraint>> {
    let list_unclassified_columns = |table: &Table, name: &str| {
        let constraints =
            table.constraints.iter().filter(|it| it.name == name && violated_names.contains(name));
        let is_unclassified = |column: &&String| {
            let column_type = ColumnType::Text { max_length: None };
            !table.create_column_masker(masker, column, column_type).is_classified()
        };
        Vec::from_iter(constraints.flat_map(|it| &it.columns).filter(is_unclassified).cloned())
    };
    let mut masked_tables: HashMap<_, _> = tables
        .iter()
        .map(|table| (table.oid, (*table, list_masked_columns(table, masker))))
        .collect();
    masked_tables.retain(|_, (table, columns)| {
        !columns.is_empty() || table.constraints.iter().any(|it| violated_names.contains(&it.name))
    });
    if masked_tables.is_empty() {
        return Ok(Vec::new());
    }
    let literal_masker = LiteralMasker::create(client, masker).await?;
    let table_oids = Vec::from_iter(masked_tables.keys());
    let rows = client.query(include_str!("unenforced.sql"), &[&table_oids]).await;
    let convert_row = |row: &Row| {
        let (table, masked_columns) = masked_tables.get(&row.get("table_oid"))?;
        let mut columns = list_violating_columns(row, masked_columns);
        columns.extend(list_unclassified_columns(table, row.get("name")));
        let get_statement = |name| Some(literal_masker.mask_sql(row.get::<_, Option<_>>(name)?));
        (!columns.is_empty()).then(|| UnenforcedConstraint {
            name: row.get("name"),
            columns,
            table_name: table.name.clone(),
            oid: row.get("oid"),
            constraint_statement: get_statement("constraint_statement"),
            index_statement: get_statement("index_statement"),
        })
    };
    Ok(rows.describe_sql("read production's constraints")?.iter().filter_map(convert_row).collect())
}

/// Lists the cleared boolean columns and the tokenized interval columns of `table`.
fn list_masked_columns<'a>(table: &'a Table, masker: &Masker) -> Vec<&'a Column> {
    let is_masked = |column: &&Column| match &column.value_type {
        ValueType::Scalar(column_type @ (ColumnType::Boolean | ColumnType::Other(_))) => {
            let masker = table.create_column_masker(masker, &column.name, column_type.clone());
            masker.clears_booleans() || masker.tokenizes_intervals()
        }
        _ => false,
    };
    table.columns.iter().filter(is_masked).collect()
}

/// Lists those of `masked_columns` that can violate the constraint in `row` of `unenforced.sql`.
fn list_violating_columns(row: &Row, masked_columns: &[&Column]) -> Vec<String> {
    let is_boolean = |column: &Column| column.value_type == ValueType::Scalar(ColumnType::Boolean);
    let predicate = row.get::<_, Option<&str>>("predicate").unwrap_or_default();
    // Such a partial index has no masked row.
    if masked_columns.iter().any(|it| is_boolean(it) && requires_true(predicate, &it.name)) {
        return Vec::new();
    }
    let (mut names, is_unique): (Vec<String>, bool) = (row.get("columns"), row.get("is_unique"));
    // Distinct intervals have distinct tokens.
    names.retain(|name| {
        masked_columns.iter().any(|it| it.name == *name && (is_boolean(it) || !is_unique))
    });
    names
}

/// Whether `predicate`, as PostgreSQL prints it, is a conjunction that needs `column_name` to be true.
fn requires_true(predicate: &str, column_name: &str) -> bool {
    let is_conjunction = ![" OR ", "NOT (", "CASE"].iter().any(|word| predicate.contains(word));
    is_conjunction
        && predicate.replace('"', "").split(" AND ").any(|term| {
            let comparison = term.trim_matches(['(', ')']).strip_prefix(column_name);
            matches!(comparison, Some("" | " = true" | " IS TRUE"))
        })
}
