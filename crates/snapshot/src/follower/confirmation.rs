//! Decides which WAL position production may recycle: one whose changes are durable in the log.
//!
//! The file `.slot.position[_NAME]` in the snapshot store has the position before it is confirmed. So a slot that
//! is beyond it has been consumed or created by another host.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use futures::FutureExt;
use shadowtee_database::SnapshotStore;
use shadowtee_database::replication::Lsn;
use tokio::task::JoinHandle;

/// How often production may recycle the WAL whose changes are durable.
pub(super) const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Confirmation {
    store: SnapshotStore,
    /// A logged position that awaits its upload, and an instant after it was logged.
    pending: Option<(Lsn, Instant)>,
    durable_position: Option<Lsn>,
    /// Records a durable position, and returns it.
    record_task: Option<JoinHandle<Lsn>>,
    next_record_at: Instant,
    recorded_position: Option<Lsn>,
}

/// Records, durably, that this host can have moved the slot of `store` to `position`.
pub(super) fn record_position(store: &SnapshotStore, position: Lsn) {
    let path = store.get_slot_position_path();
    // In place, so that it needs no free space.
    let write = || {
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        file.write_all_at(format!("{:020}", position.0).as_bytes(), 0)
            .and_then(|()| file.sync_data())
    };
    // Production must not retain its WAL for that.
    if let Err(error) = write() {
        tracing::warn!("cannot write {}: {error}", path.display());
        forget_position(store);
    }
}

/// Returns the last argument of [`record_position`]. Earlier releases have recorded none.
pub(super) fn read_position(store: &SnapshotStore) -> Option<Lsn> {
    std::fs::read_to_string(store.get_slot_position_path()).ok()?.parse().ok().map(Lsn)
}

pub(super) fn forget_position(store: &SnapshotStore) {
    _ = std::fs::remove_file(store.get_slot_position_path());
}

impl Confirmation {
    pub(super) fn new(store: SnapshotStore) -> Self {
        Self {
            store,
            pending: None,
            durable_position: None,
            record_task: None,
            next_record_at: Instant::now(),
            recorded_position: None,
        }
    }

    /// Returns the last `logged_position` of the earlier calls that has become durable and is recorded.
    pub(super) fn update_position(&mut self, logged_position: Lsn) -> Option<Lsn> {
        let durable = self.pending.take_if(|pending| self.store.is_change_log_durable(pending.1));
        self.durable_position = durable.map(|(position, _)| position).or(self.durable_position);
        self.pending.get_or_insert((logged_position, Instant::now()));
        if let Some(result) = self.record_task.as_mut().and_then(FutureExt::now_or_never) {
            (self.record_task, self.recorded_position) = (None, result.ok());
        }
        if let Some(position) = self.durable_position
            && self.durable_position > self.recorded_position
            && self.record_task.is_none()
            && self.next_record_at <= Instant::now()
        {
            let store = self.store.clone();
            self.next_record_at = Instant::now() + CONFIRMATION_INTERVAL / 2;
            self.record_task = Some(tokio::task::spawn_blocking(move || {
                record_position(&store, position);
                position
            }));
        }
        self.recorded_position
    }
}
