//! The values by which production's tables identify their rows. A sample has few rows, so the values
//! of the sampled requests are also looked up in the unique indexes.

use std::collections::{BTreeSet, HashMap, HashSet};

use shadowtee_masking::{ColumnType, Direction, Key, Masker, Policy, is_label, is_uuid};
use shadowtee_snapshot::{Column, ConstraintKind, Table, quote_identifier};
use tokio_postgres::Client;

use super::draft::{Draft, Field};
use super::identifiers::find_identifier_name;
use super::tables::build_field;
use crate::database::{TableSample, get_scalar_type};
use crate::{AuditError, DatabaseSample, Sample};

/// Bounds the index scans of one column.
const MAX_LOOKUP_COUNT: usize = 2000;
/// Of a UUID that can be a credential, production gets only this many digits.
const UUID_PREFIX_LENGTH: usize = 16;
/// How many UUIDs of one cookie or header are looked up. One that is found joins it with the column.
const MAX_CREDENTIAL_COUNT: usize = 64;

/// The key columns that have each value.
#[derive(Default)]
pub struct KeyValues(HashMap<String, BTreeSet<Field>>);

impl KeyValues {
    pub fn list_columns(&self, value: &str) -> &BTreeSet<Field> {
        static EMPTY: BTreeSet<Field> = BTreeSet::new();
        self.0.get(value).unwrap_or(&EMPTY)
    }

    fn add_value(&mut self, column: &Field, value: &str) {
        self.0.entry(value.into()).or_default().insert(column.clone());
    }
}

/// Iterates over the columns of each primary key and unique index of `table`.
pub fn list_unique_keys(table: &Table) -> impl Iterator<Item = &Vec<String>> {
    let is_unique =
        |kind: &ConstraintKind| matches!(kind, ConstraintKind::PrimaryKey | ConstraintKind::Unique);
    table.constraints.iter().filter(move |it| is_unique(&it.kind)).map(|it| &it.columns)
}

/// Returns the type with which the index of `column` is searched.
fn get_parameter_type(column: &Column) -> Option<&'static str> {
    match column.type_name.split('(').next()? {
        "uuid" => Some("uuid"),
        "character" => Some("bpchar"),
        "character varying" | "text" => Some("text"),
        _ => None,
    }
}

/// Returns those of `values` that `column` has.
async fn select_stored_values(
    client: &mut Client,
    sample: &TableSample,
    (column, parameter_type): (&Column, &str),
    values: &[&str],
) -> Result<Vec<String>, tokio_postgres::Error> {
    let query = format!(
        "SELECT input.value FROM pg_catalog.unnest($1::pg_catalog.text[]) AS input (value) WHERE EXISTS \
         (SELECT FROM {} AS stored WHERE stored.{} = input.value::pg_catalog.{parameter_type})",
        sample.local_rows,
        quote_identifier(&column.name),
    );
    run_lookup(client, &query, values).await
}

/// Returns the only column of the result of `query`, whose parameter is `values`.
async fn run_lookup(
    client: &mut Client,
    query: &str,
    values: &[&str],
) -> Result<Vec<String>, tokio_postgres::Error> {
    let transaction = client.transaction().await?;
    // A partial index may not cover the search.
    transaction.batch_execute("SET LOCAL statement_timeout = '10s'").await?;
    let rows = transaction.query(query, &[&values]).await?;
    transaction.commit().await?;
    Ok(rows.iter().map(|row| row.get(0)).collect())
}

/// Returns those of `credentials` that the `uuid` column `column` has.
async fn select_stored_credentials<'a>(
    client: &mut Client,
    (sample, column): (&TableSample, &Column),
    credentials: &'a BTreeSet<String>,
) -> Result<Vec<&'a String>, tokio_postgres::Error> {
    let name = quote_identifier(&column.name);
    let query = format!(
        "SELECT found.value FROM pg_catalog.unnest($1::pg_catalog.text[]) AS input (prefix), LATERAL \
         (SELECT stored.{name}::pg_catalog.text FROM {} AS stored WHERE stored.{name} \
          BETWEEN (input.prefix || '0000000000000000')::pg_catalog.uuid \
          AND (input.prefix || 'ffffffffffffffff')::pg_catalog.uuid LIMIT 16) AS found (value)",
        sample.local_rows,
    );
    let get_digits = |uuid: &String| uuid.replace('-', "").to_lowercase();
    let digits = Vec::from_iter(credentials.iter().map(get_digits));
    let prefixes = Vec::from_iter(digits.iter().map(|it| &it[..UUID_PREFIX_LENGTH]));
    let stored_values = run_lookup(client, &query, &prefixes).await?;
    let stored_digits = HashSet::<String>::from_iter(stored_values.iter().map(get_digits));
    Ok(credentials.iter().filter(|it| stored_digits.contains(&get_digits(it))).collect())
}

/// Lists the UUIDs in the cookies and headers of the inbound `samples`, with or without hyphens.
fn list_credentials(samples: &[Sample]) -> BTreeSet<String> {
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let requests =
        samples.iter().filter(|it| it.template.is_none() && it.direction == Direction::Inbound);
    let leaves = requests
        .flat_map(|it| masker.list_fields(it.direction, &it.exchange).unwrap_or_default().leaves);
    // A header such as `x-request-id` has a new UUID in each request, so each field has its own limit.
    let mut values = HashMap::<_, BTreeSet<_>>::new();
    for leaf in leaves.filter(|it| matches!(&*it.keys[0], "cookie" | "header")) {
        let field_values = values.entry(leaf.keys).or_default();
        let is_hex = leaf.value.len() == 32 && leaf.value.bytes().all(|it| it.is_ascii_hexdigit());
        if (is_hex || is_uuid(&leaf.value)) && field_values.len() < MAX_CREDENTIAL_COUNT {
            field_values.insert(leaf.value);
        }
    }
    values.into_values().flatten().take(MAX_LOOKUP_COUNT).collect()
}

/// Lists the path segments of `samples`, and then the UUIDs in their queries and bodies. Other
/// inputs can be passwords, which must not reach production's statement log.
fn list_lookup_values(samples: &[Sample]) -> Vec<String> {
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let (mut segments, mut uuids) = (HashSet::new(), HashSet::new());
    for Sample { direction, exchange, .. } in samples.iter().filter(|it| it.template.is_none()) {
        let path = exchange.request.path().split('/');
        segments.extend(path.filter(|it| is_uuid(it) || is_label(it)).map(String::from));
        let leaves = masker.list_fields(*direction, exchange).unwrap_or_default().leaves;
        let inputs = leaves.into_iter().filter(|leaf| {
            *direction == Direction::Inbound && matches!(&*leaf.keys[0], "request" | "query")
        });
        uuids.extend(inputs.map(|leaf| leaf.value).filter(|value| is_uuid(value)));
    }
    let values = BTreeSet::from_iter(segments).into_iter().chain(BTreeSet::from_iter(uuids));
    values.filter(|value| !value.is_empty()).take(MAX_LOOKUP_COUNT).collect()
}

/// Fills `draft.key_values` from the rows of `database`, and from its indexes for `samples`.
pub async fn add_key_values(
    samples: &[Sample],
    database: &DatabaseSample,
    draft: &mut Draft,
) -> Result<(), AuditError> {
    for sample @ TableSample { table, .. } in &database.tables {
        for (column, values) in sample.list_columns() {
            let is_text = matches!(get_scalar_type(&column.value_type), ColumnType::Text { .. });
            let is_key = column.name == "slug"
                || list_unique_keys(table).any(|columns| columns.contains(&column.name));
            let field = build_field(&table.name, &column.name);
            for value in values.iter().flatten().filter(|_| is_text && is_key) {
                draft.key_values.add_value(&field, value);
            }
        }
    }
    let (inputs, credentials) = (list_lookup_values(samples), list_credentials(samples));
    let has_values = !inputs.is_empty() || !credentials.is_empty();
    for (index, source) in database.sources.iter().enumerate().filter(|_| has_values) {
        let mut client = source.connect_for_rows().await?;
        for sample in database.tables.iter().filter(|sample| sample.origin.0 == index) {
            let table = &sample.table;
            for column in &table.columns {
                let is_indexed = list_unique_keys(table).any(|columns| *columns == [&*column.name]);
                let Some(parameter_type) = get_parameter_type(column).filter(|_| is_indexed) else {
                    continue;
                };
                let values = inputs.iter().map(String::as_str);
                let values =
                    Vec::from_iter(values.filter(|it| parameter_type != "uuid" || is_uuid(it)));
                let keys = [table.name.name.clone(), column.name.clone()];
                let field = build_field(&table.name, &column.name);
                if parameter_type == "uuid" && !column.is_generated && !credentials.is_empty() {
                    let result =
                        select_stored_credentials(&mut client, (sample, column), &credentials)
                            .await;
                    for value in result.unwrap_or_default() {
                        draft.joins.add_value(&field, value);
                    }
                }
                // After a timeout the values have no join, and so are tokenized.
                let result =
                    select_stored_values(&mut client, sample, (column, parameter_type), &values)
                        .await;
                for value in result.unwrap_or_default() {
                    // A generated column has no action.
                    if !column.is_generated {
                        draft.joins.add_value(&field, &value);
                    }
                    draft.key_values.add_value(&field, &value);
                    if is_uuid(&value) && find_identifier_name(&keys).is_some() {
                        draft.identifiers.stored_keys.insert(value);
                    }
                }
            }
        }
    }
    Ok(())
}
