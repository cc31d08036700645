//! Hides from a request the Redis writes that earlier requests make only after it has begun.
//!
//! A key that the request writes itself is never affected, since its version would then lose those writes.

use std::time::Duration;

use foldhash::HashSet;
use shadowtee_capture::Timestamp;
use shadowtee_redis::Key;
use shadowtee_verdict::Side;

use super::{KeyActivity, KeyChange, KeyState, KeyView, LateWrite, StoreKey, Version};

/// A delay is measured in whole milliseconds.
const DELAY_PRECISION: Duration = Duration::from_millis(1);

/// Delays each key that only one of `activities` writes late in the other too.
pub(in crate::engine) fn share_delays(activities: &mut [KeyActivity; 2]) {
    let [candidate, control] = activities;
    for (index, change) in &mut candidate.changes {
        let mut others = control.changes.iter_mut();
        if let Some((_, other)) = others.find(|it| (it.0, &it.1.key) == (*index, &change.key))
            && change.late_writes.is_empty() != other.late_writes.is_empty()
        {
            let delay =
                change.late_writes.iter().chain(&other.late_writes).map(|it| it.delay).max();
            for change in [change, other] {
                let write = |delay| LateWrite { delay, earlier_state: change.old_state.clone() };
                change.late_writes = Vec::from_iter(delay.map(write));
            }
        }
    }
}

/// Iterates over the keys that only the candidate writes late in `activities`, each with its last write's delay.
pub(in crate::engine) fn list_delayed_keys(
    [candidate, control]: &[KeyActivity; 2],
) -> impl Iterator<Item = (StoreKey, Duration)> {
    candidate.list_changes().filter_map(|(key, change)| {
        let delay = change.late_writes.last()?.delay;
        control.find_change(&key)?.late_writes.is_empty().then_some((key, delay))
    })
}

impl KeyActivity {
    fn find_change(&self, key: &StoreKey) -> Option<&KeyChange> {
        self.changes.iter().rfind(|it| (it.0, &it.1.key) == (key.0, &key.1)).map(|it| &it.1)
    }

    /// Gives the candidate in `activities` its `actual` state of `key` after `delay`, if only its value differs there.
    /// Both are indexed by side.
    pub fn add_overwrite(
        activities: &mut [Self; 2],
        actual: &[Self; 2],
        key: &StoreKey,
        delay: Duration,
    ) {
        let [[Some(old), Some(control)], [Some(new), Some(other_control)]] = [&*activities, actual]
            .map(|sides| sides.each_ref().map(|it| Some(it.find_change(key)?.new_state.clone())))
        else {
            return;
        };
        let is_equal = |left: &KeyState, right: &KeyState| {
            left.as_ref().map(|it| &it.value) == right.as_ref().map(|it| &it.value)
        };
        let mut changes = activities[Side::Candidate as usize].changes.iter_mut();
        if is_equal(&control, &other_control)
            && !is_equal(&old, &new)
            && let Some((_, change)) = changes.rfind(|it| (it.0, &it.1.key) == (key.0, &key.1))
        {
            let delay = change.late_writes.last().map_or(delay, |last| last.delay.max(delay));
            change.late_writes.push(LateWrite { delay, earlier_state: old });
            change.new_state = new;
        }
    }

    /// Iterates over the keys that it has written, each with whether a write was late.
    pub fn list_written_keys(&self) -> impl Iterator<Item = ((usize, &Key), bool)> {
        self.changes.iter().map(|(index, it)| ((*index, &it.key), !it.late_writes.is_empty()))
    }

    pub(super) fn has_exact_delay(&self, writes: &[LateWrite]) -> bool {
        let delays = writes.first().zip(self.single_timer_delay);
        delays.is_some_and(|(write, delay)| write.delay.abs_diff(delay) <= DELAY_PRECISION)
    }
}

impl Version {
    /// Returns those of its writes that do not precede `time`.
    fn list_pending_writes(&self, time: Timestamp) -> &[LateWrite] {
        let writes = &self.late_writes;
        &writes[writes.partition_point(|write| self.order.0 + write.delay < time)..]
    }
}

impl KeyView {
    /// Returns what is visible of `version`, which is one of `key`.
    pub(super) fn get_state(&self, key: &StoreKey, version: &Version) -> KeyState {
        let write = self
            .write_deadlines
            .get(key)
            .and_then(|&time| version.list_pending_writes(time).first());
        write.map_or(&version.state, |write| &write.earlier_state).clone()
    }

    /// Returns this view without the writes that only the candidate has yet to make when the request begins. If
    /// both sides write late, the candidate's delay counts only if it cannot be a poller's phase.
    pub fn hide_delayed_writes(&self, activities: &[KeyActivity; 2]) -> Self {
        self.set_write_deadlines(activities, self.time, |key| {
            let control = self.find_version(Side::Control, key);
            let control = control.filter(|version| !version.late_writes.is_empty());
            self.find_version(Side::Candidate, key).is_some_and(|candidate| {
                !candidate.list_pending_writes(self.time).is_empty()
                    && control.is_none_or(|control| {
                        candidate.has_exact_delay
                            && control.list_pending_writes(self.time).is_empty()
                    })
            })
        })
    }

    /// Returns this view without the late writes from `deadline` on, for the keys in which the control has one.
    pub fn hide_late_writes(&self, activities: &[KeyActivity; 2], deadline: Timestamp) -> Self {
        self.set_write_deadlines(activities, deadline, |key| {
            let [candidate, control] = [Side::Candidate, Side::Control].map(|side| {
                let version = self.find_version(side, key).filter(|it| !it.late_writes.is_empty());
                version.map(|it| it.list_pending_writes(deadline).len())
            });
            // Pollers that are out of phase must not give the sides different states.
            control > Some(0) && (candidate.is_none() || candidate == control)
        })
    }

    fn set_write_deadlines(
        &self,
        activities: &[KeyActivity; 2],
        deadline: Timestamp,
        is_selected: impl Fn(&StoreKey) -> bool,
    ) -> Self {
        let changes = activities.iter().flat_map(|activity| &activity.changes);
        let written_keys = HashSet::from_iter(changes.map(|(index, change)| (*index, &change.key)));
        let keys = activities.iter().flat_map(|activity| &activity.prompt_keys);
        let keys = keys.filter(|key| is_selected(key) && !written_keys.contains(&(key.0, &key.1)));
        let mut view = self.clone();
        view.write_deadlines.extend(keys.map(|key| (key.clone(), deadline)));
        view
    }
}
