//! Compares a path that the control takes at random: its values, and how often each side takes it.
//!
//! The request is executed again on equal inputs until both sides have taken that path. Most of those executions
//! take the usual path and are not kept, since they would distort the counts of other rare paths.

use foldhash::HashSet;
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
/// A path that only one side has had is sampled from this request on, and for this many rounds if it does not show.
const MIN_ONE_SIDED_REQUEST_COUNT: u64 = 4;
const SHORT_ROUND_COUNT: usize = 64;
/// The squares of the standard deviations from which a side's surplus needs all rounds, and from which it is no chance.
const SUSPECT_SQUARED_DEVIATION: u64 = 6;
const MIN_SQUARED_DEVIATION: u64 = 20;

/// In how many rounds each side alone has had the row, write, call or member of `example`.
#[derive(Debug)]
struct SurplusCounts {
    /// Indexed by side.
    counts: [u64; 2],
    /// Its latest round with a surplus on the side that has more of them.
    example: (Round, Deviation),
}

impl SurplusCounts {
    fn has_squared_deviation(&self, min_value: u64) -> bool {
        self.counts[0].abs_diff(self.counts[1]).pow(2)
            >= min_value * self.counts.iter().sum::<u64>()
    }

    /// Whether equal frequencies explain the counts after `round_count` rounds.
    fn is_balanced(&self, round_count: usize) -> bool {
        !self.has_squared_deviation(1)
            && (self.counts.iter().sum::<u64>() >= SAMPLE_COUNT as u64
                || round_count >= SHORT_ROUND_COUNT)
    }
}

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
    /// One for each field of `path` that has had a surplus.
    surpluses: Vec<SurplusCounts>,
    /// Whether both sides have taken the path in the run.
    is_shared: bool,
    round_count: usize,
}

impl PathSamples {
    /// Whether the request must be executed again, on the inputs of its first round.
    pub fn needs_round(&self) -> bool {
        let needs_values = (self.deviations.as_ref()).is_some_and(|deviations| {
            !deviations.is_empty() && self.sample_counts.iter().any(|&count| count < SAMPLE_COUNT)
        });
        let mut unbalanced = self.surpluses.iter().filter(|it| !it.is_balanced(self.round_count));
        let max_round_count = match () {
            () if self.usual_round.is_none() => VARIATION_ROUND_COUNT,
            () if self.find_wrong_frequency().is_some() => 0,
            () if needs_values => MAX_CONFIRMATION_ROUND_COUNT,
            () if unbalanced
                .clone()
                .any(|it| it.has_squared_deviation(SUSPECT_SQUARED_DEVIATION)) =>
            {
                // A side that remembers the request has the same result in each further round.
                if self.does_control_vary() {
                    MAX_CONFIRMATION_ROUND_COUNT
                } else {
                    SHORT_ROUND_COUNT
                }
            }
            () if unbalanced.next().is_some() => MAX_SEARCH_ROUND_COUNT,
            () if self.deviations.is_some() => 0,
            () if self.is_shared => MAX_SEARCH_ROUND_COUNT,
            () => SHORT_ROUND_COUNT,
        };
        self.round_count < max_round_count
    }

    fn does_control_vary(&self) -> bool {
        let count = self.sample_counts[Side::Control as usize];
        count.min(self.round_count.saturating_sub(count)) >= MIN_SAMPLE_COUNT
    }

    /// Returns an example of a random path of the control that the candidate takes significantly more or less often.
    fn find_wrong_frequency(&self) -> Option<&(Round, Deviation)> {
        let counts =
            self.surpluses.iter().find(|it| it.has_squared_deviation(MIN_SQUARED_DEVIATION));
        Some(&counts.filter(|_| self.does_control_vary())?.example)
    }

    /// Returns a round with a sample of each side, and the deviations that all samples have.
    fn find_wrong_values(&self) -> Option<(Round, Vec<Deviation>)> {
        let [Some(candidate), Some(control)] = &self.first_samples else { return None };
        let deviations = self.deviations.clone().filter(|it| !it.is_empty())?;
        // Either round may have used further recordings without context.
        let productions = [&control.production, &candidate.production];
        let production = productions.into_iter().max_by_key(|it| it.calls.len())?.clone();
        let round = Round { production, control: control.control.clone(), ..candidate.clone() };
        self.sample_counts.iter().all(|&it| it >= MIN_SAMPLE_COUNT).then_some((round, deviations))
    }

    fn count_surplus(&mut self, round: &Round, found: &Deviation) {
        let Some(side) = found.get_surplus_side().map(|side| side as usize) else { return };
        let create_example = || (round.clone(), found.clone());
        let index =
            self.surpluses.iter().position(|it| it.example.1.is_at(found)).unwrap_or_else(|| {
                self.surpluses.push(SurplusCounts { counts: [0; 2], example: create_example() });
                self.surpluses.len() - 1
            });
        let SurplusCounts { counts, example } = &mut self.surpluses[index];
        counts[side] += 1;
        if counts[side] > counts[1 - side] {
            *example = create_example();
        }
    }

    fn has_path(&self, deviations: &[Deviation]) -> bool {
        deviations.iter().any(|found| self.path.iter().any(|it| it.is_at(found)))
    }

    /// Adds such an execution.
    pub fn add_round(&mut self, comparator: &Comparator, round: Round) {
        self.round_count += 1;
        comparator.use_scope(&round, |scope| {
            let mut deviations = round.compare_across(scope, &round);
            deviations.retain(|found| self.has_path(std::slice::from_ref(found)));
            if self.usual_round.is_none() && deviations.is_empty() {
                self.usual_round = Some(round.clone());
            }
            // Several rows of one table are one draw, and so are a repeated and an extra call.
            let mut counted = HashSet::default();
            for found in &deviations {
                if counted.insert((found.channel, &found.field, found.get_surplus_side())) {
                    self.count_surplus(&round, found);
                }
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
    /// Returns the samples to collect, if the first round's sides took different random paths. That is due for the 1st,
    /// 2nd, 4th such request and so on.
    pub fn sample_path(&self, comparator: &Comparator) -> Option<PathSamples> {
        let first = &self.results[0];
        if !matches!(self.decision, Decision::Match(_) | Decision::Mismatch(..))
            || first.candidate.is_empty() && first.control_only.is_empty()
        {
            return None;
        }
        // If the candidate has production's value, it is the control that has left the usual path.
        let deviations = (first.candidate.iter().map(|found| (found, Side::ALL)))
            .chain(first.control_only.iter().map(|found| (found, &[Side::Control][..])));
        let scope = self.create_scope(comparator);
        let (mut path, mut is_due, mut is_shared) = (Vec::<Deviation>::new(), false, false);
        for (found, sides) in deviations.filter(|it| self.is_open(&scope, it.0)) {
            let mut profile = comparator.settings.profile.write();
            let has_both_sides =
                sides.iter().any(|&it| profile.has_other_side(&self.route, found, it));
            if (has_both_sides || found.get_surplus_side().is_some())
                && !path.iter().any(|it| it.is_at(found))
            {
                let min_count = if has_both_sides { 1 } else { MIN_ONE_SIDED_REQUEST_COUNT };
                let count = profile.count_path_request(&self.route, &found.field);
                is_due |= count.is_some_and(|it| it >= min_count && it.is_power_of_two());
            }
            is_shared |= has_both_sides;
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
            surpluses: Vec::new(),
            is_shared,
            round_count: 0,
        })
    }

    /// Whether `found` is neither blamed nor excused yet.
    fn is_open(&self, scope: &Scope, found: &Deviation) -> bool {
        !self.is_blamed(found)
            && !self.ignored_fields.contains(&found.field)
            && scope.find_acceptance(found).is_none()
    }

    /// Adds what `samples` show against the candidate to the evidence, and decides again.
    pub fn add_path_samples(&mut self, comparator: &Comparator, samples: PathSamples) {
        let frequency = samples.find_wrong_frequency().map(|it| (it.0.clone(), vec![it.1.clone()]));
        let Some((round, mut deviations)) = frequency.or_else(|| samples.find_wrong_values())
        else {
            return;
        };
        let scope = self.create_scope(comparator);
        deviations.retain(|found| self.is_open(&scope, found));
        if deviations.is_empty() {
            return;
        }
        let mut profile = comparator.settings.profile.write();
        samples.path.iter().for_each(|found| profile.record_wrong_path(&self.route, &found.field));
        deviations.iter().for_each(|it| profile.record_intermittence(&self.route, &it.field));
        drop(profile);
        let execution = ReplacedExecution::from_path_samples(round, deviations);
        self.add_replaced_execution(comparator, execution);
    }
}
