//! What becomes of one inbound capture.

use shadowtee_capture::DropReason;
use shadowtee_verdict::{Comparison, InconclusiveReason, RunSummary, Side, VerdictKind};

/// Estimates of the memory of a short string in a list, and of a request's evidence.
const ITEM_SIZE: usize = 80;
const EVIDENCE_SIZE: usize = 16 << 10;

pub(super) enum Settlement {
    Compared(Box<ComparedRequest>),
    Dropped(DropReason),
}

impl Settlement {
    pub fn estimate_size(&self) -> usize {
        let Self::Compared(request) = self else { return 0 };
        let comparison = &request.comparison;
        let item_count = comparison.verdict.differences.len() * 4
            + comparison.noise.len()
            + request.refusals.len()
            + 1;
        size_of::<ComparedRequest>()
            + item_count * ITEM_SIZE
            + request.attachment.as_ref().map_or(0, Vec::len)
            + comparison.evidence.as_ref().map_or(0, |_| EVIDENCE_SIZE)
    }
}

pub(crate) struct ComparedRequest {
    pub comparison: Comparison,
    pub refusals: Vec<(Side, String)>,
    /// What is committed with the verdict for the partition's next owner.
    pub attachment: Option<Vec<u8>>,
}

impl ComparedRequest {
    /// Whether it is inconclusive, and has no unexplained difference that another verdict would discard.
    pub fn may_be_replaced(&self) -> bool {
        matches!(self.comparison.verdict.kind, VerdictKind::Inconclusive(reason) if reason != InconclusiveReason::NotReproduced)
    }

    pub fn add_to_summary(&self, summary: &mut RunSummary) {
        summary.add(&self.comparison);
        let verdict = &self.comparison.verdict;
        for (side, destination) in &self.refusals {
            summary.add_refusal(*side, destination, Some(&verdict.route), verdict.timestamp);
        }
    }
}
