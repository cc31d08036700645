//! What callers ask for, and what a branch reports.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use shadowtee_capture::{RowChange, TableSchema, Timestamp, TransactionIdentity};
use shadowtee_database::{
    ChangeLogReader, DatabaseError, DatabaseEvent, DatabaseImage, PatchOperation,
};
use shadowtee_sandbox::SandboxSpec;

use crate::State;

/// Returns a new reader of the merged change log of every followed database, from the generation on.
pub type ChangeLogOpener = Arc<dyn Fn() -> Result<ChangeLogReader, DatabaseError> + Send + Sync>;

/// Describes a [`StateServer`](crate::StateServer).
#[derive(Clone)]
pub struct StateServerSpec {
    /// State 0.
    pub image: DatabaseImage,
    /// The executors' specification. The server's own sandbox has its certificate authority and store
    /// addresses, but no egress, service or virtual clock.
    pub sandbox: SandboxSpec,
    /// For the server's files. It must not exist, and is deleted with the server.
    pub directory: PathBuf,
    /// The timestamp of the image's generation.
    pub generation_timestamp: Timestamp,
    /// Without it, or if the image has no change log, state 0 is the only one.
    pub change_log: Option<ChangeLogOpener>,
}

/// What a branch shows to one execution.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BranchSpec {
    /// The state of production's rows.
    pub state: State,
    /// An earlier state, and how many of the first statements see it instead.
    pub early_view: Option<(State, u32)>,
    /// Applied in order. No trigger fires, and a missing row is no error.
    pub patch: Vec<PatchOperation>,
    /// The part of `patch` that the execution probably does not read.
    pub unlikely_rows: Option<UnlikelyRows>,
    /// A table with one boolean or numeric column, in which each `false` or 0 then becomes `true` or 1. For a
    /// table of more than 10,000 rows, the reset fails with [`PatchRefused`](crate::StateError::PatchRefused).
    pub true_column: Option<Arc<TableSchema>>,
    /// The values that sequences return first.
    pub generated_keys: Vec<GeneratedKey>,
    /// After those, a sequence continues this many increments past its position in the image.
    pub sequence_offset: u64,
}

/// Operations that a branch of a shared server may omit. If the execution reads such a row after all,
/// [`Branch::has_read_omitted_row`](crate::Branch::has_read_omitted_row) tells so.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnlikelyRows {
    /// Identifies the executions that read alike, such as those of one route.
    pub group: u64,
    /// Indexes into [`BranchSpec::patch`].
    pub indexes: Vec<usize>,
}

/// Values for the sequence of one column. They are ignored if the column has no sequence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GeneratedKey {
    /// The table.
    pub table: Arc<TableSchema>,
    /// An index into `table.columns`.
    pub column: usize,
    /// In the order in which they are returned.
    pub values: Vec<i64>,
}

impl GeneratedKey {
    /// Makes the draw at `position` return a value of the reserved range, if one of `values` is left then.
    pub fn skip_draw(&mut self, position: usize) {
        if position < self.values.len() {
            self.values.insert(position, shadowtee_branch::RESERVED_VALUE);
        }
    }
}

/// The result of [`Branch::take_commits`](crate::Branch::take_commits). Transactions, events and schema
/// changes are those since the last call. The other fields cover everything since the last reset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchCommits {
    /// The changes of each transaction, in commit order within each database.
    pub transactions: Vec<Vec<RowChange>>,
    /// The IDs of those transactions. A private database reports none.
    pub transaction_ids: Vec<TransactionIdentity>,
    /// Notifications and similar effects.
    pub events: Vec<DatabaseEvent>,
    /// The large objects that were written or removed, as inserts and deletes of a table that a patch can have too. Its
    /// first column is the OID. Only a private database has them.
    pub large_objects: Vec<RowChange>,
    /// DDL statements. Only a private database executes them.
    pub schema_changes: Vec<String>,
    /// What the executor tried that only a private database can do. The execution's results are then invalid.
    pub unsupported: Option<String>,
    /// Why the branch could not show the requested states. The execution's results are then invalid.
    pub view_error: Option<String>,
    /// Whether `unsupported` is a transaction that an earlier execution left open, and that has now failed.
    pub has_stale_transaction: bool,
    /// Each row that was read is equal in all of these states. A row that exists only in another state
    /// is not covered, so check `read_tables` for those.
    pub unchanged_states: RangeInclusive<State>,
    /// The most statements that have used a table of one database.
    pub statement_count: u32,
    /// The tables that were read.
    pub read_tables: Vec<Arc<TableSchema>>,
    /// The most values that were drawn from the reserved range of one sequence.
    pub drawn_sequence_count: u64,
    /// All values that the sequences of [`BranchSpec::generated_keys`] have returned.
    pub drawn_keys: Vec<GeneratedKey>,
}

impl BranchCommits {
    /// Describes an execution on `state` that has done nothing, and whose reads are unknown.
    pub fn new(state: State) -> Self {
        Self {
            transactions: Vec::new(),
            transaction_ids: Vec::new(),
            events: Vec::new(),
            large_objects: Vec::new(),
            schema_changes: Vec::new(),
            unsupported: None,
            view_error: None,
            has_stale_transaction: false,
            unchanged_states: state..=state,
            statement_count: 0,
            read_tables: Vec::new(),
            drawn_sequence_count: 0,
            drawn_keys: Vec::new(),
        }
    }
}

/// Returns the states that are in both `first` and `second`.
pub fn intersect_states(
    first: &RangeInclusive<State>,
    second: &RangeInclusive<State>,
) -> RangeInclusive<State> {
    *first.start().max(second.start())..=*first.end().min(second.end())
}
