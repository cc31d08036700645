//! What requests cost on each side, and the rules for an increase. Arrays of two are indexed by side.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, define_reasons};

use crate::{Comparison, LatencyHistogram};

define_reasons! {
    /// What is measured for each request.
    CostMetric {
        /// The SQL statements that use a table.
        Statements = "statements",
        /// The rows that those statements' scans return, before any filter.
        RowsRead = "rows_read",
        /// The outbound calls.
        Calls = "calls",
        /// The CPU time of the service's processes, in microseconds.
        CpuTime = "cpu_time",
    }
}

/// The candidate's value exceeds a limit if it is at least this percentage of the control's, plus a margin.
struct Limit {
    percentage: u64,
    margin: u64,
}

impl Limit {
    fn is_exceeded(&self, [candidate, control]: [u64; 2]) -> bool {
        let limit = (control.saturating_mul(self.percentage).div_ceil(100)) + self.margin;
        candidate >= limit
    }
}

impl CostMetric {
    /// Whether equal work has equal values, whatever the machine's load.
    pub fn is_exact(self) -> bool {
        self != Self::CpuTime
    }

    /// Whether one request with `values` is clearly more expensive on the candidate.
    pub fn is_increase(self, values: [u64; 2]) -> bool {
        let (percentage, margin) = match self {
            Self::Statements | Self::Calls => (125, 5),
            Self::RowsRead => (200, 1000),
            Self::CpuTime => (200, 10_000),
        };
        Limit { percentage, margin }.is_exceeded(values)
    }
}

/// A request whose increase has recurred in every repetition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmedIncrease {
    /// The request.
    pub request_id: CaptureId,
    /// Its values in the last repetition.
    pub values: [u64; 2],
    /// The scrubbed statement with the largest part of the increase, and its values.
    pub statement: Option<(String, [u64; 2])>,
}

/// One metric of any number of requests, each measured on both sides.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetricSummary {
    /// The number of requests.
    pub request_count: u64,
    /// The sums of their values.
    pub totals: [u64; 2],
    /// The number of requests with an [increase](CostMetric::is_increase).
    pub increase_count: u64,
    /// The number of requests that would have one if the sides were swapped.
    pub decrease_count: u64,
    /// The one with the smallest request ID.
    pub confirmed_increase: Option<Box<ConfirmedIncrease>>,
}

impl MetricSummary {
    /// Describes one request with `values`.
    pub fn from_request(metric: CostMetric, values @ [candidate, control]: [u64; 2]) -> Self {
        Self {
            request_count: 1,
            totals: values,
            increase_count: metric.is_increase(values).into(),
            decrease_count: metric.is_increase([control, candidate]).into(),
            confirmed_increase: None,
        }
    }

    /// Adds the requests of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.request_count += other.request_count;
        self.totals = [0, 1].map(|side| self.totals[side].saturating_add(other.totals[side]));
        self.increase_count += other.increase_count;
        self.decrease_count += other.decrease_count;
        if let Some(increase) = &other.confirmed_increase
            && self.confirmed_increase.as_ref().is_none_or(|it| increase.request_id < it.request_id)
        {
            self.confirmed_increase = Some(increase.clone());
        }
    }

    /// Whether the requests as a whole are more expensive on the candidate. A cache that is filled at other
    /// times, or a random cost, gives about as many decreases as increases.
    pub fn has_net_increase(&self, metric: CostMetric) -> bool {
        let percentage = if metric.is_exact() { 110 } else { 150 };
        self.increase_count >= 3 * (1 + self.decrease_count)
            && Limit { percentage, margin: 0 }.is_exceeded(self.totals)
    }
}

/// The cost of one request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequestCost {
    /// The metrics that were measured on both sides.
    pub metrics: Vec<(CostMetric, MetricSummary)>,
    /// The latencies of the measured execution.
    pub latencies: [Duration; 2],
    /// Whether it was the first request of its route for the processes of a side.
    pub is_cold: bool,
}

impl Comparison {
    /// Also takes the sides' latencies from `cost`, since the round that decides a verdict may be on new processes.
    pub fn set_cost(&mut self, cost: RequestCost) {
        let measurements = [&mut self.candidate, &mut self.control];
        for (measurement, latency) in measurements.into_iter().zip(cost.latencies) {
            measurement.iter_mut().for_each(|measurement| measurement.latency = latency);
        }
        self.cost = Some(cost);
    }
}

/// The cost of one route's requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteCost {
    /// The metrics that were measured.
    pub metrics: BTreeMap<CostMetric, MetricSummary>,
    /// The part of each [`SideSummary::latency`](crate::SideSummary::latency) that is of cold requests.
    pub cold_latencies: [LatencyHistogram; 2],
}

impl RouteCost {
    pub(crate) fn add(&mut self, comparison: &Comparison, cost: &RequestCost) {
        for (metric, summary) in &cost.metrics {
            self.metrics.entry(*metric).or_default().merge(summary);
        }
        let measurements = [comparison.candidate, comparison.control];
        for (latencies, measurement) in self.cold_latencies.iter_mut().zip(measurements) {
            if let Some(measurement) = measurement.filter(|_| cost.is_cold) {
                latencies.add(measurement.latency);
            }
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (&metric, summary) in &other.metrics {
            self.metrics.entry(metric).or_default().merge(summary);
        }
        for (latencies, other) in self.cold_latencies.iter_mut().zip(&other.cold_latencies) {
            latencies.merge(other);
        }
    }
}
