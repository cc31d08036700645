//! Keeps the Redis copies of one executor at the view of its next execution. It writes only the keys
//! in which that differs from what the last execution has left.

use std::cell::RefCell;

use foldhash::{HashMap, HashSet};
use shadowtee_verdict::Side;

use super::{KeyActivity, KeyView, StoreKey};
use crate::ReplayError;
use crate::instance::Instance;
use crate::instance::store::redis::KeyState;

#[derive(Default)]
pub(in crate::engine) struct KeyLoader(RefCell<LoadedKeys>);

/// What is known about the copies' keys. It does no I/O.
#[derive(Default)]
pub(super) struct LoadedKeys {
    /// The state in which the snapshot and the services' start left each key that has changed since.
    bases: HashMap<StoreKey, KeyState>,
    /// The copies have the last version of every other key, as of `sequence_end`.
    outdated_keys: HashSet<StoreKey>,
    sequence_end: u64,
}

impl LoadedKeys {
    /// Returns the keys that the copies of `side` must get for `view`. `get_state` returns what they have.
    pub fn plan_writes<E>(
        &mut self,
        (side, view): (Side, &KeyView),
        get_state: impl Fn(&StoreKey) -> Result<KeyState, E>,
    ) -> Result<Vec<(StoreKey, KeyState)>, E> {
        let mut keys = std::mem::take(&mut self.outdated_keys);
        keys.extend(view.list_recent_keys(side, self.sequence_end));
        self.sequence_end = view.log.next_sequence.get();
        let mut writes = Vec::new();
        for key in keys {
            let (version, current_state) = (view.find_version(side, &key), get_state(&key)?);
            if !view.is_last_version(side, &key, version.as_ref())
                || view.write_deadlines.contains_key(&key)
                || view.common_states.contains_key(&key)
            {
                self.outdated_keys.insert(key.clone());
            }
            let common_state = view.common_states.get(&key).cloned();
            let state = match common_state.or_else(|| Some(view.get_state(&key, &*version?))) {
                Some(state) => {
                    self.bases.entry(key.clone()).or_insert_with(|| current_state.clone());
                    state
                }
                None => self.bases.remove(&key).unwrap_or_else(|| current_state.clone()),
            };
            if state != current_state {
                writes.push((key, state));
            }
        }
        Ok(writes)
    }

    /// Takes account of what an execution has done to the copies.
    pub fn add_activity(&mut self, activity: &KeyActivity) {
        for (store_index, change) in &activity.changes {
            let key = (*store_index, change.key.clone());
            self.bases.entry(key.clone()).or_insert_with(|| change.old_state.clone());
            self.outdated_keys.insert(key);
        }
    }
}

impl KeyLoader {
    /// Gives the copies of `instance` the keys of `view`. Their clock must show the execution's time.
    pub async fn load_view(&self, instance: &Instance, view: &KeyView) -> Result<(), ReplayError> {
        let (stores, to_error) =
            (instance.stores.list_redis_stores(), |error| instance.to_store_error(error));
        let get_state = |(index, key): &StoreKey| stores[*index].get_state(key);
        let writes = self.0.borrow_mut().plan_writes((instance.side, view), get_state);
        let mut writes = writes.map_err(to_error)?;
        for (index, store) in stores.into_iter().enumerate() {
            let states = writes.extract_if(.., |(key, _)| key.0 == index);
            let states = states.map(|((_, key), state)| (key, state)).collect();
            store.set_states(states).await.map_err(to_error)?;
        }
        Ok(())
    }

    /// Returns what `read_commits` has seen in the copies of `instance` since their view was loaded.
    pub fn take_activity(&self, instance: &Instance) -> Result<KeyActivity, ReplayError> {
        let mut activity = KeyActivity::default();
        for (index, store) in instance.stores.list_redis_stores().into_iter().enumerate() {
            for (key, is_prompt) in store.take_accessed_keys() {
                activity.prompt_keys.extend(is_prompt.then(|| (index, key.clone())));
                activity.accessed_keys.push((index, key));
            }
            activity.single_timer_delay = store.single_timer_delay.get();
            let changes = store.take_changes().map_err(|error| instance.to_store_error(error))?;
            activity.changes.extend(changes.into_iter().map(|change| (index, change)));
        }
        self.0.borrow_mut().add_activity(&activity);
        Ok(activity)
    }
}
