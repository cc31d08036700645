//! Reads the parts of a key that only a sandbox's copy has: expiry times of fields, and pending stream entries.

use bytes::Bytes;
use redis::aio::MultiplexedConnection;

use crate::entry::PendingEntry;
use crate::{Entry, Key, Result, Value};

/// Adds them to the `entry` of `key`. The expiry times of fields are read only if it `may_have_field_expiry`.
pub(crate) async fn read_details(
    connection: &mut MultiplexedConnection,
    (key, entry): (&Key, &mut Entry),
    may_have_field_expiry: bool,
) -> Result<()> {
    let (name, mut pipeline) = (&key.name[..], redis::pipe());
    pipeline.cmd("SELECT").arg(key.database_index).ignore();
    match &mut entry.value {
        Value::Hash(fields) if may_have_field_expiry => {
            pipeline.cmd("HPEXPIRETIME").arg((name, "FIELDS", fields.len()));
            fields.keys().for_each(|field| _ = pipeline.arg(&field[..]));
            // The time is negative for a field without an expiry.
            let (times,): (Vec<i64>,) = pipeline.query_async(connection).await?;
            let expiries = fields.keys().cloned().zip(times);
            entry.field_expiries =
                expiries.filter_map(|(field, time)| Some((field, time.try_into().ok()?))).collect();
        }
        Value::Stream(stream) => {
            for group in stream.groups.keys() {
                type Row = (String, Bytes, u64, u64);
                let mut pipeline = pipeline.clone();
                pipeline.cmd("TIME").cmd("XPENDING");
                pipeline.arg((name, &group[..], "-", "+", i64::MAX));
                let ((seconds, microseconds), rows): ((u64, u64), Vec<Row>) =
                    pipeline.query_async(connection).await?;
                let now_ms = seconds * 1000 + microseconds / 1000;
                let convert_row = |(id, consumer, idle_ms, delivery_count): Row| PendingEntry {
                    group: group.clone(),
                    consumer,
                    id,
                    delivered_at_ms: now_ms.saturating_sub(idle_ms),
                    delivery_count,
                };
                stream.pending_entries.extend(rows.into_iter().map(convert_row));
            }
        }
        _ => {}
    }
    Ok(())
}
