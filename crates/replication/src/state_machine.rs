//! What the user of a group supplies.

use bytes::Bytes;

/// Why a snapshot could not be restored.
pub type RestoreError = Box<dyn std::error::Error + Send + Sync>;

/// Deterministic state that every replica derives from the same sequence of commands.
///
/// The methods run on the async runtime under a write lock, so they must not block or do I/O.
pub trait StateMachine: Send + Sync + 'static {
    /// What [`Group::propose`](crate::Group::propose) returns. It never leaves the process.
    type Reply: Send + Sync + 'static;

    /// Applies the committed `command` at log position `index`. Indexes increase but have gaps,
    /// where Raft stores entries of its own. An invalid command must not cause a panic, which
    /// would recur on every replica.
    fn apply(&mut self, index: u64, command: Bytes) -> Self::Reply;

    /// Encodes the whole state, in less than 4 GiB.
    fn snapshot(&self) -> Bytes;

    /// Replaces the whole state with the result of [`StateMachine::snapshot`]. This happens at
    /// startup, and when a replica is too far behind to catch up entry by entry.
    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError>;

    /// Returns a value that an early command has set for good, and that differs between a group and
    /// one that the same members form later.
    fn get_incarnation(&self) -> Option<u64> {
        None
    }
}

/// Files that the user of a replica derives from its entries, which may have been purged since.
pub trait ExternalStorage: Send + Sync {
    /// Counts the entries whose files this replica has yet to copy or build. They count as
    /// missing segments do.
    fn count_missing_entries(&self) -> u64;

    /// The size of the files.
    fn get_stored_bytes(&self) -> u64;
}
