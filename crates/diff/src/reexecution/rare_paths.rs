//! Counts the paths that one side alone took in only some executions of a request.

use std::collections::BTreeSet;

use shadowtee_verdict::{Channel, RarePath, Side};

use super::Reexecution;
use crate::clearing::{Clearance, list_clearances, may_be_rare_path};
use crate::comparator::Comparator;
use crate::decision::Decision;
use crate::round::RoundResult;

impl Reexecution {
    /// Returns the field of each rare effect of the candidate that leaves the request unexplained, with its path as the
    /// control would have it. It is empty if anything else does too, or if the control is known to take those paths.
    pub fn list_unsampled_paths(&self, comparator: &Comparator) -> Vec<(String, RarePath)> {
        if !matches!(self.decision, Decision::Unexplained(_)) {
            return Vec::new();
        }
        self.use_conditions(&self.create_scope(comparator), |conditions| {
            let clearances = list_clearances(&self.results, conditions);
            let paths = clearances.filter(|it| it.3.is_none()).map(|(_, result, found, _)| {
                let is_unsampled = may_be_rare_path(result, found, &self.results, conditions)
                    && !conditions.profile.has_other_side(&self.route, found, Side::Candidate);
                is_unsampled.then_some(found)
            });
            let deviations = paths.collect::<Option<Vec<_>>>().unwrap_or_default();
            let has_effect =
                deviations.iter().any(|it| it.is_structural() && it.channel != Channel::Response);
            let paths = deviations.into_iter().filter(|_| has_effect).map(|found| {
                (
                    found.field.clone(),
                    RarePath { side: Side::Control, ..found.to_rare_path(Side::Candidate) },
                )
            });
            Vec::from_iter(BTreeSet::from_iter(paths))
        })
    }

    /// Counts `paths`, which the control has taken in an execution that is none of the rounds, and decides again.
    pub fn add_control_paths(&mut self, comparator: &Comparator, paths: Vec<RarePath>) {
        let mut profile = comparator.settings.profile.write();
        paths.iter().for_each(|path| profile.count_rare_path(&self.route, path));
        drop(profile);
        self.control_paths.extend(paths);
        self.update_decision(comparator);
    }

    /// Adds the request's rare paths to the profile. Returns them, and whether they alone leave it unexplained.
    pub(super) fn record_rare_paths(&self, comparator: &Comparator) -> (Vec<RarePath>, bool) {
        let has_difference =
            |it: &RoundResult| !it.candidate.is_empty() || !it.control_only.is_empty();
        if !self.results.iter().chain(&self.replaced_results).any(has_difference) {
            return (Vec::new(), false);
        }
        let control_only = self.results[0].control_only.iter();
        let mut paths = BTreeSet::from_iter(control_only.map(|it| it.to_rare_path(Side::Control)));
        let mut has_only_rare_paths = matches!(self.decision, Decision::Unexplained(_));
        self.use_conditions(&self.create_scope(comparator), |conditions| {
            let mut fields = BTreeSet::new();
            for (index, result, found, clearance) in list_clearances(&self.results, conditions) {
                if self.is_blamed(found)
                    || !may_be_rare_path(result, found, &self.results, conditions)
                {
                    has_only_rare_paths &= clearance.is_some();
                    continue;
                }
                // Only the first round with a difference counts, since it decides how many follow.
                let side = match clearance {
                    None | Some(Clearance::RarePath) => Some(Side::Candidate),
                    Some(Clearance::ControlVariation) => {
                        let index = Some(index).filter(|&index| index < self.rounds.len());
                        self.control_changes.has_change_near(found, index).then_some(Side::Control)
                    }
                    Some(_) => continue,
                };
                if fields.insert(&found.field) {
                    paths.extend(side.map(|side| found.to_rare_path(side)));
                }
            }
        });
        let mut profile = comparator.settings.profile.write();
        paths.iter().for_each(|path| profile.count_rare_path(&self.route, path));
        paths.extend(self.control_paths.iter().cloned());
        (Vec::from_iter(paths), has_only_rare_paths)
    }
}
