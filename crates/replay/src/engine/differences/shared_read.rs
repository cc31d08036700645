//! Tells which logged differences a request can have read, outside a run. It does no I/O.

use std::collections::BTreeSet;

use shadowtee_capture::{RowChange, Timestamp};
use shadowtee_database::SnapshotExtract;
use shadowtee_diff::Production;

use super::Attachment;
use crate::engine::patch::{get_change, get_row_values};
use crate::engine::shared_rows::split_words;
use crate::engine::words::list_texts;

/// What one request has read.
pub(crate) struct SharedRead {
    pub end: Timestamp,
    /// Each as `SCHEMA.TABLE`.
    tables: BTreeSet<String>,
    /// Those of its messages.
    words: BTreeSet<String>,
}

impl SharedRead {
    pub fn new(production: &Production, tables: BTreeSet<String>) -> Self {
        let texts = list_texts(production);
        let words = texts.iter().flat_map(|text| split_words(text)).map(String::from).collect();
        Self { end: production.capture.header.timestamp, tables, words }
    }

    /// Returns the time of the newest earlier difference that `attachment` shares in one of its tables, and whether its
    /// messages have a key or a foreign key of such a row.
    pub fn find_difference(&self, attachment: &Attachment) -> Option<(bool, Timestamp)> {
        let is_mentioned = |row: &RowChange| {
            let values = row.table.columns.iter().zip(get_row_values(row));
            let keys = values.filter(|it| it.0.is_key || it.0.is_foreign_key).flat_map(|it| it.1);
            keys.flat_map(|key| split_words(key)).any(|word| self.words.contains(word))
        };
        let differences = attachment.differences.iter().filter_map(|dated| {
            let (row, time) = (get_change(&dated.difference), dated.date.get_time());
            let name = SnapshotExtract::format_table_name(&row.table.schema, &row.table.name);
            (dated.is_shared && time <= self.end && self.tables.contains(&name))
                .then(|| (is_mentioned(row), time))
        });
        differences.max()
    }
}
