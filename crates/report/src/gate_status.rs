//! What the result of the release gate means while a run is unfinished or partial.

use serde::Serialize;

use crate::{Report, format_quantity};

/// The result of the release gate. Only `Passed` supports a release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GateStatus {
    /// No check fails.
    Passed,
    /// The run has ended, and a check fails.
    #[default]
    Failed,
    /// The run is running, and a check fails so far.
    InProgress,
    /// The run replayed only the sessions that mismatched earlier, and no other check fails.
    Partial,
}

impl GateStatus {
    /// Returns its CSS class.
    pub fn get_class(self) -> &'static str {
        match self {
            Self::Passed => "passed",
            Self::Failed => "failed",
            Self::InProgress | Self::Partial => "undecided",
        }
    }
}

impl Report {
    /// Returns the words that follow "Release gate:", such as `passed with 6 accepted differences`.
    pub fn describe_result(&self) -> String {
        let describe_count = |prefix: &str, count: usize, noun: &str, suffix: &str| match count {
            0 => String::new(),
            _ => format!("{prefix} {}{suffix}", format_quantity(count as u64, noun)),
        };
        match self.gate.status {
            GateStatus::Passed => {
                let result = if self.run.end.is_none() { "passed so far" } else { "passed" };
                let count = self.accepted_differences.len();
                format!("{result}{}", describe_count(" with", count, "accepted difference", ""))
            }
            GateStatus::Failed => "FAILED".into(),
            GateStatus::InProgress => {
                let count = self.list_findings().len();
                format!("in progress{}", describe_count(", with", count, "finding", " so far"))
            }
            GateStatus::Partial => "not decided, with no finding in the replayed sessions".into(),
        }
    }

    /// Returns what a list of findings says if it is empty.
    pub fn describe_absence_of_findings(&self) -> &'static str {
        match self.verdicts.conclusive() {
            0 => "No request has a conclusive verdict yet.",
            _ if !self.accepted_differences.is_empty() => "None besides the accepted differences.",
            _ if self.gate.status == GateStatus::InProgress => "None so far.",
            _ => "None found.",
        }
    }
}
