//! Combines the first causes that are likely to be one regression.
//!
//! This is a heuristic for display: every difference is still listed, accepted and gated by itself.
//! See `journal/report-findings.md`.

use std::collections::{BTreeSet, HashSet};

use shadowtee_capture::{CaptureId, SessionId};
use shadowtee_verdict::{Channel, DifferenceKind, OVERFLOW_KEY, RunSummary};

use crate::{FirstCause, Group, Report};

/// The first causes of one likely regression.
#[derive(Clone, Debug)]
pub struct Finding<'a> {
    /// Its number in the report, from 1.
    pub number: usize,
    /// Never empty. The first one is the most frequent.
    pub causes: Vec<&'a FirstCause>,
}

impl<'a> Finding<'a> {
    /// The difference that stands for the finding.
    pub fn main_group(&self) -> &'a Group {
        &self.causes[0].group
    }

    /// Iterates over all differences, starting with the main one.
    pub fn groups(&self) -> impl Iterator<Item = &'a Group> {
        self.causes.iter().flat_map(|cause| cause.groups())
    }

    /// Returns the number of routes that have one of the differences.
    pub fn count_routes(&self) -> usize {
        BTreeSet::from_iter(self.groups().map(|group| &group.location.route)).len()
    }
}

impl Report {
    /// Returns [`differences`](Self::differences) by their `finding`.
    pub fn list_findings(&self) -> Vec<Finding<'_>> {
        let mut causes: Vec<_> = self.differences.iter().collect();
        causes.sort_by_key(|cause| cause.finding);
        let chunks = causes.chunk_by(|left, right| left.finding == right.finding);
        chunks.map(|causes| Finding { number: causes[0].finding, causes: causes.into() }).collect()
    }
}

/// What the causes of a finding have shown so far.
#[derive(Default)]
struct Traits<'a> {
    captures: HashSet<CaptureId>,
    /// Only those of rare differences: any session may have one that most requests have.
    sessions: HashSet<SessionId>,
    fields: HashSet<(Channel, &'a str, DifferenceKind)>,
}

/// A call that only one side makes is no symptom of a wrong value, however often they coincide.
fn is_whole_call(group: &Group) -> bool {
    group.location.channel == Channel::Calls && group.location.field.matches(' ').count() < 2
}

/// Returns what identifies a field wherever a response embeds it: its name and that of its parent.
/// A status and `OVERFLOW_KEY` have none, as unrelated regressions share them.
fn get_field_trait(group: &Group) -> Option<(Channel, &str, DifferenceKind)> {
    let field = group.location.field.as_str();
    let start = field.rmatch_indices('.').nth(1).map_or(0, |(index, _)| index + 1);
    let is_suffix = group.location.channel == Channel::Response;
    let name = if is_suffix { &field[start..] } else { field };
    (field != "status" && field != OVERFLOW_KEY).then_some((
        group.location.channel,
        name,
        group.kind,
    ))
}

/// A store write that only one side has is related to others only through its own request.
fn is_linked_by_session(group: &Group, summary: &RunSummary) -> bool {
    let route = summary.routes.get(&group.location.route);
    route.is_some_and(|route| 2 * group.count < route.verdicts.total())
        && !group.location.channel.is_whole_write(&group.location.field)
}

impl<'a> Traits<'a> {
    fn includes(&self, group: &Group, summary: &RunSummary) -> bool {
        let shared_examples = group.examples.iter().filter(|example| {
            self.captures.contains(&example.capture_id)
                || self.sessions.contains(&example.session) && is_linked_by_session(group, summary)
        });
        get_field_trait(group).is_some_and(|field| self.fields.contains(&field))
            || !is_whole_call(group) && 2 * shared_examples.count() > group.examples.len()
    }

    fn add(&mut self, cause: &'a FirstCause, summary: &RunSummary) {
        self.fields.extend(get_field_trait(&cause.group));
        if is_whole_call(&cause.group) {
            return;
        }
        for example in cause.groups().flat_map(|group| &group.examples) {
            self.captures.insert(example.capture_id);
            self.sessions
                .extend(is_linked_by_session(&cause.group, summary).then_some(example.session));
        }
    }
}

/// Sets the `finding` of each of `causes`, which are ordered by frequency.
pub(crate) fn assign_findings(causes: &mut [FirstCause], summary: &RunSummary) {
    let mut numbers = vec![0; causes.len()];
    let (mut remaining, mut number) = (Vec::from_iter(0..causes.len()), 0);
    while !remaining.is_empty() {
        number += 1;
        let (mut traits, mut members) = (Traits::default(), vec![remaining.remove(0)]);
        while !members.is_empty() {
            for index in members {
                numbers[index] = number;
                traits.add(&causes[index], summary);
            }
            let is_member = |index: &mut usize| traits.includes(&causes[*index].group, summary);
            members = remaining.extract_if(.., is_member).collect();
        }
    }
    causes.iter_mut().zip(numbers).for_each(|(cause, number)| cause.finding = number);
}
