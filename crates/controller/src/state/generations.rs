//! The catalog of snapshot generations.

use std::collections::BTreeMap;

use shadowtee_capture::{Fingerprint, GenerationId, RunId, Timestamp};
use shadowtee_cluster::Generation;

use super::{Reply, State};

const MAX_REMOVED_COUNT: usize = 1000;

impl State {
    /// Returns the generation's ID. Adding the same generation again returns the same ID.
    pub(super) fn add_generation(&mut self, mut generation: Generation) -> Reply {
        let is_same = |known: &&Generation| {
            known.directory == generation.directory && known.timestamp == generation.timestamp
        };
        if let Some(known) = self.generations.iter().find(is_same) {
            return Ok(known.id.0);
        }
        let active_fingerprint = self.get_active_policy()?.0.fingerprint;
        if generation.fingerprint != active_fingerprint {
            return Err(format!(
                "the snapshot has fingerprint {}, but the active one is {active_fingerprint}: create \
                 it with the cluster's masking key and active policy",
                generation.fingerprint
            ));
        }
        self.last_generation_id.0 = self.last_generation_id.max(generation.id).0 + 1;
        generation.id = self.last_generation_id;
        self.generations.push(generation);
        self.generations.sort_by_key(|generation| generation.timestamp);
        Ok(self.last_generation_id.0)
    }

    pub(super) fn remove_generation(
        &mut self,
        id: GenerationId,
        cursors: &BTreeMap<RunId, Timestamp>,
    ) -> Result<(), String> {
        let Some(index) = self.generations.iter().position(|generation| generation.id == id) else {
            return Ok(());
        };
        let generation = &self.generations[index];
        let later_generations = self.generations[index + 1..].iter();
        let superseded_at = later_generations
            .filter(|later| later.fingerprint == generation.fingerprint)
            .map(|later| later.timestamp)
            .next()
            .unwrap_or(Timestamp::MAX);
        for run in self.runs.values().filter(|run| run.is_running() && run.spec.database.is_some())
        {
            // A session stays on its generation for up to `max_age` after the next one appears.
            let is_needed = run.policy.fingerprint == generation.fingerprint
                && run.end.is_none_or(|end| generation.timestamp < end)
                && *cursors.get(&run.id).unwrap_or(&run.start)
                    < superseded_at + run.spec.replay.max_age;
            if is_needed {
                return Err(format!("run {} still needs generation {id}", run.id));
            }
        }
        if self.removed_generations.len() == MAX_REMOVED_COUNT {
            self.removed_generations.pop_front();
        }
        self.removed_generations.push_back(self.generations.remove(index));
        Ok(())
    }

    /// Fails if the active fingerprint's newest generation precedes a period of another one, which has ended its
    /// change log.
    pub fn check_newest_generation(&self) -> Result<(), String> {
        let fingerprint = self.get_active_policy()?.0.fingerprint;
        let other = self.policy_periods.iter().rfind(|it| it.policy.fingerprint != fingerprint);
        let newest = self.iter_generations(fingerprint).last();
        match newest.zip(other.and_then(|period| period.start)) {
            Some((newest, start)) if newest.timestamp < start => Err(format!(
                "generation {} precedes the last change of the masking key or policy: use `shadowtee \
                 snapshot create`",
                newest.id
            )),
            _ => Ok(()),
        }
    }

    /// Iterates over the generations with `fingerprint`, oldest first.
    pub(super) fn iter_generations(
        &self,
        fingerprint: Fingerprint,
    ) -> impl Iterator<Item = &Generation> {
        self.generations.iter().filter(move |generation| generation.fingerprint == fingerprint)
    }
}
