//! The values that each side has drawn for itself, and the fields that depend on them.

use std::collections::BTreeSet;

use shadowtee_capture::RowChange;
use shadowtee_verdict::Side;

use crate::channel::{OwnRows, RowVersions};
use crate::comparator::Comparator;
use crate::deviation::Deviation;
use crate::identifier::{SessionState, learn_identifiers};
use crate::pair::Relation;
use crate::profile::Inputs;
use crate::round::{EffectSelection, Round};
use crate::scope::Scope;

impl Scope<'_> {
    /// Whether the control varies where the sides have `deviation`, and the candidate has never been blamed there.
    pub(crate) fn is_chance(&self, deviation: &Deviation) -> bool {
        let (profile, field) = (self.profile(), &deviation.field);
        profile.does_control_vary(self.route, field)
            && !profile.is_regression(self.route, field)
            && !profile.is_intermittent(self.route, field)
            && self.find_acceptance(deviation).is_none()
    }
}

impl Comparator {
    /// Whether the sides of `round` have written different values to a store by chance.
    pub fn has_random_write(&self, round: &Round) -> bool {
        self.use_scope(round, |scope| {
            let deviations = round.compare_sides(scope).deviations;
            deviations.iter().any(|found| !found.channel.is_captured() && scope.is_chance(found))
        })
    }

    /// Returns the `logged_rows` to which a side wrote other values in the `effects` of `round`.
    /// `keys` are the generated keys as production and the control have them.
    pub fn list_own_rows(
        &self,
        (round, effects): (&Round, &EffectSelection),
        logged_rows: &[&RowChange],
        keys: &[(String, String)],
    ) -> OwnRows {
        self.use_scope(round, |scope| {
            let relations =
                [Relation::Production(&round.production, Side::Control), Relation::Sides];
            let [production, sides] = relations.map(|it| round.create_pair(scope, it));
            let mut versions = RowVersions { production, sides, keys };
            let [candidate, control] = [Side::Candidate, Side::Control]
                .map(|side| Vec::from_iter(effects.list_rows(round, side)));
            let rows = versions.list_own_rows(logged_rows, [&candidate, &control]);
            let (reference, candidate) = (&versions.production.findings, &versions.sides.findings);
            let mut identifiers = SessionState::default();
            learn_identifiers(scope, &mut identifiers, &round.production, reference, candidate);
            let mappings = identifiers.list_unique_values().map(|it| it.map(String::from));
            OwnRows { mappings: mappings.collect(), ..rows }
        })
    }

    /// Returns the fields in which the control differs between `round` and the `earlier` one.
    pub fn list_control_differences(&self, round: &Round, earlier: &Round) -> BTreeSet<String> {
        let deviations = self.use_scope(round, |scope| round.compare_repetition(scope, earlier));
        deviations.into_iter().map(|deviation| deviation.field).collect()
    }

    /// Whether `value` is a date with a time, or a Unix time near that of `round`.
    pub fn is_time(&self, round: &Round, value: &str) -> bool {
        self.use_scope(round, |scope| scope.compare_times(value, value).is_some())
    }

    /// Learns those of `fields` in which the control differs between `round` and the `earlier` one, whose sessions had
    /// drawn other values. Production's value cannot be expected there, but the candidate must still have the control's.
    pub fn learn_derived_fields(&self, round: &Round, earlier: &Round, fields: &BTreeSet<String>) {
        self.use_scope(round, |scope| {
            let mut deviations = round.compare_repetition(scope, earlier);
            deviations.retain(|found| fields.contains(&found.field) || found.is_structural());
            scope.learn_variations(&deviations, Inputs::Different, true);
        });
    }

    /// Learns as noise how the control differs in `fields` between `round` and the `earlier` one. Both had new
    /// processes, which first executed the session's earlier requests.
    pub fn learn_drawn_fields(&self, round: &Round, earlier: &Round, fields: &BTreeSet<String>) {
        self.use_scope(round, |scope| {
            let mut deviations = round.compare_repetition(scope, earlier);
            deviations.retain(|found| fields.contains(&found.field) || found.is_structural());
            scope.learn_variations(&deviations, Inputs::Equal, true);
            let mut profile = self.settings.profile.write();
            for found in deviations.iter().filter(|found| !found.is_structural()) {
                profile.record_inheritance(scope.route, &found.field);
            }
        });
    }
}
