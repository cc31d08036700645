//! Everything that the comparison of one request yields.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::define_reasons;

use crate::{Channel, RarePath, RequestCost, Verdict};

define_reasons! {
    /// One of the two versions that replay a request.
    Side {
        /// The version under test.
        Candidate = "candidate",
        /// The version that production runs.
        Control = "control",
    }
}

define_reasons! {
    /// The execution of a request that decided its verdict.
    Stage {
        /// Release aca739b5 or an earlier one replayed the request concurrently with other sessions.
        Concurrent = "concurrent",
        /// The request was executed alone, on production's rows of that moment.
        PointInTime = "point_in_time",
        /// The request was executed alone, after the earlier requests of its session.
        Session = "session",
        /// The same, because the generation's change log had ended before the response.
        LostState = "lost_state",
        /// The same, because it had stalled. A later replay has the state, if the log continues.
        Stalled = "stalled",
    }
}

/// A verdict, which is stored, and the observations that only the summary keeps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    /// The verdict.
    pub verdict: Verdict,
    /// How production answered.
    pub production: Option<Measurement>,
    /// How the candidate answered, if it was sent the request.
    pub candidate: Option<Measurement>,
    /// How the control answered, if it was sent the request.
    pub control: Option<Measurement>,
    /// The fields that differed only in a generated value.
    pub noise: Vec<(Channel, String)>,
    /// The fields in which the candidate equals only the control, and which count as equal.
    pub unconfirmed_fields: Vec<(Channel, String)>,
    /// The names of the rules that applied.
    pub used_rules: Vec<Arc<str>>,
    /// Columns that only one side has, such as `added column orders.tip`.
    pub schema_changes: Vec<String>,
    /// All three sides, if the request may become the example of a difference group.
    pub evidence: Option<Arc<Evidence>>,
    /// The execution that decided the verdict.
    pub stage: Stage,
    /// Whether a match rests on an `ignore` or `use_control` rule. Other verdicts disregard it.
    pub relies_on_rule: bool,
    /// What the request cost on each side.
    pub cost: Option<RequestCost>,
    /// The paths that one side alone took in only some executions.
    pub rare_paths: Vec<RarePath>,
    /// Whether the verdict is `not_reproduced` only for the candidate's `rare_paths`.
    pub has_only_rare_paths: bool,
}

impl From<Verdict> for Comparison {
    fn from(verdict: Verdict) -> Self {
        Self {
            verdict,
            production: None,
            candidate: None,
            control: None,
            noise: Vec::new(),
            unconfirmed_fields: Vec::new(),
            used_rules: Vec::new(),
            schema_changes: Vec::new(),
            evidence: None,
            stage: Stage::PointInTime,
            relies_on_rule: false,
            cost: None,
            rare_paths: Vec::new(),
            has_only_rare_paths: false,
        }
    }
}

/// The latency and success of one response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Measurement {
    /// The time from the request to the response or failure.
    pub latency: Duration,
    /// Whether the status was 500 or above, or no complete response arrived.
    pub is_error: bool,
}

/// One request on all sides, as scrubbed and truncated text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The masked request.
    pub request: MessageView,
    /// What production did.
    pub production: SideView,
    /// What the control did, if the run has one.
    pub control: Option<SideView>,
    /// What the candidate did.
    pub candidate: SideView,
}

/// The channels of one side.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideView {
    /// The response.
    pub response: MessageView,
    /// The outbound calls and refusals, in order, then the store writes.
    pub calls: Vec<CallView>,
    /// One line for each row change, in order.
    pub rows: Vec<String>,
}

/// An HTTP message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageView {
    /// The method and target, the status, or the failure.
    pub start_line: String,
    /// The header fields.
    pub headers: Vec<(String, String)>,
    /// The body.
    pub body: String,
}

/// An outbound call, a refusal or a store write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallView {
    /// The method and URL, or the refused destination.
    pub start_line: String,
    /// The request body.
    pub body: String,
}

impl CallView {
    /// Begins the `start_line` of a store write. No HTTP method contains a colon.
    pub const WRITE_PREFIX: &str = "write: ";
}
