//! Chooses the pairs of requests that are checked for races. It does no I/O.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use shadowtee_capture::{Slot, Timestamp};

use super::counts::{CheckCounter, Class, GROWTH_FACTOR, Relation};
use crate::routes::RouteKey;

/// A check of one route gets a simultaneous trial for this many pairs of its class, up to a limit.
const PAIRS_PER_SIMULTANEOUS_TRIAL: u64 = 81;
const MAX_SIMULTANEOUS_TRIAL_COUNT: u64 = 243;
/// A request's partner is among this many of its route's last ones, or among so many of any route.
const ROUTE_PARTNER_COUNT: usize = 8;
const RECENT_PARTNER_COUNT: usize = 32;
const MAX_SAMPLE_COUNT: usize = 1024;
const MAX_SAMPLE_BYTES: usize = 32 << 20;

/// What relates a request to others.
pub(super) struct Features {
    pub route: RouteKey,
    /// The requests of one session have one slot.
    pub slot: Slot,
    /// When production served it.
    pub interval: Range<Timestamp>,
    /// Hashes of the stored rows that it wrote, and of its target and body if it is a write.
    pub conflict_hashes: Vec<u64>,
    /// Hashes of the words in its target and body, if it is a write.
    pub word_hashes: Vec<u64>,
    /// Those of them that identify a row that it wrote.
    pub row_word_hashes: Vec<u64>,
    /// A hash of the tables that it wrote, and of the operations.
    pub write_shape: u64,
    pub status: u16,
    /// Hashes of the parts of the request.
    pub input_hashes: Vec<u64>,
    pub byte_count: usize,
}

pub(super) trait Sample {
    fn get_features(&self) -> &Features;
}

/// One check that is due.
pub(super) struct Plan<T> {
    /// In the order in which they were added.
    pub samples: [Rc<T>; 2],
    pub class: Class,
    /// How many checks of its class have preceded it.
    pub check_index: u32,
}

pub(super) struct Planner<T> {
    samples: VecDeque<Rc<T>>,
    byte_count: usize,
    samples_by_route: HashMap<RouteKey, VecDeque<Weak<T>>>,
    pub counter: CheckCounter,
}

impl Features {
    fn sort_routes(&self, other: &Self) -> [RouteKey; 2] {
        [self.route.min(other.route), self.route.max(other.route)]
    }

    /// Returns `None` if the two are no pair. A session's client may have waited for one response before it sent
    /// the other request. So may the sender of another route's request, unless both write one row.
    fn classify_pair(&self, other: &Self) -> Option<Class> {
        let (own, others) = (&self.interval, &other.interval);
        let has_overlapped = own.start < others.end && others.start < own.end;
        let has_conflict = self.conflict_hashes.iter().any(|it| other.conflict_hashes.contains(it));
        let is_independent = self.slot != other.slot && (self.route == other.route || has_conflict);
        let contests = [self.find_contest(other), other.find_contest(self)].into_iter().flatten();
        let relation = match has_conflict {
            true => Relation::Conflict,
            false => contests.max().unwrap_or(Relation::Unrelated),
        };
        (has_overlapped || is_independent).then(|| (self.sort_routes(other), relation))
    }

    fn count_contested_words(&self, winner: &Self) -> usize {
        winner.row_word_hashes.iter().filter(|it| self.word_hashes.contains(it)).count()
    }

    /// Returns their relation if this request may have lost a row to `winner`.
    fn find_contest(&self, winner: &Self) -> Option<Relation> {
        let has_lost = match self.route == winner.route {
            true => self.write_shape != winner.write_shape,
            false => self.status >= 400,
        };
        (has_lost && self.count_contested_words(winner) > 0)
            .then_some(Relation::Contest(self.status))
    }

    /// Ranks `other` among the partners with `relation`.
    fn rank_partner(&self, other: &Self, relation: Relation) -> (usize, usize) {
        let word_count = match relation {
            Relation::Contest(_) => {
                self.count_contested_words(other) + other.count_contested_words(self)
            }
            _ => 0,
        };
        (word_count, self.count_different_inputs(other))
    }

    /// A request that gets the other's value shows that only if the values differ.
    fn count_different_inputs(&self, other: &Self) -> usize {
        self.input_hashes.iter().filter(|hash| !other.input_hashes.contains(hash)).count()
    }
}

impl<T: Sample> Plan<T> {
    pub fn get_routes(&self) -> [RouteKey; 2] {
        self.samples[0].get_features().sort_routes(self.samples[1].get_features())
    }

    pub fn is_mixed(&self) -> bool {
        self.samples[0].get_features().route != self.samples[1].get_features().route
    }

    /// A race in mere computation occurs in only some overlaps, so a busy route gets more of them.
    pub fn count_simultaneous_trials(&self) -> usize {
        let pair_count =
            if self.is_mixed() { 0 } else { GROWTH_FACTOR.saturating_pow(self.check_index) };
        (pair_count / PAIRS_PER_SIMULTANEOUS_TRIAL).clamp(1, MAX_SIMULTANEOUS_TRIAL_COUNT) as usize
    }
}

impl<T: Sample> Planner<T> {
    pub fn new(counter: CheckCounter) -> Self {
        Self {
            samples: VecDeque::new(),
            byte_count: 0,
            samples_by_route: HashMap::default(),
            counter,
        }
    }

    /// Returns the checks of `sample` with earlier ones.
    pub fn add_sample(&mut self, sample: T) -> Vec<Plan<T>> {
        let (sample, mut plans) = (Rc::new(sample), Vec::new());
        self.counter.count_request();
        let mut partners = self.list_partners(sample.get_features());
        partners.sort_by_key(|partner| partner.0);
        for partners in partners.chunk_by(|left, right| left.0 == right.0) {
            let Some(check_index) = self.counter.count_pair(partners[0].0) else { continue };
            let class @ (_, relation) = partners[0].0;
            let rank =
                |it: &&Rc<T>| sample.get_features().rank_partner(it.get_features(), relation);
            let partner = partners.iter().map(|it| &it.1).max_by_key(rank).expect("it has one");
            plans.push(Plan { samples: [partner.clone(), sample.clone()], class, check_index });
        }
        self.store_sample(sample);
        plans
    }

    /// Returns the check of the two recent samples that `is_selected` gives each index, if they are a pair.
    pub fn create_plan(
        &self,
        is_selected: impl Fn(usize, &T) -> bool,
        check_index: u32,
    ) -> Option<Plan<T>> {
        let [older, newer] =
            [0, 1].map(|index| self.samples.iter().find(|it| is_selected(index, it)).cloned());
        let samples = [older?, newer?];
        let class = samples[1].get_features().classify_pair(samples[0].get_features())?;
        Some(Plan { samples, class, check_index })
    }

    /// Lists the recent samples.
    pub fn list_samples(&self) -> impl Iterator<Item = &T> {
        self.samples.iter().map(|sample| &**sample)
    }

    /// Delays the next checks of two routes if `plan` is one, and has had many trials.
    pub fn record_trials(&mut self, plan: &Plan<T>, trial_count: u64) {
        if plan.is_mixed() {
            self.counter.count_mixed_trials(trial_count);
        }
    }

    fn list_partners(&self, features: &Features) -> Vec<(Class, Rc<T>)> {
        let same_route = self.samples_by_route.get(&features.route).into_iter().flatten();
        let recent = self.samples.range(self.samples.len().saturating_sub(RECENT_PARTNER_COUNT)..);
        let classify = |other: Rc<T>| Some((features.classify_pair(other.get_features())?, other));
        same_route.filter_map(Weak::upgrade).chain(recent.cloned()).filter_map(classify).collect()
    }

    fn store_sample(&mut self, sample: Rc<T>) {
        let features = sample.get_features();
        let same_route = self.samples_by_route.entry(features.route).or_default();
        same_route.drain(..same_route.len().saturating_sub(ROUTE_PARTNER_COUNT - 1));
        same_route.push_back(Rc::downgrade(&sample));
        self.byte_count += features.byte_count;
        self.samples.push_back(sample);
        while self.samples.len() > MAX_SAMPLE_COUNT || self.byte_count > MAX_SAMPLE_BYTES {
            let oldest = self.samples.pop_front().expect("the limits are positive");
            let (route, byte_count) =
                (oldest.get_features().route, oldest.get_features().byte_count);
            self.byte_count -= byte_count;
            let last = self.samples_by_route.get(&route).and_then(VecDeque::back);
            if last.is_some_and(|last| last.as_ptr() == Rc::as_ptr(&oldest)) {
                self.samples_by_route.remove(&route);
            }
        }
    }
}
