//! What a segment contains, and where.
//!
//! ```text
//! Header | descriptors | links | chunks | agent region
//! ```
//!
//! A copy streams into a linked list of chunks from a pool that all threads share. A complete copy
//! is published as one descriptor. Each descriptor owns at least one chunk and there are as many
//! descriptors as chunks, so the descriptor queue cannot overflow.

use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64};

use shadowtee_capture::SLOT_COUNT;

use crate::counters::SharedCounters;
use crate::dropped::DropQueue;

/// Identifies this file's layout, the frame encoding and the handshake.
pub(crate) const LAYOUT_VERSION: u32 = 1;
pub(crate) const CHUNK_BYTES: usize = 4096;
pub(crate) const MAX_CONFIG_BYTES: usize = 256 << 10;
/// The size of an [`AgentRegion`](crate::AgentRegion).
pub const AGENT_REGION_BYTES: usize = 40 << 20;
/// A multiple of every page size that Linux uses.
const REGION_ALIGNMENT: usize = 64 << 10;

/// The start of a segment. Every field is atomic, and all zeros is the initial state.
#[repr(C)]
pub(crate) struct Header {
    pub producer: AtomicU64,
    /// When the tee started, by the monotonic clock.
    pub started_at: AtomicU64,
    /// The `config_hash` of the configuration that the tee uses.
    pub applied_config_hash: AtomicU64,
    /// Nonzero while the tee copies nothing because its ring could be swapped.
    pub is_blocked_by_swap: AtomicU32,
    /// Nonzero if the tee's host sees no inbound request.
    pub is_outbound_only: AtomicU32,
    pub queue: Queue,
    /// Indexed by `Direction`.
    pub counters: [SharedCounters; 2],
    pub drops: DropQueue,
    pub settings: Settings,
}

/// The tee's end of the descriptor queue.
#[repr(C, align(64))]
pub(crate) struct Queue {
    /// The next descriptor position to reserve.
    pub tail: AtomicU64,
    /// The number of chunks ever published.
    pub chunk_count: AtomicU64,
}

/// Everything that the agent writes.
#[repr(C, align(64))]
pub(crate) struct Settings {
    /// The tee may reuse the chunks of every descriptor before this position.
    pub released_position: AtomicU64,
    pub lease_limit: AtomicU64,
    /// The number of `shed_ratios` in use, or 0.
    pub shard_count: AtomicU16,
    /// The share of each shard's sampled sessions to shed, in units of `1 / u16::MAX`.
    pub shed_ratios: [AtomicU16; SLOT_COUNT as usize],
    /// Nonzero while no other tee in the cluster sees inbound requests.
    pub is_sole_gateway: AtomicU8,
    /// The hash of `config[..config_length]`. It is stored last, and detects a partial write.
    pub config_hash: AtomicU64,
    pub config_length: AtomicU64,
    /// A `CaptureConfig` as JSON.
    pub config: [AtomicU8; MAX_CONFIG_BYTES],
}

// `is_outbound_only` and `is_sole_gateway` are in the padding of the first layout, which tees of
// release 0.1.0 still use.
const _: () = assert!(std::mem::offset_of!(Header, queue) == 64);
const _: () = assert!(std::mem::offset_of!(Settings, config_hash) == 8216);

/// One published copy.
#[repr(C)]
pub(crate) struct Descriptor {
    /// The descriptor's position plus 1. Storing it publishes the copy.
    pub sequence: AtomicU64,
    pub published_at: AtomicU64,
    pub first_chunk: AtomicU32,
    pub last_chunk: AtomicU32,
    pub byte_count: AtomicU32,
    pub direction: AtomicU32,
}

/// The byte offsets of the regions of a segment with `chunk_count` chunks.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub chunk_count: u32,
    pub descriptors_offset: usize,
    pub links_offset: usize,
    pub chunks_offset: usize,
    pub agent_region_offset: usize,
}

impl Layout {
    pub fn new(chunk_count: u32) -> Self {
        let count = chunk_count as usize;
        let align = |offset: usize| offset.next_multiple_of(REGION_ALIGNMENT);
        let descriptors_offset = align(size_of::<Header>());
        let links_offset = descriptors_offset + count * size_of::<Descriptor>();
        let chunks_offset = align(links_offset + count * size_of::<AtomicU32>());
        let agent_region_offset = align(chunks_offset + count * CHUNK_BYTES);
        Self { chunk_count, descriptors_offset, links_offset, chunks_offset, agent_region_offset }
    }

    pub fn file_size(self) -> u64 {
        (self.agent_region_offset + AGENT_REGION_BYTES) as u64
    }
}
