//! The Redis keys in which a session's sides differ. They are logged with its verdicts, since neither a newer
//! snapshot nor a repetition on newer rows has the candidate's values.

use std::collections::BTreeSet;
use std::rc::Rc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_verdict::Side;

use super::{
    KeyActivity, KeyChange, KeyLog, KeyState, KeyView, SessionKeys, StoreKey, estimate_state_size,
};

/// A larger key is not logged, so only a repetition of its session restores it.
const MAX_LOGGED_KEY_BYTES: usize = 256 << 10;

/// What a session had in a key after one of its requests.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeyDifference {
    key: StoreKey,
    /// When production answered that request.
    pub time: Timestamp,
    /// Indexed by side, and absent for a control that has not written the key. Without any, the key's difference has ended.
    states: [Option<KeyState>; 2],
}

/// The last difference of each key of one session.
#[derive(Clone, Default)]
pub(crate) struct KeyDifferences {
    differences: Rc<HashMap<StoreKey, KeyDifference>>,
    /// Those that are not in the log yet.
    unsaved: Vec<KeyDifference>,
}

impl KeyView {
    /// Returns the candidate's state of `key`, which only the control of its session has written.
    fn find_unwritten_state(&self, key: &StoreKey) -> Option<KeyState> {
        self.find_state(Side::Candidate, key).or_else(|| {
            Some(self.log.sides.borrow()[Side::Control as usize].keys.get(key)?.base.clone())
        })
    }
}

impl KeyDifferences {
    /// Takes account of the keys that `activities` have written, whose versions `keys` has. Their request ended at `time`.
    /// `view` is that request's. `is_different` says whether its sides differ in a key by more than noise.
    pub fn record_writes(
        &mut self,
        (keys, activities, time): (&SessionKeys, &[KeyActivity; 2], Timestamp),
        view: &KeyView,
        is_different: impl Fn(&StoreKey) -> bool,
    ) {
        let changes = activities.iter().flat_map(|activity| &activity.changes);
        let written = changes.map(|(index, change)| (*index, change.key.clone()));
        for key in BTreeSet::from_iter(written) {
            let versions = [Side::Candidate, Side::Control].map(|it| keys.find_version(it, &key));
            // A later request of the session has written it since.
            if versions.iter().flatten().any(|version| version.order.0 > time) {
                continue;
            }
            let [candidate, control] =
                versions.each_ref().map(|it| Some(it.as_ref()?.state.clone()));
            // A newer snapshot has production's write, also if the candidate has omitted it.
            let states = [candidate.or_else(|| view.find_unwritten_state(&key)), control];
            let was_different = self.differences.contains_key(&key);
            let is_logged = states[0] != states[1]
                && (was_different || is_different(&key))
                && states
                    .iter()
                    .flatten()
                    .all(|it| estimate_state_size(it) <= MAX_LOGGED_KEY_BYTES);
            if is_logged || was_different {
                let states = if is_logged { states } else { Default::default() };
                self.unsaved.push(KeyDifference { key, time, states });
                self.add_differences(self.unsaved.last().cloned());
            }
        }
    }

    pub fn add_differences(&mut self, differences: impl IntoIterator<Item = KeyDifference>) {
        for difference in differences {
            let known = Rc::make_mut(&mut self.differences);
            match difference.states {
                [None, None] => known.remove(&difference.key),
                _ => known.insert(difference.key.clone(), difference),
            };
        }
    }

    /// Returns what to commit with the verdict of the request that ended at `time`.
    pub fn take_unsaved(&mut self, time: Timestamp) -> Vec<KeyDifference> {
        self.unsaved.extract_if(.., |difference| difference.time <= time).collect()
    }

    /// Gives `keys` each difference that precedes `end` and that they lack, unless they have a later write.
    pub fn restore_keys(&self, log: &Rc<KeyLog>, keys: &mut SessionKeys, end: Timestamp) {
        for KeyDifference { key, time, states } in self.differences.values() {
            let activities = [Side::Candidate, Side::Control].map(|side| {
                let current = keys.find_version(side, key);
                let state = states[side as usize].clone().filter(|state| {
                    *time < end
                        && current.is_none_or(|it| it.order.0 <= *time && it.state != *state)
                });
                let change = state.map(|new_state| KeyChange {
                    key: key.1.clone(),
                    old_state: None,
                    new_state,
                    late_writes: Vec::new(),
                });
                let changes = Vec::from_iter(change.map(|change| (key.0, change)));
                KeyActivity { changes, ..KeyActivity::default() }
            });
            *keys = log.create_view(keys, *time).add_changes(&activities, *time);
        }
    }
}
