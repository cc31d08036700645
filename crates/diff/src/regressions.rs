//! Uses the profile without deciding a verdict.

use std::collections::BTreeSet;

use crate::comparator::Comparator;
use crate::deviation::Deviation;
use crate::input::format_route;
use crate::round::Round;
use crate::scope::Scope;

impl Comparator {
    /// Whether the candidate in `round` has the control's key of a new row where its own row has another.
    pub fn has_wrong_reference(&self, round: &Round) -> bool {
        let capture = &round.production.capture;
        let route = format_route(capture);
        let scope = Scope::new(&self.settings, &route, capture.header.timestamp);
        round
            .assess(&scope)
            .candidate
            .iter()
            .any(|found| found.actual.as_ref().is_some_and(|it| it.is_moved_key))
    }

    /// Whether `rounds` of one request have different deviations only in fields where the control is known to vary,
    /// and their controls deviate from production nowhere else.
    pub fn differ_only_by_chance(&self, rounds: [&Round; 2]) -> bool {
        let capture = &rounds[0].production.capture;
        let route = format_route(capture);
        let scope = Scope::new(&self.settings, &route, capture.header.timestamp);
        let results = rounds.map(|round| round.assess(&scope));
        let profile = scope.profile();
        let is_chance = |found: &Deviation| profile.does_control_vary(&route, &found.field);
        let [left, right] = results.each_ref().map(|result| {
            let deviations = result.candidate.iter().filter(|found| !is_chance(found));
            BTreeSet::from_iter(deviations.map(|found| &found.field))
        });
        left == right
            && results.iter().all(|result| result.reference.iter().all(is_chance))
            && results.iter().flat_map(|it| it.reference.iter().chain(&it.candidate)).any(is_chance)
    }

    /// Whether the control may deviate from production in `earlier` because of a random value that is not known yet.
    /// `round` has equal inputs. If that reproduces production, the cause is what the process of `earlier` remembers.
    pub fn may_have_random_value(&self, round: &Round, earlier: &Round) -> bool {
        self.measure_distance(round) > 0
            && !self.is_control_repeated(round, earlier)
            && !self.differ_only_by_chance([round, earlier])
    }

    /// Whether a side's time `actual` is not within `clock_tolerance` of production's `expected` in `round`. Without a
    /// virtual clock, that says nothing.
    pub fn is_other_time(&self, round: &Round, expected: &str, actual: &str) -> bool {
        let scope = Scope::new(&self.settings, "", round.production.capture.header.timestamp);
        self.settings.has_virtual_clock && scope.compare_times(expected, actual) == Some(false)
    }

    /// Returns the length of [`Self::list_regressions`].
    pub fn count_regressions(&self, round: &Round) -> usize {
        self.list_regressions(round).len()
    }

    /// Returns the field of each value in which the candidate differs from the control in `round`, except for known
    /// noise and what a rule accepts.
    pub fn list_regressions(&self, round: &Round) -> Vec<String> {
        let capture = &round.production.capture;
        let route = format_route(capture);
        let scope = Scope::new(&self.settings, &route, capture.header.timestamp);
        let deviations = round.assess(&scope).candidate.into_iter();
        deviations
            .filter(|found| scope.find_acceptance(found).is_none())
            .map(|it| it.field)
            .collect()
    }
}
