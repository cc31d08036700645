//! Makes a migration's triggers fire for production's rows, and for no other row of a writer.
//!
//! `session_replication_role` separates only two groups of triggers, and a writer needs three:
//! production's, which never fire, and the migration's, which fire for applied rows but not for
//! undone ones. So each of the latter is enabled `ALWAYS`, with a condition on a parameter.
//!
//! The internal triggers of a foreign key can have no condition. An added one gets ordinary triggers that repeat
//! its actions in a writer's session.

use serde::{Deserialize, Serialize};
use shadowtee_capture::TableSchema;
use tokio_postgres::{Client, Error, Row};

use crate::{ChangeLogDescription, quote_identifier};

pub(crate) const SUPPRESS_TRIGGERS: &str = "SET shadowtee.suppresses_triggers = on";
pub(super) const BEGIN_WITH_TRIGGERS: &str = "BEGIN; SET LOCAL shadowtee.suppresses_triggers = off";
const PARAMETER_NAME: &str = "shadowtee.suppresses_triggers";
/// A trigger that executes its argument on the old and the new row.
const CREATE_ACTION_FUNCTION: &str = "CREATE OR REPLACE FUNCTION pg_catalog.shadowtee_execute_action() \
    RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE tg_argv[0] USING OLD, NEW; RETURN NULL; END';";

/// The triggers that fire for production's rows.
#[derive(Default)]
pub(super) struct FiringTriggers {
    pub(super) is_any: bool,
    /// The statements that fire the deferred ones, as a commit would.
    pub(super) commit_script: String,
}

/// Identifies a trigger across a migration that drops it and creates it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerName {
    /// The unquoted schema of its table.
    pub schema: String,
    /// The unquoted name of its table.
    pub table: String,
    /// Its unquoted name.
    pub name: String,
}

impl TriggerName {
    fn from_row(row: &Row) -> Self {
        Self { schema: row.get("schema"), table: row.get("table_name"), name: row.get("name") }
    }
}

/// Returns the enabled triggers in the database of `client`.
pub async fn list_triggers(client: &Client) -> Result<Vec<TriggerName>, Error> {
    let rows = client.query(include_str!("triggers.sql"), &[]).await?;
    Ok(rows.iter().map(TriggerName::from_row).collect())
}

/// Adds the condition to each trigger that production lacks, or that would fire under the replica role anyway.
/// `change_log` describes production.
pub(super) async fn prepare_triggers(
    client: &Client,
    change_log: Option<&ChangeLogDescription>,
) -> Result<FiringTriggers, Error> {
    let (mut script, mut firing) = (String::new(), FiringTriggers::default());
    for row in client.query(include_str!("triggers.sql"), &[]).await? {
        let (trigger, definition) = (TriggerName::from_row(&row), row.get::<_, &str>("definition"));
        let is_added = change_log.is_some_and(|it| !it.triggers.contains(&trigger));
        if !is_added && !row.get::<_, bool>("fires_on_replica") {
            continue;
        }
        firing.is_any = true;
        let [schema, table, name] =
            [&trigger.schema, &trigger.table, &trigger.name].map(|it| quote_identifier(it));
        if row.get("is_deferred") {
            firing.commit_script += &format!(
                "SET CONSTRAINTS {schema}.{name} IMMEDIATE; SET CONSTRAINTS {schema}.{name} DEFERRED;"
            );
        }
        if !definition.contains(PARAMETER_NAME) {
            script += &format!(
                "DROP TRIGGER {name} ON {schema}.{table}; {}; \
                 ALTER TABLE {schema}.{table} ENABLE ALWAYS TRIGGER {name};",
                add_condition(definition)
            );
        }
    }
    if let Some(change_log) = change_log {
        for row in client.query(include_str!("foreign_keys.sql"), &[]).await? {
            if needs_action_trigger(client, &row, change_log, firing.is_any).await? {
                firing.is_any = true;
                script += &format_action_trigger(&row);
            }
        }
    }
    client.batch_execute(&script).await?;
    Ok(firing)
}

/// Whether `foreign_key`, a row of `foreign_keys.sql`, can have effects that `change_log` lacks. Only a trigger can
/// fill an empty table that is not logged.
async fn needs_action_trigger(
    client: &Client,
    foreign_key: &Row,
    change_log: &ChangeLogDescription,
    has_triggers: bool,
) -> Result<bool, Error> {
    let (schema, name) = (foreign_key.get("schema"), foreign_key.get("table_name"));
    let table = TableSchema { schema, name, ..TableSchema::default() };
    if change_log.tables.iter().any(|it| (&it.0, &it.1) == (&table.schema, &table.name)) {
        let logged_names = change_log.get_columns(&table);
        let mut names = foreign_key.get::<_, Vec<String>>("column_names").into_iter();
        return Ok(!logged_names.is_empty() && !names.all(|name| logged_names.contains(&name)));
    }
    let [schema, name] = [&table.schema, &table.name].map(|it| quote_identifier(it));
    let query = format!("SELECT FROM {schema}.{name} LIMIT 1");
    Ok(has_triggers || client.query_typed_opt(&query, &[]).await?.is_some())
}

/// Returns the statements that create the trigger for `foreign_key`, a row of `foreign_keys.sql`.
fn format_action_trigger(foreign_key: &Row) -> String {
    let [name, table, event, statement] =
        ["trigger_name", "referenced_table", "event", "statement"]
            .map(|column| foreign_key.get::<_, &str>(column));
    let definition = format!(
        "CREATE TRIGGER {name} AFTER {event} ON {table} FOR EACH ROW \
         EXECUTE FUNCTION pg_catalog.shadowtee_execute_action({statement})"
    );
    format!(
        "{CREATE_ACTION_FUNCTION}; DROP TRIGGER IF EXISTS {name} ON {table}; {}; \
         ALTER TABLE {table} ENABLE REPLICA TRIGGER {name};",
        add_condition(&definition)
    )
}

/// `definition` is the result of `pg_get_triggerdef`, which puts a condition's operators in
/// parentheses.
fn add_condition(definition: &str) -> String {
    let condition = format!("current_setting('{PARAMETER_NAME}', true) IS DISTINCT FROM 'on'");
    let mut is_quoted = false;
    let level_end = definition.char_indices().find_map(|(index, character)| {
        is_quoted ^= character == '"';
        let is_next = |level: &&str| !is_quoted && definition[index..].starts_with(level);
        let level = [" FOR EACH ROW ", " FOR EACH STATEMENT "].into_iter().find(is_next)?;
        Some(index + level.len())
    });
    let (head, tail) = definition.split_at(level_end.unwrap_or(definition.len()));
    match tail.strip_prefix("WHEN (") {
        Some(tail) => format!("{head}WHEN ({condition} AND {tail}"),
        None => format!("{head}WHEN ({condition}) {tail}"),
    }
}
