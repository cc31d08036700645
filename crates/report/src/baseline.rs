//! What changed between two runs, such as a run and its replay against a fix.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shadowtee_capture::{DropReason, RunId};

use crate::Report;
use crate::format::describe_group;

/// The differences, refusals and uncompared effects of a run, against those of its baseline.
#[derive(Clone, Debug, Serialize)]
pub struct BaselineComparison {
    /// The earlier run.
    pub run: RunId,
    /// Whether the earlier run passes the release gate.
    pub gate_passed: bool,
    /// Ordered by status.
    pub changes: Vec<Change>,
}

/// One difference, refusal or uncompared effect of either run.
#[derive(Clone, Debug, Serialize)]
pub struct Change {
    /// What became of it.
    pub status: ChangeStatus,
    /// Its route. Empty for a refusal or an uncompared effect.
    pub route: String,
    /// What it is.
    pub description: String,
    /// How often the baseline had it.
    pub baseline_count: u64,
    /// How often this run has it.
    pub count: u64,
}

/// What became of a [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeStatus {
    /// Only this run has it.
    New,
    /// Both runs have it.
    Remains,
    /// This run lacks it, but has fewer conclusive verdicts or more wrong statuses there, which may be why.
    Unconfirmed,
    /// This run has it, and accepts or waives it.
    Accepted,
    /// This run lacks it.
    Gone,
}

impl ChangeStatus {
    pub(crate) fn describe(self) -> &'static str {
        match self {
            Self::New => "new",
            Self::Remains => "remains",
            Self::Unconfirmed => "not seen, with less coverage",
            Self::Accepted => "accepted",
            Self::Gone => "gone",
        }
    }
}

/// Counts by route and description, and by whether they fail the gate.
type Items = BTreeMap<(String, String), BTreeMap<bool, u64>>;

fn list_items(report: &Report) -> Items {
    let mut items = Items::new();
    let mut add = |route: &str, description, is_failure, count| {
        *items.entry((route.into(), description)).or_default().entry(is_failure).or_default() +=
            count;
    };
    let regressions = report.differences.iter().flat_map(|cause| cause.groups());
    let accepted = report.accepted_differences.iter().map(|accepted| (&accepted.group, false));
    let groups = Vec::from_iter(regressions.map(|group| (group, true)).chain(accepted));
    for &(group, is_failure) in &groups {
        let description = describe_group(group);
        add(&group.location.route, description, is_failure, group.count);
    }
    for refusal in report.list_refusals_outside(groups.iter().map(|&(group, _)| group)) {
        let description = format!("{} refused to the {}", refusal.destination, refusal.side);
        add("", description, refusal.accepted_reason.is_none(), refusal.count);
    }
    for effect in &report.uncompared_effects {
        let description = format!("{} {} by the {}", effect.kind, effect.name, effect.side);
        add("", description, effect.waiver_reason.is_none(), effect.count);
    }
    items
}

/// Returns the conclusive verdicts by route, and under the empty route those of the whole run.
fn count_conclusive(report: &Report) -> BTreeMap<&str, u64> {
    let routes = report.routes.iter().map(|route| (&*route.route, route.verdicts.conclusive()));
    routes.chain([("", report.verdicts.conclusive())]).collect()
}

/// Returns the requests on `route` with another status, which may be why they lack a difference.
fn count_status_changes(report: &Report, route: &str) -> u64 {
    let regressions = report.differences.iter().flat_map(|cause| cause.groups());
    let groups = regressions.chain(report.accepted_differences.iter().map(|it| &it.group));
    let groups = groups.filter(|it| it.status_change.is_some() && it.location.route == route);
    groups.map(|group| group.count).sum()
}

impl Report {
    /// Sets [`baseline`](Self::baseline) to the comparison with `baseline`.
    pub fn compare_with(&mut self, baseline: &Self) {
        let [old_items, new_items] = [baseline, self].map(list_items);
        let [old_coverage, new_coverage] = [baseline, self].map(count_conclusive);
        // Then every request that mismatched on the route has a conclusive verdict again.
        let is_replayed = |name: &str| {
            let skipped_count = self.ledger.dropped.get(DropReason::NotSelected);
            let mut routes = self.routes.iter().filter(|route| route.route == name);
            self.run.mismatches_of == Some(baseline.run.id)
                && self.ledger.compared + skipped_count == self.ledger.saved
                && routes.any(|it| it.verdicts.inconclusive == 0 && it.verdicts.total() > 0)
        };
        let keys = BTreeSet::from_iter(old_items.keys().chain(new_items.keys()));
        let changes = keys.into_iter().map(|key| {
            let [old, new] = [&old_items, &new_items].map(|items| items.get(key));
            let [baseline_count, count] =
                [old, new].map(|counts| counts.map_or(0, |counts| counts.values().sum()));
            let has_failed = |counts: Option<&BTreeMap<_, _>>| counts?.get(&true).copied();
            let [old_count, new_count] = [&old_coverage, &new_coverage]
                .map(|counts| counts.get(&*key.0).copied().unwrap_or(0));
            let has_new_status =
                count_status_changes(self, &key.0) > count_status_changes(baseline, &key.0);
            let status = match (has_failed(old), has_failed(new)) {
                (_, Some(_)) if old.is_none() => ChangeStatus::New,
                (_, Some(_)) => ChangeStatus::Remains,
                _ if new.is_some() => ChangeStatus::Accepted,
                (Some(_), None) if is_replayed(&key.0) && !has_new_status => ChangeStatus::Gone,
                _ if new_count < old_count || has_new_status => ChangeStatus::Unconfirmed,
                _ => ChangeStatus::Gone,
            };
            let (route, description) = key.clone();
            Change { status, route, description, baseline_count, count }
        });
        let mut changes: Vec<_> = changes.collect();
        changes.sort_by_key(|change| change.status);
        let (run, gate_passed) = (baseline.run.id, baseline.gate.passed);
        self.baseline = Some(BaselineComparison { run, gate_passed, changes });
    }
}
