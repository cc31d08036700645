//! The content of a report.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shadowtee_capture::{Fingerprint, RunId, Timestamp};
use shadowtee_cluster::{NamedService, ReportLedger, Run, RunReport, RunState};
use shadowtee_config::{CompareConfig, CompareRule, RuleAction};
use shadowtee_diff::{matches_pattern, rule_applies};
use shadowtee_log::ClusterLedger;
use shadowtee_masking::{Direction, Policy};
use shadowtee_verdict::{
    Disposition, FieldCounts, InconclusiveReason, RouteSummary, RunSummary, Side, SideSummary,
    VerdictCounts,
};

use crate::calibration::propose_changes;
use crate::causes::{SortedGroups, find_acceptance, sort_groups};
use crate::untested::list_untested;
use crate::{AcceptedGroup, FirstCause, Gate, Group, Proposal};

/// What a report is built from.
#[derive(Clone, Copy)]
pub(crate) struct ReportInput<'a> {
    pub(crate) run: &'a Run,
    pub(crate) summary: &'a RunSummary,
    pub(crate) cluster_ledger: &'a ClusterLedger,
    pub(crate) compare: &'a CompareConfig,
}

/// Everything that is known about a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was replayed against what.
    pub run: RunDescription,
    /// What is wrong with the cluster or with this run, while it is running.
    pub problems: Vec<String>,
    /// What became of each copied request.
    pub ledger: ReportLedger,
    /// The verdicts.
    pub verdicts: VerdictCounts,
    /// The inconclusive verdicts by reason.
    pub inconclusive_reasons: BTreeMap<InconclusiveReason, u64>,
    /// The candidate's regressions that no rule accepts, most frequent first.
    pub differences: Vec<FirstCause>,
    /// The differences that a rule accepts.
    pub accepted_differences: Vec<AcceptedGroup>,
    /// The differences that are not the candidate's, or cannot be shown to be.
    pub unattributed_differences: Vec<Group>,
    /// What would remove the unattributed differences.
    pub calibration: Vec<Proposal>,
    /// The attempts to reach an undeclared destination.
    pub refusals: Vec<Refusal>,
    /// Each declared or compared route.
    pub routes: Vec<RouteReport>,
    /// What the run says nothing about, one sentence each.
    pub untested: Vec<String>,
    /// The fields that were masked because no rule of the policy selects them.
    pub unclassified_fields: Vec<String>,
    /// Columns that only one side has.
    pub schema_changes: Vec<String>,
    /// Connections to production's database addresses, all of which led to an overlay.
    pub database_connections: BTreeMap<Side, BTreeMap<String, u64>>,
    /// The number of requests to which each of the run's rules applied.
    pub rule_usage: BTreeMap<String, u64>,
    /// The run's rules, and the newer `accept` rules, that never applied.
    pub unused_rules: Vec<String>,
    /// The verdicts by the start of each interval of capture time.
    pub timeline: Vec<(String, VerdictCounts)>,
    /// The release gate.
    pub gate: Gate,
}

/// The identity of a run. Times are RFC 3339.
#[derive(Clone, Debug, Serialize)]
pub struct RunDescription {
    /// The run's number.
    pub id: RunId,
    /// Its progress.
    pub state: RunState,
    /// The service under test.
    pub candidate: ServiceDescription,
    /// The service that production runs.
    pub control: Option<ServiceDescription>,
    /// The start of the replayed range.
    pub start: String,
    /// The end of the replayed range, if it has one.
    pub end: Option<String>,
    /// A digest of the masking key, policy and algorithm.
    pub masking_fingerprint: Fingerprint,
    /// The masking policy.
    pub policy: String,
}

/// A version of the service. Its environment is left out, as it may hold credentials.
#[derive(Clone, Debug, Serialize)]
pub struct ServiceDescription {
    /// The name of its `[service.NAME]` section.
    pub name: String,
    /// Its program and arguments.
    pub command: Vec<String>,
    /// The IDs of the images that the workers ran. There are several if the image was replaced.
    pub image_digests: Vec<String>,
}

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
    /// The reason of the rule that accepts the attempts.
    pub accepted_reason: Option<String>,
    /// The diagnoses other than an undeclared destination.
    pub causes: Vec<String>,
}

/// The coverage and performance of one route.
#[derive(Clone, Debug, Serialize)]
pub struct RouteReport {
    /// `METHOD template`.
    pub route: String,
    /// Its verdicts.
    pub verdicts: VerdictCounts,
    /// Its inconclusive verdicts by reason.
    pub inconclusive_reasons: BTreeMap<InconclusiveReason, u64>,
    /// Production's responses.
    pub production: Option<Performance>,
    /// The control's responses.
    pub control: Option<Performance>,
    /// The candidate's responses.
    pub candidate: Option<Performance>,
    /// The fields with generated values, and the number of requests that had each.
    pub noise: FieldCounts,
}

/// The latency and error rate of one side on one route.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Performance {
    /// The median latency in milliseconds.
    pub p50_ms: f64,
    /// The 99th percentile of latency in milliseconds.
    pub p99_ms: f64,
    /// The share of requests that failed or got a status of 500 or above.
    pub error_ratio: f64,
}

impl Performance {
    fn new(summary: &SideSummary) -> Option<Self> {
        let get_milliseconds =
            |quantile| Some(summary.latency.get_quantile(quantile)?.as_micros() as f64 / 1000.0);
        Some(Self {
            p50_ms: get_milliseconds(0.5)?,
            p99_ms: get_milliseconds(0.99)?,
            error_ratio: summary.error_count as f64 / summary.latency.count() as f64,
        })
    }
}

impl RouteReport {
    fn new(route: &str, summary: &RouteSummary) -> Self {
        Self {
            route: route.into(),
            verdicts: summary.verdicts,
            inconclusive_reasons: summary.inconclusive_reasons.clone(),
            production: Performance::new(&summary.production),
            control: Performance::new(&summary.control),
            candidate: Performance::new(&summary.candidate),
            noise: summary.noise.clone(),
        }
    }
}

impl Report {
    /// Builds the report and evaluates its gate. `compare` is the current `[compare]`: its gate and
    /// its `accept` rules apply even if they are newer than the run.
    pub fn new(results: &RunReport, compare: &CompareConfig) -> Self {
        let RunReport { run, summary, ledger, cluster_ledger, .. } = results;
        let rules = [compare.rules.as_slice(), &run.accepted_rules].concat();
        let compare = &CompareConfig { rules, ..compare.clone() };
        let input = ReportInput { run, summary, cluster_ledger, compare };
        let SortedGroups { causes, accepted, unattributed } = sort_groups(summary, &compare.rules);
        // The policy was valid when the run started.
        let policy = Policy::parse_stored(&run.policy.text).unwrap_or_default();
        let routes = list_routes(&policy, summary);
        let mut report = Self {
            run: describe_run(run, summary),
            problems: results.problems.clone(),
            ledger: ledger.clone(),
            verdicts: summary.verdicts,
            inconclusive_reasons: summary.count_inconclusive_reasons(),
            calibration: propose_changes(run, &policy, summary, &causes, &unattributed),
            differences: causes,
            accepted_differences: accepted,
            unattributed_differences: unattributed,
            refusals: list_refusals(input),
            untested: list_untested(input, &routes, &policy, &results.unclassified_fields),
            routes,
            unclassified_fields: results.unclassified_fields.clone(),
            schema_changes: summary.schema_changes.iter().cloned().collect(),
            database_connections: summary.database_connections.clone(),
            rule_usage: summary.rule_usage.clone(),
            unused_rules: list_unused_rules(input),
            timeline: summary
                .timeline
                .iter()
                .map(|(start, counts)| (start.to_string(), counts))
                .collect(),
            gate: Gate::default(),
        };
        report.gate = Gate::evaluate(&report, input);
        report
    }
}

fn list_unused_rules(ReportInput { run, summary, compare, .. }: ReportInput) -> Vec<String> {
    // The report applies an `accept` rule to groups and refusals that the workers did not accept.
    let accepts_anything = |rule: &CompareRule| {
        let mut regressions =
            summary.groups.iter().filter(|group| group.key.disposition == Disposition::Regression);
        let mut refusals = summary.refusals.values().flatten();
        regressions
            .any(|group| rule_applies(rule, &group.key.location.route, &group.key.location.field))
            || refusals.any(|(destination, refusal)| {
                let mut routes = refusal.routes.keys().map(String::as_str).chain([""]);
                routes.any(|route| rule_applies(rule, route, destination))
            })
    };
    let is_acceptance = |rule: &CompareRule| rule.action == RuleAction::Accept;
    let rules = run
        .spec
        .compare
        .rules
        .iter()
        .chain(compare.rules.iter().filter(|rule| is_acceptance(rule)));
    let names: BTreeSet<_> = rules
        .filter(|rule| !(is_acceptance(rule) && accepts_anything(rule)))
        .map(ToString::to_string)
        .collect();
    names.into_iter().filter(|name| !summary.rule_usage.contains_key(name)).collect()
}

fn describe_run(run: &Run, summary: &RunSummary) -> RunDescription {
    let describe = |side, service: &NamedService| ServiceDescription {
        image_digests: summary.image_digests.get(&side).into_iter().flatten().cloned().collect(),
        name: service.name.clone(),
        command: service.config.command.clone(),
    };
    RunDescription {
        id: run.id,
        state: run.state,
        candidate: describe(Side::Candidate, &run.spec.candidate),
        control: run.spec.control.as_ref().map(|control| describe(Side::Control, control)),
        start: run.start.to_string(),
        end: run.end.as_ref().map(Timestamp::to_string),
        masking_fingerprint: run.policy.fingerprint,
        policy: run.policy.text.clone(),
    }
}

/// Returns the compared routes, and the routes of the policy that match none of them.
fn list_routes(policy: &Policy, summary: &RunSummary) -> Vec<RouteReport> {
    let mut routes: Vec<_> =
        summary.routes.iter().map(|(route, counts)| RouteReport::new(route, counts)).collect();
    for (method, template) in policy.list_routes(Direction::Inbound) {
        let is_compared = |route: &String| {
            route.split_once(' ').is_some_and(|compared| {
                matches_pattern(method, compared.0) && compared.1 == template
            })
        };
        if !summary.routes.keys().any(is_compared) {
            routes
                .push(RouteReport::new(&format!("{method} {template}"), &RouteSummary::default()));
        }
    }
    routes
}

fn list_refusals(input: ReportInput) -> Vec<Refusal> {
    let rules: Vec<_> =
        input.compare.rules.iter().chain(&input.run.spec.compare.rules).cloned().collect();
    let mut refusals = Vec::new();
    for (&side, destinations) in &input.summary.refusals {
        for (destination, refusal) in destinations {
            let count @ 1.. = refusal.occurrences.count else { continue };
            let unknown_route = (refusal.routes.values().sum::<u64>() < count).then_some("");
            let routes = refusal.routes.keys().map(String::as_str).chain(unknown_route);
            let reasons: Option<Vec<_>> =
                routes.map(|route| find_acceptance(&rules, route, destination)).collect();
            refusals.push(Refusal {
                side,
                destination: destination.clone(),
                count,
                routes: refusal.routes.clone(),
                causes: refusal.causes.iter().cloned().collect(),
                accepted_reason: reasons.and_then(|reasons| reasons.into_iter().next()),
            });
        }
    }
    refusals
}
