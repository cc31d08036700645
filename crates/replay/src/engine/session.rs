//! What a session's executed requests leave for its next ones. It does no I/O.

mod differences;

use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{CaptureId, RowChange, RowOperation, Timestamp};
use shadowtee_diff::SessionIdentifiers;
use shadowtee_state::{ChangeHistory, PatchOperation};
use shadowtee_verdict::{InconclusiveReason, Side};

use self::differences::SessionDifferences;
use super::differences::delays::DelayedWrite;
use super::differences::{Attachment, SessionFlags};
use super::execution_reads::ExecutionReads;
use super::fallback::SnapshotSession;
use super::keys::{KeyDifferences, SessionKeys};
use super::notices::EarlyResult;
use super::own_identifiers::OwnValues;
use super::patch::{Patch, Position, RowId, TableId, identify_row};
use super::pending::PendingRequests;
use super::pool::Processes;
use super::request::DelayedRequest;
use super::search::CommitClaims;
use super::shared_rows::SharedRows;
use crate::credentials::SignatureChoice;

const MAX_SIGNATURE_COUNT: usize = 256;

/// Where a session's requests have left something in the memory of a service.
#[derive(Clone, Default)]
pub(super) struct Placement {
    /// The index of its serving pair.
    pub pair_index: Option<usize>,
    /// The serving processes that have executed some of its requests.
    pub processes: Vec<Processes>,
    current: Option<Processes>,
    /// Whether the current ones have not executed all of them.
    pub is_incomplete: bool,
    /// Hashes of the route and fields of each difference that a repetition of the missing requests has not changed.
    pub known_mismatches: HashSet<u64>,
    /// How many of its requests have needed a repetition of the missing ones.
    pub repetition_count: u32,
    /// Whether a restart has ended processes that had executed some of its requests.
    pub has_lost_processes: bool,
    /// Whether the missing requests may have written to Redis, or to a table that the change log does not cover.
    pub lacks_writes: bool,
}

#[derive(Clone, Default)]
pub(crate) struct SessionMemory {
    pub(super) placement: Placement,
    pub(super) differences: SessionDifferences,
    /// Indexed by side. The writes that production's rows do not represent.
    writes: [Patch; 2],
    has_inexpressible_write: bool,
    /// Its executed requests whose differences have not got their causes yet. A copy shares them.
    pub(super) unconcluded: PendingRequests,
    /// Its executed requests whose differences a check of further rows may still replace. A copy shares them.
    pub(super) unchecked: PendingRequests,
    /// What it has written to Redis.
    pub(super) keys: SessionKeys,
    pub(super) key_differences: KeyDifferences,
    /// The identifiers that the sides generated and that production's rows do not replace.
    pub(super) identifiers: SessionIdentifiers,
    /// What the sides wrote where production's rows have other values.
    pub(super) own_values: OwnValues,
    /// Whether its Redis keys, or its rows without a change log, have values that the sides have drawn.
    pub(super) has_random_write: bool,
    /// How many values of each sequence's reserved range its patches may hold.
    pub(super) sequence_offset: u64,
    /// How many of its requests have added late writes after it had continued.
    pub(super) revision_count: u64,
    /// Production's transactions that its recent requests have made.
    pub(super) claims: CommitClaims,
    /// The candidate's recent writes that production's rows have earlier, oldest first.
    pub(super) delayed_writes: Vec<DelayedWrite>,
    /// The requests of those and of such Redis writes.
    pub(super) delayed_requests: Vec<Rc<DelayedRequest>>,
    /// The tables that its requests have written only in the shadow, because they failed in production.
    pub(super) uncommitted_tables: HashSet<TableId>,
    /// The signatures of those of its refused requests for which the likeliest one was wrong.
    pub(super) signatures: HashMap<CaptureId, SignatureChoice>,
    /// Whether its sides have differed after one waited for a part of an answer that is not recorded.
    pub(super) has_incomplete_recording: bool,
    /// Whether its sides have skipped one of production's writes, because a call's recording was dropped.
    pub(super) has_skipped_write: bool,
    /// Whether it has written to a table that the change log does not cover, or on another engine to Redis.
    pub(super) has_uncovered_writes: bool,
    /// Whether a repetition has omitted writes of its old requests, which production's rows have.
    pub(super) has_omitted_writes: bool,
    /// Like [`super::Engine::keeps_repeated_writes`], during the attempt that decides that.
    pub(super) keeps_repeated_writes: bool,
    /// Whether a repetition keeps the Redis values that it writes, in place of those in `key_differences`.
    pub(super) keeps_repeated_keys: bool,
    /// The start of the earlier request that is being repeated.
    pub(super) repeated_start: Option<Timestamp>,
    /// Present once one of its requests has used a stale table.
    pub(super) on_snapshot: Option<Rc<SnapshotSession>>,
}

impl Placement {
    /// Takes account of the `current` processes of the serving pair.
    pub fn check_processes(&mut self, current: Processes) {
        if self.current.replace(current).is_some_and(|previous| previous != current) {
            (self.is_incomplete, self.has_lost_processes) = (true, true);
        }
    }

    /// Like [`Self::check_processes`], when those execute one of the session's requests.
    pub fn record_processes(&mut self, current: Processes) {
        self.check_processes(current);
        self.processes.retain(|processes| !current.replaces(processes));
        self.processes.push(current);
    }
}

impl SessionMemory {
    /// Records that the request `id` needed `signature`, so that its serving pair has executed another request.
    pub(super) fn record_signature(&mut self, id: CaptureId, signature: SignatureChoice) {
        if self.signatures.len() < MAX_SIGNATURE_COUNT {
            self.signatures.insert(id, signature);
            self.placement.is_incomplete = true;
        }
    }

    /// Forgets all that a repetition of the session on the serving pair `pair_index` rebuilds.
    pub(super) fn restart_on_pair(&mut self, pair_index: Option<usize>) {
        let processes = std::mem::take(&mut self.placement.processes);
        *self = Self {
            placement: Placement { pair_index, processes, ..Placement::default() },

            ..self.create_for_repetition()
        };
    }

    /// Returns the memory with which to repeat the session from its first request.
    pub(super) fn create_for_repetition(&self) -> Self {
        let (differences, sequence_offset) = (self.differences.clone(), self.sequence_offset);
        // Otherwise a repetition draws the values that the session has drawn.
        let sequence_offset = if differences.patch.row_count() > 0 { sequence_offset } else { 0 };
        let (signatures, has_incomplete_recording) =
            (self.signatures.clone(), self.has_incomplete_recording);
        // The repetition of an old request has no counterpart in production's rows, and so cannot replace these.
        let (own_values, mut identifiers) =
            (self.own_values.clone(), SessionIdentifiers::default());
        identifiers.messages.clone_from(&self.identifiers.messages);
        (identifiers.messages)
            .retain_mappings(|it, _| own_values.has_identifier(it) || own_values.has_token(it));
        Self {
            own_values,
            identifiers,
            key_differences: self.key_differences.clone(),
            uncommitted_tables: self.uncommitted_tables.clone(),
            differences,
            sequence_offset,
            signatures,
            has_incomplete_recording,
            has_skipped_write: self.has_skipped_write,
            has_uncovered_writes: self.has_uncovered_writes,
            keeps_repeated_writes: self.keeps_repeated_writes,
            keeps_repeated_keys: self.keeps_repeated_keys,
            ..Self::default()
        }
    }

    /// Records that an earlier request has added late writes, whose keys are below `sequence_offset`.
    pub(super) fn add_revision(&mut self, sequence_offset: u64) {
        self.revision_count += 1;
        self.sequence_offset = self.sequence_offset.max(sequence_offset);
    }

    pub(super) fn count_rows(&self) -> usize {
        self.writes.iter().chain([&self.differences.patch]).map(Patch::row_count).sum()
    }

    /// Returns the memory of its rows if the log's attachments alone restore them, and otherwise 0.
    pub(crate) fn count_restorable_bytes(&self) -> usize {
        let is_restorable = self.differences.log_end.is_none()
            && self.differences.unfinished.is_empty()
            && self.writes.iter().all(|patch| patch.row_count() == 0)
            && self.on_snapshot.is_none()
            && self.find_missing_writes().is_none();
        if is_restorable { self.differences.patch.byte_count() } else { 0 }
    }

    /// Returns why the sides may not see all of the session's earlier writes.
    pub(super) fn find_missing_writes(&self) -> Option<InconclusiveReason> {
        (self.differences.is_incomplete || self.has_inexpressible_write)
            .then_some(InconclusiveReason::State)
    }

    /// Returns for each side the session's differences and the rows `ids` of `shared`.
    pub(super) fn collect_rows(&self, shared: &SharedRows, ids: &[RowId]) -> [Patch; 2] {
        let SessionDifferences { patch, private_rows, log_end, .. } = &self.differences;
        let (mut patches, own_ids) = ([Patch::default(), Patch::default()], patch.list_row_ids());
        for &id in ids.iter().chain(&own_ids) {
            let is_private = private_rows.contains(&id);
            let is_shared = !is_private && shared.copy_row(&mut patches, id, *log_end);
            // A shared row also has other sessions' later changes, which may have removed it.
            if is_private || !is_shared && !shared.has_all_sessions() {
                patches[Side::Candidate as usize].copy_row(patch, id);
            }
        }
        // A repeated request must not find the rows that it has inserted, such as its idempotency key.
        for id in
            self.repeated_start.into_iter().flat_map(|it| self.differences.list_insertions(it))
        {
            patches[Side::Candidate as usize].remove_row(id);
        }
        patches
    }

    /// Returns the patch of `side` at `position`. `rows` is a result of [`Self::collect_rows`].
    pub(super) fn list_operations(
        &self,
        side: Side,
        rows: &[Patch; 2],
        position: Position,
    ) -> Vec<PatchOperation> {
        rows[side as usize].list_operations(&self.writes[side as usize], position)
    }

    /// Whether two results of [`Self::collect_rows`] are the same at `position` for an execution with `reads`.
    pub(super) fn are_rows_equal(
        &self,
        [rows, other]: [&[Patch; 2]; 2],
        position: Position,
        reads: &ExecutionReads,
    ) -> bool {
        Side::ALL.iter().all(|&side| {
            let (index, is_relevant) = (side as usize, |it: &_| reads.may_depend_on(side, it));
            rows[index].has_same_rows(&other[index], (&self.writes[index], position), is_relevant)
        })
    }

    /// Whether the session has inserted the row that `change` of `side` writes.
    pub(super) fn has_inserted(&self, side: Side, change: &RowChange) -> bool {
        self.writes[side as usize].has_extra_row(identify_row(change), Position::default())
    }

    /// Adds a write of `side` that production's rows will never have. Its execution had `rows` at `position`.
    pub(super) fn add_write(
        &mut self,
        side: Side,
        change: &RowChange,
        (rows, position): (&[Patch; 2], Position),
    ) {
        let patch = &mut self.writes[side as usize];
        self.has_inexpressible_write |= patch.is_full()
            || matches!(change.operation, RowOperation::Truncate | RowOperation::Omitted);
        if !self.has_inexpressible_write {
            patch.add_write(change, &rows[side as usize], position);
        }
    }

    /// Gives each verdict from `time` on an attachment. A restoration then reads all of the session's verdicts.
    pub(crate) fn require_attachments(&mut self, time: Timestamp) {
        self.differences.require_attachments(time);
    }

    /// Returns what to commit with the verdict of the request that ended at `time`.
    pub(super) fn take_attachment(&mut self, time: Timestamp) -> Option<Attachment> {
        let own_writes = self.own_values.take_unsaved(time);
        let key_differences = self.key_differences.take_unsaved(time);
        let flags = SessionFlags {
            has_uncovered_writes: self.has_uncovered_writes || !self.keys.is_empty(),
            has_incomplete_recording: self.has_incomplete_recording,
            has_skipped_write: self.has_skipped_write,
        };
        if !own_writes.is_empty() || !key_differences.is_empty() || flags != SessionFlags::default()
        {
            self.require_attachments(time);
        }
        let attachment = self.differences.take_attachment(time)?;
        Some(Attachment {
            sequence_offset: self.sequence_offset,
            own_writes,
            key_differences,
            flags,
            ..attachment
        })
    }

    pub(super) fn add_early_results(&mut self, results: Vec<Rc<EarlyResult>>) {
        self.differences.unfinished.extend(results.into_iter().map(|result| (result, 0)));
    }

    pub(super) fn list_early_results(&self) -> impl Iterator<Item = &EarlyResult> {
        self.differences.unfinished.iter().map(|entry| &*entry.0)
    }

    /// Returns what its requests in other partitions have added since the last call, and forgets the finished ones.
    pub(super) fn take_early_attachments(
        &mut self,
        has_finished: impl Fn(&EarlyResult) -> bool,
    ) -> Vec<Attachment> {
        let mut attachments = Vec::new();
        self.differences.unfinished.retain_mut(|(result, known_count)| {
            if let Some(mut attachment) = result.attachment.borrow().clone() {
                let previous_count = std::mem::replace(known_count, attachment.differences.len());
                attachment.differences.drain(..previous_count);
                attachments.push(attachment);
            }
            !has_finished(result)
        });
        attachments
    }

    /// Forgets what a restoration from all of its requests rebuilds.
    pub(crate) fn forget_rows(&mut self) {
        (self.differences, self.writes, self.identifiers, self.own_values) = Default::default();
        (self.has_inexpressible_write, self.placement.is_incomplete) = (false, true);
    }

    /// Takes account of requests that another attempt or engine has executed.
    pub(super) fn restore_attachments(
        &mut self,
        (shared, history): (&SharedRows, &ChangeHistory),
        mut attachments: Vec<Attachment>,
    ) {
        for Attachment { flags, .. } in &attachments {
            self.has_uncovered_writes |= flags.has_uncovered_writes;
            self.has_incomplete_recording |= flags.has_incomplete_recording;
            self.has_skipped_write |= flags.has_skipped_write;
        }
        for write in attachments.iter_mut().flat_map(|it| it.own_writes.drain(..)) {
            self.own_values.restore_write(write, &mut self.identifiers.messages);
        }
        let key_differences = attachments.iter_mut().flat_map(|it| it.key_differences.drain(..));
        self.key_differences.add_differences(key_differences);
        let offsets = attachments.iter().map(|it| it.sequence_offset);
        self.sequence_offset = offsets.fold(self.sequence_offset, u64::max);
        self.differences.restore_attachments((shared, history), attachments);
    }
}
