//! The versions of one patched row. A copy shares them, so its cost does not depend on the row's write rate.

use std::rc::Rc;

use shadowtee_diff::RowDifference;

use super::Position;
use super::row::{Backfill, RowPatch};

struct Version {
    position: Position,
    difference: Rc<RowDifference>,
    backfill: Backfill,
    /// The fold through `difference`.
    patch: RowPatch,
    previous: Option<Rc<Self>>,
}

#[derive(Clone, Default)]
pub(super) struct RowHistory {
    /// Rows are inserted in the order of their first differences.
    pub sequence: u64,
    /// The fold of the differences that every available state includes.
    base: Rc<RowPatch>,
    newest: Option<Rc<Version>>,
}

impl Drop for Version {
    /// A recursive drop of a long list would overflow the stack.
    fn drop(&mut self) {
        let mut previous = self.previous.take();
        while let Some(mut version) = previous.and_then(Rc::into_inner) {
            previous = version.previous.take();
        }
    }
}

impl RowHistory {
    pub fn new(sequence: u64) -> Self {
        Self { sequence, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.newest.is_none() && matches!(*self.base, RowPatch::Equal)
    }

    /// Iterates from the newest version.
    fn list_versions(&self) -> impl Iterator<Item = &Rc<Version>> {
        std::iter::successors(self.newest.as_ref(), |version| version.previous.as_ref())
    }

    fn find_version(&self, position: Position) -> Option<&Rc<Version>> {
        self.list_versions().find(|version| version.position <= position)
    }

    /// Returns the fold of the differences through `position`.
    pub fn get_patch(&self, position: Position) -> &RowPatch {
        self.find_version(position).map_or(&self.base, |version| &version.patch)
    }

    /// Returns the fold of all differences.
    pub fn get_newest_patch(&self) -> &RowPatch {
        self.newest.as_ref().map_or(&self.base, |version| &version.patch)
    }

    pub fn get_last_position(&self) -> Option<Position> {
        self.newest.as_ref().map(|version| version.position)
    }

    pub fn copy_from(&mut self, source: &Self) {
        *self = Self { sequence: self.sequence, ..source.clone() };
    }

    /// Gives the row `patch` at every position.
    pub fn reset(&mut self, patch: RowPatch) {
        (self.base, self.newest) = (Rc::new(patch), None);
    }

    fn push_version(
        &mut self,
        position: Position,
        difference: Rc<RowDifference>,
        backfill: Backfill,
    ) {
        let patch = self.get_patch(position).clone().add_logged_difference(&difference, backfill);
        let previous = self.newest.take();
        self.newest = Some(Rc::new(Version { position, difference, backfill, patch, previous }));
    }

    /// Removes the versions after `position`, calls `edit`, and adds their differences again.
    fn edit_at(&mut self, position: Position, edit: impl FnOnce(&mut Self)) {
        let later = self.list_versions().take_while(|version| version.position > position);
        let later =
            Vec::from_iter(later.map(|it| (it.position, it.difference.clone(), it.backfill)));
        self.newest = self.find_version(position).cloned();
        edit(self);
        for (position, difference, backfill) in later.into_iter().rev() {
            self.push_version(position, difference, backfill);
        }
    }

    pub fn add_difference(
        &mut self,
        position: Position,
        difference: &RowDifference,
        backfill: Backfill,
    ) {
        self.edit_at(position, |row| {
            row.push_version(position, Rc::new(difference.clone()), backfill)
        });
    }

    /// Removes the versions that no execution from `horizon` on needs.
    pub fn fold_through(&mut self, horizon: Position) {
        if self.find_version(horizon).is_some() {
            self.edit_at(horizon, |row| row.reset(row.get_patch(horizon).clone()));
        }
    }
}
