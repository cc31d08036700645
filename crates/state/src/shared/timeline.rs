//! The states that a shared server has, and the extension's ID for each.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use shadowtee_branch::StateId;

use crate::error::Result;
use crate::{StaleTable, State, StateError};

pub(super) struct Timeline {
    first_state: State,
    /// From `first_state` on. Never empty.
    ids: VecDeque<StateId>,
    /// The states of the branches that have not been reset yet.
    pinned_ids: Vec<Weak<StateId>>,
    pub stale_tables: Vec<StaleTable>,
    /// Why no further state will follow.
    pub end: Option<StateError>,
}

impl Timeline {
    pub fn new(initial_id: StateId) -> Self {
        let (first_state, pinned_ids, stale_tables, end) = Default::default();
        Self { first_state, ids: [initial_id].into(), pinned_ids, stale_tables, end }
    }

    pub fn last_state(&self) -> State {
        self.first_state + self.ids.len() - 1
    }

    pub fn get_id(&self, state: State) -> Result<StateId> {
        let offset =
            state.checked_sub(self.first_state).ok_or(StateError::StateUnavailable(state))?;
        let get_error = || self.end.clone().unwrap_or(StateError::StateUnavailable(state));
        self.ids.get(offset).copied().ok_or_else(get_error)
    }

    /// Returns the states with `ids`, extended to `state`.
    pub fn find_states(&self, ids: RangeInclusive<StateId>, state: State) -> RangeInclusive<State> {
        let start = self.first_state + self.ids.partition_point(|id| id < ids.start());
        match self.ids.partition_point(|id| id <= ids.end()) {
            0 => state..=state,
            count => start.min(state)..=(self.first_state + count - 1).max(state),
        }
    }

    /// `None` is a state that equals the previous one on this server.
    pub fn append_ids(&mut self, ids: impl Iterator<Item = Option<StateId>>) {
        for id in ids {
            self.ids.push_back(id.unwrap_or(self.ids[self.ids.len() - 1]));
        }
    }

    /// Makes `state` the only one.
    pub fn skip_to(&mut self, state: State, id: StateId) {
        (self.first_state, self.ids) = (state, [id].into());
    }

    /// Returns the oldest state, which stays readable until the result is dropped.
    pub fn pin_first_state(&mut self) -> (State, Arc<StateId>) {
        let id = Arc::new(self.ids[0]);
        self.pinned_ids.push(Arc::downgrade(&id));
        (self.first_state, id)
    }

    /// Removes the states before `state` except the last. Returns the oldest ID that must stay readable.
    pub fn remove_before(&mut self, state: State) -> StateId {
        let count = state.min(self.last_state()).saturating_sub(self.first_state);
        self.ids.drain(..count);
        self.first_state += count;
        self.pinned_ids.retain(|id| id.strong_count() > 0);
        self.pinned_ids.iter().filter_map(Weak::upgrade).map(|id| *id).fold(self.ids[0], Ord::min)
    }
}
