//! One executor's branches of the databases of a shared server.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use shadowtee_branch::{SplitView, StateId, View};
use shadowtee_capture::{RowChange, Timestamp};
use shadowtee_database::PatchOperation;
use shadowtee_sandbox::Sandbox;
use tokio::sync::{Mutex, MutexGuard};

use super::connections::Acceptor;
use super::database_branch::DatabaseBranch;
use super::{BranchSlot, SharedServer};
use crate::error::Result;
use crate::startup::STARTUP_SEQUENCE_OFFSET;
use crate::{BranchCommits, BranchSpec, FetchedRows, StaleTable, State, intersect_states};

pub(crate) struct SharedBranch {
    acceptor: Acceptor,
    /// In the order of the server's catalogs.
    databases: Mutex<Vec<DatabaseBranch>>,
    state: Cell<State>,
    state_id: Cell<StateId>,
    /// Keeps the first state readable while the service starts.
    pinned_id: Cell<Option<Arc<StateId>>>,
    /// By branch index, while statements are held.
    released_counts: RefCell<BTreeMap<usize, u32>>,
    pub has_read_omitted_row: Cell<bool>,
    pub fetched_rows: RefCell<FetchedRows>,
    slot: BranchSlot,
}

impl SharedBranch {
    /// The branch has `first_state` or a later one, unless the schema refuses an earlier transaction.
    pub async fn open(
        server: &Arc<SharedServer>,
        sandbox: &Sandbox,
        first_state: State,
    ) -> Result<Self> {
        let (slot, mut databases) = (server.allocate_slot()?, Vec::new());
        server.wait_for_state(first_state).await;
        let (state, id) = server.update_timeline(|timeline| timeline.pin_first_state());
        for (index, catalog) in slot.list_indexes().zip(&server.catalogs) {
            let mut database = DatabaseBranch::open(&server.extension, index, catalog).await?;
            database.reset(View::from(*id), &BranchSpec::default(), &[]).await?;
            databases.push(database);
        }
        Ok(Self {
            acceptor: Acceptor::start(server.clone(), slot.list_indexes().start, sandbox).await?,
            databases: Mutex::new(databases),
            state: Cell::new(state),
            state_id: Cell::new(*id),
            pinned_id: Cell::new(Some(id)),
            released_counts: RefCell::default(),
            has_read_omitted_row: Cell::default(),
            fetched_rows: RefCell::default(),
            slot,
        })
    }

    /// Stays on the current state.
    pub async fn begin_startup(&self) -> Result<()> {
        let (state, sequence_offset) = (self.state.get(), STARTUP_SEQUENCE_OFFSET);
        let spec = BranchSpec { state, sequence_offset, ..BranchSpec::default() };
        for database in self.lock_databases().await?.iter_mut() {
            database.reset(self.state_id.get().into(), &spec, &[]).await?;
        }
        Ok(())
    }

    pub async fn reset(&self, spec: &BranchSpec, startup_patch: &[PatchOperation]) -> Result<()> {
        let server = &self.slot.server;
        server.wait_for_state(spec.state).await;
        let get_id = |state| server.timeline.borrow().get_id(state);
        let split = spec.early_view.map(|(state, statement_count)| {
            get_id(state).map(|early_state| SplitView { early_state, statement_count })
        });
        let view = View { state: get_id(spec.state)?, split: split.transpose()? };
        let mut databases = self.lock_databases().await?;
        self.has_read_omitted_row.set(false);
        self.fetched_rows.take();
        self.state.set(spec.state);
        self.state_id.set(view.state);
        for database in databases.iter_mut() {
            database.reset(view, spec, startup_patch).await?;
        }
        self.pinned_id.take();
        Ok(())
    }

    pub fn set_time(&self, time: Timestamp) {
        for index in self.slot.list_indexes() {
            self.slot
                .server
                .extension
                .set_clock(index, Some(UNIX_EPOCH + time.duration_since(Timestamp(0))));
        }
    }

    pub fn start_clock(&self) {
        self.slot.list_indexes().for_each(|index| self.slot.server.extension.start_clock(index));
    }

    pub async fn take_commits(&self) -> Result<BranchCommits> {
        let (mut databases, state) = (self.lock_databases().await?, self.state.get());
        let mut commits =
            BranchCommits { unchanged_states: 0..=State::MAX, ..BranchCommits::new(state) };
        let mut fetched_rows = FetchedRows::default();
        for database in databases.iter_mut() {
            if database.check_omitted_rows(&mut fetched_rows).await? {
                self.has_read_omitted_row.set(true);
            }
            let summary = database.read_commits(&mut commits).await?;
            let states =
                self.slot.server.timeline.borrow().find_states(summary.unchanged_states, state);
            commits.unchanged_states = intersect_states(&commits.unchanged_states, &states);
            commits.statement_count = commits.statement_count.max(summary.statement_count);
        }
        self.fetched_rows.replace(fetched_rows);
        Ok(commits)
    }

    pub fn has_triggers(&self) -> bool {
        self.slot.server.catalogs.iter().any(|catalog| catalog.has_triggers)
    }

    pub async fn apply_with_triggers(&self, operations: &[PatchOperation]) -> Result<()> {
        for database in self.lock_databases().await?.iter_mut() {
            database.apply_with_triggers(operations).await?;
        }
        Ok(())
    }

    pub fn list_stale_tables(&self) -> Vec<StaleTable> {
        let timeline = self.slot.server.timeline.borrow();
        timeline.stale_tables.iter().filter(|it| it.index < self.state.get()).cloned().collect()
    }

    pub async fn find_unsupported(&self) -> Option<String> {
        self.databases.lock().await.iter().find_map(DatabaseBranch::find_unsupported)
    }

    pub async fn sample_false_values(&self) -> Result<Vec<RowChange>> {
        let mut rows = Vec::new();
        for catalog in &self.slot.server.catalogs {
            catalog.prefix.sample_false_values(&catalog.client, &mut rows).await?;
        }
        Ok(rows)
    }

    pub fn hold_statements(&self, is_enabled: bool) {
        for index in self.slot.list_indexes() {
            let extension = &self.slot.server.extension;
            let limit = is_enabled.then(|| extension.get_statement_count(index));
            extension.set_statement_limit(index, limit);
            self.released_counts.borrow_mut().insert(index, limit.unwrap_or(u32::MAX));
        }
    }

    pub fn count_held_statements(&self) -> u32 {
        let (extension, counts) = (&self.slot.server.extension, self.released_counts.borrow());
        counts
            .iter()
            .map(|(&it, &count)| extension.get_statement_count(it).saturating_sub(count))
            .sum()
    }

    pub fn release_statement(&self) -> bool {
        let (extension, mut counts) =
            (&self.slot.server.extension, self.released_counts.borrow_mut());
        let held =
            counts.iter_mut().find(|(it, count)| extension.get_statement_count(**it) > **count);
        let Some((&index, count)) = held else { return false };
        *count += 1;
        extension.set_statement_limit(index, Some(*count));
        true
    }

    pub fn list_statement_costs(&self) -> Vec<crate::StatementCost> {
        let extension = &self.slot.server.extension;
        self.slot.list_indexes().flat_map(|index| extension.list_statement_costs(index)).collect()
    }

    pub fn has_open_write(&self) -> bool {
        let extension = &self.slot.server.extension;
        self.slot.list_indexes().any(|index| extension.has_open_write_transaction(index))
    }

    pub fn count_connections(&self) -> usize {
        let extension = &self.slot.server.extension;
        self.slot.list_indexes().map(|index| extension.list_backend_ids(index).len()).sum()
    }

    pub fn count_abandoned_writes(&self) -> u32 {
        let extension = &self.slot.server.extension;
        self.slot.list_indexes().map(|index| extension.count_abandoned_writes(index)).sum()
    }

    async fn lock_databases(&self) -> Result<MutexGuard<'_, Vec<DatabaseBranch>>> {
        self.acceptor.check_health()?;
        Ok(self.databases.lock().await)
    }
}
