//! Decodes the records that `extension/report.rs` writes.

use std::collections::HashSet;
use std::mem::take;

use bytes::Buf;
use shadowtee_capture::{ColumnValue, RowOperation, escape_invalid_utf8};

use crate::error::{BranchError, Result};
use crate::layout::record;

/// A transaction that a service committed in a branch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transaction {
    /// PostgreSQL's transaction ID.
    pub id: u32,
    /// Its changes, in order.
    pub changes: Vec<Change>,
    /// Its notifications, in order. Like PostgreSQL, it omits repetitions.
    pub notifications: Vec<Notification>,
}

/// A change of one row. Values are in the order of the columns of `table_id`, without dropped ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The OID of the table, or for a partition that of its root.
    pub table_id: u32,
    /// The OID of the partition, if the table has partitions.
    pub partition_id: Option<u32>,
    /// An insert, update or deletion. A move to another partition is a deletion and an insert.
    pub operation: RowOperation,
    /// The row before the change, or empty for an insert.
    pub old_values: Vec<ColumnValue>,
    /// The row after the change, or empty for a deletion.
    pub new_values: Vec<ColumnValue>,
}

/// The arguments of `NOTIFY` or `pg_notify`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Notification {
    /// The channel's name.
    pub channel: String,
    /// The payload, which may be empty.
    pub payload: String,
}

/// Returns the transactions in `input` that have an effect, and advances `first_unread_entry_index`.
pub(crate) fn decode_transactions(
    mut input: &[u8],
    first_unread_entry_index: &mut u32,
) -> Result<Vec<Transaction>> {
    let mut transactions = Vec::new();
    let mut transaction = Transaction::default();
    let mut notifications = HashSet::new();
    while let Ok(record_type) = input.try_get_u8() {
        let operation = match record_type {
            record::INSERT => RowOperation::Insert,
            record::UPDATE => RowOperation::Update,
            record::DELETE => RowOperation::Delete,
            record::NOTIFICATION => {
                let channel = decode_value(&mut input)?.unwrap_or_default();
                let payload = decode_value(&mut input)?.unwrap_or_default();
                let notification = Notification { channel, payload };
                if notifications.insert(notification.clone()) {
                    transaction.notifications.push(notification);
                }
                continue;
            }
            record::COMMIT => {
                *first_unread_entry_index = input.try_get_u32()?;
                let id = input.try_get_u32()?;
                if transaction != Transaction::default() {
                    transactions.push(Transaction { id, ..take(&mut transaction) });
                }
                notifications.clear();
                continue;
            }
            _ => return Err(BranchError::MalformedTransactions),
        };
        transaction.changes.push(decode_change(&mut input, operation)?);
    }
    Ok(transactions)
}

/// Returns the rows in a result of `read_watched_rows`, as deletions.
pub(crate) fn decode_watched_rows(mut input: &[u8]) -> Result<Vec<Change>> {
    let mut rows = Vec::new();
    while input.try_get_u8().is_ok() {
        rows.push(decode_change(&mut input, RowOperation::Delete)?);
    }
    Ok(rows)
}

fn decode_change(input: &mut &[u8], operation: RowOperation) -> Result<Change> {
    let table_id = input.try_get_u32()?;
    let partition_id = Some(input.try_get_u32()?).filter(|&id| id != table_id);
    let column_count = input.try_get_u32()?;
    let mut decode_row = |is_present: bool| -> Result<_> {
        (0..if is_present { column_count } else { 0 }).map(|_| decode_value(input)).collect()
    };
    let old_values = decode_row(operation != RowOperation::Insert)?;
    let new_values = decode_row(operation != RowOperation::Delete)?;
    Ok(Change { table_id, partition_id, operation, old_values, new_values })
}

fn decode_value(input: &mut &[u8]) -> Result<ColumnValue> {
    let length = input.try_get_u32()?;
    if length == record::NULL_LENGTH {
        return Ok(None);
    }
    let text = input.split_off(..length as usize).map(escape_invalid_utf8);
    Ok(Some(text.ok_or(BranchError::MalformedTransactions)?.into()))
}
