//! Stored verdicts and summaries have a reason or a stage as its index, and exports have its name.

use std::fmt::Debug;

use serde::de::DeserializeOwned;
use shadowtee_verdict::{InconclusiveReason, Stage};

/// Those of aca739b5, in order.
const REASONS: &str = "control_differs session_gap stale_state incomplete_recording ambiguous_call \
    ambiguous_rows unverified_rows unknown_signature production_failed control_failed sandbox_failed \
    uncertain_order replay_race masking state clock budget not_reproduced nondeterministic";
const STAGES: &str = "concurrent point_in_time session";

fn check_names<T: DeserializeOwned + PartialEq + Debug>(names: &str) {
    for (index, name) in (0..).zip(names.split(' ')) {
        let expected: T = serde_json::from_value(name.into()).unwrap();
        assert_eq!(postcard::from_bytes::<T>(&[index]).unwrap(), expected);
    }
}

#[test]
fn every_released_reason_and_stage_keeps_its_index_and_name() {
    check_names::<InconclusiveReason>(REASONS);
    check_names::<Stage>(STAGES);
}
