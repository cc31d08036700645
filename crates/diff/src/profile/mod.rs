//! What repeated executions of the control have shown about each field of each route.
//!
//! A field in which they differ is noise, and the candidate's value must only have its format. In
//! every other field the candidate must equal the control.

mod choices;
mod duration;
mod edges;
mod format;
mod invariants;
mod noise;
mod reuse;
mod samples;

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use shadowtee_verdict::{DifferenceKind, PathCounts, RarePath, Side};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::choices::ChoiceBalance;
pub(crate) use self::duration::is_changed_duration;
use self::edges::Edges;
use self::format::ValueFormat;
pub(crate) use self::invariants::Noise;
pub(crate) use self::reuse::ReuseCheck;
use self::reuse::SeenValues;
use crate::deviation::Deviation;

/// Nothing is learned about further fields.
const MAX_FIELD_COUNT: usize = 1 << 15;
const MAX_FORMAT_COUNT: usize = 8;

/// Whether two executions had the same sequence values and the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Inputs {
    Equal,
    Different,
}

/// Why the control cannot have production's value in a field. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Variation {
    /// It is a digest of masked data, or a counter in memory. Only its shape shows that.
    Digest,
    /// It follows from a sequence or from the time.
    Derived,
    /// It differs although the inputs are equal.
    Random,
}

#[derive(Debug, Default)]
struct FieldProfile {
    variation: Option<Variation>,
    formats: Vec<ValueFormat>,
    /// Whether its text has varied in its separators, so that production's cannot be split like the control's.
    has_unaligned_text: bool,
    /// The most terms of one value that have varied at once: with equal inputs, and with any.
    max_term_counts: [usize; 2],
    /// Whether the control has repeated a value, so that the candidate may too.
    has_repeated_value: bool,
    /// How many values the control and the candidate have repeated.
    repeat_counts: [u32; 2],
    edges: Edges,
    /// Whether two random values of the control have had a part in common.
    has_constant_part: bool,
    /// Whether a part of its values has changed only with new processes.
    has_process_part: bool,
    /// A bit for each byte of a value that has varied, counted from its start and from its end.
    varying_bytes: [u128; 2],
    /// The least and the greatest length of a value that has a random term.
    value_lengths: Option<[usize; 2]>,
    choices: ChoiceBalance,
    /// How many requests have tested whether the candidate's values vary too.
    choice_test_count: u8,
    /// In how many requests the control has had one value although the candidate had another in a few rounds.
    fixed_control_test_count: u8,
    /// Whether the candidate's values do not vary. The empty field has that for any field of its route.
    has_fixed_choice: bool,
    /// Whether it follows from a value that an earlier request has drawn, and so is constant in one request's rounds.
    is_inherited: bool,
    /// Whether it reports the time that the request took.
    is_duration: bool,
    /// Whether it follows from how often a job with a random schedule has run.
    is_run_counter: bool,
    /// How many new random values the candidate has had.
    draw_count: u32,
    /// Whether the control has it in only some executions of a request.
    is_unstable: bool,
    /// Whether executions of the control on one state have differed in it, for whatever reason.
    has_varied: bool,
    /// Only the entry for the name of a [`RarePath`] has any.
    rare_path_counts: PathCounts,
    /// In how many requests the sides' first executions have differed here by a random path.
    path_request_count: u64,
    /// Whether the candidate has other values on that path, or takes it with another frequency.
    has_wrong_path: bool,
    /// Whether the candidate has differed here in only some rounds, and restarts showed no such control.
    is_intermittent: bool,
    /// Whether the candidate has had production's value with two sets of inputs, and the control with neither.
    is_candidate_constant: bool,
    /// The kinds of difference for which a second control would be blamed here.
    uncheckable_kinds: Vec<DifferenceKind>,
    /// Whether a difference of the candidate here has outlasted restarts of both sides.
    is_regression: bool,
    /// How many requests were inconclusive because the control did not reproduce it.
    failure_count: u64,
    /// The `failure_count` from which the next measurement is due, until a request has made it.
    due_failure_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Profile {
    fields: HashMap<u64, FieldProfile>,
    /// Hashes of the unordered arrays, and of their routes.
    unordered_arrays: HashSet<u64>,
    /// The same for the arrays that the control sorts by a masked value.
    masked_orders: HashSet<u64>,
    seen_values: SeenValues,
    /// Increases whenever the control is seen to vary in a new way.
    version: u64,
}

/// A profile that the comparators of several threads extend. A clone refers to the same one.
#[derive(Clone, Debug, Default)]
pub struct SharedProfile(Arc<RwLock<Profile>>);

impl SharedProfile {
    /// The caller may already hold a read guard.
    pub(crate) fn read(&self) -> RwLockReadGuard<'_, Profile> {
        self.0.read_recursive()
    }

    pub(crate) fn write(&self) -> RwLockWriteGuard<'_, Profile> {
        self.0.write()
    }
}

fn hash_field(route: &str, field: &str) -> u64 {
    xxh3_64_with_seed(field.as_bytes(), xxh3_64(route.as_bytes()))
}

impl Profile {
    pub fn version(&self) -> u64 {
        self.version
    }

    fn get_field(&self, route: &str, field: &str) -> Option<&FieldProfile> {
        self.fields.get(&hash_field(route, field))
    }

    fn update_field(&mut self, route: &str, field: &str, update: impl FnOnce(&mut FieldProfile)) {
        let hash = hash_field(route, field);
        if self.fields.len() < MAX_FIELD_COUNT || self.fields.contains_key(&hash) {
            update(self.fields.entry(hash).or_default());
        }
    }

    pub fn get_variation(&self, route: &str, field: &str) -> Option<Variation> {
        self.get_field(route, field)?.variation
    }

    /// Whether `field` has values that a client may send back, and that are no choice from a set.
    pub fn is_identifier(&self, route: &str, field: &str) -> bool {
        self.get_field(route, field)
            .is_some_and(|field| field.formats.iter().any(|format| !format.may_be_set()))
    }

    pub fn is_unordered(&self, route: &str, field: &str) -> bool {
        !self.unordered_arrays.is_empty()
            && self.unordered_arrays.contains(&hash_field(route, field))
    }

    pub fn has_masked_order(&self, route: &str, field: &str) -> bool {
        !self.masked_orders.is_empty() && self.masked_orders.contains(&hash_field(route, field))
    }

    pub fn has_unordered_array(&self, route: &str) -> bool {
        self.is_unordered(route, "") || self.has_masked_order(route, "")
    }

    pub fn is_unstable(&self, route: &str, field: &str) -> bool {
        self.get_field(route, field).is_some_and(|field| field.is_unstable)
    }

    /// Whether the control has varied in `field` on some request of the route. That alone clears no difference.
    pub fn does_control_vary(&self, route: &str, field: &str) -> bool {
        self.get_field(route, field).is_some_and(|field| {
            field.has_varied || field.is_unstable || field.variation == Some(Variation::Random)
        })
    }

    /// Whether the control varies in `field`, and has had few enough values to draw a given one again.
    pub fn may_be_choice(&self, route: &str, field: &str) -> bool {
        self.does_control_vary(route, field)
            && self.get_field(route, field).is_some_and(|field| {
                field.variation.is_none_or(|variation| variation == Variation::Random)
                    && field.formats.iter().all(ValueFormat::has_few_values)
            })
    }

    /// Whether a second control would have `deviation` too, and nothing tells a wrong value from it.
    pub fn is_uncheckable(&self, route: &str, deviation: &Deviation) -> bool {
        self.get_field(route, &deviation.field)
            .is_some_and(|field| field.uncheckable_kinds.contains(&deviation.kind))
    }

    pub fn record_uncheckable(&mut self, route: &str, deviation: &Deviation) {
        if !self.is_uncheckable(route, deviation) {
            self.update_field(route, &deviation.field, |it| {
                it.uncheckable_kinds.push(deviation.kind)
            });
        }
    }

    /// Whether the control alone takes `path` too, and not significantly less often than the candidate.
    pub fn is_rare_path(&self, route: &str, path: &RarePath) -> bool {
        self.get_field(route, &path.format_name())
            .is_some_and(|it| it.rare_path_counts.is_balanced())
    }

    pub fn count_rare_path(&mut self, route: &str, path: &RarePath) {
        self.update_field(route, &path.format_name(), |it| {
            it.rare_path_counts.add_request(path.side)
        });
    }

    /// Whether the other side alone has taken the path in some request that `side` takes in `deviation`.
    pub fn has_other_side(&self, route: &str, deviation: &Deviation, side: Side) -> bool {
        self.get_field(route, &deviation.to_rare_path(side).format_name())
            .is_some_and(|it| it.rare_path_counts.has_other_side(side))
    }

    /// Counts a request in which a side has left the usual path at `field`. Returns the count, unless that path is known
    /// to be wrong.
    pub fn count_path_request(&mut self, route: &str, field: &str) -> Option<u64> {
        let mut count = None;
        self.update_field(route, field, |field| {
            field.path_request_count += 1;
            count = Some(field.path_request_count).filter(|_| !field.has_wrong_path);
        });
        count
    }

    pub fn record_wrong_path(&mut self, route: &str, field: &str) {
        self.update_field(route, field, |field| field.has_wrong_path = true);
    }

    pub fn is_intermittent(&self, route: &str, field: &str) -> bool {
        self.get_field(route, field).is_some_and(|field| field.is_intermittent)
    }

    pub fn record_inheritance(&mut self, route: &str, field: &str) {
        self.update_field(route, field, |field| field.is_inherited = true);
    }

    pub fn is_run_counter(&self, field: &str) -> bool {
        self.get_field("", field).is_some_and(|field| field.is_run_counter)
    }

    pub fn record_run_counter(&mut self, field: &str) {
        self.update_field("", field, |field| field.is_run_counter = true);
    }

    pub fn record_intermittence(&mut self, route: &str, field: &str) {
        self.update_field(route, field, |field| field.is_intermittent = true);
    }

    pub fn is_candidate_constant(&self, route: &str, field: &str) -> bool {
        self.get_field(route, field).is_some_and(|field| field.is_candidate_constant)
    }

    pub fn record_constant_candidate(&mut self, route: &str, field: &str) {
        self.update_field(route, field, |field| field.is_candidate_constant = true);
    }

    pub fn record_control_difference(&mut self, route: &str, field: &str) {
        self.update_field(route, field, |field| field.has_varied = true);
    }

    pub fn is_regression(&self, route: &str, field: &str) -> bool {
        self.get_field(route, field).is_some_and(|field| field.is_regression)
    }

    /// Whether to spend restarts on finding out why the control does not reproduce `field`. That is
    /// done for the first request that shows it, and then at rapidly growing intervals.
    pub fn is_measurement_due(&self, route: &str, field: &str) -> bool {
        self.get_field(route, field)
            .is_none_or(|field| field.failure_count >= field.due_failure_count)
    }

    pub fn record_regression(&mut self, route: &str, field: &str) {
        for route in [route, ""] {
            self.update_field(route, field, |field| field.is_regression = true);
        }
    }

    /// Counts a request whose control has not reproduced `field`, and whether further rounds have looked for noise.
    pub fn record_failure(&mut self, route: &str, field: &str, was_measured: bool) {
        self.update_field(route, field, |field| {
            if was_measured && field.failure_count >= field.due_failure_count {
                field.due_failure_count = field.due_failure_count.saturating_mul(16).max(8);
            }
            field.failure_count += 1;
        });
    }

    /// Records that executions of the control take different paths at `field`.
    pub fn record_instability(&mut self, route: &str, field: &str) {
        self.update_field(route, field, |field| field.is_unstable = true);
    }

    /// Records a `deviation` between two executions of the control, also for the effects whose
    /// route is unknown if it [`Deviation::may_be_passed_on`].
    pub fn record_variation(&mut self, route: &str, deviation: &Deviation, variation: Variation) {
        let mut is_new = false;
        let is_shared = route.is_empty() || deviation.may_be_passed_on();
        for route in [route].into_iter().chain(is_shared.then_some("")) {
            if deviation.kind == DifferenceKind::Reordered {
                let array = deviation.field.strip_suffix("[]").unwrap_or(&deviation.field);
                let arrays = match variation {
                    Variation::Digest => &mut self.masked_orders,
                    _ => &mut self.unordered_arrays,
                };
                is_new |= arrays.insert(hash_field(route, array));
                arrays.insert(hash_field(route, ""));
                continue;
            }
            self.update_field(route, &deviation.field, |field| {
                let before = (field.variation, field.max_term_counts);
                field.variation = field.variation.max(Some(variation));
                if field.variation != before.0 {
                    field.uncheckable_kinds.clear();
                }
                let first_index = usize::from(variation != Variation::Random);
                for count in &mut field.max_term_counts[first_index..] {
                    *count = deviation.terms.len().max(*count);
                }
                is_new |= before != (field.variation, field.max_term_counts);
                for term in &deviation.terms {
                    field.has_unaligned_text |=
                        variation == Variation::Random && !term.is_aligned();
                    if variation == Variation::Random {
                        field.record_random_term(term);
                    }
                    let left =
                        if variation == Variation::Digest { &term.actual } else { &term.reference };
                    is_new |= field.add_samples(left, &term.actual, term.is_whole);
                }
            });
        }
        self.version += u64::from(is_new);
    }
}

impl FieldProfile {
    /// Returns whether that has changed a format.
    fn add_samples(&mut self, left: &str, right: &str, is_whole: bool) -> bool {
        let index = self.formats.iter().position(|format| {
            format.describes(left, is_whole) && format.describes(right, is_whole)
        });
        let index = index.unwrap_or_else(|| {
            self.formats.truncate(MAX_FORMAT_COUNT - 1);
            self.formats.insert(0, ValueFormat::new(left, is_whole));
            0
        });
        self.formats[index].add_samples(left, right)
    }
}
