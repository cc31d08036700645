//! The replicated capture log and its ledger.
//!
//! Each shard is one Raft group whose log is the capture store. This crate never sees unmasked
//! data or the masking key.

mod batch;
mod checked_file;
mod client;
mod clock;
mod command;
mod drops;
mod files;
mod gap;
mod history;
mod index;
mod ledger;
mod outcomes;
mod producer;
mod protocol;
mod retention;
mod run;
mod server;
mod state;
mod status;
#[cfg(test)]
mod tests;
mod tier;
mod topology;

pub use crate::batch::{RecordPosition, encode_gap, encode_record, iter_records};
pub use crate::client::files::{FileChunk, FileClient};
pub use crate::client::{
    AttachmentPage, AttachmentReader, Chunk, FallbackReference, LogClient, LogError, Lookup,
    MergedReader, Outcomes, Reader, VerdictJoin, VerdictPage, VerdictScan,
};
pub use crate::clock::ClockEstimate;
pub use crate::drops::{DropScope, RunDrops, ScopedDrops};
pub use crate::files::{FILE_BLOCK_BYTES, FileError, FileInfo, FileState};
pub use crate::gap::{RangeSet, SessionGap, ShardGaps};
pub use crate::history::{FingerprintPeriod, ShardHistory};
pub use crate::ledger::{
    CallLedger, ClusterLedger, Ledger, ProducerLedger, ProducerState, RetiredProducers, RunLedger,
    sum_ledgers,
};
pub use crate::producer::{
    ExitReport, MIN_LEASE_SIZE, ProducerActivity, ProducerReport, ProducerStatus, ReceivedCounts,
};
pub use crate::protocol::{
    ActiveDictionary, AppendHeader, AppendReply, CHECK_SHARDS, Stamp, VerdictPageToken,
};
pub use crate::run::{
    Commit, CommitOutcome, MIN_DIVIDED_SLOT_COUNT, PartitionId, PartitionState, PartitionStatus,
    RunStatus, TimeRange,
};
pub use crate::server::{
    LogServer, ServerError, build_group_options, get_group_name, get_segment_duration,
};
pub use crate::status::{ActiveFingerprint, ReplicaStatus, ShardHealth, ShardStatus, TierStatus};
pub use crate::tier::{SpanStore, StoreUse, TierError};
pub use crate::topology::check_partition_count;
