//! Checks that a follower is harmless to production, and that the WAL describes every change.

use shadowtee_config::DatabaseConfig;
use shadowtee_database::SqlContext;
use shadowtee_database::replication::APPLICATION_NAME;
use shadowtee_masking::{Action, ColumnType, Masker};

use super::slot::read_confirmed_position;
use crate::Source;
use crate::build::{SourceView, match_empty_tables, select_tables};
use crate::error::Result;
use crate::schema::{DatabaseSchema, QualifiedName, Table};

const MAX_LISTED_TABLE_COUNT: usize = 10;
pub(super) const SYNCHRONOUS_STANDBY_PROBLEM: &str = "synchronous_standby_names has \"*\" or \
    \"shadowtee\", so the follower could become a synchronous standby: list the standbys by name";
pub(super) const WAL_LIMIT_PROBLEM: &str =
    "max_slot_wal_keep_size is not set, so a stalled slot could fill production's disk";
/// Each column of `preconditions.sql`, and the problem if it is false.
const SERVER_PROBLEMS: [(&str, &str); 5] = [
    ("has_logical_wal", "wal_level is not logical"),
    ("limits_retained_wal", WAL_LIMIT_PROBLEM),
    ("may_replicate", "the role in {key} lacks REPLICATION"),
    ("can_decode", "a standby can decode only from PostgreSQL 16"),
    ("is_utf8", "the database's encoding is not UTF8"),
];

/// Returns the problems of each database of `server`, which share the follower's cluster.
pub async fn list_server_problems(
    server: &[DatabaseConfig],
    masker: &Masker,
) -> Result<Vec<Vec<String>>> {
    let mut lists = Vec::<Vec<String>>::new();
    for config in server {
        let masker =
            config.name.as_ref().map_or_else(|| masker.clone(), |it| masker.for_database(it));
        let mut problems = list_follow_problems(config, &masker).await?;
        if lists.first().is_some_and(|first| !first.is_empty()) {
            let key = server[0].format_key("source_url");
            problems.push(format!("it shares a server with {key}, which is not followed"));
        }
        lists.push(problems);
    }
    Ok(lists)
}

/// Returns why a host that has no record of the database of `config` would refuse its `empty_tables`.
pub async fn find_empty_table_problem(config: &DatabaseConfig) -> Result<Option<String>> {
    let view = SourceView::open(&Source::new(config)?, None).await?;
    let schema = DatabaseSchema::read(&view.client).await?;
    Ok(match_empty_tables(config, &schema, Default::default()).err().map(|error| error.to_string()))
}

/// Returns every reason why the database of `config` cannot be followed.
pub async fn list_follow_problems(config: &DatabaseConfig, masker: &Masker) -> Result<Vec<String>> {
    let view = SourceView::open(&Source::new(config)?, None).await?;
    let schema = DatabaseSchema::read(&view.client).await?;
    let tables = select_tables(config, &schema);
    let row = view.client.query_one(include_str!("preconditions.sql"), &[]).await;
    let row = row.describe_sql("check production's replication settings")?;
    let problems = SERVER_PROBLEMS.into_iter().filter(|(column, _)| !row.get::<_, bool>(column));
    let key = config.format_key("source_url");
    let mut problems = Vec::from_iter(problems.map(|(_, problem)| problem.replace("{key}", &key)));
    if row
        .get::<_, Option<&str>>("synchronous_standby_names")
        .is_some_and(can_be_synchronous_standby)
    {
        problems.push(SYNCHRONOUS_STANDBY_PROBLEM.into());
    }
    // While the slot retains every change, a refused connection only delays the follower.
    if problems.is_empty()
        && let Err(error) = view.source.connect_for_replication().await
        && read_confirmed_position(&view.client, &config.snapshot.slot_name).await?.is_none()
    {
        problems.push(format!("a replication connection is refused: {error}"));
    }
    let mut check_tables = |has_problem: &dyn Fn(&Table) -> bool, problem: &str| {
        let names =
            tables.iter().filter(|table| has_problem(table)).map(|table| table.name.to_string());
        let names: Vec<_> = names.take(MAX_LISTED_TABLE_COUNT).collect();
        if !names.is_empty() {
            problems.push(format!(
                "{problem}, and are not in {}: {}",
                config.format_key("snapshot.empty_tables"),
                names.join(", ")
            ));
        }
    };
    check_tables(
        &|table| !table.has_replica_identity,
        "these tables have no primary key or replica identity",
    );
    check_tables(&|table| table.is_unlogged, "these tables are unlogged");
    // The follower would run it, and then also apply the rows that it wrote in production.
    check_tables(
        &|table| table.has_replica_trigger,
        "these tables have a trigger or rule that is enabled ALWAYS or REPLICA",
    );
    // The masked key is computed from columns that the WAL omits.
    check_tables(
        &|table| {
            table.columns.iter().any(|column| column.is_replica_identity && column.is_generated)
        },
        "these tables have a generated column in their key",
    );
    // The WAL would not say to which partition masking has moved a row.
    let has_masked_partition_key = |table: &Table| {
        let QualifiedName { schema, name } = &table.root_name;
        table.columns.iter().filter(|column| column.selects_partition).any(|column| {
            let column_type = ColumnType::Text { max_length: None };
            masker.create_column_masker(schema, name, &column.name, column_type).action()
                != Action::Keep
        })
    };
    check_tables(
        &|table| table.has_partition_local_key() && has_masked_partition_key(table),
        "these partitions have a key of their own and a partition key that the policy masks",
    );
    Ok(problems)
}

/// Whether `names`, a value of `synchronous_standby_names`, matches the follower.
pub(super) fn can_be_synchronous_standby(names: &str) -> bool {
    let mut names =
        names.split(|character: char| character.is_whitespace() || "(),\"".contains(character));
    names.any(|name| name == "*" || name.eq_ignore_ascii_case(APPLICATION_NAME))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_follower_in_each_syntax_of_synchronous_standby_names() {
        for names in
            ["*", "a,*", "ANY 1 (*)", "2 (a, \"*\")", "FIRST 1(ShadowTee)", "a,\"shadowtee\""]
        {
            assert!(can_be_synchronous_standby(names), "{names}");
        }
        for names in ["", "a, b", "ANY 1 (shadowtee_standby)", "\"shadowtee-2\""] {
            assert!(!can_be_synchronous_standby(names), "{names}");
        }
    }
}
