//! Chooses the rows on which both requests of a check start.
//!
//! The earlier request's state serves requests that overlapped. Otherwise the later request may need rows that
//! its session wrote in between, while its own state lacks what the earlier request has consumed. So the second
//! choice is that state without the earlier session's newer commits.

use std::collections::BTreeMap;
use std::time::Duration;

use shadowtee_capture::{RowChange, RowOperation, Timestamp};
use shadowtee_state::{BranchSpec, PatchOperation, convert_rows};
use shadowtee_verdict::Side;

use super::planner::Sample;
use super::sample::RaceSample;
use crate::engine::Engine;
use crate::engine::keys::KeyView;

/// The state of an older request may no longer be readable.
const MAX_STATE_AGE: Duration = Duration::from_secs(10);

pub(super) struct StartState<'a> {
    /// Indexed by side.
    pub branches: [BranchSpec; 2],
    pub keys: &'a KeyView,
    pub time: Timestamp,
}

fn invert_change(row: &RowChange) -> Option<RowChange> {
    let operation = match row.operation {
        RowOperation::Insert => RowOperation::Delete,
        RowOperation::Delete => RowOperation::Insert,
        RowOperation::Update => RowOperation::Update,
        RowOperation::Truncate | RowOperation::Omitted => return None,
    };
    let (old_values, new_values) = (row.new_values.clone(), row.old_values.clone());
    Some(RowChange { table: row.table.clone(), operation, old_values, new_values })
}

impl Engine {
    /// Returns the patch that reverts what the session of `earlier` has committed between the two states.
    fn revert_session(&self, earlier: &RaceSample, later: &RaceSample) -> Vec<PatchOperation> {
        let (planner, slot) = (self.races.planner.borrow(), earlier.get_features().slot);
        let samples = planner.list_samples().filter(|it| it.get_features().slot == slot);
        let indexes = earlier.get_position().0..later.get_position().0;
        let commits = samples.chain([earlier]).flat_map(|sample| &sample.input.commits);
        let commits = BTreeMap::from_iter(commits.filter(|it| indexes.contains(it.0)));
        let changes = commits.values().flat_map(|transaction| &transaction.changes);
        convert_rows(changes.rev().filter_map(|change| invert_change(&change.row)).collect())
    }

    /// Lists the choices for `samples`, which are in the order in which they were added.
    pub(super) fn list_start_states<'a>(
        &self,
        samples: [&'a RaceSample; 2],
    ) -> Vec<StartState<'a>> {
        let [older, newer] = samples;
        let min_time = newer.production.capture.header.timestamp - MAX_STATE_AGE;
        let min_state = self.production.describe_branch(min_time).state;
        let has_one_source = older.source.is_fixed == newer.source.is_fixed;
        let has_two_sessions = older.get_features().slot != newer.get_features().slot;
        let create_start = |[base, other]: [&'a RaceSample; 2],
                            reversal: &[_],
                            has_both_patches| {
            let branches = [Side::Candidate, Side::Control].map(|side| {
                let [own, other] = [base, other].map(|it| &it.input.branches[side as usize]);
                let other_patch = other.patch.iter().filter(|_| has_both_patches);
                BranchSpec {
                    state: own.state.max(min_state),
                    patch: reversal.iter().chain(&own.patch).chain(other_patch).cloned().collect(),
                    sequence_offset: own.sequence_offset.max(other.sequence_offset),
                    ..BranchSpec::default()
                }
            });
            StartState { branches, keys: &base.input.keys, time: base.input.time }
        };
        let is_older_usable = has_one_source && older.input.time >= min_time;
        let is_older_earlier = older.get_position() < newer.get_position();
        let first = if is_older_usable && is_older_earlier { samples } else { [newer, older] };
        let mut starts = vec![create_start(first, &[], has_two_sessions && is_older_usable)];
        let [earlier, later] = if is_older_earlier { samples } else { [newer, older] };
        if has_one_source && has_two_sessions && later.input.time >= min_time {
            starts.push(create_start([later, earlier], &self.revert_session(earlier, later), true));
        }
        starts
    }
}
