//! Gives both sides one state of a key, to test whether a difference between them needs another.

use shadowtee_capture::Timestamp;
use shadowtee_verdict::Side;

use super::{KeyActivity, KeyState, KeyView, StoreKey};
use crate::engine::invalidations::CachedKey;

impl KeyView {
    /// Iterates over the keys in `activity` whose visible version on `side` is the session's own.
    fn list_own_keys<'a>(
        &'a self,
        side: Side,
        activity: &'a KeyActivity,
    ) -> impl Iterator<Item = &'a StoreKey> {
        activity.accessed_keys.iter().filter(move |key| {
            let Some(own) = self.session.find_version(side, key) else { return false };
            // A repetition of the session adds a version with the same time.
            self.find_version(side, key).is_some_and(|visible| visible.order.0 == own.order.0)
        })
    }

    /// Whether the control has accessed a key in `activities` that its session has written.
    pub fn has_own_key(&self, activities: &[KeyActivity; 2]) -> bool {
        self.list_own_keys(Side::Control, &activities[Side::Control as usize]).next().is_some()
    }

    /// Returns this view with the control's state on both sides, for each key in `activities` that the session has
    /// written with different values. Returns `None` if there is no such key.
    pub fn share_control_states(&self, activities: &[KeyActivity; 2]) -> Option<Self> {
        let keys = self.list_own_keys(Side::Candidate, &activities[Side::Candidate as usize]);
        let keys = keys.filter(|key| !self.write_deadlines.contains_key(key));
        let states = keys.filter_map(|key| {
            let [candidate, control] =
                [Side::Candidate, Side::Control].map(|side| self.find_state(side, key).flatten());
            (candidate?.value != control.as_ref()?.value).then(|| (key.clone(), control))
        });
        self.add_common_states(states.collect())
    }

    /// Returns this view with the snapshot's state of each key in `activities` that the control has from a repetition.
    /// Returns `None` if there is no such key.
    pub fn hide_repeated_versions(&self, activities: &[KeyActivity; 2]) -> Option<Self> {
        let states = activities[Side::Control as usize].accessed_keys.iter().filter_map(|key| {
            self.find_version(Side::Control, key).filter(|version| version.is_repeated)?;
            let base = self.log.sides.borrow()[Side::Control as usize].keys.get(key)?.base.clone();
            Some((key.clone(), base))
        });
        self.add_common_states(states.collect())
    }

    /// Returns this view without `keys`, on both sides.
    pub fn remove_keys(&self, keys: impl IntoIterator<Item = StoreKey>) -> Self {
        let mut view = self.clone();
        view.common_states.extend(keys.into_iter().map(|key| (key, None)));
        view
    }

    /// Iterates over the keys in `activities` that the candidate has accessed, and the control has not.
    fn list_candidate_keys<'a>(
        &'a self,
        activities: &'a [KeyActivity; 2],
    ) -> impl Iterator<Item = &'a StoreKey> {
        let [candidate, control] = activities.each_ref().map(|it| &it.accessed_keys);
        let control = foldhash::HashSet::from_iter(control);
        candidate
            .iter()
            .filter(move |key| !control.contains(key) && !self.common_states.contains_key(key))
    }

    /// Lists the keys that the candidate alone has accessed in `activities`, and that it alone has written.
    pub fn list_cached_keys(&self, activities: &[KeyActivity; 2]) -> Vec<CachedKey> {
        let cached = self.list_candidate_keys(activities).filter_map(|key| {
            let version =
                self.find_version(Side::Candidate, key).filter(|it| it.state.is_some())?;
            let written = [version.request_start, version.order.0];
            self.find_version(Side::Control, key)
                .is_none()
                .then(|| CachedKey { key: key.clone(), written })
        });
        cached.collect()
    }

    /// Lists the keys that the candidate alone has accessed in `activities`, and that are equal on both sides. Also
    /// returns when production answered the last request that wrote one.
    pub fn list_newly_read_keys(
        &self,
        activities: &[KeyActivity; 2],
    ) -> (Vec<StoreKey>, Option<Timestamp>) {
        let keys = self.list_candidate_keys(activities).filter(|key| {
            let [candidate, control] =
                [Side::Candidate, Side::Control].map(|side| self.find_version(side, key));
            candidate.map(|it| it.state.clone()) == control.map(|it| it.state.clone())
        });
        let keys = Vec::from_iter(keys.cloned());
        let times =
            keys.iter().filter_map(|key| Some(self.find_version(Side::Candidate, key)?.order.0));
        let time = times.max();
        (keys, time)
    }

    fn add_common_states(&self, states: Vec<(StoreKey, KeyState)>) -> Option<Self> {
        let mut view = (!states.is_empty()).then(|| self.clone())?;
        view.common_states.extend(states);
        Some(view)
    }
}
