//! Finds calls without context that may have been given to the wrong request.
//!
//! Such a call gets no recording. Its own request then seems to omit a call, and another one to make
//! an extra call to the same destination. The candidate can be blamed for neither.

use std::time::Instant;

use foldhash::HashMap;
use shadowtee_capture::Request;
use shadowtee_diff::CallAnswer;
use shadowtee_verdict::Side;

use super::{Environment, OpenRequest};
use crate::correlation::hash_destination;

const MAX_DESTINATION_COUNT: usize = 1 << 14;

/// When the candidate last got no answer to a call without context, by a hash of its destination.
#[derive(Default)]
pub(super) struct UnansweredCalls(HashMap<u64, Instant>);

impl UnansweredCalls {
    pub fn add(&mut self, call: &Request) {
        let destination = hash_destination(call);
        if self.0.len() < MAX_DESTINATION_COUNT || self.0.contains_key(&destination) {
            self.0.insert(destination, Instant::now());
        }
    }
}

impl OpenRequest {
    /// Iterates over the destinations of the recordings without context that only the control used.
    fn list_omitted_destinations(&self) -> impl Iterator<Item = u64> {
        let is_omitted = |answer| {
            matches!(answer, CallAnswer::Recording(index)
                if index >= self.correlation.first_recording_index
                    && !self.has_used_recording(Side::Candidate, index))
        };
        let calls = self.effects[Side::Control as usize].calls.iter();
        calls
            .filter(move |call| is_omitted(call.answer))
            .map(|call| hash_destination(&call.request))
    }

    fn has_extra_call(&self, destination: u64) -> bool {
        self.list_extra_destinations().any(|extra| extra == destination)
    }

    fn list_extra_destinations(&self) -> impl Iterator<Item = u64> {
        let calls = self.effects[Side::Candidate as usize].calls.iter();
        calls
            .filter(|call| call.answer == CallAnswer::Unanswered)
            .map(|call| hash_destination(&call.request))
    }
}

impl Environment {
    /// Returns whether an omitted or extra call of `request`, which is being closed, may be another
    /// request's extra or omitted one. Marks the open requests that have such an extra call.
    pub(super) fn pair_calls(&self, request: &OpenRequest) -> bool {
        let (unanswered, mut others) =
            (self.unanswered_calls.borrow(), self.open_requests.borrow_mut());
        let omitted: Vec<_> = request.list_omitted_destinations().collect();
        let mut is_paired = false;
        // A request with both has changed its own call.
        for &destination in omitted.iter().filter(|&&omitted| !request.has_extra_call(omitted)) {
            if unanswered
                .0
                .get(&destination)
                .is_some_and(|&time| time > request.correlation.opened_at)
            {
                is_paired = true;
                for other in others.values_mut() {
                    other.correlation.has_ambiguous_call |= other.has_extra_call(destination);
                }
            }
        }
        let mut extra = request.list_extra_destinations().filter(|extra| !omitted.contains(extra));
        is_paired
            || extra.any(|destination| {
                (others.values())
                    .filter(|other| {
                        Some(other.correlation.opened_at) < request.late_calls.last_call_at
                    })
                    .any(|other| {
                        other.list_omitted_destinations().any(|omitted| omitted == destination)
                    })
            })
    }
}
