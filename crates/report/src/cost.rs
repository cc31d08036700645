//! What each route costs on each side, and the increases that fail the gate.

use std::collections::BTreeMap;

use serde::Serialize;
use shadowtee_capture::CaptureId;
use shadowtee_config::{Waiver, WaiverKind};
use shadowtee_diff::matches_pattern;
use shadowtee_verdict::{ConfirmedIncrease, CostMetric, MetricSummary, RouteCost, Side};

use crate::acceptance::format_toml_pattern;
use crate::blocks::{Block, build_table};
use crate::{Report, format_count};

/// One metric of one route.
#[derive(Clone, Debug, Serialize)]
pub struct MetricReport {
    /// The number of requests that were measured on both sides.
    pub request_count: u64,
    /// The mean of a request.
    pub mean: SideValues,
    /// The number of requests that were clearly more expensive on the candidate.
    pub increase_count: u64,
    /// The number of requests that were clearly more expensive on the control.
    pub decrease_count: u64,
    /// Present if the route is clearly more expensive on the candidate.
    pub increase: Option<CostIncrease>,
}

/// A value of each side. CPU time is in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SideValues {
    /// The control's.
    pub control: f64,
    /// The candidate's.
    pub candidate: f64,
}

/// A clear increase of a route's cost, with the request that confirmed it.
#[derive(Clone, Debug, Serialize)]
pub struct CostIncrease {
    /// `METHOD template`.
    pub route: String,
    /// What has increased.
    pub metric: CostMetric,
    /// The request.
    pub request_id: CaptureId,
    /// Its values.
    pub values: SideValues,
    /// Its statement with the largest part of the increase.
    pub statement: Option<StatementIncrease>,
    /// The reason of the waiver that covers it. Without one, the gate fails.
    pub waiver_reason: Option<String>,
}

/// One statement's part of a [`CostIncrease`].
#[derive(Clone, Debug, Serialize)]
pub struct StatementIncrease {
    /// The abbreviated statement, with `?` for its values.
    pub text: String,
    /// Its executions or rows.
    pub values: SideValues,
}

impl SideValues {
    fn new(metric: CostMetric, totals: [u64; 2], request_count: u64) -> Self {
        let divisor = request_count as f64 * if metric == CostMetric::CpuTime { 1e3 } else { 1.0 };
        let [candidate, control] = totals.map(|total| total as f64 / divisor);
        Self { control, candidate }
    }

    fn describe(self) -> String {
        let values = [self.candidate, self.control].map(|it| format_count(it.round() as u64));
        values.join(" instead of ")
    }
}

impl CostIncrease {
    fn new(route: &str, metric: CostMetric, confirmed: &ConfirmedIncrease) -> Self {
        let describe_statement = |(text, values): &(String, _)| StatementIncrease {
            text: text.clone(),
            values: SideValues::new(metric, *values, 1),
        };
        Self {
            route: route.into(),
            metric,
            request_id: confirmed.request_id,
            values: SideValues::new(metric, confirmed.values, 1),
            statement: confirmed.statement.as_ref().map(describe_statement),
            waiver_reason: None,
        }
    }

    pub(crate) fn is_waived_by(&self, waiver: &Waiver) -> bool {
        waiver.kind == WaiverKind::Cost(self.metric)
            && waiver.side != Some(Side::Control)
            && matches_pattern(&waiver.name, &self.route)
    }

    /// Returns one sentence, without the route and without a period.
    pub fn describe(&self) -> String {
        let (verb, unit) = match self.metric {
            CostMetric::Statements => ("ran", "SQL statements"),
            CostMetric::RowsRead => ("read", "rows"),
            CostMetric::Calls => ("made", "outbound calls"),
            CostMetric::CpuTime => ("used", "ms of CPU time"),
        };
        let statement = self.statement.iter().map(|StatementIncrease { text, values }| {
            format!(", and {} with `{text}`", values.describe())
        });
        format!(
            "the candidate {verb} {} {unit} for one request{}",
            self.values.describe(),
            String::from_iter(statement)
        )
    }

    /// Returns the waiver that covers only this increase, without its reason.
    pub(crate) fn format_waiver(&self) -> String {
        format!(
            "[[compare.gate.waiver]]\nkind = \"{}\"\nname = {}\n\
             reason = \"\"  # why production can bear this cost\n",
            self.metric,
            format_toml_pattern(&self.route)
        )
    }
}

pub(crate) fn describe_route_cost(
    route: &str,
    cost: &RouteCost,
    waivers: &[Waiver],
) -> BTreeMap<CostMetric, MetricReport> {
    let describe_metric = |(&metric, summary): (_, &MetricSummary)| {
        let confirmed = summary.confirmed_increase.as_ref();
        let increase = confirmed.filter(|_| summary.has_net_increase(metric)).map(|confirmed| {
            let increase = CostIncrease::new(route, metric, confirmed);
            let waiver = waivers.iter().find(|waiver| increase.is_waived_by(waiver));
            CostIncrease { waiver_reason: waiver.map(|it| it.reason.clone()), ..increase }
        });
        let MetricSummary { request_count, totals, increase_count, decrease_count, .. } = *summary;
        let mean = SideValues::new(metric, totals, request_count);
        (metric, MetricReport { request_count, mean, increase_count, decrease_count, increase })
    };
    cost.metrics.iter().map(describe_metric).collect()
}

impl crate::RouteReport {
    /// Lists its increases in cost, the waived ones included.
    pub fn list_cost_increases(&self) -> impl Iterator<Item = &CostIncrease> {
        self.cost.values().filter_map(|metric| metric.increase.as_ref())
    }
}

impl Report {
    /// Lists the increases in cost of all routes, the waived ones included.
    pub fn list_cost_increases(&self) -> impl Iterator<Item = &CostIncrease> {
        self.routes.iter().flat_map(|route| route.list_cost_increases())
    }
}

/// Returns the list of the increases, and the table of each route's means.
pub(crate) fn build_cost_blocks(report: &Report) -> Vec<Block<'_>> {
    let increases = report.list_cost_increases().map(|increase| {
        let waiver = increase.waiver_reason.iter().map(|reason| format!(" Waived: {reason}"));
        let CostIncrease { route, request_id, .. } = increase;
        format!("{route}: {} ({request_id}).{}", increase.describe(), String::from_iter(waiver))
    });
    let rows = report.routes.iter().filter(|route| !route.cost.is_empty()).map(|route| {
        let means = CostMetric::ALL.iter().map(|metric| match route.cost.get(metric) {
            Some(MetricReport { mean, .. }) => {
                format!("{:.1} / {:.1}", mean.control, mean.candidate)
            }
            None => "-".into(),
        });
        [route.route.clone()].into_iter().chain(means).collect()
    });
    let headers = &["mean (control / candidate)", "statements", "rows read", "calls", "CPU ms"];
    vec![Block::List(increases.collect()), build_table(headers, rows)]
}
