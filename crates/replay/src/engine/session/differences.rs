//! The candidate's differences from production's rows, as one session sees them. It does no I/O.
//!
//! A request's differences take the form that they have in the log before they are applied. So a session that applies
//! the logged ones gets the same rows.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{RowOperation, Timestamp};
use shadowtee_diff::RowDifference;
use shadowtee_state::ChangeHistory;
use shadowtee_verdict::Side;

use crate::engine::differences::references::References;
use crate::engine::differences::{
    Attachment, DatedDifference, generates_key, is_expressible, place_differences,
};
use crate::engine::notices::EarlyResult;
use crate::engine::patch::{Patch, Position, RowId, RowPatch, get_change, identify_row};
use crate::engine::shared_rows::SharedRows;

#[derive(Clone, Default)]
pub(in crate::engine) struct SessionDifferences {
    pub patch: Patch,
    /// The rows that have had a difference which other sessions do not see. Theirs no longer change those.
    pub private_rows: HashSet<RowId>,
    /// When the candidate alone first inserted each row.
    insertion_times: HashMap<RowId, Timestamp>,
    /// The rows with differences after `log_end`: the fold through those, and whether the row is then private.
    deferred_rows: HashMap<RowId, (RowPatch, bool)>,
    /// Present once the change log has stopped before the end of one of its requests' windows. Its requests then run on
    /// production's rows of this time, and `patch` has only the differences until then.
    pub log_end: Option<Timestamp>,
    /// As in [`Attachment::partial_requests`].
    pub partial_requests: HashMap<Timestamp, [usize; 2]>,
    /// The rows that it has inserted after `log_end`.
    pub insertions: References,
    /// As in [`Attachment::resolved_keys`], until they are in the log.
    pub unsaved_keys: Vec<(u64, String)>,
    /// Those that are not in the log yet, each with the end of its request.
    unsaved: Vec<(Timestamp, DatedDifference)>,
    /// The end of the first request whose verdict has an attachment. Each further verdict has one too.
    pub stored_from: Option<Timestamp>,
    pub is_incomplete: bool,
    /// Its requests in other partitions that may still add late writes, and how many of their differences it has.
    pub unfinished: Vec<(Rc<EarlyResult>, usize)>,
}

impl SessionDifferences {
    fn is_deferred(&self, dated: &DatedDifference) -> bool {
        self.log_end.is_some_and(|end| dated.date.get_time() > end)
    }

    /// Returns the fold that a further difference of the row `id` continues, and whether that row is private.
    fn find_row(
        &self,
        shared: &SharedRows,
        id: RowId,
        position: Position,
    ) -> (Option<RowPatch>, bool) {
        if let Some((row, is_private)) = self.deferred_rows.get(&id) {
            return (Some(row.clone()), *is_private);
        }
        let (own, is_private) =
            (self.patch.get_row(id, position).cloned(), self.private_rows.contains(&id));
        let row = match shared.patches[Side::Candidate as usize].get_row(id, position) {
            Some(row) if !is_private => Some(row.clone()),
            // Another session has removed its differences.
            None if !is_private && shared.has_all_sessions() => own.map(|_| RowPatch::Equal),
            _ => own,
        };
        (row, is_private)
    }

    /// The only function that changes `patch`. Returns false if `dated` leaves equal rows equal.
    fn apply_difference(
        &mut self,
        shared: &SharedRows,
        position: Position,
        dated: &DatedDifference,
    ) -> bool {
        let (difference, change) = (&dated.difference, get_change(&dated.difference));
        let id = identify_row(change);
        self.is_incomplete |= self.patch.is_full() || !is_expressible(difference);
        if self.is_incomplete {
            return false;
        }
        if self.is_deferred(dated) {
            let (old, is_private) = self.find_row(shared, id, position);
            let new = old.clone().unwrap_or_default().add_difference(difference);
            let is_added = old.is_some() || !matches!(new, RowPatch::Equal);
            self.deferred_rows
                .extend(is_added.then_some((id, (new, is_private || !dated.is_shared))));
            return is_added;
        }
        if let Some(base) = &dated.base {
            self.patch.set_row(id, base.clone());
        }
        let is_added = self.patch.add_logged_difference(position, difference, dated.backfill);
        self.private_rows.extend((is_added && !dated.is_shared).then_some(id));
        if matches!(difference, RowDifference::Extra(_)) && change.operation == RowOperation::Insert
        {
            self.insertion_times.entry(id).or_insert(dated.date.get_time());
        }
        is_added
    }

    /// Adds the `differences` of the request that ended at `time`, also to `shared` if other sessions see them. It calls
    /// `publish` for each of those, and says whether `shared` has it.
    pub fn record_differences(
        &mut self,
        shared: &mut SharedRows,
        (differences, time): (Vec<(Position, DatedDifference)>, Timestamp),
        mut publish: impl FnMut(&mut DatedDifference, bool),
    ) {
        for (position, mut dated) in differences {
            let change = get_change(&dated.difference);
            let (id, is_applied) = (identify_row(change), !self.is_deferred(&dated));
            let (row, is_private) = self.find_row(shared, id, position);
            // Two sessions that were executed at the same time have drawn the same key.
            let is_conflict = matches!(dated.difference, RowDifference::Extra(_))
                && generates_key(change)
                && shared.patches[Side::Candidate as usize].has_row(id);
            dated.base = row.filter(|_| !dated.is_shared && !is_private && !is_conflict);
            shared.is_incomplete |= is_conflict && dated.is_shared;
            dated.is_shared &= !is_conflict && !is_private && is_expressible(&dated.difference);
            let is_added = self.apply_difference(shared, position, &dated)
                | (dated.is_shared
                    && is_applied
                    && shared.add_difference(Side::Candidate, position, &dated.difference));
            if is_added {
                if dated.is_shared {
                    publish(&mut dated, is_applied);
                }
                self.unsaved.push((time, dated));
            }
        }
    }

    /// Adds `attachments` of the session's earlier requests. `shared` gets their shared differences from the log itself.
    pub fn restore_attachments(
        &mut self,
        (shared, history): (&SharedRows, &ChangeHistory),
        attachments: Vec<Attachment>,
    ) {
        let (mut differences, mut is_incomplete) = (Vec::new(), false);
        for attachment in attachments {
            self.stored_from = Some(Timestamp::default());
            self.partial_requests.extend(attachment.partial_requests);
            is_incomplete |= attachment.is_incomplete;
            differences.extend(attachment.differences);
        }
        for (position, mut dated) in place_differences(history, differences) {
            is_incomplete |= !dated.is_keyed && !self.is_deferred(&dated);
            dated.is_shared &= !shared.is_conflict(identify_row(get_change(&dated.difference)));
            self.apply_difference(shared, position, &dated);
        }
        self.is_incomplete |= is_incomplete;
    }

    /// Iterates over the rows that the candidate alone has inserted from `time` on.
    pub fn list_insertions(&self, time: Timestamp) -> impl Iterator<Item = RowId> {
        self.insertion_times.iter().filter(move |it| *it.1 >= time).map(|it| *it.0)
    }

    /// Folds the differences that every execution from `horizon` on sees.
    pub fn remove_obsolete(&mut self, horizon: Position) {
        self.patch.remove_obsolete(horizon);
        self.insertion_times.retain(|&id, _| self.patch.has_row(id));
    }

    pub fn require_attachments(&mut self, time: Timestamp) {
        self.stored_from = Some(self.stored_from.map_or(time, |first| first.min(time)));
    }

    /// Returns what to commit with the verdict of the request that ended at `time`. A further call for that request
    /// returns only the differences that were added since.
    pub fn take_attachment(&mut self, time: Timestamp) -> Option<Attachment> {
        let partial_requests =
            Vec::from_iter(self.partial_requests.get(&time).map(|&it| (time, it)));
        if self.is_incomplete || !self.unsaved.is_empty() || !partial_requests.is_empty() {
            self.require_attachments(time);
        }
        let differences = self.unsaved.extract_if(.., |entry| entry.0 <= time);
        let differences = differences.map(|entry| entry.1).collect();
        self.stored_from.is_some_and(|first| first <= time).then(|| Attachment {
            differences,
            is_incomplete: self.is_incomplete,
            partial_requests,
            resolved_keys: std::mem::take(&mut self.unsaved_keys),
            ..Attachment::default()
        })
    }
}
