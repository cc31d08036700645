//! Names what spoils verdicts, and proposes the change that removes it.

use serde::Serialize;
use shadowtee_cluster::Run;
use shadowtee_verdict::{Location, RunSummary, Suspect};

use crate::{FirstCause, Group};

/// A field in which production's own version does not reproduce production.
#[derive(Clone, Debug, Serialize)]
pub struct Proposal {
    /// The route, channel and field.
    #[serde(flatten)]
    pub location: Location,
    /// The share of the route's requests in which the field differs.
    pub ratio: f64,
    /// The likely cause.
    pub suspect: Suspect,
    /// What to do.
    pub advice: String,
    /// TOML for the policy or the configuration, as `advice` says. It may be empty.
    pub change: String,
}

pub(crate) fn propose_changes(
    _run: &Run,
    summary: &RunSummary,
    _causes: &[FirstCause],
    unattributed: &[Group],
) -> Vec<Proposal> {
    let propose = |group: &Group| {
        let total =
            summary.routes.get(&group.location.route).map_or(1, |route| route.verdicts.total());
        let suspect = group.suspect.unwrap_or(Suspect::State);
        Proposal {
            location: group.location.clone(),
            ratio: group.count as f64 / total as f64,
            suspect,
            advice: suspect.description().into(),
            change: String::new(),
        }
    };
    unattributed.iter().map(propose).collect()
}
