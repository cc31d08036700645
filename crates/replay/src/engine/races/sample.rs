//! What a race check needs to execute a compared request again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shadowtee_capture::{Request, RowChange, RowOperation, Timestamp};
use shadowtee_database::LoggedTransaction;
use shadowtee_diff::{Production, Round, SessionState, is_safe_method};
use shadowtee_state::{BranchSpec, State};

use super::planner::{Features, Sample};
use crate::engine::fallback::StateSource;
use crate::engine::keys::KeyView;
use crate::engine::shared_rows::split_words;
use crate::engine::window::WindowPlan;
use crate::request::PreparedRequest;
use crate::routes::hash_value;
use crate::routes::{get_route_key, hash_rows};

/// Further rows of a request do not relate it to others.
const MAX_ROW_COUNT: usize = 32;
/// Nor do further words of its target and body.
const MAX_WORD_COUNT: usize = 128;
const MAX_TEXT_BYTES: usize = 4 << 10;

/// The inputs of the execution that decided a request's verdict.
pub(in crate::engine) struct SampleInput {
    pub prepared: PreparedRequest,
    pub identifiers: SessionState,
    /// Indexed by side.
    pub branches: [BranchSpec; 2],
    pub keys: KeyView,
    pub time: Timestamp,
    pub window: WindowPlan,
    /// Production's transactions of the request, by their indexes in its history.
    pub commits: BTreeMap<State, Arc<LoggedTransaction>>,
}

pub(in crate::engine) struct RaceSample {
    pub(super) production: Production,
    pub(super) input: SampleInput,
    pub(super) source: StateSource,
    /// Whether the candidate changed a row.
    pub(super) has_rows: bool,
    features: Features,
}

fn count_commit_bytes(input: &SampleInput) -> usize {
    let rows = input.commits.values().flat_map(|it| &it.changes).map(|change| &change.row);
    rows.map(RowChange::estimate_size).sum()
}

/// Returns the hashes of the words of `request`, if that is a write.
fn hash_words(request: &Request) -> Vec<u64> {
    let body = String::from_utf8_lossy(&request.body[..request.body.len().min(MAX_TEXT_BYTES)]);
    let words = [&*request.target, &body].into_iter().flat_map(split_words);
    words
        .take_while(|_| !is_safe_method(&request.method))
        .take(MAX_WORD_COUNT)
        .map(hash_value)
        .collect()
}

/// Iterates over the values by which a request may have selected `row`, or a row that this refers to.
fn list_identifying_values(row: &RowChange) -> impl Iterator<Item = &str> {
    let values = if row.new_values.is_empty() { &row.old_values } else { &row.new_values };
    let columns = row.table.columns.iter().zip(values).enumerate();
    let columns = columns.filter(|(index, (column, value))| {
        column.is_key || column.is_foreign_key || row.old_values.get(*index) == Some(value)
    });
    columns.filter_map(|(_, (_, value))| value.as_deref())
}

impl RaceSample {
    pub fn new(round: Round, input: SampleInput, source: StateSource) -> Self {
        let (capture, calls) = (&round.production.capture, &round.production.calls);
        let request = &capture.exchange.request;
        let rows =
            round.candidate.effects.iter().flat_map(|it| it.as_rows().iter().zip(hash_rows(it)));
        // Two inserts of one key come from equal requests, and other inserts may have equal generated keys.
        let stored_rows = rows.filter(|(row, _)| row.operation != RowOperation::Insert);
        let content_hash = hash_value((&request.target, &request.body[..]));
        let mut conflict_hashes = Vec::from_iter(stored_rows.map(|it| it.1).take(MAX_ROW_COUNT));
        conflict_hashes.extend((!is_safe_method(&request.method)).then_some(content_hash));
        let word_hashes = hash_words(request);
        let rows = round.candidate.effects.iter().flat_map(|it| it.as_rows()).take(MAX_ROW_COUNT);
        let values = rows.clone().flat_map(list_identifying_values).map(hash_value);
        let row_word_hashes = values.filter(|it| word_hashes.contains(it)).collect();
        let write_shape = rows.map(|row| hash_value((&row.table.name, row.operation)));
        let headers = request.headers.iter().map(hash_value);
        let body_bytes = calls.iter().chain([capture]).map(|it| {
            let response = it.exchange.outcome.received_response();
            it.exchange.request.body.len() + response.map_or(0, |response| response.body.len())
        });
        let features = Features {
            route: get_route_key(capture),
            slot: capture.header.slot,
            interval: capture.header.timestamp - capture.latency..capture.header.timestamp,
            conflict_hashes,
            word_hashes,
            row_word_hashes,
            write_shape: hash_value(BTreeSet::from_iter(write_shape)),
            status: capture.exchange.outcome.response().map_or(0, |it| it.status),
            input_hashes: headers.chain([content_hash]).collect(),
            // Each side has its own copy of the request.
            byte_count: body_bytes.sum::<usize>()
                + 4 * request.body.len()
                + count_commit_bytes(&input)
                + input.keys.count_pinned_bytes(),
        };
        let has_rows = round.candidate.effects.iter().any(|it| !it.as_rows().is_empty());
        Self { production: round.production, input, source, has_rows, features }
    }

    pub(super) fn get_position(&self) -> (State, Timestamp) {
        (self.input.branches[0].state, self.input.time)
    }
}

impl Sample for RaceSample {
    fn get_features(&self) -> &Features {
        &self.features
    }
}
