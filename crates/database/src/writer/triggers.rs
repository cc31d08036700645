//! Makes a migration's triggers fire for production's rows, and for no other row of a writer.
//!
//! `session_replication_role` separates only two groups of triggers, and a writer needs three:
//! production's, which never fire, and the migration's, which fire for applied rows but not for
//! undone ones. So each of the latter is enabled `ALWAYS`, with a condition on a parameter.

use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, Error, Row};

use crate::quote_identifier;

pub(crate) const SUPPRESS_TRIGGERS: &str = "SET shadowtee.suppresses_triggers = on";
pub(super) const BEGIN_WITH_TRIGGERS: &str = "BEGIN; SET LOCAL shadowtee.suppresses_triggers = off";
const PARAMETER_NAME: &str = "shadowtee.suppresses_triggers";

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

/// Adds the condition to each trigger that is not in `production_triggers`, or that would fire under
/// the replica role anyway. Returns whether any trigger has the condition.
pub(super) async fn prepare_triggers(
    client: &Client,
    production_triggers: Option<&[TriggerName]>,
) -> Result<bool, Error> {
    let (mut script, mut has_triggers) = (String::new(), false);
    for row in client.query(include_str!("triggers.sql"), &[]).await? {
        let (trigger, definition) = (TriggerName::from_row(&row), row.get::<_, &str>("definition"));
        let is_added = production_triggers.is_some_and(|triggers| !triggers.contains(&trigger));
        if !is_added && !row.get::<_, bool>("fires_on_replica") {
            continue;
        }
        has_triggers = true;
        if definition.contains(PARAMETER_NAME) {
            continue;
        }
        let name = quote_identifier(&trigger.name);
        let table =
            format!("{}.{}", quote_identifier(&trigger.schema), quote_identifier(&trigger.table));
        script += &format!(
            "DROP TRIGGER {name} ON {table}; {}; ALTER TABLE {table} ENABLE ALWAYS TRIGGER {name};",
            add_condition(definition)
        );
    }
    client.batch_execute(&script).await?;
    Ok(has_triggers)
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
