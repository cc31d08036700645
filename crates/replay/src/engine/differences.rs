//! The candidate's differences from production's rows, and their form in the log.
//!
//! They are committed with the verdict of their request, so a partition's next owner can restore them,
//! and other partitions can read the shared ones.

use std::cell::LazyCell;
use std::iter::repeat;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    GenerationId, RecordHeader, RowChange, RowOperation, TableSchema, Timestamp,
};
use shadowtee_diff::{Comparator, EffectSelection, RowDifference};
use shadowtee_state::{ChangeHistory, State};
use shadowtee_verdict::Side;
use tokio::time::{Instant, sleep};

use super::Engine;
use super::commits::Counterparts;
use super::notices::EarlyResult;
use super::own_identifiers::list_generated_values;
use super::pair::Execution;
use super::patch::{Position, get_change, split_difference};
use crate::ReplayError;
use crate::context::RunContext;
use crate::profile::attribute_to;
use crate::run_log::retry_call;

const FORMAT_VERSION: u8 = 1;
/// More late transactions of one request take effect together.
const MAX_LATE_PART_COUNT: usize = 16;
/// The log refuses a commit above 48 MiB, and a commit also has up to 4 MiB of other requests.
const MAX_ATTACHMENT_BYTES: usize = 32 << 20;
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// When a difference took effect, in terms that do not depend on a generation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Date {
    /// With production's transaction that has this timestamp.
    Commit(Timestamp),
    /// With the response at `response`, on production's state of the time `state`.
    Request { state: Timestamp, response: Timestamp },
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DatedDifference {
    pub date: Date,
    /// It concerns one row.
    pub difference: RowDifference,
    /// Whether other sessions see it.
    pub is_shared: bool,
    /// False if production's row has a generated key that is not known.
    pub is_keyed: bool,
    /// The `origin` of the shared rows that got it first.
    pub origin: u64,
}

/// What is committed with a verdict, from the first difference of its session on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Attachment {
    pub(super) differences: Vec<DatedDifference>,
    /// The session's values after the request.
    pub sequence_offset: u64,
    pub is_incomplete: bool,
    /// The tables in which the request, on a generation's snapshot, has left values that production's rows lack.
    pub diverged_tables: Vec<(GenerationId, Arc<TableSchema>)>,
}

impl Date {
    /// Returns the time from which requests see the difference.
    pub fn get_time(self) -> Timestamp {
        let (Self::Commit(time) | Self::Request { response: time, .. }) = self;
        time
    }

    pub fn find_position(self, history: &ChangeHistory) -> Position {
        let (state, time) = match self {
            Self::Commit(timestamp) => (timestamp, Timestamp::default()),
            Self::Request { state, response } => (state, response),
        };
        Position { state: history.find_state(state), time }
    }
}

/// Splits the `effects` of `execution` into those before the response's first timer, and each later transaction.
fn split_effects(execution: &Execution, effects: &EffectSelection) -> Vec<EffectSelection> {
    let [candidate, control] = [Side::Candidate, Side::Control].map(|side| {
        let all = execution.round.get_observation(side).effects.iter().enumerate();
        let transactions =
            all.filter(|it| effects.contains(side, it.0) && !it.1.as_rows().is_empty());
        transactions
            .map(|it| it.0)
            .partition::<Vec<_>, _>(|&index| execution.is_late_effect(side, index))
    });
    let (late, prompt) = ([candidate.0, control.0], [candidate.1, control.1]);
    let mut parts = vec![prompt];
    match late[0].len() == late[1].len() && late[0].len() <= MAX_LATE_PART_COUNT {
        true => parts.extend(late[0].iter().zip(&late[1]).map(|it| [vec![*it.0], vec![*it.1]])),
        false => parts.push(late),
    }
    parts.into_iter().map(EffectSelection::Indexes).collect()
}

/// Returns the differences of each part of `effects` that later requests can see without the further ones.
fn compare_parts(
    comparator: &Comparator,
    (execution, effects): (&Execution, &EffectSelection),
    keys: &[(String, String)],
) -> Vec<(EffectSelection, Vec<RowDifference>)> {
    let compare = |part| {
        let differences = comparator.list_row_differences(&execution.round, &part, keys);
        (part, differences)
    };
    let whole = vec![compare(effects.clone())];
    let parts = if whole[0].1.is_empty() { Vec::new() } else { split_effects(execution, effects) };
    if parts.len() < 2 {
        return whole;
    }
    let parts = Vec::from_iter(parts.into_iter().map(compare));
    // A write that the candidate makes in another part than the control is no difference.
    let [missing_in_parts, missing_in_whole] = [&parts, &whole].map(|parts| {
        let differences = parts.iter().flat_map(|part| &part.1);
        differences.filter(|it| matches!(it, RowDifference::Missing(_))).count()
    });
    if missing_in_parts > missing_in_whole { whole } else { parts }
}

/// Returns production's transaction with which a difference of `table` in the `effects` of `execution` takes effect.
fn find_commit(
    (execution, effects): (&Execution, &EffectSelection),
    table: &TableSchema,
    counterparts: &Counterparts,
) -> Option<State> {
    let writes_table = |pair: &&(usize, State)| {
        let mut rows = execution.round.control.effects[pair.0].as_rows().iter();
        effects.contains(Side::Control, pair.0) && rows.any(|row| row.table.name == table.name)
    };
    counterparts.pairs.iter().find(writes_table).map(|pair| pair.1).or_else(|| match effects {
        // It must not precede the differences of earlier effects.
        EffectSelection::Indexes([candidate, control])
            if candidate.iter().all(|&index| execution.is_late_effect(Side::Candidate, index))
                && control.iter().all(|&index| execution.is_late_effect(Side::Control, index)) =>
        {
            let pairs = counterparts.pairs.iter();
            pairs.filter(|it| control.last().is_none_or(|&last| it.0 <= last)).map(|it| it.1).max()
        }
        _ => counterparts.own.indexes.first().copied(),
    })
}

/// Returns what the candidate wrote differently from the control in the `effects` of `execution`, which ran on `state`.
/// Other sessions see a column that the candidate has added, and the rest only if the request `has_passed`.
pub(super) fn list_differences(
    comparator: &Comparator,
    history: &ChangeHistory,
    (execution, effects, state): (&Execution, &EffectSelection, State),
    counterparts: &Counterparts,
    has_passed: bool,
) -> Vec<(Position, DatedDifference)> {
    let round = &execution.round;
    let (capture, mut differences) = (&round.production.capture, Vec::new());
    let response = capture.header.timestamp;
    let get_timestamp = |index| Some(history.get_transaction(index)?.timestamp);
    let generated_values = LazyCell::new(|| list_generated_values(history, round, counterparts));
    let mut parts = compare_parts(comparator, (execution, effects), &counterparts.keys);
    for (effects, mut difference) in
        parts.iter_mut().flat_map(|(effects, found)| repeat(&*effects).zip(found.drain(..)))
    {
        // The candidate's own row may refer to another by a value that is not that row's key.
        if let RowDifference::Extra(change) = &mut difference {
            for value in change.new_values.iter_mut().flatten() {
                let pair = generated_values.iter().find(|pair| pair.0 == *value);
                pair.inspect(|pair| value.clone_from(&pair.1));
            }
        }
        let index = find_commit((execution, effects), &get_change(&difference).table, counterparts);
        let (position, date) = match index.zip(index.and_then(get_timestamp)) {
            Some((index, timestamp)) => {
                (Position { state: index + 1, ..Position::default() }, Date::Commit(timestamp))
            }
            None => {
                let timestamp = state.checked_sub(1).and_then(get_timestamp);
                let date = Date::Request {
                    state: timestamp.unwrap_or(response - capture.latency),
                    response,
                };
                (Position { state, time: response }, date)
            }
        };
        for difference in split_difference(difference) {
            let is_shared = has_passed
                || matches!(&difference, RowDifference::Columns { indexes, .. }
                    if indexes.iter().all(|pair| pair.0.is_none()));
            let is_keyed = index.is_some()
                || matches!(difference, RowDifference::Extra(_))
                || !generates_key(get_change(&difference));
            let dated = DatedDifference { date, difference, is_shared, is_keyed, origin: 0 };
            differences.push((position, dated));
        }
    }
    differences
}

pub(super) fn generates_key(change: &RowChange) -> bool {
    change.operation == RowOperation::Insert
        && change.table.columns.iter().any(|column| column.is_key && column.is_generated)
}

/// Whether a patch can express the change in `difference`.
pub(super) fn is_expressible(difference: &RowDifference) -> bool {
    !matches!(get_change(difference).operation, RowOperation::Truncate | RowOperation::Omitted)
}

impl Attachment {
    /// Returns one with the contents of both. `later` was taken for the same request.
    pub fn merge(mut self, later: Self) -> Self {
        self.differences.extend(later.differences);
        self.diverged_tables.extend(later.diverged_tables);
        self.sequence_offset = self.sequence_offset.max(later.sequence_offset);
        self.is_incomplete |= later.is_incomplete;
        self
    }

    /// Whether it says more than that its session has had a difference.
    pub fn has_changes(&self) -> bool {
        self.is_incomplete || !self.differences.is_empty() || !self.diverged_tables.is_empty()
    }

    /// The candidate may have written a secret of its environment to a row, so the result is encrypted.
    pub fn encode(self, context: &RunContext) -> Vec<u8> {
        context.host.key.encrypt_bytes(self.serialize_within(MAX_ATTACHMENT_BYTES))
    }

    /// Beyond `max_bytes`, it is incomplete. It then has only the shared differences, if those fit.
    fn serialize_within(mut self, max_bytes: usize) -> Vec<u8> {
        loop {
            let bytes =
                postcard::to_stdvec(&(FORMAT_VERSION, &self)).expect("a Vec takes every write");
            if bytes.len() <= max_bytes || self.differences.is_empty() {
                return bytes;
            }
            let has_private_differences = self.differences.iter().any(|it| !it.is_shared);
            self.differences.retain(|it| it.is_shared && has_private_differences);
            self.is_incomplete = true;
        }
    }

    /// Returns an incomplete attachment if `bytes` have another format.
    pub fn decode(context: &RunContext, bytes: Vec<u8>) -> Self {
        let decode = |bytes: Vec<u8>| match bytes.split_first()? {
            (&FORMAT_VERSION, rest) => postcard::from_bytes(rest).ok(),
            _ => None,
        };
        let attachment = context.host.key.decrypt_bytes(bytes).and_then(decode);
        attachment.unwrap_or_else(Self::create_incomplete)
    }

    fn create_incomplete() -> Self {
        Self { is_incomplete: true, ..Self::default() }
    }
}

/// Returns how many of `requests` have a verdict, and their attachments. They have one slot. Another partition
/// may still be executing them, as before a split or a rotation of the cookie.
async fn fetch_committed(
    context: &RunContext,
    requests: &[RecordHeader],
) -> Result<(usize, Vec<Attachment>), ReplayError> {
    let (log, run) = (&context.host.log, &context.run);
    let deadline = Instant::now() + run.spec.replay.max_lag;
    loop {
        let found = retry_call(async || log.find_outcomes(run.id, requests).await).await?;
        if found.is_complete {
            let attachments = found.attachments.into_iter();
            let attachments = attachments.map(|(_, bytes)| Attachment::decode(context, bytes));
            return Ok((found.verdicts.len(), attachments.collect()));
        }
        if Instant::now() >= deadline {
            return Ok((0, vec![Attachment::create_incomplete()]));
        }
        attribute_to("wait_other_commit", sleep(COMMIT_POLL_INTERVAL)).await;
    }
}

/// Whether the verdict of `request` shows that its session had no difference until then.
pub(super) async fn precedes_differences(
    context: &RunContext,
    request: RecordHeader,
) -> Result<bool, ReplayError> {
    let (verdict_count, attachments) = fetch_committed(context, &[request]).await?;
    Ok(verdict_count > 0 && attachments.is_empty())
}

/// What a session's earlier requests in one run have left.
#[derive(Default)]
pub(super) struct SessionAttachments {
    /// Those of the committed verdicts, in order.
    pub committed: Vec<Attachment>,
    /// The requests whose verdicts other partitions have not committed yet, in order.
    pub uncommitted: Vec<Rc<EarlyResult>>,
}

impl Engine {
    /// Waits for `requests`, which have one slot. Returns the results of the last ones if those are not committed.
    async fn wait_for_results(&self, requests: &[RecordHeader]) -> Vec<(usize, Rc<EarlyResult>)> {
        match &self.notice_feed {
            Some(feed) => feed.wait_for_results(requests).await,
            None => Vec::new(),
        }
    }

    /// Returns what `requests` have left, which are the earlier ones of a session in this run, in order.
    pub(super) async fn fetch_attachments(
        &self,
        requests: &[RecordHeader],
    ) -> Result<SessionAttachments, ReplayError> {
        let (mut found, mut committed_requests) = (SessionAttachments::default(), Vec::new());
        let mut may_have_differences = false;
        for chunk in requests.chunk_by(|left, right| left.slot == right.slot) {
            let results = self.wait_for_results(chunk).await;
            let committed = &chunk[..results.first().map_or(chunk.len(), |it| it.0)];
            // From a session's first difference on, each of its verdicts has an attachment.
            may_have_differences =
                results.last().is_none_or(|it| it.1.attachment.borrow().is_some());
            found.uncommitted.extend(results.into_iter().map(|it| it.1));
            committed_requests.extend((!committed.is_empty()).then_some(committed));
        }
        let Some(last) = requests.last().filter(|_| may_have_differences) else { return Ok(found) };
        if found.uncommitted.is_empty() && precedes_differences(&self.context, *last).await? {
            return Ok(found);
        }
        for chunk in committed_requests {
            found.committed.extend(fetch_committed(&self.context, chunk).await?.1);
        }
        Ok(found)
    }
}
