//! The highest ID that each stream of a server has had. It does no I/O.
//!
//! A consumer asks for the entries after its last one. If an earlier state of its stream is restored, and the clock
//! set back, `XADD` would give IDs that it never gets. A real stream's IDs only grow.

use std::collections::HashMap;

use crate::{Entry, Key, Value};

/// Further streams are restored with the ID of their last entry.
const MAX_STREAM_COUNT: usize = 1 << 14;

/// The milliseconds and the sequence number.
type StreamId = (u64, u64);

fn parse_id(text: &[u8]) -> Option<StreamId> {
    let (time, sequence) = str::from_utf8(text).ok()?.split_once('-')?;
    Some((time.parse().ok()?, sequence.parse().ok()?))
}

#[derive(Default)]
pub(crate) struct StreamIds(HashMap<Key, StreamId>);

impl StreamIds {
    /// `entry` is a state that the server's `key` has had.
    pub fn add_entry(&mut self, key: &Key, entry: &Entry) {
        if let Some(id) = find_last_id(entry)
            && (self.0.len() < MAX_STREAM_COUNT || self.0.contains_key(key))
        {
            let highest_id = self.0.entry(key.clone()).or_default();
            *highest_id = id.max(*highest_id);
        }
    }

    /// Returns the argument of `XSETID` for a stream `key` that is restored to `entry`, if it needs one.
    pub fn find_higher_id(&self, key: &Key, entry: &Entry) -> Option<String> {
        let &(time, sequence) = self.0.get(key)?;
        let is_lower = matches!(entry.value, Value::Stream(_))
            && find_last_id(entry).unwrap_or((0, 1)) < (time, sequence);
        is_lower.then(|| format!("{time}-{sequence}"))
    }
}

fn find_last_id(entry: &Entry) -> Option<StreamId> {
    let Value::Stream(stream) = &entry.value else { return None };
    parse_id(stream.entries.last()?.0.as_bytes())
}
