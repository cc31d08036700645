//! Pairs the elements of two unordered collections: arrays, calls or rows.

use std::collections::{HashMap, HashSet};

/// Up to this many combinations, elements are paired by distance alone.
const MAX_SMALL_COMBINATION_COUNT: usize = 256;
/// Above this many combinations, the elements that no feature pairs are paired in order.
const MAX_COMBINATION_COUNT: usize = 250_000;

/// Indexes into a reference collection and an actual one.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Pairing {
    /// `(reference index, actual index)`, sorted.
    pub(crate) pairs: Vec<(usize, usize)>,
    /// Reference elements without a counterpart.
    pub(crate) missing: Vec<usize>,
    /// Actual elements without a counterpart.
    pub(crate) extra: Vec<usize>,
}

impl Pairing {
    fn count_combinations(&self) -> usize {
        self.missing.len().saturating_mul(self.extra.len())
    }

    /// Pairs the unpaired elements whose features are equal among those that `is_relevant` selects.
    fn pair_equal(&mut self, features: &[Vec<Vec<u64>>; 2], is_relevant: impl Fn(&u64) -> bool) {
        let hash = |features: &[u64]| {
            features
                .iter()
                .filter(|feature| is_relevant(feature))
                .fold(0, |sum: u64, feature| sum.wrapping_add(*feature))
        };
        let mut indexes_by_hash = HashMap::<u64, Vec<usize>>::new();
        for &index in self.extra.iter().rev() {
            indexes_by_hash.entry(hash(&features[1][index])).or_default().push(index);
        }
        self.missing.retain(|&index| {
            let counterpart =
                indexes_by_hash.get_mut(&hash(&features[0][index])).and_then(Vec::pop);
            self.pairs.extend(counterpart.map(|counterpart| (index, counterpart)));
            counterpart.is_none()
        });
        self.extra = indexes_by_hash.into_values().flatten().collect();
        self.extra.sort_unstable();
    }
}

/// Pairs as many elements as possible, nearest first. `list_features` returns a hash of each of an
/// element's parts, which pair most elements of a large collection in linear time.
pub(crate) fn pair_elements<T>(
    reference: &[T],
    actual: &[T],
    list_features: impl Fn(&T) -> Vec<u64>,
    compute_distance: impl Fn(&T, &T) -> usize,
) -> Pairing {
    if reference.len() == 1 && actual.len() == 1 {
        return Pairing { pairs: vec![(0, 0)], ..Pairing::default() };
    }
    let (missing, extra) = ((0..reference.len()).collect(), (0..actual.len()).collect());
    let mut pairing = Pairing { pairs: Vec::new(), missing, extra };
    if pairing.count_combinations() > MAX_SMALL_COMBINATION_COUNT {
        let features = [reference, actual]
            .map(|elements| elements.iter().map(&list_features).collect::<Vec<_>>());
        pairing.pair_equal(&features, |_| true);
        if pairing.count_combinations() > MAX_SMALL_COMBINATION_COUNT {
            // A generated value occurs on one side only.
            let [left, right] =
                features.each_ref().map(|side| side.iter().flatten().collect::<HashSet<_>>());
            pairing
                .pair_equal(&features, |feature| left.contains(feature) && right.contains(feature));
        }
    }

    let combination_count = pairing.count_combinations();
    let Pairing { pairs, missing, extra } = &mut pairing;
    let mut choices = Vec::new();
    if combination_count <= MAX_COMBINATION_COUNT {
        for &left in &*missing {
            let to_choice =
                |&right| (compute_distance(&reference[left], &actual[right]), left, right);
            choices.extend(extra.iter().map(to_choice));
        }
        choices.sort_unstable();
    } else {
        choices.extend(missing.iter().zip(&*extra).map(|(&left, &right)| (0, left, right)));
    }
    let mut is_paired = (vec![false; reference.len()], vec![false; actual.len()]);
    for (_, left, right) in choices {
        if !is_paired.0[left] && !is_paired.1[right] {
            (is_paired.0[left], is_paired.1[right]) = (true, true);
            pairs.push((left, right));
        }
    }
    missing.retain(|&index| !is_paired.0[index]);
    extra.retain(|&index| !is_paired.1[index]);
    pairs.sort_unstable();
    pairing
}

/// Pairs the elements of two sequences in order, with the one gap that minimizes their distance.
pub(crate) fn pair_in_order<T>(
    reference: &[T],
    actual: &[T],
    compute_distance: impl Fn(&T, &T) -> usize,
) -> Pairing {
    let pair_count = reference.len().min(actual.len());
    let offsets = (reference.len() - pair_count, actual.len() - pair_count);
    let (mut gap_index, mut cost, mut least_cost) = (0, 0, 0);
    for index in 0..pair_count {
        let shifted = compute_distance(&reference[index + offsets.0], &actual[index + offsets.1]);
        cost += compute_distance(&reference[index], &actual[index]) as isize - shifted as isize;
        if cost <= least_cost {
            (gap_index, least_cost) = (index + 1, cost);
        }
    }
    let after_gap = (gap_index..pair_count).map(|index| (index + offsets.0, index + offsets.1));
    Pairing {
        pairs: (0..gap_index).map(|index| (index, index)).chain(after_gap).collect(),
        missing: (gap_index..gap_index + offsets.0).collect(),
        extra: (gap_index..gap_index + offsets.1).collect(),
    }
}
