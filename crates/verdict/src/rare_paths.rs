//! Counts the requests in which one side alone took a path that its other executions did not take.
//!
//! A path that a version takes for a random 1% of its requests does not recur in one request's rounds. Over a run,
//! equal versions have it equally often.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::bounded_map::{MAX_KEY_COUNT, get_entry};
use crate::{Channel, Comparison, OVERFLOW_KEY, Side};

/// The square of the number of standard deviations from which the candidate's surplus is significant.
const MIN_SQUARED_DEVIATION: u64 = 6;
const MAX_PATH_COUNT_PER_ROUTE: usize = 64;

/// A path that one side alone took in some executions of a request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RarePath {
    /// The channel in which it shows.
    pub channel: Channel,
    /// A hash of its field, and of whether it adds, omits or changes that.
    pub hash: u64,
    /// The side that took it.
    pub side: Side,
}

impl RarePath {
    /// Returns a name that is the same for both sides.
    pub fn format_name(&self) -> String {
        format!("{} {:016x}", self.channel, self.hash)
    }
}

/// In how many requests each side alone has had a rare path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathCounts {
    candidate: u64,
    control: u64,
}

impl PathCounts {
    /// Counts a request in which `side` alone had the path.
    pub fn add_request(&mut self, side: Side) {
        *match side {
            Side::Candidate => &mut self.candidate,
            Side::Control => &mut self.control,
        } += 1;
    }

    /// Whether the other side than `side` has had the path in any request.
    pub fn has_other_side(self, side: Side) -> bool {
        match side {
            Side::Candidate => self.control > 0,
            Side::Control => self.candidate > 0,
        }
    }

    fn merge(&mut self, other: &Self) {
        self.candidate += other.candidate;
        self.control += other.control;
    }

    /// Whether the control has the path too, and the candidate has no significant surplus.
    pub fn is_balanced(self) -> bool {
        self.control > 0 && !self.has_surplus()
    }

    fn has_surplus(self) -> bool {
        let surplus = self.candidate.saturating_sub(self.control);
        surplus > 0
            && surplus.saturating_pow(2) >= MIN_SQUARED_DEVIATION * (self.candidate + self.control)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RoutePaths {
    /// By [`RarePath::format_name`].
    counts: BTreeMap<String, PathCounts>,
    /// The number of requests with [`Comparison::has_only_rare_paths`].
    unexplained_count: u64,
}

/// The rare paths of a run, by route.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RarePaths(BTreeMap<String, RoutePaths>);

impl RarePaths {
    pub(crate) fn add(&mut self, route: &str, comparison: &Comparison) {
        if comparison.rare_paths.is_empty() {
            return;
        }
        let paths = get_entry(&mut self.0, route, MAX_KEY_COUNT);
        paths.unexplained_count += u64::from(comparison.has_only_rare_paths);
        for path in &comparison.rare_paths {
            get_entry(&mut paths.counts, &path.format_name(), MAX_PATH_COUNT_PER_ROUTE)
                .add_request(path.side);
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (route, other_paths) in &other.0 {
            let paths = get_entry(&mut self.0, route, MAX_KEY_COUNT);
            paths.unexplained_count += other_paths.unexplained_count;
            for (name, counts) in &other_paths.counts {
                get_entry(&mut paths.counts, name, MAX_PATH_COUNT_PER_ROUTE).merge(counts);
            }
        }
    }

    /// Returns how many `not_reproduced` verdicts of `route` are explained by the control's own rare paths.
    pub fn count_explained_requests(&self, route: &str) -> u64 {
        let Some(paths) = self.0.get(route).filter(|_| route != OVERFLOW_KEY) else { return 0 };
        let is_explained = |(name, own_counts): (&String, &PathCounts)| {
            // An effect names its table or destination, so it is the same path on every route.
            let mut all_counts = PathCounts::default();
            let routes = self.0.values().filter(|_| !name.starts_with(Channel::Response.as_str()));
            routes.filter_map(|it| it.counts.get(name)).for_each(|it| all_counts.merge(it));
            own_counts.candidate == 0
                || name != OVERFLOW_KEY
                    && !own_counts.has_surplus()
                    && (own_counts.is_balanced() || all_counts.is_balanced())
        };
        if paths.counts.iter().all(is_explained) { paths.unexplained_count } else { 0 }
    }
}
