//! Prepares the statements for groups of rows, and executes them as one pipeline.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::HashMap;
use futures::TryStreamExt;
use futures::future::join_all;
use shadowtee_capture::{RowOperation, TableSchema};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, SimpleQueryMessage, Statement};

use super::StatementError;
use super::locations::RowLocations;
use super::plan::{Group, Write};
use super::sql::{Output, ROW_COUNT_MARKER, Shape, format_statement, format_truncation};
use super::target::Target;
use super::triggers::BEGIN_WITH_TRIGGERS;
use crate::error::{Result, SqlContext};
use crate::{ChangeLogDescription, SEARCH_PATH_STATEMENT};

/// The caches are emptied at these sizes.
const MAX_STATEMENT_COUNT: usize = 2000;
const MAX_TARGET_COUNT: usize = 10_000;

/// A superuser's session under the replica role.
pub(super) struct Executor {
    pub(super) client: Client,
    output: Output,
    /// Whether a truncation is written as a `DELETE`.
    pub(super) replaces_truncations: bool,
    /// Present if the server keeps the past versions of rows.
    pub(super) row_locations: Option<RowLocations>,
    /// Is removed from each schema that starts with it.
    pub(super) schema_prefix: String,
    /// That of the database's generation.
    pub(super) change_log: Option<Arc<ChangeLogDescription>>,
    pub(super) targets: Vec<Target>,
    target_indexes: HashMap<Arc<TableSchema>, usize>,
    /// By target, by whether the statement takes arrays, and by whether it remembers locations.
    statements: HashMap<(usize, bool, bool), HashMap<Shape, Statement>>,
}

/// A prepared statement and its parameters.
pub(super) struct Execution<'a> {
    group: &'a Group,
    statement: Statement,
    parameters: Vec<Box<dyn ToSql + Send + Sync + 'a>>,
}

enum Step<'a> {
    Script(&'a str),
    Statement(&'a Execution<'a>),
}

pub(super) async fn configure_session(client: &Client) -> Result<()> {
    let script = format!("{}{SEARCH_PATH_STATEMENT}", include_str!("session.sql"));
    client.batch_execute(&script).await.describe_sql("configure the session of a writer")
}

impl Executor {
    pub(super) async fn create(client: Client, output: Output) -> Result<Self> {
        configure_session(&client).await?;
        let (targets, target_indexes, statements) = Default::default();
        Ok(Self {
            client,
            output,
            replaces_truncations: false,
            row_locations: None,
            schema_prefix: String::new(),
            change_log: None,
            targets,
            target_indexes,
            statements,
        })
    }

    /// Makes the next call read the catalog again.
    pub(super) fn clear_caches(&mut self) {
        (self.targets, self.target_indexes, self.statements) = Default::default();
    }

    /// Returns the index in `targets` of each of `tables`.
    pub(super) async fn resolve_targets(
        &mut self,
        tables: Vec<&Arc<TableSchema>>,
    ) -> Result<Vec<usize>, StatementError> {
        let statement_count: usize = self.statements.values().map(HashMap::len).sum();
        if statement_count > MAX_STATEMENT_COUNT || self.targets.len() > MAX_TARGET_COUNT {
            self.clear_caches();
        }
        // Most rows share their schema's allocation, which is cheaper to hash than its content.
        let (mut indexes_by_address, mut indexes) = (HashMap::default(), Vec::new());
        for table in tables {
            let address = Arc::as_ptr(table).addr();
            let known_index =
                indexes_by_address.get(&address).or_else(|| self.target_indexes.get(table));
            let index = match known_index {
                Some(&index) => index,
                None => {
                    let has_only_key = self.output == Output::Images;
                    let schema =
                        table.schema.strip_prefix(&self.schema_prefix).unwrap_or(&table.schema);
                    let local_table =
                        Arc::new(TableSchema { schema: schema.into(), ..(**table).clone() });
                    let logged_names =
                        self.change_log.as_ref().map(|it| it.get_columns(&local_table));
                    let target = Target::read(
                        &self.client,
                        &local_table,
                        has_only_key,
                        logged_names.unwrap_or_default(),
                    );
                    self.targets.push(target.await?);
                    self.target_indexes.insert(table.clone(), self.targets.len() - 1);
                    self.targets.len() - 1
                }
            };
            indexes_by_address.insert(address, index);
            indexes.push(index);
        }
        Ok(indexes)
    }

    /// Makes no round trip for shapes that it has seen.
    pub(super) async fn prepare_groups<'a>(
        &mut self,
        groups: &'a [Group],
        writes: &[Write<'a>],
    ) -> Result<Vec<Execution<'a>>, StatementError> {
        let mut executions = Vec::with_capacity(groups.len());
        for group in groups {
            let Group { target_index, shape, write_indexes } = group;
            let rows = || write_indexes.iter().map(|&index| writes[index]);
            if shape.operation == RowOperation::Truncate {
                let tables = rows().map(|write| self.targets[write.target_index].format_rows());
                let text = format_truncation(tables, self.replaces_truncations);
                let statement = self.client.prepare(&text).await?;
                executions.push(Execution { group, statement, parameters: Vec::new() });
                continue;
            }
            let is_batch = write_indexes.len() > 1;
            let target = &self.targets[*target_index];
            let settings = (self.row_locations.as_mut())
                .filter(|_| shape.operation == RowOperation::Update && target.is_key_unique)
                .and_then(|it| it.assign_settings(rows().map(|write| write.hash_keys(target)[0])));
            let kind = (*target_index, is_batch, settings.is_some());
            let statements = self.statements.entry(kind).or_default();
            if !statements.contains_key(shape) {
                let output = if settings.is_some() { Output::Locations } else { self.output };
                let text = format_statement(target, shape, is_batch, output)?;
                statements.insert(shape.clone(), self.client.prepare(&text).await?);
            }
            let columns = (shape.assigned_columns.iter().map(|&index| (index, true)))
                .chain(shape.matched_columns.iter().map(|&index| (index, false)));
            let mut parameters = Vec::<Box<dyn ToSql + Send + Sync>>::new();
            for (index, is_new) in columns {
                let mut values = rows().map(|write| {
                    let values = if is_new { write.new_values } else { write.old_values };
                    values[index].as_deref()
                });
                parameters.push(match is_batch {
                    true => Box::new(values.collect::<Vec<_>>()),
                    false => Box::new(values.next().flatten()),
                });
            }
            parameters.push(Box::new(write_indexes.len() as i32));
            if let Some(settings) = settings {
                parameters.push(Box::new(settings));
            }
            executions.push(Execution { group, statement: statements[shape].clone(), parameters });
        }
        Ok(executions)
    }

    /// Sends `prologue`, `executions` and `epilogue` without waiting, and returns the rows of each
    /// execution or the first error. The rows may have `max_bytes` in total.
    pub(super) async fn execute_pipeline(
        &self,
        prologue: &str,
        executions: &[Execution<'_>],
        epilogue: &str,
        max_bytes: usize,
    ) -> Result<Vec<Vec<Row>>, StatementError> {
        let byte_count = AtomicUsize::new(0);
        let is_within_limit =
            |row: &Row| byte_count.fetch_add(row.raw_size_bytes(), Ordering::Relaxed) <= max_bytes;
        // Each request is sent when its future is first polled, which happens in this order.
        let steps = (0..executions.len() + 2).map(async |index| {
            match index.checked_sub(1).and_then(|index| executions.get(index)) {
                Some(execution) => {
                    self.execute_statement(execution, &is_within_limit).await.map(Some)
                }
                None => {
                    self.client.batch_execute(if index == 0 { prologue } else { epilogue }).await?;
                    Ok(None)
                }
            }
        });
        join_all(steps).await.into_iter().filter_map(Result::transpose).collect()
    }

    /// Sends one transaction without waiting, in which each of `parts` follows its script. `epilogue` must commit it.
    /// Returns the first value that each script has selected, if there is any, or the first error.
    pub(super) async fn execute_parts(
        &self,
        parts: &[(String, Vec<Execution<'_>>)],
        epilogue: &str,
    ) -> Result<Vec<String>, StatementError> {
        let mut steps = vec![Step::Script(BEGIN_WITH_TRIGGERS)];
        for (script, executions) in parts {
            steps.push(Step::Script(script));
            steps.extend(executions.iter().map(Step::Statement));
        }
        steps.push(Step::Script(epilogue));
        let steps = steps.into_iter().map(async |step| match step {
            Step::Statement(execution) => {
                self.execute_statement(execution, &|_| true).await.map(|_| None)
            }
            Step::Script(script) => {
                let messages = self.client.simple_query(script).await?;
                Ok(messages.iter().find_map(|message| match message {
                    SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
                    _ => None,
                }))
            }
        });
        let result: Result<_, _> =
            join_all(steps).await.into_iter().filter_map(Result::transpose).collect();
        if result.is_err() {
            self.client.batch_execute("ROLLBACK").await?;
        }
        result
    }

    async fn execute_statement(
        &self,
        execution: &Execution<'_>,
        is_within_limit: &impl Fn(&Row) -> bool,
    ) -> Result<Vec<Row>, StatementError> {
        let Execution { group, statement, parameters } = execution;
        let to_error = |row_count| StatementError::RowCount {
            operation: group.shape.operation,
            table: self.targets[group.target_index].quoted_name.clone(),
            expected_count: group.write_indexes.len(),
            row_count,
        };
        let convert_error = |error: tokio_postgres::Error| {
            let message = error.as_db_error().map_or("", |error| error.message());
            let count =
                message.split_once(ROW_COUNT_MARKER).map(|parts| parts.1.trim_end_matches('"'));
            count.and_then(|count| count.parse().ok()).map_or_else(|| error.into(), to_error)
        };
        let values: Vec<_> =
            parameters.iter().map(|value| &**value as &(dyn ToSql + Sync)).collect();
        let mut stream =
            pin!(self.client.query_raw(statement, values).await.map_err(convert_error)?);
        let mut rows = Vec::new();
        while let Some(row) = stream.try_next().await.map_err(convert_error)? {
            if !is_within_limit(&row) {
                return Err(StatementError::ImagesTooLarge);
            }
            rows.push(row);
        }
        let has_images = self.output == Output::Images && !parameters.is_empty();
        if has_images && rows.len() != group.write_indexes.len() {
            return Err(to_error(rows.len()));
        }
        Ok(rows)
    }
}
