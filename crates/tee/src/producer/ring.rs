//! The chunk pool and the descriptor queue, both lock-free for any number of threads.
//!
//! The agent only advances one released position. The threads of the tee return released chunks to
//! the pool themselves, so no crash of the agent can leak or duplicate a chunk.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use crate::frame::{FrameKind, MAX_NAME_BYTES, Prefix};
use crate::memory::{CHUNK_BYTES, Segment};
use crate::{Direction, read_monotonic_clock};

const NO_CHUNK: u32 = u32::MAX;

/// There was no free chunk.
pub(super) struct RingFull;

pub(super) struct Ring {
    pub segment: Segment,
    /// A Treiber stack: the top chunk in the low half, and a count of changes against ABA in the
    /// high half. Reusing the most recent chunks keeps the working set in the cache.
    free_top: AtomicU64,
    /// The chunks of every descriptor before this position are back in the pool.
    reclaimed_position: AtomicU64,
}

/// The chunks of one unpublished copy.
#[derive(Clone, Copy)]
pub(super) struct Chain {
    pub first: u32,
    pub last: u32,
    /// The number of bytes used in `last`.
    offset: usize,
    pub chunk_count: u32,
}

impl Chain {
    pub const EMPTY: Self =
        Self { first: NO_CHUNK, last: NO_CHUNK, offset: CHUNK_BYTES, chunk_count: 0 };

    pub fn is_empty(&self) -> bool {
        self.chunk_count == 0
    }
}

fn replace_top(previous_top: u64, chunk: u32) -> u64 {
    (previous_top | u64::from(u32::MAX)).wrapping_add(1) | u64::from(chunk)
}

impl Ring {
    pub fn new(segment: Segment) -> Self {
        let successors = (1..segment.chunk_count()).chain([NO_CHUNK]);
        segment.links().iter().zip(successors).for_each(|(link, next)| link.store(next, Relaxed));
        Self { segment, free_top: AtomicU64::new(0), reclaimed_position: AtomicU64::new(0) }
    }

    /// Appends a frame to `chain`.
    #[inline]
    pub fn write_frame(
        &self,
        chain: &mut Chain,
        kind: FrameKind,
        name: &[u8],
        value: &[u8],
    ) -> Result<(), RingFull> {
        if name.len() > MAX_NAME_BYTES || u32::try_from(value.len()).is_err() {
            return Err(RingFull);
        }
        let prefix = Prefix { kind, name_length: name.len(), value_length: value.len() };
        let prefix = prefix.encode();
        let parts = [&prefix, name, value];
        let length = prefix.len() + name.len() + value.len();
        if length > CHUNK_BYTES - chain.offset {
            return parts.iter().try_for_each(|part| self.write_across_chunks(chain, part));
        }
        self.segment.write_chunk(chain.last, chain.offset, parts);
        chain.offset += length;
        Ok(())
    }

    fn write_across_chunks(&self, chain: &mut Chain, mut bytes: &[u8]) -> Result<(), RingFull> {
        while !bytes.is_empty() {
            if chain.offset == CHUNK_BYTES {
                let chunk = self.allocate_chunk()?;
                match chain.chunk_count {
                    0 => chain.first = chunk,
                    _ => self.segment.links()[chain.last as usize].store(chunk, Relaxed),
                }
                (chain.last, chain.offset) = (chunk, 0);
                chain.chunk_count += 1;
            }
            let (part, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - chain.offset));
            self.segment.write_chunk(chain.last, chain.offset, [part]);
            chain.offset += part.len();
            bytes = rest;
        }
        Ok(())
    }

    /// Hands a chain that is not empty to the agent.
    pub fn publish(&self, chain: Chain, direction: Direction) {
        let published_at = read_monotonic_clock().0;
        let byte_count = (chain.chunk_count - 1) * CHUNK_BYTES as u32 + chain.offset as u32;
        let queue = &self.segment.header().queue;
        queue.chunk_count.fetch_add(chain.chunk_count.into(), Relaxed);
        let position = queue.tail.fetch_add(1, AcqRel);
        let descriptor = self.segment.get_descriptor(position);
        descriptor.published_at.store(published_at, Relaxed);
        descriptor.first_chunk.store(chain.first, Relaxed);
        descriptor.last_chunk.store(chain.last, Relaxed);
        descriptor.byte_count.store(byte_count, Relaxed);
        descriptor.direction.store(direction as u32, Relaxed);
        descriptor.sequence.store(position + 1, Release);
        // Two for each one published, so that reclamation catches up after a backlog.
        let _ = self.reclaim_descriptor() && self.reclaim_descriptor();
        self.segment.prefetch_descriptor(position + 2);
        // The agent's core read the next chunk last, so writing it would stall the next request.
        let next_chunk = self.free_top.load(Relaxed) as u32;
        if next_chunk < self.segment.chunk_count() {
            self.segment.prefetch_chunk(next_chunk, CHUNK_BYTES.min(byte_count as usize));
        }
    }

    /// Returns the chunks of an unpublished chain to the pool.
    pub fn discard(&self, chain: Chain) {
        self.push_chunks(chain.first, chain.last);
    }

    /// Restores `chain` to its earlier state `prefix`.
    pub fn truncate(&self, chain: &mut Chain, prefix: Chain) {
        if prefix.is_empty() {
            self.discard(*chain);
        } else if chain.last != prefix.last {
            self.push_chunks(self.segment.links()[prefix.last as usize].load(Relaxed), chain.last);
        }
        *chain = prefix;
    }

    fn allocate_chunk(&self) -> Result<u32, RingFull> {
        loop {
            let popped = self.free_top.fetch_update(AcqRel, Acquire, |top| {
                let next = self.segment.links().get(top as u32 as usize)?;
                Some(replace_top(top, next.load(Relaxed)))
            });
            match popped {
                Ok(top) => return Ok(top as u32),
                Err(_) if self.reclaim_descriptor() => {}
                Err(_) => return Err(RingFull),
            }
        }
    }

    /// Returns a list of chunks that the caller owns to the pool.
    pub fn push_chunks(&self, first: u32, last: u32) {
        let Some(last_link) = self.segment.links().get(last as usize) else { return };
        let _ = self.free_top.fetch_update(AcqRel, Acquire, |top| {
            last_link.store(top as u32, Relaxed);
            Some(replace_top(top, first))
        });
    }

    /// Returns the chunks of the oldest released descriptor to the pool. Returns false if there was
    /// none, and true if this or another thread reclaimed one.
    fn reclaim_descriptor(&self) -> bool {
        let position = self.reclaimed_position.load(Acquire);
        if position >= self.segment.header().settings.released_position.load(Acquire) {
            return false;
        }
        let descriptor = self.segment.get_descriptor(position);
        if descriptor.sequence.load(Acquire) != position + 1 {
            return self.reclaimed_position.load(Acquire) != position;
        }
        let first = descriptor.first_chunk.load(Relaxed);
        let last = descriptor.last_chunk.load(Relaxed);
        if self.reclaimed_position.compare_exchange(position, position + 1, AcqRel, Acquire).is_ok()
        {
            self.push_chunks(first, last);
        }
        true
    }
}
