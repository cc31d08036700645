//! Applies a [`Migration`] to the follower and records it in the change log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_database::{LoggedChange, SqlContext};
use shadowtee_masking::{Action, ColumnType};
use tokio::task::JoinHandle;
use tokio_postgres::SimpleQueryMessage;

use super::schema::SourceTables;
use super::{DatabaseStream, list_file_nodes};
use crate::build::{SchemaDefinition, SourceView, TableDigest};
use crate::error::{Result, SchemaConflict, SnapshotError};
use crate::follower::batch::{Batch, Commit};
use crate::follower::migration::{Migration, SchemaHistory, split_column_line};
use crate::masking::ValueMasker;
use crate::schema::Table;
use crate::{list_follow_problems, list_unenforced_constraints, quote_identifier};

/// The removal of more rows than this with their partitions is not logged, so it ends the log.
const MAX_REMOVED_ROW_COUNT: usize = 100_000;
/// The same holds if the removal would be logged earlier than it happened by more than this.
const MAX_REMOVAL_LAG: Duration = Duration::from_secs(10);
/// The kinds of entries that a new column can depend on.
const TYPE_KINDS: [&str; 3] = ["SCHEMA ", "TYPE ", "DOMAIN "];
const ATTACHMENT_KINDS: [&str; 2] = ["TABLE ATTACH ", "INDEX ATTACH "];
const CREATOR_QUERY: &str =
    "SELECT typrelid, xmin::text::oid FROM pg_type WHERE typrelid = ANY ($1)";
/// Finds one of the tables `$1` whose row type was changed by the transaction `$2` or a later one, as by a rename.
/// Only its creation writes its dependency on the table.
const RENAME_QUERY: &str = "SELECT typrelid::regclass::text FROM pg_type \
    JOIN pg_depend ON classid = 'pg_type'::regclass AND objid = pg_type.oid AND deptype = 'i' \
    WHERE typrelid = ANY ($1) AND NOT pg_type.xmin = pg_depend.xmin \
    AND age(pg_type.xmin) BETWEEN 0 AND age($2::oid::text::xid) LIMIT 1";
const POSITION_QUERY: &str = "SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() \
    ELSE pg_current_wal_insert_lsn() END)::text";
/// The value of the column `$2` in the rows that precede it, in the table `$1` or its partitions.
const MISSING_VALUE_QUERY: &str = "SELECT (attmissingval::text::text[])[1] FROM pg_attribute \
    WHERE atthasmissing AND attname = $2::text AND coalesce(pg_partition_root(attrelid), attrelid) = $1::oid LIMIT 1";
/// Returns a statement that drops each foreign key whose entry in a dump has one of the descriptions `$1`.
const FOREIGN_KEY_QUERY: &str = "SELECT format(E'ALTER TABLE %I.%I DROP CONSTRAINT %I;\\n', nspname, relname, conname) \
    FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace \
    WHERE conparentid = 0 \
      AND concat_ws(' ', 'FK CONSTRAINT', nspname, relname, conname, pg_get_userbyid(relowner)) = ANY ($1)";

fn to_divergence(reason: impl std::fmt::Display) -> SnapshotError {
    SnapshotError::Diverged(format!("production's schema has changed: {reason}"))
}

fn quote_literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

fn format_added_checks(new: &NewSchema, migration: &Migration) -> String {
    let list_checks = || {
        let tables = migration.added_checks.iter().map(|(&oid, it)| (new.get_table(oid), it));
        tables.flat_map(|(table, checks)| checks.iter().map(move |check| (table, &check.clause)))
    };
    // A partition gets those of its root.
    let own_checks = list_checks().filter(|&(table, clause)| {
        !table.is_partition()
            || !list_checks().any(|it| it.0.name == table.root_name && it.1 == clause)
    });
    own_checks
        .map(|(table, clause)| format!("ALTER TABLE {} ADD {clause};\n", table.name.quote()))
        .collect()
}

/// Production's schema at one moment.
struct NewSchema {
    view: SourceView,
    tables: SourceTables,
    definition: SchemaDefinition,
}

impl NewSchema {
    fn get_table(&self, oid: u32) -> &Table {
        self.tables
            .schema
            .tables
            .iter()
            .find(|table| table.oid == oid)
            .expect("the objects are of this schema")
    }
}

impl DatabaseStream {
    /// Gives the follower production's current schema. `conflict` is what the stream could not get past.
    pub(super) async fn migrate_schema(&mut self, conflict: Option<SchemaConflict>) -> Result<()> {
        self.session = None;
        self.schema_check.take().inspect(JoinHandle::abort);
        self.applier.connect(&self.target).await?;
        let view = SourceView::open(&self.source, None).await?;
        let (tables, mut history) =
            (SourceTables::read(&self.builder, &view).await?, self.state.history.clone());
        if self.applier.applied.position >= history.adoption_position {
            history.creator_ids.clear();
        }
        if let Some(SchemaConflict::Relation(name, transaction_id)) = &conflict
            && tables
                .schema
                .tables
                .iter()
                .all(|it| (&it.name.schema, &it.name.name) != (&name.0, &name.1))
        {
            self.check_renames(&view, *transaction_id).await?;
        }
        let is_same_layout = self.state.layout_digest == Some(tables.compute_layout_digest());
        // A relation of an extension, or one that was dropped at once, needs no dump.
        if is_same_layout && matches!(conflict, Some(SchemaConflict::Relation(..))) {
            return self.finish_migration(&tables, history, conflict);
        }
        let definition =
            SchemaDefinition::read(&self.builder, &view, &tables.schema, &self.programs).await?;
        let mut new = NewSchema { view, tables, definition };
        let has_changed = Box::pin(self.apply_schema(&mut new, &mut history)).await?;
        (self.schema_checked_at, self.is_unverified) = (Instant::now(), false);
        self.finish_migration(&new.tables, history, conflict.filter(|_| !has_changed))
    }

    /// Fails if a followed table may have had the unknown name in the transaction `transaction_id`, and has its own
    /// again. No comparison of the schema would show that.
    async fn check_renames(&self, view: &SourceView, transaction_id: u32) -> Result<()> {
        let oids = Vec::from_iter(self.state.file_nodes.keys());
        let row = view.client.query_opt(RENAME_QUERY, &[&oids, &transaction_id]).await;
        row.describe_sql("read production's tables")?.map_or(Ok(()), |row| {
            Err(to_divergence(format_args!("{} has had another name", row.get::<_, &str>(0))))
        })
    }

    /// `conflict` is one that no change of the schema explains.
    fn finish_migration(
        &mut self,
        tables: &SourceTables,
        mut history: SchemaHistory,
        conflict: Option<SchemaConflict>,
    ) -> Result<()> {
        match conflict {
            Some(SchemaConflict::Relation(name, _)) => {
                history.ignore_relation(name).map_err(to_divergence)?
            }
            Some(SchemaConflict::Mismatch(reason)) => return Err(SnapshotError::Diverged(reason)),
            None => {}
        }
        (self.state.history, self.state.layout_digest) =
            (history, Some(tables.compute_layout_digest()));
        self.load_tables(tables);
        self.needs_migration = false;
        self.log_context();
        Ok(())
    }

    /// Returns whether the follower's schema or its table versions have changed.
    async fn apply_schema(
        &mut self,
        new: &mut NewSchema,
        history: &mut SchemaHistory,
    ) -> Result<bool> {
        let is_unchanged = new.definition.digest == self.state.definition_digest;
        let file_nodes = list_file_nodes(&self.builder, &new.tables.schema);
        let old = match self.state.objects.clone() {
            Some(objects) => objects,
            None if is_unchanged => new.definition.objects.clone(),
            None => return Err(to_divergence("an earlier release has loaded the follower")),
        };
        let objects = &mut new.definition.objects;
        history.detached_oids.retain(|oid| objects.tables.contains_key(oid));
        let is_detached = |(oid, table): &(&u32, &TableDigest)| {
            !table.is_partition() && old.tables.get(oid).is_some_and(TableDigest::is_partition)
        };
        history.detached_oids.extend(objects.tables.iter().filter(is_detached).map(|(oid, _)| oid));
        objects.remove_tables(&history.detached_oids);
        let empty_tables = objects.tables.iter().filter(|(oid, table)| {
            table.has_storage && !table.is_partition() && !file_nodes.contains_key(oid)
        });
        let empty_names = empty_tables.map(|(_, table)| table.name.clone()).collect();
        let migration =
            Migration::plan(old, objects, history, &empty_names).map_err(to_divergence)?;
        self.check_tables(new, &migration, &file_nodes)?;
        if !migration.is_empty() {
            let script = self.format_script(new, &migration, history).await?;
            self.record_new_tables(new, &migration, history).await?;
            // An index can take hours to build, and an open snapshot holds back production's vacuum.
            new.view.client.batch_execute("COMMIT").await.describe_sql("end a transaction")?;
            self.remove_partition_rows(&migration).await?;
            self.target.execute_migration(&script).await.map_err(|error| match error {
                SnapshotError::Diverged(reason) => to_divergence(reason),
                error => error,
            })?;
            if !migration.dropped_tables.is_empty() {
                // The log lacks their remaining changes. A reader that has those from the previous writer ends it.
                self.applier.log_migration("");
                history.is_generation_outdated |= self.is_unverified;
            }
            self.applier.log_migration(&script);
            history
                .ignored_names
                .extend(migration.dropped_tables.values().map(|it| it.name.clone()));
            history.is_generation_outdated |= migration.has_other_changes;
            tracing::info!("the follower has repeated a change of production's schema");
        }
        let state = &mut self.state;
        let get_node =
            |(oid, node): (u32, u32)| (oid, state.file_nodes.get(&oid).copied().unwrap_or(node));
        state.file_nodes = file_nodes.into_iter().map(get_node).collect();
        (state.definition_digest, state.objects) =
            (new.definition.digest, Some(new.definition.objects.clone()));
        let old_versions =
            std::mem::replace(&mut state.table_versions, new.tables.versions.clone());
        Ok(!migration.is_empty() || old_versions != state.table_versions)
    }

    /// Fails if the rows of a table have changed in a way that neither the stream nor `migration` describes.
    fn check_tables(
        &self,
        new: &NewSchema,
        migration: &Migration,
        file_nodes: &BTreeMap<u32, u32>,
    ) -> Result<()> {
        let changed_columns = migration.added_columns.iter().chain(&migration.dropped_columns);
        let altered_oids = BTreeSet::from_iter(changed_columns.map(|(oid, _)| *oid));
        let changed_partitions =
            migration.added_oids.iter().map(|oid| &new.definition.objects.tables[oid]);
        let changed_roots =
            changed_partitions.chain(migration.dropped_tables.values()).map(|it| &it.root_name);
        let changed_roots = BTreeSet::from_iter(changed_roots);
        for (oid, table) in &new.definition.objects.tables {
            let is_intact = if migration.added_oids.contains(oid) {
                file_nodes.get(oid).is_none_or(|node| node == oid)
            } else {
                let [old, new] = [&self.state.table_versions, &new.tables.versions]
                    .map(|it| it.get(oid).cloned());
                let (is_altered, has_new_partitions) =
                    (altered_oids.contains(oid), changed_roots.contains(&table.root_name));
                old.unwrap_or_default().can_become(
                    &new.unwrap_or_default(),
                    is_altered,
                    has_new_partitions,
                ) && (!is_altered || file_nodes.get(oid) == self.state.file_nodes.get(oid))
            };
            if !is_intact {
                let name = table.quote_name();
                return Err(to_divergence(format_args!(
                    "{name} is rewritten, or has other types or partitions"
                )));
            }
        }
        Ok(())
    }

    /// Returns the SQL of `migration`, and adds its columns to `history`.
    async fn format_script(
        &self,
        new: &NewSchema,
        migration: &Migration,
        history: &mut SchemaHistory,
    ) -> Result<String> {
        let problems = list_follow_problems(&self.builder.config, &self.builder.masker).await?;
        problems.first().map_or(Ok(()), |problem| Err(to_divergence(problem)))?;
        let (definition, tables) = (&new.definition, Vec::from_iter(&new.tables.schema.tables));
        let unenforced =
            list_unenforced_constraints(&new.view.client, &tables, &self.builder.masker).await?;
        let entry_oids =
            migration.added_entries.iter().map(|it| definition.objects.entries[it].oid);
        let check_oids = migration.added_checks.values().flatten().map(|check| check.oid);
        let added_oids = BTreeSet::from_iter(entry_oids.chain(check_oids));
        if let Some(constraint) = unenforced.iter().find(|it| added_oids.contains(&it.oid)) {
            return Err(to_divergence(format_args!("masked rows can violate {}", constraint.name)));
        }
        let is_type =
            |description: &str| TYPE_KINDS.iter().any(|kind| description.starts_with(kind));
        let is_added = |description: &str| migration.added_entries.contains(description);
        let mut script =
            definition.format_script(&self.programs, |it| is_added(it) && is_type(it)).await?;
        script += &self.format_dropped_foreign_keys(migration).await?;
        script.extend(
            migration
                .dropped_tables
                .values()
                .map(|it| format!("DROP TABLE IF EXISTS {} CASCADE;\n", it.quote_name())),
        );
        // The index of a partition goes with that of its parent, whose name can follow.
        let indexes = migration.dropped_indexes.join(", ");
        script.extend((!indexes.is_empty()).then(|| format!("DROP INDEX IF EXISTS {indexes};\n")));
        // A statement on a parent also alters its children.
        let mut parents_first = Vec::from_iter(tables.iter().filter(|table| !table.is_partition()));
        parents_first.sort_by_key(|table| table.ancestors.len());
        for (oid, name) in &migration.dropped_columns {
            history.dropped_columns.entry(*oid).or_default().insert(name.clone());
        }
        for table in &parents_first {
            for (_, name) in migration.dropped_columns.iter().filter(|it| it.0 == table.oid) {
                let (table, name) = (table.name.quote(), quote_identifier(name));
                script += &format!("ALTER TABLE {table} DROP COLUMN IF EXISTS {name};\n");
            }
        }
        for table in parents_first {
            for column in &table.columns {
                let key = (table.oid, column.name.clone());
                // An inherited column has no line, and gets its value together with the parent's.
                let is_inherited = !definition.column_lines.contains_key(&key)
                    && history
                        .added_columns
                        .get(&table.oid)
                        .is_some_and(|it| it.contains_key(&key.1));
                if migration.added_columns.contains(&key) && !is_inherited {
                    script +=
                        &self.format_added_column(new, table, column, migration, history).await?;
                }
            }
        }
        // An entry of grants starts from the owner's defaults.
        for &oid in &migration.regranted_oids {
            let name = quote_literal(&new.get_table(oid).name.quote());
            script += &format!("UPDATE pg_class SET relacl = NULL WHERE oid = {name}::regclass;\n");
        }
        // A partition that is attached before it has its indexes would get others.
        let is_attachment = |it: &str| ATTACHMENT_KINDS.iter().any(|kind| it.starts_with(kind));
        let is_other = |it: &str| is_added(it) && !is_type(it) && !is_attachment(it);
        script += &definition.format_script(&self.programs, is_other).await?;
        script += &format_added_checks(new, migration);
        Ok(script
            + &definition
                .format_script(&self.programs, |it| is_added(it) && is_attachment(it))
                .await?)
    }

    async fn format_dropped_foreign_keys(&self, migration: &Migration) -> Result<String> {
        let client = self.target.connect().await.map_err(SnapshotError::from_connection)?;
        let rows = client.query(FOREIGN_KEY_QUERY, &[&migration.dropped_foreign_keys]).await;
        let rows = rows.map_err(|error| SnapshotError::from_statement(error.into()))?;
        Ok(rows.iter().map(|row| row.get::<_, &str>(0)).collect())
    }

    /// Returns the statements that add `column` to `table`, its partitions and its children, with a masked value in their rows.
    async fn format_added_column(
        &self,
        new: &NewSchema,
        table: &Table,
        column: &crate::Column,
        migration: &Migration,
        history: &mut SchemaHistory,
    ) -> Result<String> {
        let create_error = || {
            to_divergence(format_args!(
                "the new column {:?} of {} is not a plain one",
                column.name, table.name
            ))
        };
        let line = new.definition.column_lines.get(&(table.oid, column.name.clone()));
        let (head, default, is_required) =
            line.and_then(|line| split_column_line(line)).ok_or_else(create_error)?;
        let row = new.view.client.query_opt(MISSING_VALUE_QUERY, &[&table.oid, &column.name]).await;
        let value = row
            .describe_sql("read the value of a new column")?
            .and_then(|row| row.get::<_, Option<String>>(0));
        let mask_for = |member: &Table| {
            let (mut masker, mut output) =
                (ValueMasker::new(&self.builder.masker, member, column), String::new());
            let result =
                value.as_ref().map(|text| masker.mask_value(text, &mut output).map(|()| output));
            result.transpose().map_err(|_| create_error())
        };
        let value = mask_for(table)?;
        let is_member = |it: &&Table| {
            it.root_name == table.name
                || it.ancestors.contains(&table.name)
                    && migration.added_columns.contains(&(it.oid, column.name.clone()))
        };
        for member in new.tables.schema.tables.iter().filter(is_member) {
            // A child can have a rule of its own.
            if mask_for(member)? != value {
                return Err(create_error());
            }
            // The old row of a deletion omits both a null and a column that it precedes.
            if value.is_some()
                && member.has_storage
                && !member.columns.iter().any(|it| it.is_replica_identity)
            {
                return Err(create_error());
            }
            history
                .added_columns
                .entry(member.oid)
                .or_default()
                .insert(column.name.clone(), value.clone());
        }
        let literal = value.as_deref().map_or("NULL".into(), quote_literal);
        let (alter, name) =
            (format!("ALTER TABLE {}", table.name.quote()), quote_identifier(&column.name));
        if is_required && value.is_none() {
            history.required_columns.insert((table.oid, column.name.clone()));
        }
        let constraint = if is_required && value.is_some() { " NOT NULL" } else { "" };
        let action =
            default.map_or("DROP DEFAULT".into(), |default| format!("SET DEFAULT {default}"));
        Ok(format!(
            "{alter} ADD {head} DEFAULT {literal}{constraint};\n{alter} ALTER {name} {action};\n"
        ))
    }

    async fn record_new_tables(
        &self,
        new: &NewSchema,
        migration: &Migration,
        history: &mut SchemaHistory,
    ) -> Result<()> {
        if migration.added_oids.is_empty() {
            return Ok(());
        }
        let (client, oids) = (&new.view.client, Vec::from_iter(&migration.added_oids));
        let action = "read production's new tables";
        let rows = client.query(CREATOR_QUERY, &[&oids]).await.describe_sql(action)?;
        history
            .creator_ids
            .extend(rows.iter().map(|row| (row.get::<_, u32>(0), row.get::<_, u32>(1))));
        let row = client.query_one(POSITION_QUERY, &[]).await.describe_sql(action)?;
        history.adoption_position = row.get::<_, &str>(0).parse()?;
        Ok(())
    }

    /// Logs the deletion of the rows of each dropped partition, which leave their root without a row change.
    async fn remove_partition_rows(&mut self, migration: &Migration) -> Result<()> {
        let mut changes = Vec::new();
        for table in
            migration.dropped_tables.values().filter(|it| it.is_partition() && it.has_storage)
        {
            let is_masked = |column: &String| {
                let ((schema, name), column_type) =
                    (&table.root_name, ColumnType::Text { max_length: None });
                self.builder.masker.create_column_masker(schema, name, column, column_type).action()
                    != Action::Keep
            };
            let has_root =
                migration.dropped_tables.values().all(|other| other.name != table.root_name);
            if has_root && table.partition_key.iter().any(is_masked) {
                return Err(to_divergence(format_args!(
                    "masking has moved the rows of {}",
                    table.quote_name()
                )));
            } else if has_root && changes.len() <= MAX_REMOVED_ROW_COUNT {
                changes.extend(self.list_deletions(table).await?);
            }
        }
        let (applied, change_count) = (&self.applier.applied, changes.len());
        let Some(id) = applied.last_commit.filter(|_| change_count > 0) else { return Ok(()) };
        let (timestamp, end) =
            (applied.log_time.complete_through, Some((applied.position, Timestamp(0))));
        let time_error = self.builder.read_clock().await?.duration_since(timestamp);
        if change_count > MAX_REMOVED_ROW_COUNT || time_error > MAX_REMOVAL_LAG {
            tracing::warn!(
                "the change log ends, because production has removed a partition with its rows"
            );
            self.applier.end_log();
            return Ok(());
        }
        self.applier.log_migration("");
        let commits = vec![Commit { id, change_count, timestamp, time_error: Duration::ZERO }];
        self.applier
            .apply_batch(Batch { changes, commits, truncated_tables: Vec::new(), end })
            .await?;
        self.applier.wait_for_log().await;
        Ok(())
    }

    /// Returns a deletion for each of the follower's rows in `table`, but stops soon after the limit.
    async fn list_deletions(&self, table: &TableDigest) -> Result<Vec<LoggedChange>> {
        let query =
            format!("SELECT * FROM {} LIMIT {}", table.quote_name(), MAX_REMOVED_ROW_COUNT + 1);
        let client = self.target.connect().await.map_err(SnapshotError::from_connection)?;
        let messages = client.simple_query(&query).await;
        let messages = messages.map_err(|error| SnapshotError::from_statement(error.into()))?;
        let (mut schema, mut changes) = (None, Vec::new());
        for message in &messages {
            let SimpleQueryMessage::Row(row) = message else { continue };
            let schema = schema.get_or_insert_with(|| {
                let names = row.columns().iter().map(|column| column.name().to_owned());
                let columns = names.map(|name| ColumnSchema {
                    is_key: table.key.contains(&name),
                    name,
                    ..Default::default()
                });
                let (schema, name) = table.name.clone();
                Arc::new(TableSchema {
                    schema,
                    name,
                    columns: columns.collect(),
                    ..Default::default()
                })
            });
            let old_values = (0..row.len()).map(|index| row.get(index).map(String::from)).collect();
            let row = RowChange {
                old_values,
                ..RowChange::without_values(schema.clone(), RowOperation::Delete)
            };
            changes.push(LoggedChange { row, unchanged_columns: Vec::new() });
        }
        Ok(changes)
    }
}
