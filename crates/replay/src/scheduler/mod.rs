//! Decides which request starts next, and how far the cursor may advance.
//!
//! A request is admitted, started, released (its session may proceed) and settled (it has a result).
//! The scheduler does no I/O and reads no clock.

mod order;
mod shedding;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_capture::{SessionId, Timestamp};

pub(crate) use self::order::OrderGate;
pub(crate) use self::shedding::{Backlog, LagLimit};

/// A session that is this far behind the other sessions is the cause of its own lag.
const MAX_TRAILING_TIME: Duration = Duration::from_secs(2);
/// A shorter queue can fill the buffer by the size of its requests alone.
const MIN_BOTTLENECK_QUEUE_LENGTH: usize = 16;
const MIN_ENTRY_CAPACITY: usize = 1024;

/// The index of a request among those that one scheduler has admitted.
pub(crate) type Sequence = u64;

/// The memory of a request, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct JobSize {
    pub waiting: usize,
    pub executing: usize,
}

enum Stage<Job, Outcome> {
    /// The job, and the memory that it needs while it executes.
    Waiting(Job, usize),
    Executing,
    /// Its session has continued, and its result waits for later requests.
    Released,
    Settled(Outcome),
}

impl<Job, Outcome> Stage<Job, Outcome> {
    const WAITING_INDEX: usize = 0;
    const EXECUTING_INDEX: usize = 1;

    fn index(&self) -> usize {
        match self {
            Self::Waiting(..) => Self::WAITING_INDEX,
            Self::Executing | Self::Released => Self::EXECUTING_INDEX,
            Self::Settled(_) => 2,
        }
    }
}

struct Entry<Job, Outcome> {
    timestamp: Timestamp,
    session: SessionId,
    next_in_session: Option<Sequence>,
    byte_count: usize,
    stage: Stage<Job, Outcome>,
}

/// The unexecuted requests of one session.
struct SessionQueue {
    last_sequence: Sequence,
    length: usize,
}

/// What the driver does next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step<Job> {
    /// Execute this job, then call `settle`. `is_bottleneck` tells whether its session,
    /// which runs serially, is too slow for its own traffic and holds the others back.
    Start { sequence: Sequence, job: Job, is_bottleneck: bool },
    /// Poll again at this time, or after any other change.
    WaitUntil(Instant),
    /// Poll again after any change.
    Wait,
}

pub(crate) struct Scheduler<Job, Outcome> {
    concurrency: usize,
    gate: OrderGate,
    /// Every admitted request that has not been taken for a commit, in order.
    entries: VecDeque<Entry<Job, Outcome>>,
    first_sequence: Sequence,
    /// The waiting requests whose session has no earlier unexecuted request.
    ready: BinaryHeap<Reverse<Sequence>>,
    session_queues: HashMap<SessionId, SessionQueue>,
    unexecuted_count: usize,
    oldest_unexecuted: Sequence,
    executing_count: usize,
    newest_started: Timestamp,
    admitted_through: Timestamp,
    byte_limit: usize,
    /// The memory of the requests at each stage, indexed by [`Stage::index`].
    byte_counts: [usize; 3],
}

impl<Job, Outcome> Scheduler<Job, Outcome> {
    const ENTRY_SIZE: usize = size_of::<Entry<Job, Outcome>>();

    /// Creates a scheduler for the requests after `cursor`.
    pub fn new(cursor: Timestamp, concurrency: usize, gate: OrderGate) -> Self {
        Self {
            concurrency,
            gate,
            entries: VecDeque::new(),
            first_sequence: 0,
            ready: BinaryHeap::new(),
            session_queues: HashMap::default(),
            unexecuted_count: 0,
            oldest_unexecuted: 0,
            executing_count: 0,
            newest_started: cursor,
            admitted_through: cursor,
            byte_limit: usize::MAX,
            byte_counts: [0; 3],
        }
    }

    pub fn set_byte_limit(&mut self, byte_limit: usize) {
        self.byte_limit = byte_limit;
    }

    /// Whether there is room for more requests, beside `other_byte_count` bytes that the reader
    /// holds. Those alone never block it, because only reading further can release them.
    pub fn can_admit(&self, other_byte_count: usize) -> bool {
        self.entries.is_empty()
            || self.byte_counts[Stage::<Job, Outcome>::WAITING_INDEX]
                < self.get_waiting_byte_limit()
                && self.byte_count() + other_byte_count < self.byte_limit
    }

    /// Adds a request. Requests must be admitted in `(timestamp, id)` order.
    pub fn admit(&mut self, timestamp: Timestamp, session: SessionId, size: JobSize, job: Job) {
        let sequence = self.first_sequence + self.entries.len() as Sequence;
        let empty_queue = SessionQueue { last_sequence: sequence, length: 0 };
        let queue = self.session_queues.entry(session).or_insert(empty_queue);
        let previous = std::mem::replace(&mut queue.last_sequence, sequence);
        queue.length += 1;
        match queue.length {
            1 => self.ready.push(Reverse(sequence)),
            _ => self.get_entry_mut(previous).next_in_session = Some(sequence),
        }
        self.unexecuted_count += 1;
        let stage = Stage::Waiting(job, size.executing);
        let byte_count = Self::ENTRY_SIZE + size.waiting;
        self.byte_counts[stage.index()] += byte_count;
        self.entries.push_back(Entry {
            timestamp,
            session,
            next_in_session: None,
            byte_count,
            stage,
        });
    }

    /// Declares that every request up to `timestamp` has been admitted.
    pub fn set_admitted_through(&mut self, timestamp: Timestamp) {
        self.admitted_through = self.admitted_through.max(timestamp);
    }

    /// Starts the oldest request that may start at `now`.
    pub fn poll(&mut self, now: Instant) -> Step<Job> {
        let has_room = self.executing_count < self.concurrency;
        let Some(&Reverse(sequence)) = self.ready.peek().filter(|_| has_room) else {
            return Step::Wait;
        };
        let timestamp = self.get_entry_mut(sequence).timestamp;
        // Started requests wait only for earlier ones, so the oldest must not wait for their memory.
        let is_awaited = sequence == self.oldest_unexecuted && timestamp < self.newest_started;
        let started_byte_count = self.byte_counts[Stage::<Job, Outcome>::EXECUTING_INDEX];
        if started_byte_count > self.byte_limit / 4 * 3 && !is_awaited {
            return Step::Wait;
        }
        let oldest_unexecuted = self.get_entry_mut(self.oldest_unexecuted).timestamp;
        if let Err(start_time) = self.gate.check(timestamp, oldest_unexecuted, now) {
            return Step::WaitUntil(start_time);
        }
        self.ready.pop();
        self.executing_count += 1;
        self.newest_started = self.newest_started.max(timestamp);
        let Stage::Waiting(job, byte_count) = self.replace_stage(sequence, Stage::Executing, 0)
        else {
            unreachable!("ready request {sequence} is not waiting")
        };
        self.get_entry_mut(sequence).byte_count += byte_count;
        self.byte_counts[Stage::<Job, Outcome>::EXECUTING_INDEX] += byte_count;
        let is_bottleneck = self.newest_started.duration_since(timestamp) > MAX_TRAILING_TIME
            || self.is_filling_buffer(sequence);
        Step::Start { sequence, job, is_bottleneck }
    }

    /// Whether the reader waits for a few sessions' queues, and this request's is a long one of
    /// them. The other sessions then cannot get far enough ahead to show that it trails.
    fn is_filling_buffer(&mut self, sequence: Sequence) -> bool {
        let session = self.get_entry_mut(sequence).session;
        self.ready.is_empty()
            && self.byte_counts[Stage::<Job, Outcome>::WAITING_INDEX]
                >= self.get_waiting_byte_limit() / 2
            && self.session_queues[&session].length * self.session_queues.len()
                >= self
                    .unexecuted_count
                    .max(MIN_BOTTLENECK_QUEUE_LENGTH * self.session_queues.len())
    }

    fn get_waiting_byte_limit(&self) -> usize {
        self.byte_limit / 8
    }

    /// Stores the result of a started request, which holds `byte_count` bytes, and lets its session proceed.
    pub fn settle(&mut self, sequence: Sequence, outcome: Outcome, byte_count: usize) {
        self.release_session(sequence);
        self.replace_stage(sequence, Stage::Settled(outcome), byte_count);
    }

    /// Lets the session of a started request proceed, unless it has.
    pub fn release_session(&mut self, sequence: Sequence) {
        let entry = self.get_entry_mut(sequence);
        if !matches!(entry.stage, Stage::Executing) {
            return;
        }
        entry.stage = Stage::Released;
        let (session, next_in_session) = (entry.session, entry.next_in_session);
        match next_in_session {
            Some(next) => {
                self.ready.push(Reverse(next));
                self.session_queues.entry(session).and_modify(|queue| queue.length -= 1);
            }
            None => _ = self.session_queues.remove(&session),
        }
        self.unexecuted_count -= 1;
        self.executing_count -= 1;
        let start_index = (self.oldest_unexecuted - self.first_sequence) as usize;
        let executed_entries = self
            .entries
            .range(start_index..)
            .take_while(|entry| matches!(entry.stage, Stage::Released | Stage::Settled(_)));
        self.oldest_unexecuted += executed_entries.count() as Sequence;
    }

    /// Removes the oldest results, about `max_byte_count` bytes of them at most, and returns them
    /// with the new cursor, which is at most `max_cursor`. They are exactly the requests between
    /// the previous cursor and the new.
    pub fn take_settled(
        &mut self,
        max_cursor: Timestamp,
        max_byte_count: usize,
    ) -> (Timestamp, Vec<Outcome>) {
        let mut remaining_byte_count = max_byte_count;
        let mut cursor = self.admitted_through.min(max_cursor);
        for entry in &self.entries {
            if entry.timestamp > cursor {
                break;
            }
            if !matches!(entry.stage, Stage::Settled(_)) {
                cursor = entry.timestamp - Duration::from_nanos(1);
                break;
            }
            remaining_byte_count = remaining_byte_count.saturating_sub(entry.byte_count);
            if remaining_byte_count == 0 {
                cursor = entry.timestamp;
            }
        }
        let mut outcomes = Vec::new();
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.timestamp <= cursor) {
            self.first_sequence += 1;
            self.byte_counts[entry.stage.index()] -= entry.byte_count;
            if let Stage::Settled(outcome) = entry.stage {
                outcomes.push(outcome);
            }
        }
        // A ring buffer touches all of its capacity, so a backlog's peak would stay resident.
        if self.entries.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to((self.entries.len() * 2).max(MIN_ENTRY_CAPACITY));
        }
        (cursor, outcomes)
    }

    /// Returns the timestamp of the last of the oldest requests that are all settled, and that of the next request.
    pub fn find_first_unsettled(&self) -> Option<(Timestamp, Timestamp)> {
        let index = self.entries.iter().position(|it| !matches!(it.stage, Stage::Settled(_)))?;
        let last_settled = index.checked_sub(1).map(|index| self.entries[index].timestamp);
        Some((last_settled.unwrap_or_default(), self.entries[index].timestamp))
    }

    /// Every request up to this timestamp has been taken for a commit.
    pub fn settled_through(&self) -> Timestamp {
        self.entries
            .front()
            .map_or(self.admitted_through, |entry| entry.timestamp - Duration::from_nanos(1))
    }

    pub fn admitted_through(&self) -> Timestamp {
        self.admitted_through
    }

    fn byte_count(&self) -> usize {
        self.byte_counts.iter().sum()
    }

    fn get_entry_mut(&mut self, sequence: Sequence) -> &mut Entry<Job, Outcome> {
        &mut self.entries[(sequence - self.first_sequence) as usize]
    }

    fn replace_stage(
        &mut self,
        sequence: Sequence,
        stage: Stage<Job, Outcome>,
        byte_count: usize,
    ) -> Stage<Job, Outcome> {
        let entry = &mut self.entries[(sequence - self.first_sequence) as usize];
        self.byte_counts[entry.stage.index()] -= entry.byte_count;
        entry.byte_count = Self::ENTRY_SIZE + byte_count;
        self.byte_counts[stage.index()] += entry.byte_count;
        std::mem::replace(&mut entry.stage, stage)
    }
}
