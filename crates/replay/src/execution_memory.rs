//! Bounds the memory of the executions that a partition's undecided requests keep. It does no I/O.
//!
//! The size of a side's response, rows and Redis values is known only after an execution. So a request is charged
//! then, and later requests wait before their first execution. A further execution never waits, since its request
//! can hold a lock that an earlier one needs.

use std::cell::{Cell, RefCell};

use foldhash::HashMap;
use shadowtee_capture::{CaptureId, RowChange, Timestamp};
use shadowtee_diff::{Effect, Observation};
use tokio::sync::Notify;

/// A side's result reserves memory for this many of its size: those of further rounds, and copies of them.
const RESERVED_RESULT_COUNT: usize = 4;
/// The executions get one in this many bytes of their partition's buffer, and at least [`MIN_BYTE_LIMIT`].
const BUFFER_DIVISOR: usize = 2;
const MIN_BYTE_LIMIT: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct ExecutionMemory {
    /// When production answered each undecided request, and the bytes that it holds.
    accounts: RefCell<HashMap<CaptureId, (Timestamp, usize)>>,
    byte_count: Cell<usize>,
    release_signal: Notify,
}

/// A request is charged for its executions until this is dropped.
pub(crate) struct MemoryAccount<'a>(&'a ExecutionMemory, CaptureId);

impl ExecutionMemory {
    /// Opens the account of the request `id`, which production answered at `time`.
    pub fn open_account(&self, (time, id): (Timestamp, CaptureId)) -> MemoryAccount<'_> {
        self.accounts.borrow_mut().entry(id).or_insert((time, 0));
        MemoryAccount(self, id)
    }

    /// Charges the request `id` for a side's result of `byte_count` bytes, if it has an account.
    pub fn add_result(&self, id: CaptureId, byte_count: usize) {
        if let Some((_, held)) = self.accounts.borrow_mut().get_mut(&id) {
            let total = (*held + byte_count).max(byte_count * RESERVED_RESULT_COUNT);
            self.byte_count.update(|count| count + total - *held);
            *held = total;
        }
    }

    /// Whether the request `key` must wait, in a partition with `buffer_bytes`. It never waits for later requests
    /// alone, which may be waiting for it.
    pub fn is_exhausted_for(&self, key: (Timestamp, CaptureId), buffer_bytes: usize) -> bool {
        self.byte_count.get() >= MIN_BYTE_LIMIT.max(buffer_bytes / BUFFER_DIVISOR)
            && self
                .accounts
                .borrow()
                .iter()
                .any(|(&id, &(time, held))| held > 0 && (time, id) < key)
    }

    /// Waits until any account is closed.
    pub async fn wait_for_release(&self) {
        self.release_signal.notified().await;
    }
}

impl Drop for MemoryAccount<'_> {
    fn drop(&mut self) {
        let (_, held) = self.0.accounts.borrow_mut().remove(&self.1).unwrap_or_default();
        self.0.byte_count.update(|count| count - held);
        self.0.release_signal.notify_waiters();
    }
}

/// Returns about how many bytes of memory `observation` holds.
pub(crate) fn estimate_observation_size(observation: &Observation) -> usize {
    let effects = observation.effects.iter().map(|effect| match effect {
        Effect::Call(call) => call.request.headers.as_bytes().len() + call.request.body.len(),
        Effect::Refusal(destination) => destination.len(),
        Effect::Transaction(rows) => rows.iter().map(RowChange::estimate_size).sum(),
        Effect::Write(write) => write.estimate_size(),
    });
    let response = observation.outcome.received_response();
    effects.sum::<usize>() + response.map_or(0, |it| it.headers.as_bytes().len() + it.body.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(time: u64) -> (Timestamp, CaptureId) {
        (Timestamp(time), CaptureId([time as u8; 16]))
    }

    #[test]
    fn a_request_waits_at_the_limit_but_never_for_later_requests_alone() {
        let memory = ExecutionMemory::default();
        let [_first, second, _third] = [1, 2, 3].map(|it| memory.open_account(build_key(it)));
        let list_waiting = || [1, 2, 3].map(|it| memory.is_exhausted_for(build_key(it), 0));
        memory.add_result(build_key(2).1, MIN_BYTE_LIMIT / RESERVED_RESULT_COUNT - 1);
        assert_eq!(list_waiting(), [false; 3]);
        memory.add_result(build_key(2).1, RESERVED_RESULT_COUNT);
        assert_eq!(list_waiting(), [false, false, true]);
        drop(second);
        memory.add_result(build_key(2).1, MIN_BYTE_LIMIT);
        assert_eq!((list_waiting(), memory.byte_count.get()), ([false; 3], 0));
    }
}
