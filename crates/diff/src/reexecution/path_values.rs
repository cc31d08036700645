//! Compares the values on a path that each side takes at random, and so rarely in the same round.
//!
//! The request is executed again on equal inputs until both sides have taken that path. Most of those executions
//! take the usual path and are not kept, since they would distort the counts of other rare paths.

use shadowtee_verdict::Side;

use super::{Reexecution, ReplacedExecution};
use crate::clearing::{ControlChanges, VARIATION_ROUND_COUNT};
use crate::comparator::Comparator;
use crate::decision::Decision;
use crate::deviation::Deviation;
use crate::profile::Inputs;
use crate::round::Round;
use crate::scope::Scope;

/// Both sides take a path of 1% in this many rounds in 9 of 10 cases.
const MAX_SEARCH_ROUND_COUNT: usize = 256;
/// The limit once their values have differed.
const MAX_CONFIRMATION_ROUND_COUNT: usize = 768;
/// With this many samples of each side, a random choice of two values passes for a difference once in 2,048 times.
const SAMPLE_COUNT: usize = 6;
/// This many of each side suffice after the last round.
const MIN_SAMPLE_COUNT: usize = 3;

/// The executions of one request in which a side has left the usual path.
#[derive(Debug)]
pub struct PathSamples {
    /// Where the sides of the request's first round have differed.
    path: Vec<Deviation>,
    /// That round, until `usual_round` shows which of its sides has left the usual path.
    first_round: Option<Round>,
    usual_round: Option<Round>,
    /// Indexed by side.
    first_samples: [Option<Round>; 2],
    /// Indexed by side.
    sample_counts: [usize; 2],
    /// Where further samples have differed from the first one of their side.
    changes: ControlChanges,
    /// Between the sides' first samples, without those that `changes` explain. `None` until both sides have one.
    deviations: Option<Vec<Deviation>>,
    round_count: usize,
}

impl PathSamples {
    /// Whether the request must be executed again, on the inputs of its first round.
    pub fn needs_round(&self) -> bool {
        match &self.deviations {
            None if self.usual_round.is_none() => self.round_count < VARIATION_ROUND_COUNT,
            None => self.round_count < MAX_SEARCH_ROUND_COUNT,
            Some(deviations) => {
                !deviations.is_empty()
                    && self.round_count < MAX_CONFIRMATION_ROUND_COUNT
                    && self.sample_counts.iter().any(|&count| count < SAMPLE_COUNT)
            }
        }
    }

    fn has_path(&self, deviations: &[Deviation]) -> bool {
        deviations.iter().any(|found| self.path.iter().any(|it| it.is_at(found)))
    }

    /// Adds such an execution.
    pub fn add_round(&mut self, comparator: &Comparator, round: Round) {
        self.round_count += 1;
        comparator.use_scope(&round, |scope| {
            if self.usual_round.is_none() && !self.has_path(&round.compare_across(scope, &round)) {
                self.usual_round = Some(round.clone());
            }
            let first_round = self.first_round.take_if(|_| self.usual_round.is_some());
            for round in first_round.iter().chain([&round]) {
                Side::ALL.iter().for_each(|&side| self.add_execution(scope, round, side));
            }
        });
    }

    fn add_execution(&mut self, scope: &Scope, round: &Round, side: Side) {
        let Some(usual_round) = &self.usual_round else { return };
        if round.get_observation(side).has_failed()
            || !self.has_path(&round.compare_side(scope, side, usual_round))
        {
            return;
        }
        self.sample_counts[side as usize] += 1;
        match &self.first_samples[side as usize] {
            Some(first) => {
                let changes = round.compare_side(scope, side, first);
                self.changes.add_deviations(&changes, Inputs::Equal, None);
            }
            None => self.first_samples[side as usize] = Some(round.clone()),
        }
        if let [Some(candidate), Some(control)] = &self.first_samples {
            (self.deviations.get_or_insert_with(|| candidate.compare_across(scope, control)))
                .retain(|found| !self.changes.has_variation(found, true));
        }
    }
}

impl Reexecution {
    /// Returns the samples to collect, if the first round's sides took different paths that both have taken in the
    /// run. That is due for the 1st, 2nd, 4th such request and so on.
    pub fn sample_path(&self, comparator: &Comparator) -> Option<PathSamples> {
        let first = &self.results[0];
        if !matches!(self.decision, Decision::Match(_) | Decision::Mismatch(..)) {
            return None;
        }
        // If the candidate has production's value, it is the control that has left the usual path.
        let deviations = (first.candidate.iter().map(|found| (found, Side::ALL)))
            .chain(first.control_only.iter().map(|found| (found, &[Side::Control][..])));
        let (mut path, mut is_due) = (Vec::new(), false);
        for (found, sides) in deviations.filter(|it| !self.is_blamed(it.0)) {
            let mut profile = comparator.settings.profile.write();
            is_due |= profile.count_path_request(&self.route, found, sides);
            path.push(found.clone());
        }
        is_due.then(|| PathSamples {
            path,
            first_round: Some(self.rounds[0].clone()),
            usual_round: None,
            first_samples: Default::default(),
            sample_counts: [0; 2],
            changes: ControlChanges::default(),
            deviations: None,
            round_count: 0,
        })
    }

    /// Adds the deviations that all `samples` have to the evidence, and decides again.
    pub fn add_path_samples(&mut self, comparator: &Comparator, samples: PathSamples) {
        let PathSamples { path, first_samples, sample_counts, deviations, .. } = samples;
        let [Some(candidate), Some(control)] = first_samples else { return };
        let mut deviations = deviations.unwrap_or_default();
        let scope = self.create_scope(comparator);
        deviations.retain(|found| {
            !self.is_blamed(found)
                && !self.ignored_fields.contains(&found.field)
                && scope.find_acceptance(found).is_none()
        });
        if deviations.is_empty() || sample_counts.iter().any(|&count| count < MIN_SAMPLE_COUNT) {
            return;
        }
        let mut profile = comparator.settings.profile.write();
        path.iter().for_each(|found| profile.record_wrong_path(&self.route, &found.field));
        deviations.iter().for_each(|it| profile.record_intermittence(&self.route, &it.field));
        drop(profile);
        // Either round may have used further recordings without context.
        let productions = [control.production, candidate.production];
        let production = productions.into_iter().max_by_key(|it| it.calls.len()).expect("two");
        let round = Round { production, control: control.control, ..candidate };
        let execution = ReplacedExecution::from_path_samples(round, deviations);
        self.add_replaced_execution(comparator, execution);
    }
}
