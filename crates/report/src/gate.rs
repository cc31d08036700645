//! The release gate.

use std::collections::HashMap;

use serde::Serialize;
use shadowtee_config::GateConfig;
use shadowtee_diff::matches_pattern;
use shadowtee_verdict::Side;

use crate::sections::{describe_group, format_count, format_ratio};
use crate::{Report, ReportInput, RouteReport};

/// Whether the run supports a release.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Gate {
    /// Whether no check failed.
    pub passed: bool,
    /// The checks of the whole run, then one for each route.
    pub checks: Vec<Check>,
}

/// One requirement of the gate.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    /// `comparisons`, `refusals` or a route.
    pub name: String,
    /// Why it failed. Empty if it passed.
    pub failures: Vec<String>,
    /// Whether it is an optional route without verdicts.
    pub is_skipped: bool,
}

impl Gate {
    pub(crate) fn evaluate(report: &Report, input: ReportInput) -> Self {
        let create_check =
            |name: &str, failures| Check { name: name.into(), failures, is_skipped: false };
        let refusals = report
            .refusals
            .iter()
            .filter(|refusal| refusal.side == Side::Candidate && refusal.accepted_reason.is_none());
        let refusals = refusals.map(|refusal| {
            format!("{} was refused {} times", refusal.destination, format_count(refusal.count))
        });
        let mut checks = vec![
            create_check("comparisons", Vec::from_iter(check_comparisons(report, input))),
            create_check("refusals", refusals.collect()),
        ];
        let mut failures_by_route = HashMap::<&str, Vec<_>>::new();
        for group in report.differences.iter().flat_map(|cause| cause.groups()) {
            let failure =
                format!("{} in {} requests", describe_group(group), format_count(group.count));
            failures_by_route.entry(&group.location.route).or_default().push(failure);
        }
        checks.extend(report.routes.iter().map(|route| {
            let failures = failures_by_route.remove(&*route.route).unwrap_or_default();
            check_route(route, failures, &input.compare.gate)
        }));
        Self { passed: checks.iter().all(|check| check.failures.is_empty()), checks }
    }
}

fn check_comparisons(report: &Report, input: ReportInput) -> Option<String> {
    if report.verdicts.conclusive() == 0 {
        return Some("no request has a conclusive verdict".into());
    }
    if let digests @ [_, _, ..] = &report.run.candidate.image_digests[..] {
        return Some(format!("the candidate ran several images: {}", digests.join(", ")));
    }
    let ledger = &report.ledger;
    let compared_ratio = ledger.compared as f64 / (ledger.copied - ledger.in_flight).max(1) as f64;
    let minimum = input.compare.gate.min_compared_ratio;
    (compared_ratio < minimum).then(|| {
        format!(
            "{} of copied requests were compared; min_compared_ratio is {minimum}",
            format_ratio(compared_ratio)
        )
    })
}

/// `failures` describes the route's differences.
fn check_route(route: &RouteReport, mut failures: Vec<String>, config: &GateConfig) -> Check {
    let is_optional =
        config.optional_routes.iter().any(|pattern| matches_pattern(pattern, &route.route));
    let (conclusive_count, total) = (route.verdicts.conclusive(), route.verdicts.total());
    if !is_optional && conclusive_count < config.min_comparisons_per_route {
        failures.push(format!(
            "{conclusive_count} conclusive verdicts; min_comparisons_per_route is {}",
            config.min_comparisons_per_route
        ));
    }
    if !is_optional && (conclusive_count as f64) < config.min_conclusive_ratio * total as f64 {
        failures.push(format!(
            "{} of verdicts are conclusive; min_conclusive_ratio is {}",
            format_ratio(conclusive_count as f64 / total as f64),
            config.min_conclusive_ratio
        ));
    }
    Check { name: route.route.clone(), failures, is_skipped: is_optional && total == 0 }
}
