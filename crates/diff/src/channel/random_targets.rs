//! Pairs the writes to random keys whose templates differ by chance.
//!
//! The template of an undeclared key is derived from that key alone. A random segment can start like a constant prefix,
//! as in `session:add_{}`, or lack the digit that marks it as variable.

use std::borrow::Cow;

use foldhash::HashMap;

use crate::write::StoreWrite;

/// A shorter segment is not taken for random.
const MIN_RANDOM_LENGTH: usize = 16;
/// Only this many of a side's surplus writes are paired.
const MAX_SURPLUS_COUNT: usize = 64;

/// Returns the template of both writes, if theirs differ only where both keys have Base64 of one length.
fn find_common_target(writes: [&StoreWrite; 2]) -> Option<String> {
    let [left, right] = writes.map(|write| {
        let key = str::from_utf8(write.key.as_ref()?).ok()?;
        let is_aligned = key.matches(':').count() == write.target.matches(':').count();
        is_aligned.then(|| Vec::from_iter(write.target.split(':').zip(key.split(':'))))
    });
    let (left, right) = (left?, right?);
    let may_be_random = |text: &str| {
        text.len() >= MIN_RANDOM_LENGTH
            && text.contains(char::is_lowercase)
            && text.contains(char::is_uppercase)
    };
    let segments = left.iter().zip(&right).map(|(&(left, left_key), &(right, right_key))| {
        let is_random = left_key.len() == right_key.len()
            && may_be_random(left_key)
            && may_be_random(right_key);
        let templates = [left, right].into_iter().filter(|it| it.ends_with("{}"));
        match left == right {
            true => Some(left),
            false => is_random.then(|| templates.min_by_key(|it| it.len()).unwrap_or("{}")),
        }
    });
    let is_comparable = left.len() == right.len()
        && (&writes[0].source, &writes[0].operation) == (&writes[1].source, &writes[1].operation);
    Some(segments.collect::<Option<Vec<_>>>().filter(|_| is_comparable)?.join(":"))
}

/// Gives one target to each two of the sides' `writes` that have a common one, and no counterpart otherwise. Their keys
/// are still compared.
pub(super) fn unify_random_targets(writes: &mut [Vec<Cow<StoreWrite>>; 2]) {
    let mut counts = HashMap::<&str, [usize; 2]>::default();
    for (side, writes) in writes.iter().enumerate() {
        writes.iter().for_each(|write| counts.entry(&write.target).or_default()[side] += 1);
    }
    let [left_indexes, mut right_indexes] = [0, 1].map(|side| {
        let is_surplus = |&index: &usize| {
            let counts = counts[&*writes[side][index].target];
            counts[side] > counts[1 - side]
        };
        Vec::from_iter((0..writes[side].len()).filter(is_surplus).take(MAX_SURPLUS_COUNT))
    });
    for left in left_indexes {
        let found = right_indexes.iter().enumerate().find_map(|(position, &right)| {
            Some((position, find_common_target([&writes[0][left], &writes[1][right]])?))
        });
        if let Some((position, target)) = found {
            writes[1][right_indexes.remove(position)].to_mut().target.clone_from(&target);
            writes[0][left].to_mut().target = target;
        }
    }
}
