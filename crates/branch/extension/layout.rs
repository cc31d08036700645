//! The memory that the worker shares with the server. Both compile this file.
//!
//! The file holds one [`Header`] and then an array of [`BranchMemory`]. All zeros is a valid value,
//! and the file is sparse, so only the used part of each array takes memory.

use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicI64, AtomicU8, AtomicU32, AtomicU64};

/// The socket from which the server receives the memory. It is in the library's directory.
pub const MEMORY_FILE_NAME: &str = "branches";
/// An update takes two entries. An insert, deletion, row lock, notification or commit takes one.
pub const MAX_ENTRY_COUNT: usize = 500_000;
pub const MAX_NOTIFICATION_BYTES: usize = 8 << 20;
pub const MAX_SEQUENCE_VALUE_COUNT: usize = 500_000;
/// A supplied value of a sequence that stands for the next one of its reserved range.
pub const RESERVED_VALUE: i64 = i64::MIN;
pub const MAX_RELATION_COUNT: usize = 16_384;
pub const MAX_DATABASE_COUNT: usize = 256;
pub const MAX_BACKEND_COUNT: usize = 4096;
pub const MAX_WATCHED_TABLE_COUNT: usize = 32;
pub const MAX_WATCHED_READ_COUNT: usize = 64;
const MAX_STATEMENT_COUNT: usize = 1024;
/// A statement's text is truncated to this length.
pub const MAX_TEXT_BYTES: usize = 320;
const BUCKET_BITS: u32 = 15;
/// A value of [`BranchMemory::clock`].
pub const REAL_CLOCK: i64 = 0;
/// A value of [`Backend::process_id`] and [`Header::postmaster_id`]: the kernel's `FUTEX_OWNER_DIED`.
pub const KILLED_PROCESS_ID: u32 = 0x4000_0000;

/// The first byte of each record that `read_transactions` returns.
pub mod record {
    pub const INSERT: u8 = b'I';
    pub const UPDATE: u8 = b'U';
    pub const DELETE: u8 = b'D';
    pub const NOTIFICATION: u8 = b'N';
    pub const COMMIT: u8 = b'C';
    /// Replaces the length of a value that is NULL.
    pub const NULL_LENGTH: u32 = u32::MAX;
}

/// Why an execution has no valid result on a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum FallbackReason {
    /// DDL, `TRUNCATE`, `LOCK` or another statement that would affect other branches.
    UnsupportedStatement = 1,
    /// A function that reads or changes something that the branches share.
    UnsupportedFunction,
    /// A relation without branches, such as a foreign table, or a write to a catalog.
    UnsupportedRelation,
    /// A table's definition or storage changed after the branch's state.
    LaterDdl,
    /// The branch's state precedes the horizon.
    StateExpired,
    /// A transaction that began before a reset continued after it.
    OpenTransaction,
    /// Two `SERIALIZABLE` transactions of the branch overlapped.
    SerializableOverlap,
    /// A sequence has neither a supplied value nor a valid position.
    SequenceExhausted,
    /// A write cannot be combined with the split view. The execution may work on a single state.
    InvalidSplitView,
    /// The execution exceeded a size limit.
    LimitExceeded,
    /// The extension panicked.
    InternalError,
}

#[repr(C, align(4096))]
pub struct Header {
    /// The oldest readable state, or 0 before the first state is marked.
    pub horizon: AtomicU64,
    /// The newest state whose transaction has committed.
    pub newest_state: AtomicU64,
    /// The first state after the last `ALTER TABLE` or `DROP`.
    pub ddl_barrier: AtomicU64,
    pub postmaster_id: AtomicU32,
    /// A service's connection adds its database's index in this array to its branch index.
    pub database_ids: Array<AtomicU32, MAX_DATABASE_COUNT>,
}

#[repr(C, align(4096))]
pub struct BranchMemory {
    /// A spin lock for resets and appends. Its holder calls nothing that can fail or wait.
    lock: AtomicU32,
    /// The number of resets.
    pub generation: AtomicU64,
    pub database_id: AtomicU32,
    /// The index in `logs` of this generation's log. The other log awaits discarding.
    pub log_index: AtomicU32,
    /// A 64-bit transaction ID. The branch reads what earlier IDs wrote outside the branches.
    pub state: AtomicU64,
    /// The state that the first `early_statement_count` statements read.
    pub early_state: AtomicU64,
    pub early_statement_count: AtomicU32,
    /// The tables with a patched row that has changed since `early_state`, which those statements cannot read.
    pub split_table_ids: Array<AtomicU32, MAX_RELATION_COUNT>,
    /// Microseconds since 1970, or [`REAL_CLOCK`]. It is negated while each reading advances it.
    pub clock: AtomicI64,
    pub statement_count: AtomicU32,
    /// A futex. The number of the first statement that waits, counted from 1. With 0, none waits.
    pub first_held_number: AtomicU32,
    pub first_unchanged_state: AtomicU64,
    pub last_unchanged_state: AtomicU64,
    pub open_write_count: AtomicU32,
    /// How many such transactions a disconnect has aborted.
    pub abandoned_write_count: AtomicU32,
    pub commit_count: AtomicU32,
    /// The number of open `SERIALIZABLE` transactions.
    pub serializable_count: AtomicU32,
    /// The number of connections that the worker has passed and the postmaster has not received.
    pub pending_connection_count: AtomicU32,
    /// The connections that were attached with this branch's index. Resets do not affect them.
    pub backends: Array<Backend, MAX_BACKEND_COUNT>,
    /// The first [`FallbackReason`], or 0.
    pub fallback_reason: AtomicU8,
    pub fallback_detail: Array<AtomicU8, 256>,
    pub read_table_ids: Array<AtomicU32, MAX_RELATION_COUNT>,
    /// The tables of which `watched_reads` has the tuples that the service has fetched.
    pub watched_table_ids: Array<AtomicU32, MAX_WATCHED_TABLE_COUNT>,
    /// Once it is full, further reads are omitted.
    pub watched_reads: Array<SharedTupleId, MAX_WATCHED_READ_COUNT>,
    pub statements: Array<StatementCounters, MAX_STATEMENT_COUNT>,
    pub sequence_ranges: Array<SequenceRange, MAX_RELATION_COUNT>,
    /// How many values of its range precede the first draw of each sequence.
    pub sequence_offset: AtomicU64,
    /// The next value of each sequence that has been drawn from since `sequence_offset` was set.
    pub sequence_positions: Array<SequenceValue, MAX_RELATION_COUNT>,
    /// Drawing a value sets its `sequence_id` to 0.
    pub supplied_values: Array<SequenceValue, MAX_SEQUENCE_VALUE_COUNT>,
    pub sequence_draws: Array<SequenceValue, MAX_SEQUENCE_VALUE_COUNT>,
    logs: [Log; 2],
}

impl BranchMemory {
    pub fn try_lock(&self) -> bool {
        self.lock.swap(1, Acquire) == 0
    }

    pub fn unlock(&self) {
        self.lock.store(0, Release);
    }

    pub fn get_log(&self) -> &Log {
        &self.logs[self.log_index.load(Relaxed) as usize & 1]
    }

    pub fn get_previous_log(&self) -> &Log {
        &self.logs[!self.log_index.load(Relaxed) as usize & 1]
    }
}

/// An append-only array. Writers hold the branch's lock, and readers need none.
#[repr(C)]
pub struct Array<T, const CAPACITY: usize> {
    length: AtomicU32,
    items: [T; CAPACITY],
}

impl<T, const CAPACITY: usize> Array<T, CAPACITY> {
    pub fn as_slice(&self) -> &[T] {
        &self.items[..CAPACITY.min(self.length.load(Acquire) as usize)]
    }

    /// Returns the new item's index, or `None` if the array is full.
    pub fn push(&self, initialize: impl FnOnce(&T)) -> Option<u32> {
        let index = self.length.load(Relaxed);
        initialize(self.items.get(index as usize)?);
        self.length.store(index + 1, Release);
        Some(index)
    }

    pub fn clear(&self) {
        self.length.store(0, Release);
    }
}

impl<const CAPACITY: usize> Array<AtomicU8, CAPACITY> {
    /// Returns false if `bytes` was truncated.
    pub fn push_bytes(&self, bytes: &[u8]) -> bool {
        bytes.iter().all(|&byte| self.push(|item| item.store(byte, Relaxed)).is_some())
    }
}

/// A server process of a service's connection. It is free for reuse if both fields are 0.
#[repr(C)]
pub struct Backend {
    pub process_id: AtomicU32,
    pub is_busy: AtomicU8,
}

/// The executions of the statements that have one normalized text.
#[repr(C)]
pub struct StatementCounters {
    pub hash: AtomicU64,
    pub execution_count: AtomicU64,
    pub row_count: AtomicU64,
    pub may_write: AtomicU8,
    /// Those of [`BranchMemory::abandoned_write_count`] whose first write it has made.
    pub abandoned_write_count: AtomicU32,
    pub text: Array<AtomicU8, MAX_TEXT_BYTES>,
}

impl StatementCounters {
    pub fn initialize(&self, hash: u64, text: &[u8]) {
        self.hash.store(hash, Relaxed);
        self.execution_count.store(0, Relaxed);
        self.row_count.store(0, Relaxed);
        self.may_write.store(0, Relaxed);
        self.abandoned_write_count.store(0, Relaxed);
        self.text.clear();
        self.text.push_bytes(text);
    }
}

#[repr(C)]
pub struct SequenceRange {
    pub sequence_id: AtomicU32,
    pub first_value: AtomicI64,
    /// [`BranchMemory::sequence_offset`] wraps around at this.
    pub offset_count: AtomicU64,
}

#[repr(C)]
pub struct SequenceValue {
    pub sequence_id: AtomicU32,
    pub is_supplied: AtomicU8,
    pub value: AtomicI64,
}

impl<const CAPACITY: usize> Array<SequenceValue, CAPACITY> {
    pub fn find_value(&self, sequence_id: u32) -> Option<&SequenceValue> {
        self.as_slice().iter().find(|item| item.sequence_id.load(Relaxed) == sequence_id)
    }

    /// Returns false if the array is full.
    pub fn push_value(&self, sequence_id: u32, value: i64, is_supplied: bool) -> bool {
        let index = self.push(|item| {
            item.sequence_id.store(sequence_id, Relaxed);
            item.is_supplied.store(is_supplied.into(), Relaxed);
            item.value.store(value, Relaxed);
        });
        index.is_some()
    }

    /// Replaces the value of `sequence_id`, or adds one. Returns false if the array is full.
    pub fn set_value(&self, sequence_id: u32, value: i64) -> bool {
        let item = self.find_value(sequence_id).inspect(|item| item.value.store(value, Relaxed));
        item.is_some() || self.push_value(sequence_id, value, false)
    }
}

/// What one generation of a branch did, in order, with a hash index by tuple.
#[repr(C)]
pub struct Log {
    /// Whether the entries refer to private tuples that are not discarded yet.
    pub has_tuples: AtomicU8,
    /// Each is the index of its newest entry plus 1, or 0.
    buckets: [AtomicU32; 1 << BUCKET_BITS],
    pub entries: Array<SharedEntry, MAX_ENTRY_COUNT>,
    /// Pairs of a channel and a payload, each terminated by a zero byte.
    pub notification_bytes: Array<AtomicU8, MAX_NOTIFICATION_BYTES>,
}

/// The stored form of the extension's `TupleId`.
#[repr(C)]
pub struct SharedTupleId {
    pub tid: AtomicU64,
    pub relation_id: AtomicU32,
    pub file_number: AtomicU32,
}

/// The stored form of the extension's `Entry`.
#[repr(C)]
pub struct SharedEntry {
    pub tuple_id: SharedTupleId,
    pub xid: AtomicU32,
    pub top_xid: AtomicU32,
    pub command_id: AtomicU32,
    pub link: AtomicU32,
    /// The bucket's value before this entry.
    pub previous_in_bucket: AtomicU32,
    pub kind: AtomicU8,
    pub lock_mode: AtomicU8,
}

impl Log {
    pub fn get_bucket(&self, relation_id: u32, tid: u64) -> &AtomicU32 {
        let hash = (tid ^ u64::from(relation_id) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        &self.buckets[(hash >> (64 - BUCKET_BITS)) as usize]
    }

    pub fn clear(&self) {
        for SharedEntry { tuple_id, .. } in self.entries.as_slice() {
            self.get_bucket(tuple_id.relation_id.load(Relaxed), tuple_id.tid.load(Relaxed))
                .store(0, Relaxed);
        }
        self.entries.clear();
        self.notification_bytes.clear();
    }
}
