//! The channel of writes to stores other than the database. A field is `SOURCE OPERATION TARGET`,
//! then `target`, `key` or a part's name.
//!
//! The order is compared only among the writes to one entry.

use std::borrow::Cow;
use std::collections::BTreeMap;

use foldhash::HashMap;
use shadowtee_verdict::{Channel, DifferenceKind};

use super::content::{decode_content, decode_opaque};
use super::message::is_tracing_header;
use super::random_targets::unify_random_targets;
use crate::input::Effect;
use crate::pair::Pair;
use crate::value::{Member, Value, is_digits};
use crate::walk::{Operand, Walker};
use crate::write::{StoreWrite, WriteValue};

/// Each Redis server reads the clock with an error of up to a millisecond.
const MAX_STREAM_SKEW_MS: u64 = 2;

/// Whether `ids` are those that two servers can give one entry of a stream at one time. A sequence number counts the
/// entries of its millisecond, so an earlier entry's other time changes it too.
pub(crate) fn are_stream_ids_near(field: &str, ids: [&str; 2]) -> bool {
    let parse_time = |id: &str| {
        let (time, sequence) = id.split_once('-')?;
        time.parse::<u64>().ok().filter(|_| time.len() == 13 && is_digits(sequence))
    };
    let [Some(left), Some(right)] = ids.map(parse_time) else { return false };
    left.abs_diff(right) <= MAX_STREAM_SKEW_MS && field.ends_with(" added[].id")
}

fn build_members<'a>(members: impl Iterator<Item = &'a (String, WriteValue)>) -> Value<'a> {
    let mut members: Vec<Member> =
        members.map(|(name, value)| (name.into(), build_value(value))).collect();
    members.sort_by(|left, right| left.0.cmp(&right.0));
    Value::Object(members)
}

fn build_value(value: &WriteValue) -> Value<'_> {
    match value {
        WriteValue::Null => Value::Null,
        WriteValue::Number(text) => Value::Number(text.into()),
        WriteValue::Content { content_type, bytes } => {
            decode_content(content_type.as_deref(), bytes)
        }
        WriteValue::Verbatim(bytes) => decode_opaque(bytes),
        WriteValue::List(elements) => Value::Array(elements.iter().map(build_value).collect()),
        WriteValue::Map(members) => build_members(members.iter()),
        WriteValue::Headers(members) => build_members(
            members.iter().filter(|(name, _)| !is_tracing_header(&name.to_ascii_lowercase())),
        ),
    }
}

/// Returns the key and the parts of `write`.
pub(crate) fn build_write_members(write: &StoreWrite) -> Vec<Member<'_>> {
    let key = write.key.as_ref().map(|key| ("key".into(), decode_opaque(key)));
    let parts = write.parts.iter().map(|(name, value)| (Cow::from(&**name), build_value(value)));
    key.into_iter().chain(parts).collect()
}

fn build_tree(write: &StoreWrite) -> Value<'_> {
    let mut members = build_write_members(write);
    members.push(("target".into(), Value::String(write.target.as_str().into())));
    Value::Object(members)
}

impl Pair<'_> {
    /// Compares the store writes among the effects of two executions.
    pub(crate) fn compare_writes(&mut self, reference: &[Effect], actual: &[Effect]) {
        let writes = [reference, actual]
            .map(|effects| effects.iter().filter_map(Effect::as_write))
            .map(|writes| Vec::from_iter(writes.filter(|write| !write.parts.is_empty())));
        if writes[0] == writes[1] && self.moved_keys.is_empty() {
            return;
        }
        let mut writes = writes.map(|side| Vec::from_iter(side.into_iter().map(Cow::Borrowed)));
        unify_random_targets(&mut writes);
        let trees = writes
            .each_ref()
            .map(|side| Vec::from_iter(side.iter().map(|write| build_tree(write))));
        let mut indexes_by_label = BTreeMap::<String, [Vec<usize>; 2]>::new();
        for (side, writes) in writes.iter().enumerate() {
            for (index, write) in writes.iter().enumerate() {
                indexes_by_label.entry(write.format_label()).or_default()[side].push(index);
            }
        }
        let scope = self.scope;
        self.walk(Channel::Writes, |walker| {
            let mut pairs = Vec::new();
            for (label, indexes) in &indexes_by_label {
                let [left, right] = [0, 1].map(|side| {
                    Vec::from_iter(indexes[side].iter().map(|&index| &trees[side][index]))
                });
                walker.descend(&[label], |walker| {
                    for (left, right) in walk_writes(walker, &left, &right) {
                        pairs.push((indexes[0][left], indexes[1][right], label));
                    }
                });
            }
            pairs.sort_unstable();
            // By entry, the actual index of the latest write so far, and its reference index.
            let mut latest_indexes = HashMap::default();
            for (left, right, label) in pairs {
                let (write, other) = (&*writes[0][left], &*writes[1][right]);
                // Different keys may have any partitions, and so may messages without one.
                if write.key.is_some()
                    && write.key == other.key
                    && write.order_group != other.order_group
                {
                    let [expected, actual] = [write, other].map(|it| {
                        Some(Operand::Owned(Value::Number(it.order_group.to_string().into())))
                    });
                    walker.descend(&[label, " partition"], |walker| {
                        walker.add(DifferenceKind::Changed, expected, actual);
                    });
                }
                let entry =
                    [write, other].map(|it| (&it.source, &it.target, &it.key, it.order_group));
                let latest = latest_indexes.entry(entry).or_insert((right, left));
                if right >= latest.0 {
                    *latest = (right, left);
                } else if !scope.is_unordered(label) {
                    let [first, other_first] =
                        [&trees[0][latest.1], &trees[1][right]].map(Operand::Borrowed);
                    walker.descend(&[label], |walker| {
                        walker.add(DifferenceKind::Reordered, Some(first), Some(other_first));
                    });
                }
            }
        });
    }
}

/// Compares the writes that have one label. Returns the indexes of those that correspond.
fn walk_writes<'v>(
    walker: &mut Walker<'_, 'v>,
    reference: &[&'v Value<'v>],
    actual: &[&'v Value<'v>],
) -> Vec<(usize, usize)> {
    let pairing = walker.pair_trees(reference.iter().copied(), actual.iter().copied());
    if let Some(&index) = pairing.missing.first() {
        walker.add(DifferenceKind::Missing, Some(Operand::Borrowed(reference[index])), None);
    }
    if let Some(&index) = pairing.extra.first() {
        walker.add(DifferenceKind::Extra, None, Some(Operand::Borrowed(actual[index])));
    }
    for &(left, right) in &pairing.pairs {
        walker.descend(&[" "], |walker| walker.compare(reference[left], actual[right]));
    }
    pairing.pairs
}
