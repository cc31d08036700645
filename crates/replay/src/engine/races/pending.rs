//! The checks that are due and have no result yet. Each commit lists them, so that its partition's next owner can
//! make them. It does no I/O.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, RecordHeader, Timestamp};
use shadowtee_diff::format_route;

use super::planner::Plan;
use super::sample::RaceSample;
use crate::routes::hash_value;

/// A notice has the same ID, and begins with a version below 128.
const FORMAT_VERSION: u8 = 129;

/// A check without its samples.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingCheck {
    /// In the order in which their samples were added.
    pub requests: [RecordHeader; 2],
    /// `METHOD template` of each.
    pub routes: [String; 2],
    /// Any other check with this hash can replace it.
    pub class_hash: u64,
    pub check_index: u32,
}

impl PendingCheck {
    pub(super) fn new(plan: &Plan<RaceSample>) -> Self {
        let captures = plan.samples.each_ref().map(|sample| &sample.production.capture);
        Self {
            requests: captures.map(|capture| capture.header),
            routes: captures.map(format_route),
            class_hash: hash_value(plan.class),
            check_index: plan.check_index,
        }
    }

    /// Returns the time of the later request.
    pub fn get_end(&self) -> Timestamp {
        self.requests[0].timestamp.max(self.requests[1].timestamp)
    }

    /// Returns the attachment with one check of each class among `checks`, unless there is none.
    pub fn encode_checks(mut checks: Vec<Self>) -> Option<(CaptureId, Vec<u8>)> {
        checks.sort_by_key(|check| check.class_hash);
        checks.dedup_by_key(|check| check.class_hash);
        let encode =
            || postcard::to_stdvec(&(FORMAT_VERSION, &checks)).expect("a Vec takes every write");
        (!checks.is_empty()).then(|| (CaptureId::default(), encode()))
    }

    /// Returns `None` if `bytes` have another format.
    pub fn decode_checks(bytes: &[u8]) -> Option<Vec<Self>> {
        postcard::from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
    }
}
