//! The attempts to reach a destination that is not declared.

use std::collections::BTreeMap;

use serde::Serialize;
use shadowtee_verdict::{Channel, DifferenceKind, Location, RefusalSummary, RunSummary, Side};

use crate::acceptance::Acceptances;
use crate::{Group, Report};

/// The refused attempts of one side to reach one destination.
#[derive(Clone, Debug, Serialize)]
pub struct Refusal {
    /// Who made the attempts.
    pub side: Side,
    /// What it tried to reach.
    pub destination: String,
    /// The number of attempts.
    pub count: u64,
    /// The attempts that belong to a request, by its route.
    pub routes: BTreeMap<String, u64>,
    /// Why the attempts are accepted, if those of every route are.
    pub accepted_reason: Option<String>,
    /// The diagnoses other than an undeclared destination.
    pub causes: Vec<String>,
}

/// Iterates over the locations of the attempts. Those outside any request have an empty route.
pub(crate) fn list_locations(
    destination: &str,
    refusal: &RefusalSummary,
) -> impl Iterator<Item = Location> {
    let has_unknown_route = refusal.routes.values().sum::<u64>() < refusal.occurrences.count;
    let routes = refusal.routes.keys().cloned().chain(has_unknown_route.then(String::new));
    routes.map(|route| Location { route, channel: Channel::Calls, field: destination.into() })
}

pub(crate) fn list_refusals(summary: &RunSummary, acceptances: &Acceptances) -> Vec<Refusal> {
    let mut refusals = Vec::new();
    for (&side, destinations) in &summary.refusals {
        for (destination, refusal) in destinations {
            let count @ 1.. = refusal.occurrences.count else { continue };
            let approvals: Option<Vec<_>> = list_locations(destination, refusal)
                .map(|location| acceptances.find_approval(&location, DifferenceKind::Refused, None))
                .collect();
            refusals.push(Refusal {
                side,
                destination: destination.clone(),
                count,
                routes: refusal.routes.clone(),
                causes: refusal.causes.iter().cloned().collect(),
                accepted_reason: approvals.and_then(|found| Some(found.first()?.reason.clone())),
            });
        }
    }
    refusals
}

impl Report {
    /// Returns the [`refusals`](Self::refusals) without the attempts that a finding already shows.
    pub(crate) fn list_other_refusals(&self) -> Vec<Refusal> {
        self.list_refusals_outside(self.differences.iter().flat_map(|cause| cause.groups()))
    }

    /// Returns the [`refusals`](Self::refusals) without the attempts that `groups` show.
    pub(crate) fn list_refusals_outside<'a>(
        &self,
        groups: impl Iterator<Item = &'a Group>,
    ) -> Vec<Refusal> {
        let groups = groups.filter(|group| group.kind == DifferenceKind::Refused);
        let locations = Vec::from_iter(groups.map(|group| &group.location));
        let mut refusals = self.refusals.clone();
        for refusal in refusals.iter_mut().filter(|refusal| refusal.side == Side::Candidate) {
            for location in locations.iter().filter(|it| it.field == refusal.destination) {
                refusal.count -= refusal.routes.remove(&location.route).unwrap_or(0);
            }
        }
        refusals.retain(|refusal| refusal.count > 0);
        refusals
    }
}
