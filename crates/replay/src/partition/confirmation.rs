//! Confirms the mismatches that follow a change of a live table.
//!
//! A service may cache such a table, and its two sides then see a change at different times. So a
//! mismatch stands only if the candidate has also differed, in that field of that route, on overlays
//! that got no change. See `journal/live-tables.md`.

use std::cell::RefCell;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::RunId;
use shadowtee_verdict::{
    Difference, Disposition, InconclusiveReason, Suspect, Verdict, VerdictKind,
};
use tokio::sync::Notify;
use xxhash_rust::xxh3::Xxh3Default;

use super::Partition;
use super::serial_batch::MAX_BATCH_LENGTH;
use crate::ReplayError;
use crate::environment::{ComparedRequest, Settlement};
use crate::scheduler::Sequence;

/// How many requests of a batch try to reproduce one difference.
const MAX_ATTEMPT_COUNT: usize = 8;
/// At this size the set is cleared, which only causes further replays.
const MAX_CONFIRMED_COUNT: usize = 1 << 16;

/// A hash of a run, a route, and a difference's channel, field and kind.
type DifferenceKey = u64;

/// The differences that a worker has seen on overlays without changes of live tables.
#[derive(Default)]
pub(crate) struct ConfirmedDifferences(parking_lot::Mutex<HashSet<DifferenceKey>>);

impl ConfirmedDifferences {
    fn add(&self, new_keys: impl Iterator<Item = DifferenceKey>) {
        let mut keys = self.0.lock();
        if keys.len() >= MAX_CONFIRMED_COUNT {
            keys.clear();
        }
        keys.extend(new_keys);
    }

    fn contains_any(&self, mut other_keys: impl Iterator<Item = DifferenceKey>) -> bool {
        let keys = self.0.lock();
        other_keys.any(|key| keys.contains(&key))
    }
}

/// The mismatches that wait for the next batch. The scheduler's byte limit bounds them.
#[derive(Default)]
pub(super) struct UnconfirmedMismatches {
    queue: RefCell<Vec<(Sequence, Box<ComparedRequest>)>>,
    signal: Notify,
}

impl Partition {
    /// Returns `settlement`, unless it is a mismatch that must wait for its confirmation.
    /// `follows_change` says whether its overlays have had a change of a live table.
    pub(super) fn check_mismatch(
        &self,
        sequence: Sequence,
        settlement: Settlement,
        follows_change: bool,
    ) -> Option<Settlement> {
        let Settlement::Compared(request) = settlement else { return Some(settlement) };
        let verdict = &request.comparison.verdict;
        if verdict.kind == VerdictKind::Mismatch {
            if !follows_change {
                let keys = compute_keys(self.assignment.run, verdict, is_regression);
                self.context.host.confirmed_differences.add(keys);
            } else if !self.is_confirmed(verdict) {
                self.unconfirmed_mismatches.queue.borrow_mut().push((sequence, request));
                self.unconfirmed_mismatches.signal.notify_one();
                return None;
            }
        }
        Some(Settlement::Compared(request))
    }

    pub(super) async fn confirm_mismatches(self: Rc<Self>) -> Result<(), ReplayError> {
        let run = self.assignment.run;
        loop {
            self.unconfirmed_mismatches.signal.notified().await;
            let queue = self.unconfirmed_mismatches.queue.take();
            let verdicts = queue.iter().map(|(_, request)| &request.comparison.verdict);
            let batch = select_batch(run, verdicts.filter(|verdict| !self.is_confirmed(verdict)));
            if !batch.is_empty() {
                let comparisons = self.replay_batch("confirmation", batch.iter().copied()).await;
                for first in batch {
                    let Some(second) = comparisons.get(&first.capture_id) else { continue };
                    let keys = find_reproduced_keys(run, first, &second.verdict);
                    self.context.host.confirmed_differences.add(keys.into_iter());
                }
            }
            for (sequence, mut request) in queue {
                if !self.is_confirmed(&request.comparison.verdict) {
                    mark_stale(&mut request.comparison.verdict);
                }
                self.settle_request(sequence, Settlement::Compared(request));
            }
        }
    }

    fn is_confirmed(&self, verdict: &Verdict) -> bool {
        let keys = compute_keys(self.assignment.run, verdict, is_regression);
        self.context.host.confirmed_differences.contains_any(keys)
    }
}

fn is_regression(difference: &Difference) -> bool {
    difference.disposition == Disposition::Regression
}

/// Returns the keys of the differences of `verdict` that `is_selected` accepts.
fn compute_keys(
    run: RunId,
    verdict: &Verdict,
    is_selected: fn(&Difference) -> bool,
) -> impl Iterator<Item = DifferenceKey> {
    let selected = verdict.differences.iter().filter(move |difference| is_selected(difference));
    selected.map(move |Difference { channel, field, kind, .. }| {
        let mut hasher = Xxh3Default::new();
        std::hash::Hash::hash(&(run, &verdict.route, channel, field, kind), &mut hasher);
        hasher.digest()
    })
}

/// Limits the attempts at each difference, so that a frequent one leaves room for a rare one.
fn select_batch<'a>(run: RunId, verdicts: impl Iterator<Item = &'a Verdict>) -> Vec<&'a Verdict> {
    let mut attempt_counts: HashMap<DifferenceKey, usize> = HashMap::default();
    let needs_attempt = |verdict: &&Verdict| {
        compute_keys(run, verdict, is_regression).fold(false, |is_needed, key| {
            let attempt_count = attempt_counts.entry(key).or_default();
            *attempt_count += 1;
            is_needed || *attempt_count <= MAX_ATTEMPT_COUNT
        })
    };
    verdicts.filter(needs_attempt).take(MAX_BATCH_LENGTH).collect()
}

/// Returns the regressions of `first` that are also in `second`, its replay on a bare generation.
///
/// Both sides may differ from production there, since they lack the changes. It is enough that they
/// differ from each other: the field is not generated, because `first`'s control reproduced it.
fn find_reproduced_keys(run: RunId, first: &Verdict, second: &Verdict) -> Vec<DifferenceKey> {
    let separates_sides = |difference: &Difference| match difference.disposition {
        Disposition::Regression => true,
        Disposition::Unattributed(Suspect::State | Suspect::Masking) => {
            difference.candidate != difference.control
        }
        Disposition::Unattributed(Suspect::Replay) | Disposition::Accepted(_) => false,
    };
    let second_keys: Vec<_> = compute_keys(run, second, separates_sides).collect();
    compute_keys(run, first, is_regression).filter(|key| second_keys.contains(key)).collect()
}

fn mark_stale(verdict: &mut Verdict) {
    verdict.kind = VerdictKind::Inconclusive(InconclusiveReason::StaleState);
    for difference in verdict.differences.iter_mut().filter(|difference| is_regression(difference))
    {
        difference.disposition = Disposition::Unattributed(Suspect::State);
    }
}
