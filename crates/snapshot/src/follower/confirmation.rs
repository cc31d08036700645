//! Decides which WAL position production may recycle: one whose changes are durable in the log.

use std::time::Instant;

use shadowtee_database::SnapshotStore;
use shadowtee_database::replication::Lsn;

pub(super) struct Confirmation {
    store: SnapshotStore,
    /// A logged position that awaits its upload, and an instant after it was logged.
    pending: Option<(Lsn, Instant)>,
    durable_position: Option<Lsn>,
}

impl Confirmation {
    pub(super) fn new(store: SnapshotStore) -> Self {
        Self { store, pending: None, durable_position: None }
    }

    /// Returns the last `logged_position` of the earlier calls that has become durable.
    pub(super) fn update_position(&mut self, logged_position: Lsn) -> Option<Lsn> {
        let durable = self.pending.take_if(|pending| self.store.is_change_log_durable(pending.1));
        self.durable_position = durable.map(|(position, _)| position).or(self.durable_position);
        self.pending.get_or_insert((logged_position, Instant::now()));
        self.durable_position
    }
}
