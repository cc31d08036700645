//! Merges the change logs of several databases by time.

use std::collections::VecDeque;

use futures::future::try_join_all;
use shadowtee_cluster::Generation;

use super::reader::SegmentReader;
use super::*;

/// Returns each transaction that a generation lacks once: in commit order within a database, and by
/// timestamp between databases. Every reader returns the same sequence.
pub struct ChangeLogReader {
    inputs: Vec<Input>,
}

struct Input {
    reader: SegmentReader,
    /// What `reader` has returned and the merge has not.
    queue: VecDeque<LoggedTransaction>,
    /// As of the end of `queue`.
    complete_through: Timestamp,
    has_ended: bool,
}

impl Input {
    /// Cancel safe.
    async fn fill_queue(&mut self) -> Result<()> {
        if self.queue.is_empty() && !self.has_ended {
            let batch = self.reader.read_batch().await?;
            self.queue = batch.transactions.into();
            (self.complete_through, self.has_ended) = (batch.complete_through, batch.has_ended);
        }
        Ok(())
    }

    /// Returns the time through which the merge has returned every transaction of this input.
    fn get_merged_time(&self) -> Timestamp {
        let first = self.queue.front();
        first.map_or(self.complete_through, |it| it.timestamp - Duration::from_nanos(1))
    }
}

impl SnapshotStore {
    /// Returns a reader of the unnamed database's transactions that follow `generation`.
    pub fn open_change_log_reader(&self, generation: &Generation) -> Result<ChangeLogReader> {
        self.open_merged_reader(generation, &[None])
    }

    /// Returns a reader of the transactions of `databases` that follow `generation`. The schema of a named
    /// database's table is `NAME:SCHEMA`. The log ends where that of any database does.
    pub fn open_merged_reader(
        &self,
        generation: &Generation,
        databases: &[Option<String>],
    ) -> Result<ChangeLogReader> {
        let open_input = |name: &Option<String>| {
            let mut reader = self.for_database(name.as_deref()).open_segment_reader(generation)?;
            reader.schema_prefix = crate::format_schema_prefix(name.as_deref());
            let (queue, complete_through) = Default::default();
            Ok(Input { reader, queue, complete_through, has_ended: false })
        };
        Ok(ChangeLogReader { inputs: databases.iter().map(open_input).collect::<Result<_>>()? })
    }
}

impl ChangeLogReader {
    /// Leaves out the tables and columns that `image` lacks, because production has added them since.
    pub fn with_schema_of(mut self, image: &crate::DatabaseImage) -> Self {
        for Input { reader, .. } in &mut self.inputs {
            reader.description = image.find_change_log(&reader.segment().database).cloned();
        }
        self
    }

    /// Returns the transactions of the databases that are not `is_selected` without their changes.
    pub fn select_changes(mut self, is_selected: impl Fn(Option<&str>) -> bool) -> Self {
        for Input { reader, .. } in &mut self.inputs {
            reader.decodes_changes = is_selected(reader.segment().database.as_deref());
        }
        self
    }

    /// Returns about 1 MiB of further transactions for each database at most. It does not wait for the
    /// follower: a batch without transactions is at the current end of the log. A record that is missing or
    /// damaged in every copy ends the log. Cancel safe, and it can be called again after an error.
    pub async fn read_batch(&mut self) -> Result<ChangeLogBatch> {
        try_join_all(self.inputs.iter_mut().map(Input::fill_queue)).await?;
        let transactions = Vec::from_iter(std::iter::from_fn(|| self.take_transaction()));
        let complete_through = self.inputs.iter().map(Input::get_merged_time).min();
        let has_ended = complete_through.is_none()
            || self.inputs.iter().any(|it| {
                it.has_ended && it.queue.is_empty() && Some(it.complete_through) == complete_through
            });
        let complete_through = complete_through.unwrap_or_default();
        Ok(ChangeLogBatch { transactions, complete_through, has_ended })
    }

    /// Removes the earliest transaction, unless an input may still get one that precedes it.
    fn take_transaction(&mut self) -> Option<LoggedTransaction> {
        let heads = (self.inputs.iter().enumerate())
            .filter_map(|(index, input)| Some((input.queue.front()?.timestamp, index)));
        let (timestamp, index) = heads.min()?;
        let is_decided =
            |input: &Input| !input.queue.is_empty() || input.complete_through >= timestamp;
        self.inputs.iter().all(is_decided).then(|| self.inputs[index].queue.pop_front())?
    }
}
