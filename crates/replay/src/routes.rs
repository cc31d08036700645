//! What the executions have shown about each route. It decides only what time is spent on.

use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::Capture;
use shadowtee_codec::graphql::Document;
use shadowtee_diff::{Effect, format_table_name};
use shadowtee_verdict::UncomparedKind;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Further routes share one entry.
const MAX_ROUTE_COUNT: usize = 1 << 14;
/// The operations of one route share this many keys.
const MAX_OPERATION_COUNT: u64 = 1 << 12;
/// A route's settle time exceeds its latest effect by a quarter and by this much.
const SETTLE_MARGIN: Duration = Duration::from_millis(20);

/// Returns how long to wait for an effect that has once come `delay` after the response.
pub(crate) fn add_wait_margin(delay: Duration) -> Duration {
    delay + delay / 4 + SETTLE_MARGIN
}

/// A hash of a method and a route template.
pub(crate) type RouteKey = u64;

pub(crate) fn get_route_key(capture: &Capture) -> RouteKey {
    xxh3_64_with_seed(capture.route.as_bytes(), xxh3_64(capture.exchange.request.method.as_bytes()))
}

/// Returns the name of the first GraphQL operation in `body`, or else of its first field.
fn parse_operation(body: &[u8]) -> Option<String> {
    #[derive(serde::Deserialize)]
    struct Envelope {
        query: String,
    }
    let Envelope { query } = serde_json::from_slice(body).ok()?;
    Document::parse(&query).ok()?.operation_names.first().map(|&name| name.into())
}

/// Like [`get_route_key`], but takes each GraphQL operation for a route of its own, also if the policy
/// lacks `graphql_operation_routes`.
pub(crate) fn get_operation_key(capture: &Capture) -> RouteKey {
    let operation = parse_operation(&capture.exchange.request.body);
    get_route_key(capture) ^ operation.map_or(0, |text| hash_value(text) % MAX_OPERATION_COUNT)
}

/// Returns the tables, the provider, the refused destination or the store write's label of `effect`.
pub(crate) fn list_targets(effect: &Effect) -> Vec<String> {
    let mut targets: Vec<_> = match effect {
        Effect::Transaction(rows) => rows.iter().map(|row| format_table_name(&row.table)).collect(),
        Effect::Call(call) => {
            return vec![format!("{} {}", call.request.method, call.request.authority)];
        }
        Effect::Write(write) => return vec![write.format_label()],
        Effect::Refusal(destination) => return vec![destination.clone()],
    };
    targets.sort_unstable();
    targets.dedup();
    targets.into_iter().map(String::from).collect()
}

/// Returns how the summary counts `effect` if no request has it, or `None` for a refusal.
pub(crate) fn get_uncompared_kind(effect: &Effect) -> Option<UncomparedKind> {
    match effect {
        Effect::Call(_) => Some(UncomparedKind::UnownedCall),
        Effect::Refusal(_) => None,
        Effect::Transaction(_) => Some(UncomparedKind::UnownedRows),
        Effect::Write(_) => Some(UncomparedKind::UnownedWrite),
    }
}

pub(crate) fn hash_value(value: impl std::hash::Hash) -> u64 {
    std::hash::BuildHasher::hash_one(&foldhash::fast::FixedState::default(), value)
}

/// Returns a hash of the table and the key of each row in `effect`.
pub(crate) fn hash_rows(effect: &Effect) -> impl Iterator<Item = u64> {
    effect.as_rows().iter().map(|row| {
        let values = if row.new_values.is_empty() { &row.old_values } else { &row.new_values };
        let key = row.table.columns.iter().zip(values).filter(|(column, _)| column.is_key);
        hash_value((&row.table.name, Vec::from_iter(key.map(|(_, value)| value))))
    })
}

/// Skips ever more attempts once several in a row were useless.
#[derive(Debug, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
    skipped_count: u64,
}

impl Backoff {
    const MAX_FREE_COUNT: u32 = 4;
    const MAX_EXPONENT: u32 = 12;

    /// Returns whether to make the next attempt.
    pub fn try_acquire(&mut self) -> bool {
        let exponent =
            self.failure_count.saturating_sub(Self::MAX_FREE_COUNT).min(Self::MAX_EXPONENT);
        self.skipped_count = (self.skipped_count + 1) % (1 << exponent);
        self.skipped_count == 0
    }

    pub fn record_attempt(&mut self, was_useful: bool) {
        self.failure_count = if was_useful { 0 } else { self.failure_count.saturating_add(1) };
    }
}

#[derive(Debug, Default)]
pub(crate) struct RouteHistory {
    /// Trying more than the likeliest states.
    pub wide_searches: Backoff,
    /// Trying further states although one reproduces production, for each reason to doubt that one.
    pub doubt_checks: HashMap<u64, Backoff>,
    /// Repeating a request before its search, to find random values.
    pub noise_checks: Backoff,
    /// Repeating a request whose control has made a write that production lacks.
    pub random_write_checks: Backoff,
    /// Repeating a request with a server error on a clock that does not go back.
    pub clock_reset_checks: Backoff,
    /// Repeating a mismatch on a running clock.
    pub frozen_clock_checks: Backoff,
    /// Repeating a session because a spare pair was nearer to production at another time.
    pub memory_checks: Backoff,
    /// Repeating a session because the execution that replaced the first one differs from production.
    pub session_checks: Backoff,
    /// Repeating a session once more, with the rows that its old requests write.
    pub write_checks: Backoff,
    /// Repeating a session that was repeated without those rows on its serving pair.
    pub omission_checks: Backoff,
    /// Repeating a match on shared rows that its request does not mention.
    pub row_checks: Backoff,
    /// Repeating a session for new draws, because the control differs from production on its session's Redis keys.
    pub draw_checks: Backoff,
    /// Waiting for other partitions' writes that overlap a read of an outdated Redis key.
    pub overlap_checks: Backoff,
    /// Whether the control has reproduced it on production's values, and not on those that the control had drawn.
    pub reads_drawn_values: bool,
    /// For each field in which the sides have differed, whether that came from the values that they had drawn.
    pub draw_dependences: HashMap<String, bool>,
    /// Hashes of the candidate's rare paths that the control has had further executions to take.
    sampled_paths: Vec<u64>,
}

impl RouteHistory {
    const MAX_SAMPLED_PATH_COUNT: usize = 8;

    /// Returns whether the control is to get further executions for the rare paths with the hash `kind`.
    pub fn add_sampled_path(&mut self, kind: u64) -> bool {
        let is_new = self.sampled_paths.len() < Self::MAX_SAMPLED_PATH_COUNT
            && !self.sampled_paths.contains(&kind);
        self.sampled_paths.extend(is_new.then_some(kind));
        is_new
    }
}

#[derive(Debug, Default)]
pub(crate) struct Routes {
    histories: HashMap<RouteKey, RouteHistory>,
}

impl Routes {
    pub fn get_mut(&mut self, route: RouteKey) -> &mut RouteHistory {
        let has_entry =
            self.histories.len() < MAX_ROUTE_COUNT || self.histories.contains_key(&route);
        self.histories.entry(if has_entry { route } else { 0 }).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_graphql_operation_is_identified_without_its_arguments() {
        for (query, expected) in [
            ("mutation Add($id: ID!) { add(id: $id) { id } }", Some("Add")),
            ("{ product(id: 7) { name } }", Some("product")),
            ("{ activeOrder { id } }", Some("activeOrder")),
            ("pizza", None),
        ] {
            let body = serde_json::json!({"query": query, "variables": {"id": 7}}).to_string();
            assert_eq!(parse_operation(body.as_bytes()).as_deref(), expected);
        }
    }
}
