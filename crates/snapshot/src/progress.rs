//! How far a snapshot has got.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

/// A step of building a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Creating the cluster, the roles and the tables.
    #[default]
    Schema,
    /// Copying and masking rows.
    Rows,
    /// Building indexes and checking constraints.
    Indexes,
    /// Freezing and analyzing tables.
    Vacuum,
    /// Computing checksums and flushing to disk.
    Checksums,
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Schema => "restoring the schema",
            Self::Rows => "copying rows",
            Self::Indexes => "building indexes",
            Self::Vacuum => "vacuuming",
            Self::Checksums => "computing checksums",
        })
    }
}

/// The state of a [`Progress`] at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgressReport {
    /// The current step.
    pub phase: Phase,
    /// The number of tables and partitions whose rows are copied.
    pub table_count: u64,
    /// The rows copied so far.
    pub row_count: u64,
    /// The bytes of `COPY` text read so far.
    pub byte_count: u64,
    /// The size in production of the tables' parts that have been copied.
    pub finished_table_bytes: u64,
    /// The size in production of all tables.
    pub total_table_bytes: u64,
}

/// Updated while a snapshot is built. Clones share the state.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    report: Arc<Mutex<ProgressReport>>,
    has_read_rows: Arc<AtomicBool>,
}

impl Progress {
    /// Returns the current state.
    pub fn get_report(&self) -> ProgressReport {
        *self.report.lock()
    }

    /// Whether any attempt has read rows or keys from production.
    pub fn has_read_rows(&self) -> bool {
        self.has_read_rows.load(Ordering::Relaxed)
    }

    pub(crate) fn update(&self, change: impl FnOnce(&mut ProgressReport)) {
        let mut report = self.report.lock();
        change(&mut report);
        self.has_read_rows.fetch_or(report.row_count > 0, Ordering::Relaxed);
    }

    pub(crate) fn start_phase(&self, phase: Phase) {
        tracing::debug!("{phase}");
        self.report.lock().phase = phase;
    }
}
