//! Applies a [`Migration`] to the follower and records it in the change log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use shadowtee_database::SqlContext;
use tokio::task::JoinHandle;

use super::schema::SourceTables;
use super::{DatabaseStream, list_file_nodes};
use crate::build::{SchemaDefinition, SchemaObjects, SourceView, TableDigest};
use crate::error::{Result, SchemaConflict, SnapshotError};
use crate::follower::deferral::defer_steps;
use crate::follower::history::{CatalogPoint, SchemaHistory, Step, Transition};
use crate::follower::migration::{Migration, TableFacts, pair_empty_tables};
use crate::schema::{DatabaseSchema, Table, ValueType};

const RELATION_QUERY: &str = "SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace \
    WHERE nspname = $1 AND relname = $2";
const POSITION_QUERY: &str = "SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() \
    ELSE pg_current_wal_insert_lsn() END)::text";

/// Finds the table `$1` if a command has written its row type since its creation, as a rename does, unless that
/// command has changed its owner. A standby does not keep command IDs.
const RENAME_QUERY: &str = "SELECT FROM pg_class JOIN pg_type ON pg_type.oid = reltype \
    JOIN pg_depend ON classid = 'pg_type'::regclass AND objid = reltype AND deptype = 'i' \
    WHERE pg_class.oid = $1 AND NOT relispartition AND (pg_type.xmin::text <> pg_depend.xmin::text \
        OR pg_type.cmin::text <> pg_depend.cmin::text AND NOT pg_is_in_recovery()) \
    AND NOT EXISTS (SELECT FROM pg_shdepend AS owner WHERE owner.classid = 'pg_class'::regclass AND owner.objid = $1 \
        AND owner.dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND owner.deptype = 'o' \
        AND owner.xmin::text = pg_type.xmin::text AND (owner.cmin::text = pg_type.cmin::text OR pg_is_in_recovery()))";

pub(super) fn to_divergence(reason: impl std::fmt::Display) -> SnapshotError {
    SnapshotError::Diverged(format!("production's schema has changed: {reason}"))
}

/// Production's schema at one moment.
pub(super) struct NewSchema {
    pub(super) view: SourceView,
    pub(super) tables: SourceTables,
    pub(super) definition: SchemaDefinition,
}

/// Returns the OIDs of the tables of `schema` that share their columns with the table `oid`.
fn list_family(schema: &DatabaseSchema, oid: u32) -> BTreeSet<u32> {
    let get_root = |table: &Table| table.ancestors.last().unwrap_or(&table.root_name).clone();
    let root = schema.tables.iter().find(|table| table.oid == oid).map(get_root);
    let members = schema.tables.iter().filter(|table| Some(get_root(table)) == root);
    members.map(|table| table.oid).collect()
}

/// Returns the table of `schema`, which is the follower's own, that has the name of `digest`.
fn find_own_table<'a>(schema: &'a DatabaseSchema, digest: &TableDigest) -> Option<&'a Table> {
    schema
        .tables
        .iter()
        .find(|it| (&it.name.schema, &it.name.name) == (&digest.name.0, &digest.name.1))
}

/// Requires a reload if the new `table` can have been filled under a name whose changes are skipped.
async fn check_former_names(
    view: &SourceView,
    table: &Table,
    history: &mut SchemaHistory,
) -> Result<()> {
    if !history.ignored_names.is_empty() {
        let rows = view.client.query(RENAME_QUERY, &[&table.oid]).await;
        if !rows.describe_sql("read the row type of a new table")?.is_empty() {
            history.require_reload(format!("{} may have had a dropped table's name", table.name));
        }
    }
    Ok(())
}

impl DatabaseStream {
    /// Gives the follower as much of production's current schema as the stream's position allows. `conflict` is
    /// what the stream could not get past.
    pub(super) async fn migrate_schema(&mut self, conflict: Option<SchemaConflict>) -> Result<()> {
        if let Some(SchemaConflict::Mismatch(reason)) = &conflict {
            self.builder.record_violation(reason);
        }
        loop {
            let previous_steps = self.abandoned_steps.clone();
            match Box::pin(self.try_migration(conflict.clone())).await {
                Err(SnapshotError::Diverged(reason)) if self.builder.record_violation(&reason) => {
                    self.abandoned_steps = previous_steps;
                }
                Err(SnapshotError::Diverged(_)) if self.abandoned_steps != previous_steps => {}
                result => return result,
            }
        }
    }

    async fn try_migration(&mut self, conflict: Option<SchemaConflict>) -> Result<()> {
        // An error leaves it set, so that no session starts with a masker for another schema.
        (self.session, self.needs_migration) = (None, true);
        self.schema_check.take().inspect(JoinHandle::abort);
        self.applier.connect(&self.target).await?;
        let view = SourceView::open(&self.source, None).await?;
        let (tables, mut history) =
            (SourceTables::read(&self.builder, &view).await?, self.state.history.clone());
        let row = view.client.query_one(POSITION_QUERY, &[]).await;
        let position =
            row.describe_sql("read production's WAL position")?.get::<_, &str>(0).parse()?;
        let point = CatalogPoint { position, timestamp: self.builder.read_clock().await? };
        let is_present = match &conflict {
            Some(SchemaConflict::Relation((schema, name))) => {
                let row = view.client.query_opt(RELATION_QUERY, &[schema, name]).await;
                row.describe_sql("read production's relations")?.is_some()
            }
            _ => false,
        };
        let due_steps = match self.has_passed_catalog() {
            true => std::mem::take(&mut history.transition).deferred_steps,
            false => BTreeSet::new(),
        };
        history.transition.catalog_point.get_or_insert(point);
        if let Some(SchemaConflict::DoubtfulValue(reason)) = &conflict
            && !std::mem::take(&mut history.transition.doubtful_columns).is_empty()
        {
            history.require_reload(reason.clone());
        }
        // A relation of an extension, or one that was dropped at once, needs no dump.
        if matches!(conflict, Some(SchemaConflict::Relation(_) | SchemaConflict::Catalog))
            && self.state.history.transition.deferred_steps.is_empty()
            && self.has_tables(&tables)
        {
            if let Some(SchemaConflict::Relation(name)) = conflict {
                history.ignore_relation(name, is_present).map_err(to_divergence)?;
            }
            return self.finish_migration(tables, history).await;
        }
        let definition =
            SchemaDefinition::read(&self.builder, &view, &tables.schema, &self.programs).await?;
        let new = NewSchema { view, tables, definition };
        history.transition.catalog_point = Some(point);
        let due_steps = &due_steps | &self.list_forced_steps(&new, conflict.as_ref()).await?;
        let has_changed = Box::pin(self.apply_schema(&new, &due_steps, &mut history)).await?;
        (self.schema_checked_at, self.is_unverified) = (Instant::now(), false);
        self.abandoned_steps.clear();
        if let Some(conflict) = conflict.filter(|_| !has_changed) {
            self.resolve_conflict(conflict, is_present, &mut history)?;
        }
        self.finish_migration(new.tables, history).await
    }

    /// Whether the stream has had every commit that the last migration saw in production's catalog.
    pub(super) fn has_passed_catalog(&self) -> bool {
        self.state.history.transition.catalog_point.is_some_and(|point| {
            self.applier.applied.position >= point.position
                || self.applier.complete_through >= point.timestamp
        })
    }

    /// Whether the last migration saw `tables`, as far as that can be told without a dump.
    fn has_tables(&self, tables: &SourceTables) -> bool {
        let is_known = |table: &Table| {
            let digest = self.state.objects.as_ref().and_then(|it| it.tables.get(&table.oid));
            digest.is_none_or(|it| {
                (it.attribute_count, it.name_writer_id)
                    == (table.attribute_count, Some(table.name_writer_id))
            })
        };
        self.state.layout_digest == Some(tables.compute_layout_digest())
            && tables.schema.tables.iter().all(is_known)
    }

    /// Lists the drops that cannot wait, whether or not production has made them.
    async fn list_forced_steps(
        &self,
        new: &NewSchema,
        conflict: Option<&SchemaConflict>,
    ) -> Result<BTreeSet<Step>> {
        let (Some(old), schema) = (&self.state.objects, &new.tables.schema) else {
            return Ok(BTreeSet::new());
        };
        let mut steps = self.abandoned_steps.clone();
        let mut add_columns = |oid: u32, names: &[String]| {
            // Production can have dropped the table too.
            let root_name = old.tables.get(&oid).map(|table| &table.root_name);
            let partitions = old.tables.iter().filter(|it| Some(&it.1.root_name) == root_name);
            for oid in list_family(schema, oid).into_iter().chain(partitions.map(|it| *it.0)) {
                steps.extend(names.iter().map(|name| Step::DropColumn(oid, name.clone())));
            }
        };
        // The next transaction has passed their drop, or has made it.
        if let Some(SchemaConflict::Columns { oid, missing_names, .. }) = conflict {
            add_columns(*oid, missing_names);
        }
        // A new child must have every column of its parent.
        for table in schema.tables.iter().filter(|table| !old.tables.contains_key(&table.oid)) {
            let members = list_family(schema, table.oid).into_iter();
            if let Some(member) = members.filter_map(|oid| old.tables.get(&oid)).next() {
                add_columns(table.oid, &Vec::from_iter(member.columns.keys().cloned()));
            }
        }
        // Nothing shows any more whether a composite type had the attributes that its masker expects.
        let own_schema = self.read_own_schema().await?;
        for (&oid, digest) in &old.tables {
            let columns =
                find_own_table(&own_schema, digest).into_iter().flat_map(|it| &it.columns);
            let is_composite = |it: &ValueType| matches!(it, ValueType::Composite(_));
            for column in columns.filter(|column| column.value_type.contains(&is_composite)) {
                steps.extend([Step::DropTable(oid), Step::DropColumn(oid, column.name.clone())]);
            }
        }
        Ok(steps)
    }

    /// Makes the stream get past `conflict`, which no change of the follower's schema has resolved. `is_present`
    /// says whether production has the relation that it names.
    fn resolve_conflict(
        &mut self,
        conflict: SchemaConflict,
        is_present: bool,
        history: &mut SchemaHistory,
    ) -> Result<()> {
        let reason = match conflict {
            SchemaConflict::Catalog
            | SchemaConflict::Definition
            | SchemaConflict::DoubtfulValue(_) => return Ok(()),
            SchemaConflict::Relation(name) => {
                return history.ignore_relation(name, is_present).map_err(to_divergence);
            }
            SchemaConflict::Columns { oid, unknown_names, missing_names } => {
                let table = self.state.objects.as_ref().and_then(|it| it.tables.get(&oid));
                let name = table.map(TableDigest::quote_name).unwrap_or_default();
                // They were dropped before any read of the catalog, or are the former names of new columns.
                if !unknown_names.is_empty() {
                    if !missing_names.is_empty() {
                        history.require_reload(format!("a new column of {name} may be renamed"));
                    }
                    history.dropped_columns.entry(oid).or_default().extend(unknown_names);
                    return Ok(());
                }
                format!("the columns of {name} changed")
            }
            SchemaConflict::Mismatch(reason) => reason,
        };
        // The change may be of a table or column that production has dropped since.
        self.abandoned_steps = history.transition.list_deferred_drops();
        match self.abandoned_steps.is_empty() {
            true => Err(SnapshotError::Diverged(reason)),
            false => Ok(()),
        }
    }

    async fn finish_migration(
        &mut self,
        mut tables: SourceTables,
        history: SchemaHistory,
    ) -> Result<()> {
        (self.state.history, self.state.layout_digest) =
            (history, Some(tables.compute_layout_digest()));
        self.log_context();
        if !self.state.history.transition.deferred_steps.is_empty() {
            self.add_retained_columns(&mut tables.schema).await?;
        }
        self.load_tables(&tables);
        self.needs_migration = false;
        Ok(())
    }

    async fn read_own_schema(&self) -> Result<DatabaseSchema> {
        let read = async {
            let client = self.target.connect().await?;
            // The names of types depend on the search path.
            let result = client.batch_execute("SET search_path = pg_catalog").await;
            result.describe_sql("set the search path")?;
            DatabaseSchema::read(&client).await
        };
        read.await.map_err(SnapshotError::from_connection)
    }

    /// Adds to production's `schema` the tables and columns that only the follower still has.
    async fn add_retained_columns(&self, schema: &mut DatabaseSchema) -> Result<()> {
        let own_schema = self.read_own_schema().await?;
        for (&oid, digest) in self.state.objects.iter().flat_map(|objects| &objects.tables) {
            let Some(mut own_table) = find_own_table(&own_schema, digest).cloned() else {
                continue;
            };
            for column in &mut own_table.columns {
                column.is_replica_identity = digest.key.contains(&column.name);
            }
            match schema.tables.iter_mut().find(|table| table.oid == oid) {
                Some(table) if table.columns.len() == digest.columns.len() => {}
                Some(table) => table.columns = own_table.columns,
                None => {
                    own_table.oid = oid;
                    schema.tables.push(own_table);
                }
            }
        }
        Ok(())
    }

    /// Takes the steps towards `new` that need not wait or are among `due_steps`. Returns whether the follower's
    /// schema or its table versions have changed.
    async fn apply_schema(
        &mut self,
        new: &NewSchema,
        due_steps: &BTreeSet<Step>,
        history: &mut SchemaHistory,
    ) -> Result<bool> {
        let NewSchema { view, tables, definition } = new;
        let mut old = match self.state.objects.clone() {
            Some(objects) => objects,
            None if definition.digest == self.state.definition_digest => definition.objects.clone(),
            None => return Err(to_divergence("an earlier release has loaded the follower")),
        };
        let roles = definition.format_added_roles(&old);
        let roles = roles.ok_or_else(|| to_divergence("its roles or parameters differ"))?;
        let mut objects = definition.objects.clone();
        history.detached_oids.retain(|oid| objects.tables.contains_key(oid));
        let is_detached = |(oid, table): &(&u32, &TableDigest)| {
            !table.is_partition() && old.tables.get(oid).is_some_and(TableDigest::is_partition)
        };
        history.detached_oids.extend(objects.tables.iter().filter(is_detached).map(|(oid, _)| oid));
        objects.remove_tables(&history.detached_oids);
        // The stamp of a detached partition's views could not be compared.
        objects.definition_stamp.take_if(|_| !history.detached_oids.is_empty());
        let mut file_nodes = list_file_nodes(&self.builder, &tables.schema);
        let facts = self.list_table_facts(&objects, &file_nodes);
        pair_empty_tables(&mut old, &objects, &facts.empty_names);
        history.transition.deferred_steps =
            defer_steps(&old, &mut objects, |step| due_steps.contains(step));
        let mut migration =
            Migration::plan(&old, &objects, &facts, history).map_err(to_divergence)?;
        migration.has_other_changes |= !roles.is_empty();
        self.check_tables(new, &migration, &history.transition, &file_nodes)?;
        if !migration.is_empty() {
            let script = self.format_script(new, (&old, &objects), &migration, history).await?;
            for table in
                tables.schema.tables.iter().filter(|it| migration.added_oids.contains(&it.oid))
            {
                history.transition.creator_ids.insert(table.oid, table.name_writer_id);
                self.record_first_rows(new, table, history).await?;
                if file_nodes.contains_key(&table.oid) {
                    check_former_names(view, table, history).await?;
                }
            }
            // An index can take hours to build, and an open snapshot holds back production's vacuum.
            view.client.batch_execute("COMMIT").await.describe_sql("end a transaction")?;
            let result = self.execute_migration(&migration, &script, history).await;
            // A new object can have the name of one whose drop is deferred.
            if let Err(SnapshotError::Diverged(_)) = result {
                self.abandoned_steps.extend(history.transition.list_deferred_drops());
            }
            result?;
        }
        let state = &mut self.state;
        file_nodes.extend(state.file_nodes.iter().filter(|(oid, _)| {
            objects.tables.contains_key(oid) || history.detached_oids.contains(oid)
        }));
        (state.definition_digest, state.objects, state.file_nodes) =
            (definition.digest, Some(objects), file_nodes);
        let old_versions = std::mem::replace(&mut state.table_versions, tables.versions.clone());
        Ok(!migration.is_empty() || old_versions != state.table_versions)
    }

    /// `file_nodes` are those of the copied tables of `objects`.
    fn list_table_facts(
        &self,
        objects: &SchemaObjects,
        file_nodes: &BTreeMap<u32, u32>,
    ) -> TableFacts {
        let empty_tables = objects.tables.iter().filter(|(oid, table)| {
            table.has_storage && !table.is_partition() && !file_nodes.contains_key(oid)
        });
        let unrewritten_tables =
            file_nodes.iter().filter(|(oid, node)| self.state.file_nodes.get(oid) == Some(node));
        TableFacts {
            empty_names: empty_tables.map(|(_, table)| table.name.clone()).collect(),
            unrewritten_oids: unrewritten_tables.map(|(&oid, _)| oid).collect(),
        }
    }

    /// Executes and logs `script`, which is that of `migration`.
    async fn execute_migration(
        &mut self,
        migration: &Migration,
        script: &str,
        history: &mut SchemaHistory,
    ) -> Result<()> {
        if migration.has_new_definition {
            tracing::warn!(
                "the change log ends, because production has replaced a view, a function or a policy"
            );
            self.applier.end_log();
        }
        let steps = &self.state.history.transition.deferred_steps;
        let is_passed =
            |oid: &u32| self.has_passed_catalog() && steps.contains(&Step::DropTable(*oid));
        if !migration.dropped_tables.keys().all(is_passed) {
            // The log lacks their remaining changes. A reader that has those from the previous writer ends it.
            self.applier.log_migration("");
        }
        self.remove_partition_rows(migration).await?;
        self.target.execute_migration(script).await.map_err(|error| match error {
            SnapshotError::Diverged(reason) => to_divergence(reason),
            error => error,
        })?;
        self.applier.log_migration(script);
        let dropped_tables = migration.dropped_tables.values();
        history.ignored_names.extend(dropped_tables.map(|table| table.name.clone()));
        history.is_generation_incompatible |= migration.is_incompatible;
        // A reader that was ahead of the previous writer ends its log at a dropped partition.
        history.is_generation_outdated |= migration.has_other_changes
            || self.is_unverified && !migration.dropped_tables.is_empty();
        tracing::info!("the follower has repeated a change of production's schema");
        Ok(())
    }

    /// Fails if the rows of a table have changed in a way that neither the stream nor `migration` describes.
    fn check_tables(
        &self,
        new: &NewSchema,
        migration: &Migration,
        transition: &Transition,
        file_nodes: &BTreeMap<u32, u32>,
    ) -> Result<()> {
        let extended_oids = BTreeSet::from_iter(migration.added_columns.iter().map(|it| it.0));
        let retained_oids = transition.deferred_steps.iter().filter_map(|step| match step {
            Step::DropColumn(oid, _) => Some(*oid),
            _ => None,
        });
        let altered_oids = (migration.dropped_columns.iter().map(|it| it.0))
            .chain(retained_oids)
            .chain(&extended_oids | &transition.unseen_column_oids);
        let altered_oids = BTreeSet::from_iter(altered_oids);
        let tables = &new.definition.objects.tables;
        let changed_partitions = migration.added_oids.iter().map(|oid| &tables[oid]);
        let changed_roots =
            changed_partitions.chain(migration.dropped_tables.values()).map(|it| &it.root_name);
        let changed_roots = BTreeSet::from_iter(changed_roots);
        for (oid, table) in tables.iter().filter(|it| !self.is_detached(*it.0, migration)) {
            let is_intact = if migration.added_oids.contains(oid) {
                file_nodes.get(oid).is_none_or(|node| node == oid)
            } else {
                let [old, new] = [&self.state.table_versions, &new.tables.versions]
                    .map(|it| it.get(oid).cloned().unwrap_or_default());
                // A rewrite erases the value that an added column has in the earlier rows.
                old.can_become(
                    &new,
                    altered_oids.contains(oid),
                    changed_roots.contains(&table.root_name),
                ) && (!extended_oids.contains(oid)
                    || file_nodes.get(oid) == self.state.file_nodes.get(oid))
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

    /// Whether the table `oid` is a partition that `migration` or an earlier one has detached.
    fn is_detached(&self, oid: u32, migration: &Migration) -> bool {
        migration.dropped_tables.contains_key(&oid)
            || self.state.history.detached_oids.contains(&oid)
    }
}
