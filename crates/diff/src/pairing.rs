//! Pairs the elements of two unordered collections: arrays, calls or rows.

use std::collections::HashMap;

/// Above this many combinations, elements with different hashes are paired in order.
const MAX_DISTANCE_COUNT: usize = 40_000;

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

/// Pairs as many elements as possible: first those with equal hashes, then the nearest.
pub(crate) fn pair_elements<T>(
    reference: &[T],
    actual: &[T],
    compute_hash: impl Fn(&T) -> u64,
    compute_distance: impl Fn(&T, &T) -> usize,
) -> Pairing {
    let mut pairing = Pairing::default();
    if reference.len() == 1 && actual.len() == 1 {
        pairing.pairs.push((0, 0));
        return pairing;
    }
    let mut indexes_by_hash = HashMap::<u64, Vec<usize>>::new();
    for (index, element) in actual.iter().enumerate().rev() {
        indexes_by_hash.entry(compute_hash(element)).or_default().push(index);
    }
    for (index, element) in reference.iter().enumerate() {
        match indexes_by_hash.get_mut(&compute_hash(element)).and_then(Vec::pop) {
            Some(actual_index) => pairing.pairs.push((index, actual_index)),
            None => pairing.missing.push(index),
        }
    }
    pairing.extra = indexes_by_hash.into_values().flatten().collect();
    pairing.extra.sort_unstable();

    let Pairing { pairs, missing, extra } = &mut pairing;
    let mut choices = Vec::new();
    if missing.len().saturating_mul(extra.len()) <= MAX_DISTANCE_COUNT {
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
