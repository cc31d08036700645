//! Compares production's schema with the follower's, and repeats its changes.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::time::{Duration, Instant};

use shadowtee_database::Programs;
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::Xxh3;

use super::{DatabaseStream, list_file_nodes};
use crate::build::{SchemaDefinition, SchemaObjects, SourceView, select_tables};
use crate::error::{Result, SchemaConflict, SnapshotError};
use crate::follower::history::{SchemaHistory, Step};
use crate::follower::overlap::create_restore_error;
use crate::follower::table_versions::{TableVersions, read_table_versions};
use crate::schema::DatabaseSchema;
use crate::{SnapshotBuilder, Source};

const MAX_SCHEMA_CHECK_INTERVAL: Duration = Duration::from_mins(5);
/// A generation fails if production's schema changes again after this many migrations. One change can take two.
const MAX_MIGRATION_COUNT: usize = 6;

/// Production's tables at one moment.
pub(in crate::follower) struct SourceTables {
    pub(in crate::follower) schema: DatabaseSchema,
    pub(in crate::follower) versions: TableVersions,
}

impl SourceTables {
    pub(super) async fn read(builder: &SnapshotBuilder, view: &SourceView) -> Result<Self> {
        let schema = DatabaseSchema::read(&view.client).await?;
        let tables = select_tables(&builder.config, &schema);
        let versions = read_table_versions(&view.client, &schema, &tables).await?;
        Ok(Self { schema, versions })
    }

    pub(in crate::follower) async fn read_current(builder: &SnapshotBuilder) -> Result<Self> {
        Self::read(builder, &SourceView::open(&Source::new(&builder.config)?, None).await?).await
    }

    /// Returns a digest of what the masking of a change depends on, besides `versions`.
    pub(super) fn compute_layout_digest(&self) -> u64 {
        let mut hasher = Xxh3::new();
        for table in &self.schema.tables {
            (table.oid, &table.name, &table.root_name).hash(&mut hasher);
            table.columns.iter().for_each(|it| (&it.name, &it.type_name).hash(&mut hasher));
        }
        hasher.finish()
    }
}

/// What a schema check compares.
pub(in crate::follower) struct Definitions {
    pub(super) digest: u64,
    pub(super) objects: SchemaObjects,
    pub(super) file_nodes: BTreeMap<u32, u32>,
}

impl Definitions {
    pub(super) async fn read(
        builder: &SnapshotBuilder,
        view: &SourceView,
        programs: &Programs,
    ) -> Result<Self> {
        let schema = DatabaseSchema::read(&view.client).await?;
        let SchemaDefinition { digest, objects, .. } =
            SchemaDefinition::read(builder, view, &schema, programs).await?;
        Ok(Self { digest, objects, file_nodes: list_file_nodes(builder, &schema) })
    }
}

impl DatabaseStream {
    /// Completes a migration once the stream allows that, starts a schema check if one is due, and evaluates one
    /// that has ended.
    pub(super) async fn poll_schema_check(&mut self) -> Result<()> {
        if !self.state.history.transition.is_empty() && self.has_passed_catalog() {
            return self.migrate_schema(Some(SchemaConflict::Catalog)).await;
        }
        if let Some(task) = self.schema_check.take_if(|task| task.is_finished()) {
            self.schema_checked_at = Instant::now();
            let definitions = task.await.expect("a schema check does not panic");
            return self.check_definitions(definitions).await.map(drop);
        }
        let interval =
            self.builder.config.snapshot.get_min_interval().min(MAX_SCHEMA_CHECK_INTERVAL);
        if self.schema_check.is_none() && self.schema_checked_at.elapsed() >= interval {
            self.schema_check = Some(tokio::spawn(self.read_definitions()));
        }
        Ok(())
    }

    pub(super) fn read_definitions(&self) -> impl Future<Output = Result<Definitions>> + use<> {
        let (builder, source, programs) =
            (self.builder.clone(), self.source.clone(), self.programs.clone());
        let followed_identity = self.state.wal_identity.clone();
        async move {
            // After a switchover, the open stream can still come from the former primary. Production may
            // have no WAL sender to spare for this connection, which must not prevent the schema check.
            if let Some(followed) = followed_identity
                && let Ok(mut connection) = source.connect_for_replication().await
                && let identity = connection.identify_system().await?
                && identity != followed
            {
                // The next session decides whether the new timeline has the follower's history.
                let is_promoted = identity.system == followed.system;
                return Err(if is_promoted {
                    SnapshotError::Promoted
                } else {
                    create_restore_error()
                });
            }
            Definitions::read(&builder, &SourceView::open(&source, None).await?, &programs).await
        }
    }

    /// Replaces the periodic schema check with one whose result goes to [`check_cut`](Self::check_cut).
    pub(in crate::follower) fn restart_schema_check(
        &mut self,
    ) -> impl Future<Output = Result<Definitions>> + use<> {
        self.schema_check.take().inspect(JoinHandle::abort);
        self.schema_checked_at = Instant::now();
        self.read_definitions()
    }

    /// Makes sure that a copy of the follower has production's schema and all of its tables.
    pub(in crate::follower) async fn check_cut(
        &mut self,
        mut definitions: Result<Definitions>,
    ) -> Result<()> {
        let result = async {
            for _ in 0..=MAX_MIGRATION_COUNT {
                if self.check_definitions(definitions).await? {
                    self.check_contents()?;
                    if self.state.history.transition.deferred_steps.is_empty() {
                        return Ok(());
                    }
                    self.catch_up().await?;
                    while !self.has_passed_catalog() {
                        self.catch_up().await?;
                    }
                    self.migrate_schema(None).await?;
                }
                definitions = self.read_definitions().await;
            }
            Err(SnapshotError::Diverged("production's schema keeps changing".into()))
        };
        let result = Box::pin(result).await;
        self.record_divergence(result)
    }

    /// Fails if the follower can continue the log, but a generation of it could differ from production.
    pub(in crate::follower) fn check_contents(&mut self) -> Result<()> {
        let history = &self.state.history;
        let reason =
            (!history.detached_oids.is_empty()).then(|| "it lacks a detached partition".into());
        let reason = reason.or(history.reload_reason.clone());
        self.record_divergence(reason.map_or(Ok(()), |reason| Err(SnapshotError::Diverged(reason))))
    }

    /// Returns false if the follower's schema had to change, so that `definitions` may be outdated.
    async fn check_definitions(&mut self, definitions: Result<Definitions>) -> Result<bool> {
        if let Err(SnapshotError::Promoted) = definitions {
            self.session = None;
            return self.catch_up().await.map(|()| false);
        }
        let Definitions { digest, objects, file_nodes } = definitions?;
        let SchemaHistory { transition, .. } = &self.state.history;
        let is_copied = |oid: &&u32| !transition.deferred_steps.contains(&Step::DropTable(**oid));
        if digest != self.state.definition_digest
            || !file_nodes.keys().eq(self.state.file_nodes.keys().filter(is_copied))
        {
            self.migrate_schema(None).await?;
            return Ok(false);
        }
        self.is_unverified = false;
        if self.state.objects.is_none() {
            self.state.objects = Some(objects);
            self.log_context();
        }
        if file_nodes.iter().all(|(oid, node)| self.state.file_nodes.get(oid) == Some(node)) {
            return Ok(true);
        }
        // A truncation changes the file node too, and is in the stream. So are the rows of a
        // rewrite that follows it.
        self.catch_up().await?;
        if digest != self.state.definition_digest {
            return Ok(false);
        }
        let known_oids = BTreeSet::from_iter(
            self.applier.applied.truncated_tables.union(&self.state.history.detached_oids),
        );
        let mut changed_tables =
            file_nodes.iter().filter(|(oid, node)| self.state.file_nodes.get(oid) != Some(node));
        if !changed_tables.all(|(oid, _)| known_oids.contains(oid)) {
            return Err(SnapshotError::Diverged("production has rewritten a table".into()));
        }
        // A table that was truncated again after the check must stay in the set.
        let current_nodes = list_file_nodes(
            &self.builder,
            &SourceTables::read_current(&self.builder).await?.schema,
        );
        self.applier
            .applied
            .truncated_tables
            .retain(|oid| current_nodes.get(oid) != file_nodes.get(oid));
        self.state.file_nodes.extend(file_nodes);
        self.log_context();
        Ok(true)
    }
}
