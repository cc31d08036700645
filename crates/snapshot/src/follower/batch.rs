//! The unit in which production's changes are masked, applied and logged.

use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::Timestamp;
use shadowtee_database::LoggedChange;
use shadowtee_database::decoding::{Message, parse_message};
use shadowtee_database::replication::Lsn;

use super::changes::ChangeMasker;
use super::overlap::CommitId;
use crate::error::Result;
use crate::error::SnapshotError::Diverged;

/// Whole transactions, or a part of a large one. A `Change` is an unmasked message of the output
/// plugin at first, and then a [`LoggedChange`].
pub(super) struct Batch<Change = LoggedChange> {
    pub(super) changes: Vec<Change>,
    pub(super) commits: Vec<Commit>,
    pub(super) truncated_tables: Vec<u32>,
    /// The position after the batch, and the cluster time through which no commit is missing there.
    /// Absent if the batch ends inside a transaction.
    pub(super) end: Option<(Lsn, Timestamp)>,
}

pub(super) struct Commit {
    pub(super) id: CommitId,
    /// How many of the batch's changes are in this transaction.
    pub(super) change_count: usize,
    pub(super) timestamp: Timestamp,
    pub(super) time_error: Duration,
}

impl<Change> Default for Batch<Change> {
    fn default() -> Self {
        Self { changes: Vec::new(), commits: Vec::new(), truncated_tables: Vec::new(), end: None }
    }
}

impl Batch<Bytes> {
    /// After an error, the batch has only the transactions that precede it, and is absent without any.
    pub(super) fn mask_changes(self, masker: &mut ChangeMasker) -> (Option<Batch>, Result<()>) {
        let (mut messages, mut batch) = (self.changes.into_iter(), Batch::default());
        for mut commit in self.commits {
            let (previous_count, truncation_count) =
                (batch.changes.len(), batch.truncated_tables.len());
            let result = batch.add_messages(messages.by_ref().take(commit.change_count), masker);
            if result.is_err() {
                batch.changes.truncate(previous_count);
                batch.truncated_tables.truncate(truncation_count);
                return (batch.end.is_some().then_some(batch), result);
            }
            masker.end_transaction();
            commit.change_count = batch.changes.len() - previous_count;
            batch.end = Some((commit.id.position, Timestamp(0)));
            batch.commits.push(commit);
        }
        let result = batch.add_messages(messages, masker);
        (result.is_ok().then_some(Batch { end: self.end, ..batch }), result)
    }
}

impl Batch {
    fn add_messages(
        &mut self,
        messages: impl Iterator<Item = Bytes>,
        masker: &mut ChangeMasker,
    ) -> Result<()> {
        for message in messages {
            let text = str::from_utf8(&message)
                .map_err(|_| Diverged("a change is not valid UTF-8".into()))?;
            match parse_message(text).map_err(|error| Diverged(error.to_string()))? {
                Message::Row(row) => self.changes.extend(masker.mask_row(row)?),
                Message::Truncate(names, _) => {
                    let (truncations, oids) = masker.convert_truncation(&names)?;
                    self.changes.extend(truncations);
                    self.truncated_tables.extend(oids);
                }
                Message::Begin { id } => masker.begin_transaction(id),
                Message::Commit { .. } | Message::Marker { .. } => {}
            }
        }
        Ok(())
    }

    /// Removes the later half of the transactions, or of the changes of the only one.
    pub(super) fn split_off_half(&mut self) -> Self {
        let mut commits = self.commits.split_off(self.commits.len() / 2);
        let mut change_count = self.commits.iter().map(|commit| commit.change_count).sum();
        if self.commits.is_empty() {
            change_count = self.changes.len() / 2;
            commits.iter_mut().for_each(|commit| commit.change_count -= change_count);
        }
        let end = self.commits.last().map(|commit| (commit.id.position, Timestamp(0)));
        let (changes, end) =
            (self.changes.split_off(change_count), std::mem::replace(&mut self.end, end));
        Self { changes, commits, truncated_tables: Vec::new(), end }
    }
}
