//! The form of a request's differences in the log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{GenerationId, TableSchema, Timestamp};
use shadowtee_diff::RowDifference;

use super::{Date, DatedDifference};
use crate::context::RunContext;
use crate::engine::keys::KeyDifference;
use crate::engine::own_identifiers::OwnWrite;
use crate::engine::patch::mark_counter_columns;

const FORMAT_VERSION: u8 = 4;
/// The log refuses a commit above 48 MiB, and a commit also has up to 4 MiB of other requests.
const MAX_ATTACHMENT_BYTES: usize = 32 << 20;
const COMPRESSION_LEVEL: i32 = 1;

/// What is committed with a verdict, from the first difference of its session on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Attachment {
    pub(in crate::engine) differences: Vec<DatedDifference>,
    /// The session's values after the request.
    pub sequence_offset: u64,
    pub is_incomplete: bool,
    /// The tables in which the request, on a generation's snapshot, has left values that production's rows lack.
    pub diverged_tables: Vec<(GenerationId, Arc<TableSchema>)>,
    /// The end of a request in whose window the change log has stopped, and for each side how many of its transactions
    /// that log has.
    pub partial_requests: Vec<(Timestamp, [usize; 2])>,
    /// Production's keys for some references of earlier differences, by the IDs of those.
    pub resolved_keys: Vec<(u64, String)>,
    /// Present if it belongs to no request, and has all of the run's shared differences through this time.
    pub checkpoint_time: Option<Timestamp>,
    pub(in crate::engine) own_writes: Vec<OwnWrite>,
    /// It follows the other fields from version 3 on.
    #[serde(skip)]
    pub(in crate::engine) key_differences: Vec<KeyDifference>,
    /// It follows `key_differences` from version 4 on.
    #[serde(skip)]
    pub(in crate::engine) flags: SessionFlags,
}

/// What has happened to a session through one of its requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::engine) struct SessionFlags {
    /// Whether it has written to Redis, or to a table that the change log does not cover.
    pub has_uncovered_writes: bool,
    /// These two are as in `SessionMemory`.
    pub has_incomplete_recording: bool,
    pub has_skipped_write: bool,
}

#[derive(Deserialize)]
struct AttachmentV1 {
    /// The first five fields of each [`DatedDifference`].
    differences: Vec<(Date, RowDifference, bool, bool, u64)>,
    sequence_offset: u64,
    is_incomplete: bool,
    diverged_tables: Vec<(GenerationId, Arc<TableSchema>)>,
}

impl From<AttachmentV1> for Attachment {
    fn from(old: AttachmentV1) -> Self {
        let AttachmentV1 { differences, sequence_offset, is_incomplete, diverged_tables } = old;
        let differences =
            differences.into_iter().map(|(date, difference, is_shared, is_keyed, origin)| {
                DatedDifference {
                    is_keyed,
                    origin,
                    counter_columns: None,
                    ..DatedDifference::new(date, difference, is_shared)
                }
            });
        let differences = differences.collect();
        Self { differences, sequence_offset, is_incomplete, diverged_tables, ..Self::default() }
    }
}

impl Attachment {
    /// Returns one with the contents of both. `later` was taken for the same request.
    pub fn merge(mut self, later: Self) -> Self {
        self.differences.extend(later.differences);
        self.own_writes.extend(later.own_writes);
        self.key_differences.extend(later.key_differences);
        self.diverged_tables.extend(later.diverged_tables);
        self.resolved_keys.extend(later.resolved_keys);
        self.partial_requests.extend(later.partial_requests);
        self.sequence_offset = self.sequence_offset.max(later.sequence_offset);
        self.is_incomplete |= later.is_incomplete;
        self.flags = later.flags;
        self
    }

    /// Whether it says more than that its session has had a difference.
    pub fn has_changes(&self) -> bool {
        self.is_incomplete
            || !self.differences.is_empty()
            || !self.own_writes.is_empty()
            || !self.key_differences.is_empty()
            || !self.diverged_tables.is_empty()
            || !self.partial_requests.is_empty()
    }

    /// The candidate may have written a secret of its environment to a row, so the result is encrypted.
    pub fn encode(self, context: &RunContext) -> Vec<u8> {
        context.host.key.encrypt_bytes(self.serialize_within(MAX_ATTACHMENT_BYTES))
    }

    /// Beyond `max_bytes`, it is incomplete. It then has only the shared differences, if those fit.
    fn serialize_within(mut self, max_bytes: usize) -> Vec<u8> {
        loop {
            let plain = postcard::to_stdvec(&(&self, &self.key_differences, self.flags))
                .expect("a Vec takes every write");
            let mut bytes = vec![FORMAT_VERSION];
            bytes.extend(
                zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("the level is valid"),
            );
            let has_values = !self.own_writes.is_empty() || !self.key_differences.is_empty();
            if bytes.len() <= max_bytes || self.differences.is_empty() && !has_values {
                return bytes;
            }
            self.key_differences.clear();
            self.own_writes.clear();
            let has_private_differences = self.differences.iter().any(|it| !it.is_shared);
            self.differences.retain(|it| it.is_shared && has_private_differences);
            self.is_incomplete = true;
        }
    }

    /// Returns an incomplete attachment if `bytes` have another format.
    pub fn decode(context: &RunContext, bytes: Vec<u8>) -> Self {
        let attachment =
            context.host.key.decrypt_bytes(bytes).and_then(|it| Self::deserialize_bytes(&it));
        attachment.unwrap_or_else(Self::create_incomplete)
    }

    fn deserialize_bytes(bytes: &[u8]) -> Option<Self> {
        let mut attachment: Self = match bytes.split_first()? {
            (1, rest) => postcard::from_bytes::<AttachmentV1>(rest).ok().map(Self::from),
            (2, rest) => postcard::from_bytes(&zstd::decode_all(rest).ok()?).ok(),
            (&FORMAT_VERSION, rest) => postcard::from_bytes(&zstd::decode_all(rest).ok()?)
                .map(|(attachment, key_differences, flags)| Self {
                    key_differences,
                    flags,
                    ..attachment
                })
                .ok(),
            (3, rest) => postcard::from_bytes(&zstd::decode_all(rest).ok()?)
                .map(|(attachment, key_differences)| Self { key_differences, ..attachment })
                .ok(),
            _ => None,
        }?;
        for DatedDifference { difference, counter_columns, .. } in &mut attachment.differences {
            mark_counter_columns(difference, |name| {
                counter_columns.as_ref().is_none_or(|names| names.iter().any(|it| it == name))
            });
        }
        Some(attachment)
    }

    pub(super) fn create_incomplete() -> Self {
        Self { is_incomplete: true, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::fixtures::create_change;

    /// An attachment of version 1, with the insert of `create_change("", "1 0 new")`.
    const VERSION_1: &[u8] =
        b"\x01\x01\x00\x07\x01\x06public\x05items\x03\x02id\x07integer\x01\x00\x00\
        \x05stock\x07integer\x00\x00\x00\x06status\x04text\x00\x00\x00\
        \x00\x00\x03\x01\x011\x01\x010\x01\x03new\x01\x01\x09\x05\x00\x00";

    #[test]
    fn the_limit_applies_to_the_compressed_size_and_spares_the_shared_differences() {
        let create_difference = |(id, is_shared)| {
            let change = create_change("", &format!("{id} 0 {}", "soup".repeat(1000)));
            DatedDifference::new(
                Date::Commit(Timestamp(1)),
                RowDifference::Extra(change),
                is_shared,
            )
        };
        let differences = (0..1000).map(|id| (id, id == 0)).map(create_difference).collect();
        let attachment = Attachment { differences, ..Attachment::default() };
        let results = [100_000, 500].map(|max_bytes| {
            let read =
                Attachment::deserialize_bytes(&attachment.clone().serialize_within(max_bytes))
                    .unwrap();
            (read.differences.len(), read.is_incomplete)
        });
        assert_eq!(results, [(1000, false), (1, true)]);
    }

    #[test]
    fn earlier_versions_are_read_and_written_again_as_the_current_one() {
        let old = Attachment::deserialize_bytes(VERSION_1).unwrap();
        let plain = postcard::to_stdvec(&old).unwrap();
        let version_2 = [vec![2], zstd::bulk::compress(&plain, 1).unwrap()].concat();
        // Its last field is an empty list.
        let version_3 =
            [vec![3], zstd::bulk::compress(&[plain, vec![0]].concat(), 1).unwrap()].concat();
        let flags = SessionFlags { has_skipped_write: true, ..SessionFlags::default() };
        let bytes = Attachment { flags, ..old }.serialize_within(MAX_ATTACHMENT_BYTES);
        assert_eq!(bytes[0], FORMAT_VERSION);
        assert_eq!(Attachment::deserialize_bytes(&bytes).unwrap().flags, flags);
        for attachment in [VERSION_1, &version_2, &version_3, &bytes]
            .map(|it| Attachment::deserialize_bytes(it).unwrap())
        {
            let [dated] = &attachment.differences[..] else { panic!("expected one difference") };
            assert_eq!(dated.difference, RowDifference::Extra(create_change("", "1 0 new")));
            assert_eq!(
                (dated.date.get_time(), dated.is_shared, dated.origin),
                (Timestamp(7), true, 9)
            );
            assert_eq!((attachment.sequence_offset, attachment.is_incomplete), (5, false));
        }
    }
}
