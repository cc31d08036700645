//! Settles `ambiguous_rows` verdicts by replaying their sessions serially, on overlays of their own.
//!
//! The partition continues meanwhile, and only its cursor waits. See `journal/row-attribution.md`.

use std::cell::RefCell;
use std::rc::Rc;

use shadowtee_verdict::{Comparison, VerdictKind};
use tokio::sync::Notify;

use super::Partition;
use super::serial_batch::MAX_BATCH_LENGTH;
use crate::ReplayError;
use crate::environment::{ComparedRequest, Settlement};
use crate::scheduler::Sequence;

/// The verdicts that wait for the next batch.
#[derive(Default)]
pub(super) struct AmbiguousRequests {
    queue: RefCell<Vec<(Sequence, Box<ComparedRequest>)>>,
    signal: Notify,
}

impl Partition {
    /// Queues `request` for a serial replay. Returns it if the partition cannot spare one.
    pub(super) fn queue_ambiguous_request(
        &self,
        sequence: Sequence,
        request: Box<ComparedRequest>,
    ) -> Option<Box<ComparedRequest>> {
        let mut queue = self.ambiguous_requests.queue.borrow_mut();
        // Calls without context are told apart by the other sessions' calls, which it would lack.
        if queue.len() == MAX_BATCH_LENGTH
            || self.context.has_uncorrelated_calls.get()
            || self.is_behind(request.comparison.verdict.timestamp)
        {
            return Some(request);
        }
        queue.push((sequence, request));
        self.ambiguous_requests.signal.notify_one();
        None
    }

    pub(super) async fn settle_ambiguous_requests(self: Rc<Self>) -> Result<(), ReplayError> {
        loop {
            self.ambiguous_requests.signal.notified().await;
            let queue = self.ambiguous_requests.queue.take();
            if queue.is_empty() {
                continue;
            }
            let verdicts = queue.iter().map(|(_, request)| &request.comparison.verdict);
            let mut comparisons = self.replay_batch("serial", verdicts).await;
            comparisons
                .retain(|_, second| !matches!(second.verdict.kind, VerdictKind::Inconclusive(_)));
            tracing::info!(
                "{} of {} ambiguous verdicts were settled by a serial replay",
                comparisons.len(),
                queue.len()
            );
            for (sequence, mut request) in queue {
                let first = &mut request.comparison;
                if let Some(second) = comparisons.remove(&first.verdict.capture_id) {
                    // The latencies stay those under the run's load.
                    let Comparison { candidate, control, .. } = *first;
                    *first = Comparison { candidate, control, ..second };
                }
                self.settle_request(sequence, Settlement::Compared(request));
            }
        }
    }
}
