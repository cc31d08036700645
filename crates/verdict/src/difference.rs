//! One difference between the candidate and its reference.

use std::fmt;

use serde::{Deserialize, Serialize};
use shadowtee_capture::define_reasons;

define_reasons! {
    /// A kind of effect that a request has.
    Channel {
        /// The response: status, headers and body.
        Response = "response",
        /// The outbound calls.
        Calls = "calls",
        /// The rows written.
        Rows = "rows",
        /// The writes to stores other than the database, such as published messages.
        Writes = "writes",
    }
}

impl Channel {
    /// Whether production's capture has it. Otherwise only the control is a reference.
    pub fn is_captured(self) -> bool {
        matches!(self, Self::Response | Self::Calls)
    }

    /// Whether `field` of this channel is `SOURCE OPERATION TARGET` alone.
    pub fn is_whole_write(self, field: &str) -> bool {
        self == Self::Writes && field.matches(' ').count() == 2
    }
}

define_reasons! {
    /// How the candidate differs from its reference.
    DifferenceKind {
        /// The value is different.
        Changed = "changed",
        /// The value has a different type.
        TypeChanged = "type_changed",
        /// The candidate lacks the field, call or row.
        Missing = "missing",
        /// Only the candidate has the field, call or row.
        Extra = "extra",
        /// The candidate made the call more often, and not as a retry.
        Repeated = "repeated",
        /// The candidate tried to reach a destination that is not declared.
        Refused = "refused",
        /// The candidate crashed, reset the connection or timed out.
        Failed = "failed",
        /// The array has the same elements in another order.
        Reordered = "reordered",
        /// The candidate repeats one value where the other sides generate a new one each time.
        Reused = "reused",
    }
}

/// Where a difference is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    /// `METHOD template` of the inbound request.
    pub route: String,
    /// The channel.
    pub channel: Channel,
    /// The field, without array indexes or identifiers, such as `body.items[].price`.
    pub field: String,
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} {}", self.route, self.channel, self.field)
    }
}

/// The reference's status and the candidate's. One change of a status says nothing about another,
/// so each is counted and accepted by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StatusChange<'a>(&'a str, &'a str);

impl<'a> StatusChange<'a> {
    /// Returns `None` for any other field. `values` are production's, the control's and the candidate's.
    pub(crate) fn new(
        channel: Channel,
        field: &str,
        values: [&'a Option<String>; 3],
    ) -> Option<Self> {
        let [production, control, candidate] = values.map(|value| value.as_deref());
        // A control that has the candidate's status differs from production with it.
        let control = control.filter(|_| control != candidate || production.is_none());
        let [reference, candidate] =
            [control.or(production)?, candidate?].map(|status| status.trim_matches('"'));
        (channel == Channel::Response && field == "status").then_some(Self(reference, candidate))
    }
}

/// Such as `200 to 201`.
impl fmt::Display for StatusChange<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} to {}", self.0, self.1)
    }
}

impl Difference {
    /// Returns the statuses, if this is a difference in the response's status.
    pub fn get_status_change(&self) -> Option<StatusChange<'_>> {
        StatusChange::new(
            self.channel,
            &self.field,
            [&self.production, &self.control, &self.candidate],
        )
    }
}

/// What a difference means for the verdict.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disposition {
    /// The candidate is the cause, so the verdict is a mismatch.
    Regression,
    /// A rule accepts the difference, with this reason.
    Accepted(String),
    /// The difference cannot be attributed to the candidate, so the verdict is inconclusive.
    Unattributed(Suspect),
}

define_reasons! {
    /// The likely cause of a difference that is not the candidate's.
    Suspect {
        /// Masking changed a value on which the service computes.
        Masking = "masking",
        /// The snapshot, or the order of other sessions' writes, differs from production.
        State = "state",
        /// A request, a recorded call or a row change is missing or cannot be attributed.
        Replay = "replay",
    }
}

/// A field, call or row in which the candidate differs. Values are scrubbed and truncated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The channel.
    pub channel: Channel,
    /// The field, as in [`Location::field`].
    pub field: String,
    /// How the candidate differs.
    pub kind: DifferenceKind,
    /// What the difference means for the verdict.
    pub disposition: Disposition,
    /// The first difference of the session that explains this one. `None` for a first cause.
    pub cause: Option<Location>,
    /// Production's value, if it has one. See [`Channel::is_captured`].
    pub production: Option<String>,
    /// The control's value, if it has one.
    pub control: Option<String>,
    /// The candidate's value, if it has one.
    pub candidate: Option<String>,
}
