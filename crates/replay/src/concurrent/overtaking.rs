//! Holds back the requests that overlapped a write of their session, until that write has been screened.
//!
//! The log has requests in the order of their responses. A retry that answers first may have read what
//! the slower original wrote, so a lane needs the original's patches before it executes the retry.

use std::ops::Range;

use foldhash::HashMap;
use shadowtee_capture::{SessionId, Timestamp};

struct Entry<T> {
    /// The starts of the overtaken writes that are still open.
    open_starts: Vec<Timestamp>,
    /// Each with its end, in that order.
    held: Vec<(Timestamp, T)>,
}

pub(super) struct Overtaking<T>(HashMap<SessionId, Entry<T>>);

impl<T> Default for Overtaking<T> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<T> Overtaking<T> {
    /// Records that another request of `session` was answered during the write that began at `start`.
    pub fn add_overtaken(&mut self, session: SessionId, start: Timestamp) {
        let new_entry = || Entry { open_starts: Vec::new(), held: Vec::new() };
        self.0.entry(session).or_insert_with(new_entry).open_starts.push(start);
    }

    /// Closes the `request` of `interval`, and moves to `output` those that overlap no open write.
    pub fn close_request(
        &mut self,
        session: SessionId,
        interval: Range<Timestamp>,
        request: T,
        output: &mut Vec<T>,
    ) {
        let Some(Entry { open_starts, held }) = self.0.get_mut(&session) else {
            return output.push(request);
        };
        open_starts.retain(|&start| start != interval.start);
        held.push((interval.end, request));
        let limit = open_starts.iter().copied().min().unwrap_or(Timestamp::MAX);
        let count = held.partition_point(|entry| entry.0 <= limit);
        output.extend(held.drain(..count).map(|entry| entry.1));
        if open_starts.is_empty() {
            self.0.remove(&session);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_is_released_with_the_write_that_it_overtook() {
        let (mut overtaking, mut output) = (Overtaking::default(), Vec::new());
        let [session, other] = [SessionId([1; 16]), SessionId([2; 16])];
        overtaking.add_overtaken(session, Timestamp(20));
        for (session, start, end, expected_count) in
            [(session, 5, 10, 1), (session, 15, 30, 1), (other, 25, 35, 2), (session, 20, 40, 4)]
        {
            overtaking.close_request(session, Timestamp(start)..Timestamp(end), end, &mut output);
            assert_eq!(output.len(), expected_count);
        }
        assert_eq!(output, [10, 35, 30, 40]);
        assert!(overtaking.0.is_empty());
    }
}
