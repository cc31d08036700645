//! The release gate.

use std::collections::{BTreeSet, HashMap};

use serde::Serialize;
use shadowtee_capture::DropReason;
use shadowtee_cluster::RunState;
use shadowtee_config::GateConfig;
use shadowtee_diff::matches_pattern;
use shadowtee_verdict::{InconclusiveReason, MAX_ROUTE_COUNT, OVERFLOW_KEY, Side, Stage};

use crate::acceptance::format_toml_pattern;
use crate::uncompared::format_missing_waivers;
use crate::{
    Finding, GateStatus, Refusal, Report, ReportInput, RouteReport, describe_group, format_count,
    format_quantity, format_ratio,
};

/// Whether the run supports a release.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Gate {
    /// Whether no check failed.
    pub passed: bool,
    /// Whether a failure is final.
    pub status: GateStatus,
    /// Why it failed, with one line for all differences of a finding. Empty if it passed.
    pub reasons: Vec<String>,
    /// The waivers and rules that the uncompared effects and refusals lack, as TOML without reasons.
    pub missing_waivers: Vec<String>,
    /// The settings under which it was evaluated.
    pub settings: GateConfig,
    /// The checks of the whole run, then one for each route.
    pub checks: Vec<Check>,
}

/// One requirement of the gate.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    /// `comparisons`, `refusals`, `uncompared effects`, `selection` or a route.
    pub name: String,
    /// Why it failed. Empty if it passed.
    pub failures: Vec<String>,
    /// Whether it is an optional route without verdicts.
    pub is_skipped: bool,
    /// The `failures` other than differences and a lack of coverage.
    #[serde(skip)]
    pub(crate) obstacles: Vec<String>,
    /// Whether it is a route with too few conclusive verdicts.
    #[serde(skip)]
    pub(crate) lacks_coverage: bool,
}

impl Check {
    /// Returns a check that passes if `failures` is empty.
    pub fn new(name: &str, failures: impl IntoIterator<Item = String>) -> Self {
        let failures = Vec::from_iter(failures);
        let (name, obstacles) = (name.into(), failures.clone());
        Self { name, failures, is_skipped: false, obstacles, lacks_coverage: false }
    }
}

impl Gate {
    pub(crate) fn evaluate(report: &Report, input: ReportInput) -> Self {
        let is_unaccepted = |refusal: &&Refusal| refusal.accepted_reason.is_none();
        let other_refusals = report.list_other_refusals();
        let mut checks = vec![
            Check::new("comparisons", check_comparisons(report, input)),
            Check::new(
                "refusals",
                other_refusals.iter().filter(is_unaccepted).map(describe_refusal),
            ),
        ];
        if !report.uncompared_effects.is_empty() {
            let effects = report.uncompared_effects.iter();
            let effects = effects.filter(|effect| effect.waiver_reason.is_none());
            checks.push(Check::new("uncompared effects", effects.map(|effect| effect.describe())));
        }
        let (settings, route_start) = (&input.compare.gate, checks.len());
        // The counts of a route say nothing once some of its verdicts may be under `OVERFLOW_KEY`.
        let has_counts = !input.summary.routes.contains_key(OVERFLOW_KEY);
        let route_settings = match report.run.mismatches_of {
            Some(_) => &GateConfig { min_comparisons_per_route: 0, ..settings.clone() },
            None => settings,
        };
        checks.extend(report.routes.iter().map(|it| check_route(it, has_counts, route_settings)));

        let other_reasons = checks.iter().flat_map(|check| {
            check.failures.iter().map(|failure| format!("{}: {failure}", check.name))
        });
        let findings = report.list_findings();
        let mut reasons: Vec<_> =
            findings.iter().map(describe_finding).chain(other_reasons).collect();
        add_differences(&mut checks[route_start..], report);
        let status = match report.run.state {
            RunState::Running if !reasons.is_empty() => GateStatus::InProgress,
            _ if !reasons.is_empty() => GateStatus::Failed,
            _ if report.run.mismatches_of.is_some() => GateStatus::Partial,
            _ => GateStatus::Passed,
        };
        if let Some(id) = report.run.mismatches_of {
            let failure = format!(
                "only the sessions that mismatched in run {id} were replayed; a release needs \
                 `run start --range-of {id}`"
            );
            reasons.push(format!("selection: {failure}"));
            checks.push(Check::new("selection", [failure]));
        }

        let mut missing_waivers = format_missing_waivers(&report.uncompared_effects);
        let increases = report.list_cost_increases().filter(|it| it.waiver_reason.is_none());
        missing_waivers.extend(increases.map(|increase| increase.format_waiver()));
        let refusals = report.refusals.iter().filter(is_unaccepted);
        let destinations = BTreeSet::from_iter(refusals.map(|refusal| &refusal.destination));
        missing_waivers.extend(destinations.into_iter().map(|name| format_refusal_rule(name)));
        Self {
            passed: reasons.is_empty(),
            status,
            reasons,
            missing_waivers,
            settings: settings.clone(),
            checks,
        }
    }
}

fn add_differences(route_checks: &mut [Check], report: &Report) {
    let mut failures_by_route = HashMap::<&str, Vec<_>>::new();
    for group in report.differences.iter().flat_map(|cause| cause.groups()) {
        let count = format_quantity(group.count, "request");
        let failure = format!("{} in {count}", describe_group(group));
        failures_by_route.entry(&group.location.route).or_default().push(failure);
    }
    for check in route_checks {
        check.failures.splice(..0, failures_by_route.remove(&*check.name).unwrap_or_default());
    }
}

fn describe_finding(finding: &Finding) -> String {
    let group = finding.main_group();
    let (route, count) = (&group.location.route, format_quantity(group.count, "request"));
    let description = format!("{route}: {} in {count}", describe_group(group));
    match (finding.groups().count() - 1, finding.count_routes()) {
        (0, _) => description,
        (other_count, 1) => format!("{description}, and {other_count} more on this route"),
        (other_count, route_count) => {
            format!("{description}, and {other_count} more on {route_count} routes")
        }
    }
}

fn describe_refusal(refusal: &Refusal) -> String {
    let suffix = if refusal.side == Side::Control { " to the control" } else { "" };
    format!("{} was refused {} times{suffix}", refusal.destination, format_count(refusal.count))
}

fn format_refusal_rule(destination: &str) -> String {
    format!(
        "[[compare.rule]]\naction = \"accept\"\nfield = {}\nkind = \"refused\"\n\
         reason = \"\"  # why this destination needs no entry in [egress]\n",
        format_toml_pattern(destination)
    )
}

/// Returns why the pending requests are not just the newest of a live run. Unlike a drop, the candidate
/// may have caused that.
fn describe_interruption(report: &Report) -> Option<String> {
    let run = &report.run;
    let prefixes = [':', ','].map(|separator| format!("run {}{separator}", run.id));
    let problem =
        report.problems.iter().find(|it| prefixes.iter().any(|prefix| it.starts_with(prefix)));
    match (run.state, problem) {
        (RunState::Cancelled, _) => Some("the run was cancelled; replay its range again".into()),
        (RunState::Finished, _) => {
            Some("the run has finished without them, as after a restore of the log; replay its range again".into())
        }
        (_, Some(problem)) => Some(format!("the run has a problem: {problem}")),
        (RunState::Running, _) if run.end.is_some() => Some("the run has not finished".into()),
        _ => None,
    }
}

fn check_comparisons(report: &Report, input: ReportInput) -> Option<String> {
    if has_concurrent_replay(report) {
        return Some(format!(
            "an earlier release replayed this run, with checks that no longer support a release; replay its \
             range with `run start --range-of {}`",
            report.run.id
        ));
    }
    if report.verdicts.conclusive() == 0 {
        return Some("no request has a conclusive verdict".into());
    }
    if let digests @ [_, _, ..] = &report.run.candidate.image_digests[..] {
        return Some(format!("the candidate ran several images: {}", digests.join(", ")));
    }
    if let Some(overflow) = input.summary.routes.get(OVERFLOW_KEY) {
        return Some(format!(
            "the run has more routes than its summary counts, so the coverage of {} verdicts is unknown; \
             declare route templates in the policy to stay below {MAX_ROUTE_COUNT}, and replay the range again",
            format_count(overflow.verdicts.total())
        ));
    }
    let ledger = &report.ledger;
    if let Some(time) = ledger.purged_through {
        return Some(format!(
            "retention had purged the run's captures through {time} before it started, so its totals lack \
             them; replay a later range"
        ));
    }
    if ledger.lost_verdict_count == Some(0) {
        return Some("a restore of the log has removed the end of the run; start another".into());
    }
    if let Some(count) = ledger.lost_verdict_count {
        return Some(format!(
            "a restore of the log has removed the verdicts of {} requests; replay the range again",
            format_count(count)
        ));
    }
    if let Some(reason) = describe_interruption(report).filter(|_| ledger.pending > 0) {
        return Some(format!(
            "{} saved requests have no verdict, and {reason}",
            format_count(ledger.pending)
        ));
    }
    if report.run.state == RunState::Running && report.run.end.is_some() {
        return Some("the run has not finished".into());
    }
    let unreported_count = ledger.unreported_estimate.unwrap_or(0);
    let skipped_count = ledger.dropped.get(DropReason::NotSelected);
    let copied_count = ledger.copied - ledger.in_flight - skipped_count + unreported_count;
    let compared_ratio = ledger.compared as f64 / copied_count.max(1) as f64;
    let minimum = input.compare.gate.min_compared_ratio;
    (compared_ratio < minimum).then(|| {
        let unreported = ledger.unreported_estimate.map(|count| {
            format!(", counting about {} that a silent agent has not reported", format_count(count))
        });
        format!(
            "{} of copied requests were compared{}; min_compared_ratio is {minimum}",
            format_ratio(compared_ratio),
            unreported.unwrap_or_default()
        )
    })
}

/// Whether the run has a trace of the releases through aca739b5, which replayed sessions concurrently.
fn has_concurrent_replay(report: &Report) -> bool {
    report.run.control.is_none()
        || report.stages.contains_key(&Stage::Concurrent)
        || report.stages.values().sum::<u64>() < report.verdicts.conclusive()
        || report.inconclusive_reasons.contains_key(&InconclusiveReason::Budget)
        || report.routes.iter().any(|route| route.unreproduced != Default::default())
}

fn is_optional_route(route: &RouteReport, config: &GateConfig) -> bool {
    config.optional_routes.iter().any(|pattern| matches_pattern(pattern, &route.route))
}

/// Checks everything but the route's differences.
fn check_route(route: &RouteReport, has_counts: bool, config: &GateConfig) -> Check {
    let mut failures = Vec::from_iter(route.race_check.list_failures());
    let increases = route.list_cost_increases().filter(|it| it.waiver_reason.is_none());
    failures.extend(increases.map(|increase| increase.describe()));
    let is_optional = !has_counts || is_optional_route(route, config);
    let count_verdicts = |reason| route.inconclusive_reasons.get(&reason).copied();
    let count = count_verdicts(InconclusiveReason::NotReproduced).unwrap_or(0);
    if let count @ 1.. = count.saturating_sub(route.rare_path_count) {
        failures.push(format!(
            "the candidate alone differed in {} requests, and nothing has explained that (not_reproduced)",
            format_count(count)
        ));
    }
    let obstacles = failures.clone();
    let (conclusive_count, total) = (route.verdicts.conclusive(), route.verdicts.total());
    if !is_optional && conclusive_count < config.min_comparisons_per_route {
        failures.push(format!(
            "{conclusive_count} conclusive verdicts; min_comparisons_per_route is {}",
            config.min_comparisons_per_route
        ));
    }
    let verified_count = conclusive_count.saturating_sub(route.missing_state_count);
    if !is_optional && (verified_count as f64) < config.min_conclusive_ratio * total as f64 {
        let exclusion = (route.missing_state_count > 0).then(|| {
            let count = format_count(route.missing_state_count);
            format!(", without {count} for which the change log lacked production's state")
        });
        failures.push(format!(
            "{} of verdicts are conclusive{}; min_conclusive_ratio is {}",
            format_ratio(verified_count as f64 / total as f64),
            exclusion.unwrap_or_default(),
            config.min_conclusive_ratio
        ));
    }
    let (is_skipped, lacks_coverage) =
        (is_optional && total == 0, failures.len() > obstacles.len());
    Check { name: route.route.clone(), failures, is_skipped, obstacles, lacks_coverage }
}
