//! Decides how far back the states stay available.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shadowtee_capture::Timestamp;
use tokio::sync::Notify;

/// The holds of one server.
#[derive(Default)]
pub(crate) struct Holds {
    times: Mutex<Times>,
    /// Notified when the horizon may have advanced.
    pub changed: Notify,
}

#[derive(Default)]
struct Times {
    by_hold_id: BTreeMap<u64, Timestamp>,
    next_hold_id: u64,
    /// The states before this time are gone.
    oldest_available: Timestamp,
}

/// Keeps production's states from some time on available, until it is dropped.
pub struct HistoryHold {
    holds: Arc<Holds>,
    id: u64,
}

impl Holds {
    pub fn add_hold(self: &Arc<Self>, from: Timestamp) -> Option<HistoryHold> {
        let mut times = self.times.lock();
        (times.oldest_available <= from).then(|| {
            let id = times.next_hold_id;
            times.next_hold_id += 1;
            times.by_hold_id.insert(id, from);
            self.changed.notify_one();
            HistoryHold { holds: self.clone(), id }
        })
    }

    /// Calls `remove` with the horizon, if there is a hold, while no hold can be added. It returns the
    /// timestamp of the last transaction that it has removed.
    pub fn remove_unheld(&self, remove: impl FnOnce(Timestamp) -> Option<Timestamp>) {
        let mut times = self.times.lock();
        if let Some(timestamp) = times.by_hold_id.values().copied().min().and_then(remove) {
            times.oldest_available = timestamp;
        }
    }
}

impl HistoryHold {
    /// Releases the states before `time`. An earlier time than the hold's own has no effect.
    pub fn advance(&self, time: Timestamp) {
        let mut times = self.holds.times.lock();
        if let Some(held_time) = times.by_hold_id.get_mut(&self.id).filter(|held| **held < time) {
            *held_time = time;
            self.holds.changed.notify_one();
        }
    }
}

impl Drop for HistoryHold {
    fn drop(&mut self) {
        self.holds.times.lock().by_hold_id.remove(&self.id);
        self.holds.changed.notify_one();
    }
}
