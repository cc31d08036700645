//! Pairs the entries of maps whose keys are random, and of Protocol Buffers maps without a schema.
//!
//! On the wire, the latter is a repeated message whose field 1 is the key. Nothing tells it from a list, so
//! its order is a field of its own, which is noise only where the control's order varies.

use std::rc::Rc;

use foldhash::HashMap;
use shadowtee_grpc::is_unknown_key;

use crate::pairing::pair_elements;
use crate::value::{Member, Value, is_digits};

/// Each takes a pass over its message, so further repeated fields are paired in order.
const MAX_MAP_COUNT: usize = 64;

/// Returns the index of each entry of the field `name` by its key, if all have different keys.
fn index_entries<'v>(members: &'v [Member], name: &str) -> Option<HashMap<&'v str, usize>> {
    let mut indexes = HashMap::default();
    for (index, (_, entry)) in members.iter().enumerate().filter(|(_, member)| member.0 == name) {
        let Value::Object(fields) = entry else { return None };
        // An encoder may omit the default key.
        let key =
            fields.iter().find(|field| field.0 == "f1").map_or(Some(""), |it| it.1.as_text())?;
        indexes.insert(key, index).is_none().then_some(())?;
    }
    Some(indexes)
}

/// Returns, for each map in a message, the sorted actual and reference indexes of the entries with
/// equal keys. `translate_key` returns the other spellings that an actual key may have in `reference`.
pub(crate) fn pair_map_entries<'v>(
    reference: &'v [Member],
    actual: &'v [Member],
    mut translate_key: impl FnMut(&'v str) -> Rc<[String]>,
) -> Vec<Vec<(usize, usize)>> {
    let mut names = Vec::from_iter(actual.iter().map(|it| &*it.0).filter(|it| is_unknown_key(it)));
    names.sort_unstable();
    let repeated_names = names.chunk_by(PartialEq::eq).filter_map(|equal_names| equal_names.get(1));
    let pair_entries = |name: &&str| {
        let (mut unpaired, entries) =
            (index_entries(reference, name)?, index_entries(actual, name)?);
        let mut extra = Vec::from_iter(entries);
        extra.sort_unstable();
        let mut pairs = Vec::new();
        for is_translated in [false, true] {
            extra.retain(|&(key, actual_index)| {
                let index = match is_translated {
                    true => translate_key(key).iter().find_map(|key| unpaired.remove(&**key)),
                    false => unpaired.remove(key),
                };
                index.inspect(|&index| pairs.push((actual_index, index))).is_none()
            });
        }
        pairs.sort_unstable();
        // The elements of a list can have serials that overlap by chance.
        let has_other_serials = !unpaired.is_empty() && extra.iter().any(|it| is_digits(it.0));
        (!has_other_serials).then_some(pairs)
    };
    repeated_names.take(MAX_MAP_COUNT).filter_map(pair_entries).collect()
}

/// Gives each of `actual` the index of the member of `reference` with the nearest value, if both are sorted
/// by their keys. That is an arbitrary order for random keys, such as those of a Redis hash of messages.
pub(crate) fn align_sorted_members<'v>(
    reference: &[&'v Member<'v>],
    actual: &mut Vec<&'v Member<'v>>,
) {
    let is_sorted = |members: &[&Member]| {
        members.is_sorted_by_key(|member| &member.0) && !members.iter().any(|it| is_digits(&it.0))
    };
    if actual.len() > 1
        && reference.len() == actual.len()
        && is_sorted(reference)
        && is_sorted(actual)
    {
        let pairing = pair_elements(
            reference,
            actual,
            |member| member.1.list_features(),
            |left, right| left.1.estimate_distance(&right.1),
        );
        *actual = pairing.pairs.into_iter().map(|(_, index)| actual[index]).collect();
    }
}
