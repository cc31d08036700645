//! The content of a report.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shadowtee_capture::{Fingerprint, RunId, Timestamp};
use shadowtee_cluster::{NamedService, ReportLedger, Run, RunProgress, RunReport, RunState};
use shadowtee_config::{CompareConfig, CompareRule, RuleAction};
use shadowtee_diff::matches_pattern;
use shadowtee_masking::{Direction, Policy, hide_encrypted_arguments};
use shadowtee_verdict::{
    CostMetric, DelayQuantiles, DifferenceKind, Disposition, FieldCounts, InconclusiveReason,
    LatencyHistogram, RouteCost, RouteSummary, RunSummary, Side, SideSummary, Stage,
    UnreproducedCounts, VerdictCounts,
};

use crate::acceptance::{Acceptances, rule_accepts};
use crate::calibration::propose_changes;
use crate::causes::{SortedGroups, describe_status_change, sort_groups};
use crate::cost::{MetricReport, describe_route_cost};
use crate::inconclusive::list_inconclusive_causes;
use crate::races::{RaceCheck, get_race_location};
use crate::refusals::{list_locations, list_refusals};
use crate::uncompared::list_uncompared_effects;
use crate::untested::{MaskedInputs, list_masked_inputs, list_untested};
use crate::{
    AcceptedGroup, BaselineComparison, FirstCause, Gate, Group, InconclusiveCause, Proposal,
    Refusal, UncomparedEffect,
};

/// What a report is built from.
#[derive(Clone, Copy)]
pub(crate) struct ReportInput<'a> {
    pub(crate) run: &'a Run,
    pub(crate) summary: &'a RunSummary,
    pub(crate) compare: &'a CompareConfig,
}

/// Everything that is known about a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was replayed against what.
    pub run: RunDescription,
    /// The cluster time at which the results were read, in RFC 3339.
    pub created_at: String,
    /// Present while the run is running.
    pub progress: Option<RunProgress>,
    /// The time from a capture to the commit of its verdict, over the whole of a live run.
    pub verdict_delay: Option<DelayQuantiles>,
    /// What is wrong with the cluster or with this run, while it is running.
    pub problems: Vec<String>,
    /// What became of each copied request.
    pub ledger: ReportLedger,
    /// The verdicts.
    pub verdicts: VerdictCounts,
    /// The matches that rest on an `ignore` or `use_control` rule.
    pub rule_dependent_matches: u64,
    /// The verdicts by the execution that decided them.
    pub stages: BTreeMap<Stage, u64>,
    /// The inconclusive verdicts by reason.
    pub inconclusive_reasons: BTreeMap<InconclusiveReason, u64>,
    /// The same, with advice and the fields concerned.
    pub inconclusive_causes: Vec<InconclusiveCause>,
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
    /// What the sides did that no verdict covers.
    pub uncompared_effects: Vec<UncomparedEffect>,
    /// Each declared or compared route.
    pub routes: Vec<RouteReport>,
    /// What the run says nothing about, one sentence each.
    pub untested: Vec<String>,
    /// The fields that were masked because no rule of the policy selects them.
    pub unclassified_fields: Vec<String>,
    /// Columns that only one side has, and what a migration added.
    pub schema_changes: Vec<String>,
    /// Connections to production's database addresses, all of which led to an overlay, by side or under `both`.
    pub database_connections: BTreeMap<String, BTreeMap<String, u64>>,
    /// The number of requests to which each of the run's rules applied.
    pub rule_usage: BTreeMap<String, u64>,
    /// The run's rules, the newer `accept` rules and the waivers that never applied.
    pub unused_rules: Vec<String>,
    /// The verdicts by the start of each interval of capture time.
    pub timeline: Vec<(String, VerdictCounts)>,
    /// What changed since another run, after [`compare_with`](Self::compare_with).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub baseline: Option<BaselineComparison>,
    /// The release gate.
    pub gate: Gate,
    /// The policy that masked the run's captures.
    #[serde(skip)]
    pub policy: Policy,
    /// The tokenized inputs on which the service may branch.
    #[serde(skip)]
    pub(crate) masked_inputs: MaskedInputs,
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
    /// If set, only the sessions that had a mismatch in this earlier run were replayed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mismatches_of: Option<RunId>,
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

/// The coverage and performance of one route.
#[derive(Clone, Debug, Serialize)]
pub struct RouteReport {
    /// `METHOD template`.
    pub route: String,
    /// Its verdicts.
    pub verdicts: VerdictCounts,
    /// Its matches that rest on an `ignore` or `use_control` rule.
    pub rule_dependent_matches: u64,
    /// Its verdicts by the execution that decided them.
    pub stages: BTreeMap<Stage, u64>,
    /// Its conclusive verdicts that lacked production's state, in a run with a change log.
    pub missing_state_count: u64,
    /// Its differences that appeared only under concurrency, in a run of release aca739b5 or earlier.
    pub unreproduced: UnreproducedCounts,
    /// What forced overlaps of its requests have shown.
    pub race_check: RaceCheck,
    /// Whether it has a race that is not accepted.
    pub has_concurrency_regression: bool,
    /// Its inconclusive verdicts by reason.
    pub inconclusive_reasons: BTreeMap<InconclusiveReason, u64>,
    /// How many of its `not_reproduced` verdicts are rare paths that the control takes too.
    #[serde(skip)]
    pub(crate) rare_path_count: u64,
    /// Production's responses.
    pub production: Option<Performance>,
    /// The control's responses.
    pub control: Option<Performance>,
    /// The candidate's responses.
    pub candidate: Option<Performance>,
    /// The fields with generated values, and the number of requests that had each.
    pub noise: FieldCounts,
    /// What its requests cost.
    pub cost: BTreeMap<CostMetric, MetricReport>,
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
    /// Omits `cold_latencies`, unless there are no others.
    fn new(summary: &SideSummary, cold_latencies: &LatencyHistogram) -> Option<Self> {
        let latencies = summary.get_warm_latencies(cold_latencies);
        let get_milliseconds =
            |quantile| Some(latencies.get_quantile(quantile)?.as_micros() as f64 / 1000.0);
        Some(Self {
            p50_ms: get_milliseconds(0.5)?,
            p99_ms: get_milliseconds(0.99)?,
            error_ratio: summary.error_count as f64 / summary.latency.count() as f64,
        })
    }
}

impl RouteReport {
    fn new(route: &str, summary: &RouteSummary, cost: Option<&RouteCost>) -> Self {
        let [cold_candidate, cold_control] =
            cost.map(|it| it.cold_latencies.clone()).unwrap_or_default();
        Self {
            route: route.into(),
            verdicts: summary.verdicts,
            rule_dependent_matches: summary.rule_dependent_count,
            stages: summary.stages.clone(),
            missing_state_count: 0,
            unreproduced: summary.unreproduced,
            race_check: RaceCheck::default(),
            has_concurrency_regression: false,
            inconclusive_reasons: summary.inconclusive_reasons.clone(),
            rare_path_count: 0,
            production: Performance::new(&summary.production, &LatencyHistogram::default()),
            control: Performance::new(&summary.control, &cold_control),
            candidate: Performance::new(&summary.candidate, &cold_candidate),
            noise: summary.noise.clone(),
            cost: BTreeMap::new(),
        }
    }
}

/// Returns the `missing_state_count` of `route`, in a run whose verdicts have `run_stages`.
fn count_missing_states(route: &RouteReport, run_stages: &BTreeMap<Stage, u64>) -> u64 {
    let has_stage = |stage| run_stages.contains_key(&stage);
    // The releases that replayed concurrently used `Session` beside a change log too.
    if has_stage(Stage::Concurrent) || run_stages.keys().all(|&stage| stage == Stage::Session) {
        return 0;
    }
    let get_count = |stage| route.stages.get(&stage).copied().unwrap_or(0);
    // A generation that was copied without the follower gives `Session`, which includes inconclusive verdicts.
    get_count(Stage::Session).saturating_sub(route.verdicts.inconclusive)
        + get_count(Stage::LostState)
        + get_count(Stage::Stalled)
}

impl Report {
    /// Builds the report and evaluates its gate. `compare` is the current `[compare]`: its gate and
    /// its `accept` rules apply even if they are newer than the run.
    pub fn new(results: &RunReport, compare: &CompareConfig) -> Self {
        let RunReport { run, summary, ledger, .. } = results;
        let acceptances = Acceptances::new(run, compare);
        let input = ReportInput { run, summary, compare };
        let SortedGroups { causes, accepted, unattributed } = sort_groups(summary, &acceptances);
        // The policy was valid when the run started.
        let policy = Policy::parse_stored(&run.policy.text).unwrap_or_default();
        let mut routes = list_routes(&policy, summary);
        for route in &mut routes {
            if let Some(cost) = summary.costs.get(&route.route) {
                route.cost = describe_route_cost(&route.route, cost, &compare.gate.waivers);
            }
            if let Some(checks) = summary.race_checks.get(&route.route) {
                route.race_check = RaceCheck::new(&route.route, checks, &acceptances);
                route.has_concurrency_regression = route.race_check.list_failures().count() > 0;
            }
        }
        let mut stages = BTreeMap::new();
        for (&stage, count) in routes.iter().flat_map(|route| &route.stages) {
            *stages.entry(stage).or_default() += count;
        }
        for route in &mut routes {
            route.missing_state_count = count_missing_states(route, &stages);
        }
        let uncompared_effects = list_uncompared_effects(summary, &compare.gate.waivers);
        let masked_inputs = list_masked_inputs(input, &policy, &results.unclassified_fields);
        let mut report = Self {
            created_at: results.created_at.to_string(),
            progress: results.progress.clone(),
            verdict_delay: summary.verdict_delays.get_quantiles(),
            run: describe_run(run, summary),
            problems: results.problems.clone(),
            ledger: ledger.clone(),
            verdicts: summary.verdicts,
            rule_dependent_matches: routes.iter().map(|route| route.rule_dependent_matches).sum(),
            stages,
            inconclusive_reasons: summary.count_inconclusive_reasons(),
            inconclusive_causes: list_inconclusive_causes(summary),
            calibration: propose_changes(run, &policy, summary, &causes, &unattributed),
            differences: causes,
            accepted_differences: accepted,
            unattributed_differences: unattributed,
            refusals: list_refusals(summary, &acceptances),
            untested: list_untested(input, &routes, &masked_inputs, results),
            unused_rules: list_unused_rules(input, &acceptances, &uncompared_effects, &routes),
            routes,
            unclassified_fields: results.unclassified_fields.clone(),
            schema_changes: summary.schema_changes.iter().cloned().collect(),
            database_connections: count_database_connections(run, summary),
            rule_usage: summary.rule_usage.clone(),
            uncompared_effects,
            timeline: summary
                .timeline
                .iter()
                .map(|(start, counts)| (start.to_string(), counts))
                .collect(),
            baseline: None,
            gate: Gate::default(),
            policy,
            masked_inputs,
        };
        report.gate = Gate::evaluate(&report, input);
        report
    }
}

fn list_unused_rules(
    ReportInput { run, summary, compare, .. }: ReportInput,
    acceptances: &Acceptances,
    effects: &[UncomparedEffect],
    routes: &[RouteReport],
) -> Vec<String> {
    // The report applies an `accept` rule to groups and refusals that the workers did not accept.
    let accepts_anything = |rule: &CompareRule| {
        let groups = summary.groups.iter();
        let mut regressions = groups.filter(|it| it.key.disposition == Disposition::Regression);
        let refusals = summary.refusals.values().flatten();
        let mut refusals = refusals.flat_map(|(name, refusal)| list_locations(name, refusal));
        regressions.any(|group| {
            let status_change = describe_status_change(group);
            rule_accepts(rule, &group.key.location, group.key.kind, status_change.as_deref())
        }) || refusals.any(|location| rule_accepts(rule, &location, DifferenceKind::Refused, None))
            || summary.race_checks.iter().any(|(route, checks)| {
                let mut races = checks.races.iter();
                races.any(|race| {
                    rule_accepts(rule, &get_race_location(route, race), race.kind, None)
                })
            })
    };
    let other_rules =
        run.spec.compare.rules.iter().filter(|rule| rule.action != RuleAction::Accept);
    let accept_rules = acceptances.rules.iter().copied().filter(|rule| !accepts_anything(rule));
    let names: BTreeSet<_> = other_rules.chain(accept_rules).map(ToString::to_string).collect();
    let waivers = compare.gate.waivers.iter();
    let waivers =
        waivers.filter(|waiver| !effects.iter().any(|effect| effect.is_waived_by(waiver)));
    let waivers = waivers.filter(|waiver| {
        !routes.iter().flat_map(RouteReport::list_cost_increases).any(|it| it.is_waived_by(waiver))
    });
    let names = names.into_iter().filter(|name| !summary.rule_usage.contains_key(name));
    names.chain(waivers.map(ToString::to_string)).collect()
}

/// A state server counts its connections without their sides. The sides may share one, unless exactly one of
/// them has a migration.
fn count_database_connections(
    run: &Run,
    summary: &RunSummary,
) -> BTreeMap<String, BTreeMap<String, u64>> {
    let has_migration = |service: &NamedService| !service.config.migration_command.is_empty();
    let may_share_server = (run.spec.control.as_ref())
        .is_some_and(|control| has_migration(control) == has_migration(&run.spec.candidate));
    let mut connections = BTreeMap::<_, BTreeMap<_, u64>>::new();
    for (side, logins) in &summary.database_connections {
        let owner = if may_share_server { "both".into() } else { side.to_string() };
        let counts = connections.entry(owner).or_default();
        logins.iter().for_each(|(login, count)| *counts.entry(login.clone()).or_default() += count);
    }
    connections
}

fn describe_run(run: &Run, summary: &RunSummary) -> RunDescription {
    let describe = |side, service: &NamedService| ServiceDescription {
        image_digests: summary.image_digests.get(&side).into_iter().flatten().cloned().collect(),
        name: service.name.clone(),
        command: hide_encrypted_arguments(&service.config.command),
    };
    RunDescription {
        id: run.id,
        state: run.state,
        candidate: describe(Side::Candidate, &run.spec.candidate),
        control: run.spec.control.as_ref().map(|control| describe(Side::Control, control)),
        start: run.start.to_string(),
        end: run.end.as_ref().map(Timestamp::to_string),
        mismatches_of: run.spec.mismatches_of,
        masking_fingerprint: run.policy.fingerprint,
        policy: Policy::get_readable_text(&run.policy.text).into(),
    }
}

/// Returns the compared routes, and the routes of the policy that match none of them.
fn list_routes(policy: &Policy, summary: &RunSummary) -> Vec<RouteReport> {
    let (mut routes, mut compared_methods) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (route, counts) in &summary.routes {
        routes.push(RouteReport {
            rare_path_count: summary.rare_paths.count_explained_requests(route),
            ..RouteReport::new(route, counts, summary.costs.get(route))
        });
        if let Some((method, template)) = route.split_once(' ') {
            compared_methods.entry(template).or_default().push(method);
        }
    }
    // A check can be committed before the verdicts of its requests.
    let checked = summary.race_checks.keys().filter(|route| !summary.routes.contains_key(*route));
    routes.extend(checked.map(|route| RouteReport::new(route, &Default::default(), None)));
    for (method, template) in policy.list_routes(Direction::Inbound) {
        let mut methods = compared_methods.get(template).into_iter().flatten();
        if !methods.any(|compared| matches_pattern(method, compared)) {
            let route = format!("{method} {template}");
            routes.push(RouteReport::new(&route, &RouteSummary::default(), None));
        }
    }
    routes
}
