//! The verdict on one request.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, SessionId, Timestamp, define_reasons};

use crate::Difference;

/// Whether the candidate did what production did for one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The inbound capture.
    pub capture_id: CaptureId,
    /// The capture's session.
    pub session: SessionId,
    /// The capture's timestamp.
    pub timestamp: Timestamp,
    /// `METHOD template`.
    pub route: String,
    /// The conclusion.
    pub kind: VerdictKind,
    /// The differences other than noise. A match has none, or only accepted ones.
    pub differences: Vec<Difference>,
}

/// The conclusion of a [`Verdict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VerdictKind {
    /// The candidate did what production did.
    Match,
    /// The candidate did something else, and is the cause.
    Mismatch,
    /// The request proves nothing about the candidate.
    Inconclusive(InconclusiveReason),
}

impl VerdictKind {
    /// The name in reports and metrics, without the reason.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Match => "match",
            Self::Mismatch => "mismatch",
            Self::Inconclusive(_) => "inconclusive",
        }
    }
}

define_reasons! {
    /// Why a request proves nothing about the candidate.
    InconclusiveReason {
        /// The control also differs from production, in a value that is not generated.
        ControlDiffers = "control_differs",
        /// An earlier request of the session was not captured or not replayed.
        SessionGap = "session_gap",
        /// The session began before the snapshot, which may already contain its writes.
        StaleState = "stale_state",
        /// An outbound call that production made is missing from the log.
        IncompleteRecording = "incomplete_recording",
        /// A call without context could belong to more than one request.
        AmbiguousCall = "ambiguous_call",
        /// A row change could belong to more than one request.
        AmbiguousRows = "ambiguous_rows",
        /// The control did not reproduce this write or an earlier one, so its rows are no reference.
        UnverifiedRows = "unverified_rows",
        /// Production refused a JSON Web Token, and the replay did not reproduce that. See `replay.jwt.rejection_statuses`.
        UnknownSignature = "unknown_signature",
        /// Production gave no complete response.
        ProductionFailed = "production_failed",
        /// The control gave no complete response.
        ControlFailed = "control_failed",
        /// The sandbox, its interceptor or its database failed.
        SandboxFailed = "sandbox_failed",
        /// Two requests of the session, on different hosts, were too close to know their order.
        UncertainOrder = "uncertain_order",
        /// The sides may have run the request and a background task or a concurrent write in different orders.
        ReplayRace = "replay_race",
        /// Masking changed a value on which the service computes, so no side can equal production.
        Masking = "masking",
        /// No database state makes the control reproduce production's result.
        State = "state",
        /// The result depends on a time that the sandbox could not reproduce.
        Clock = "clock",
        /// Executing the request again was over budget. The request stays in the log.
        Budget = "budget",
        /// A difference appeared once, and did not appear when the request was executed again.
        NotReproduced = "not_reproduced",
        /// Executions of the control differ from each other in a way that cannot be checked.
        Nondeterministic = "nondeterministic",
    }
}

/// Counts of verdicts by kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictCounts {
    /// The number of matches.
    #[serde(rename = "match")]
    pub matches: u64,
    /// The number of mismatches.
    #[serde(rename = "mismatch")]
    pub mismatches: u64,
    /// The number of inconclusive verdicts.
    pub inconclusive: u64,
}

impl VerdictCounts {
    /// Counts one verdict.
    pub fn add(&mut self, kind: VerdictKind) {
        match kind {
            VerdictKind::Match => self.matches += 1,
            VerdictKind::Mismatch => self.mismatches += 1,
            VerdictKind::Inconclusive(_) => self.inconclusive += 1,
        }
    }

    /// Adds every count of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.matches += other.matches;
        self.mismatches += other.mismatches;
        self.inconclusive += other.inconclusive;
    }

    /// The number of matches and mismatches.
    pub fn conclusive(&self) -> u64 {
        self.matches + self.mismatches
    }

    /// The number of verdicts.
    pub fn total(&self) -> u64 {
        self.conclusive() + self.inconclusive
    }
}
