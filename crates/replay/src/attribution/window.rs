//! The time during which a request can have effects, and the effects that it has been given.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use shadowtee_capture::{RowChange, TableSchema};

use super::Dispute;
use super::late_commits::VISIBILITY_MARGIN;
use super::tokens::{RequestTokens, Shape, WriteHistory, get_row_shape};

/// Identifies a request within one [`Attribution`](super::Attribution).
pub(crate) type WindowId = u64;
/// A digest of a request's method and route.
pub(crate) type RouteKey = u64;

/// What attribution knows about a request before it is sent.
pub(crate) struct WindowSpec {
    pub sent_at: Instant,
    pub route: RouteKey,
    /// Whether the method is one that should not write.
    pub is_safe_method: bool,
    pub session: Rc<dyn AsRef<WriteHistory>>,
}

/// A transaction.
pub(super) struct TimedEffect {
    pub time: Instant,
    pub shape: Shape,
    pub changes: Vec<RowChange>,
}

impl TimedEffect {
    pub fn new(time: Instant, changes: Vec<RowChange>) -> Self {
        Self { time, shape: get_row_shape(&changes), changes }
    }
}

#[derive(Default)]
pub(super) struct WindowSide {
    pub responded_at: Option<Instant>,
    pub tokens: RequestTokens,
    pub effects: Vec<TimedEffect>,
}

impl WindowSide {
    pub fn count_effects(&self, shape: Shape) -> usize {
        self.list_commit_times(shape).count()
    }

    pub fn list_commit_times(&self, shape: Shape) -> impl Iterator<Item = Instant> {
        self.effects.iter().filter(move |effect| effect.shape == shape).map(|effect| effect.time)
    }

    /// Iterates over the effects after the response.
    pub fn list_late_effects(&self) -> impl Iterator<Item = &TimedEffect> {
        self.effects.iter().filter(|effect| Some(effect.time) > self.responded_at)
    }
}

pub(super) struct Window {
    pub spec: WindowSpec,
    /// The next request of the same session.
    pub successor: Option<WindowId>,
    pub sides: [WindowSide; 2],
    pub ambiguous_tables: Vec<Arc<TableSchema>>,
    pub disputes: Vec<Rc<Dispute>>,
}

impl Window {
    /// Records that the transaction with `changes` may or may not be this request's.
    pub fn mark_ambiguous(&mut self, changes: &[RowChange], dispute: Rc<Dispute>) {
        self.disputes.push(dispute);
        changes.iter().for_each(|change| self.add_ambiguous_table(&change.table));
    }

    pub fn add_ambiguous_table(&mut self, table: &Arc<TableSchema>) {
        if !self.ambiguous_tables.iter().any(|known| Arc::ptr_eq(known, table)) {
            self.ambiguous_tables.push(table.clone());
        }
    }

    /// If a side has an effect after its response, returns the range of all such effects and of
    /// each side's last one.
    pub fn find_late_commit_times(&self) -> Option<[Instant; 2]> {
        let late_times =
            self.sides.iter().flat_map(WindowSide::list_late_effects).map(|effect| effect.time);
        let last_times = (self.sides.iter())
            .filter_map(|side| side.effects.iter().map(|effect| effect.time).max());
        let start = late_times.min()?.min(last_times.clone().min()?);
        Some([start, last_times.max()? + VISIBILITY_MARGIN])
    }

    /// Returns how many more effects of `shape` the side at `index` has than the other side.
    pub fn get_surplus(&self, index: usize, shape: Shape) -> isize {
        self.sides[index].count_effects(shape) as isize
            - self.sides[1 - index].count_effects(shape) as isize
    }
}

/// The open windows, in the order in which their requests were sent.
#[derive(Default)]
pub(super) struct Windows {
    pub first_id: WindowId,
    entries: VecDeque<Option<Window>>,
}

impl Windows {
    pub fn push(&mut self, spec: WindowSpec) -> WindowId {
        let id = self.end_id();
        let previous_id = (*spec.session).as_ref().last_window.replace(Some(id));
        if let Some(previous) = previous_id.and_then(|id| self.get_mut(id)) {
            previous.successor = Some(id);
        }
        self.entries.push_back(Some(Window {
            spec,
            successor: None,
            sides: Default::default(),
            ambiguous_tables: Vec::new(),
            disputes: Vec::new(),
        }));
        id
    }

    pub fn get(&self, id: WindowId) -> Option<&Window> {
        self.entries.get(id.checked_sub(self.first_id)? as usize)?.as_ref()
    }

    pub fn get_mut(&mut self, id: WindowId) -> Option<&mut Window> {
        self.entries.get_mut(id.checked_sub(self.first_id)? as usize)?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Window> {
        self.entries.iter().flatten()
    }

    pub fn end_id(&self) -> WindowId {
        self.first_id + self.entries.len() as WindowId
    }

    pub fn remove(&mut self, id: WindowId) -> Option<Window> {
        let window = self.entries.get_mut(id.checked_sub(self.first_id)? as usize)?.take();
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_id += 1;
        }
        window
    }
}
