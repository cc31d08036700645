//! Describes a write as the parts of a `StoreWrite`, from a command or from two states of its key.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shadowtee_diff::WriteValue;
use shadowtee_redis::{Command, Stream, Value};

pub(super) type Parts = Vec<(Cow<'static, str>, WriteValue)>;

/// Returns `bytes` as text, without making different ones equal.
pub(super) fn escape_name(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| bytes.escape_ascii().to_string(), String::from)
}

pub(super) fn build_number(number: impl ToString) -> WriteValue {
    WriteValue::Number(number.to_string())
}

pub(super) fn build_text(text: &str) -> WriteValue {
    Bytes::copy_from_slice(text.as_bytes()).into()
}

fn build_list<'a>(elements: impl IntoIterator<Item = &'a Bytes>) -> WriteValue {
    WriteValue::List(elements.into_iter().map(|element| element.clone().into()).collect())
}

fn build_set<'a>(members: impl IntoIterator<Item = &'a Bytes>) -> WriteValue {
    WriteValue::List(members.into_iter().cloned().map(WriteValue::Verbatim).collect())
}

/// A field without a value was removed.
fn build_fields<'a>(fields: impl Iterator<Item = (&'a Bytes, Option<&'a Bytes>)>) -> WriteValue {
    let to_value = |value: Option<&Bytes>| value.map_or(WriteValue::Null, |it| it.clone().into());
    WriteValue::Map(fields.map(|(field, value)| (escape_name(field), to_value(value))).collect())
}

fn build_scores<'a>(scores: impl Iterator<Item = (&'a Bytes, f64)>) -> WriteValue {
    let build_member = |(member, score): (&Bytes, f64)| {
        let score =
            if score.is_finite() { build_number(score) } else { build_text(&score.to_string()) };
        WriteValue::Map(vec![
            ("member".into(), WriteValue::Verbatim(member.clone())),
            ("score".into(), score),
        ])
    };
    WriteValue::List(scores.map(build_member).collect())
}

fn build_stream_entry<'a>(
    id: &[u8],
    fields: impl Iterator<Item = (&'a Bytes, &'a Bytes)>,
) -> WriteValue {
    let fields = build_fields(fields.map(|(field, value)| (field, Some(value))));
    WriteValue::Map(vec![("id".into(), build_text(&escape_name(id))), ("fields".into(), fields)])
}

fn list_pairs(arguments: &[Bytes]) -> impl Iterator<Item = (&Bytes, &Bytes)> {
    arguments.as_chunks().0.iter().map(|[first, second]| (first, second))
}

fn parse_score(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// Returns one spelling of the score in `bound`, which starts with `(` if it is exclusive.
fn normalize_bound(bound: &Bytes) -> Bytes {
    let (prefix, score) = bound.strip_prefix(b"(").map_or(("", &bound[..]), |score| ("(", score));
    parse_score(score).map_or_else(|| bound.clone(), |score| format!("{prefix}{score}").into())
}

/// Returns the name of each key that `command` writes, with the arguments that concern it.
pub(super) fn split_command(command: &Command) -> Vec<(Bytes, Vec<Bytes>)> {
    let mut arguments = command.arguments.clone();
    let chunk_length = match command.name.as_str() {
        "del" | "unlink" => 1,
        "mset" | "msetnx" => 2,
        "bitop" | "xgroup" if arguments.len() > 1 => {
            arguments.swap(0, 1);
            usize::MAX
        }
        _ if arguments.is_empty() => return vec![Default::default()],
        _ => usize::MAX,
    };
    arguments.chunks(chunk_length).map(|chunk| (chunk[0].clone(), chunk[1..].into())).collect()
}

/// Describes what `command` does to one key, with the `arguments` that [`split_command`] gave that.
pub(super) fn describe_command(command: &Command, arguments: &[Bytes]) -> Parts {
    let mut parts = vec![("command".into(), build_text(&command.name))];
    let mut add_part = |name: &'static str, value| parts.push((name.into(), value));
    let (expiry_time, remaining_arguments) = match command.find_field_expiry() {
        // `arguments` lacks the key.
        Some((index, time)) => {
            (Some(time), [&arguments[..index - 1], &arguments[index..]].concat())
        }
        None => (command.get_expiry_time(), Vec::new()),
    };
    let other_arguments = match (command.name.as_str(), arguments) {
        ("set" | "setnx" | "mset" | "msetnx" | "publish" | "spublish", [value, options @ ..]) => {
            add_part("value", value.clone().into());
            if expiry_time.is_some() { &[] } else { options }
        }
        ("pexpireat", _) => &[],
        ("persist", _) => {
            add_part("ttl_ms", WriteValue::Null);
            &[]
        }
        ("hpexpireat" | "hsetex", _) if expiry_time.is_some() => &remaining_arguments,
        ("hset" | "hmset" | "hsetnx", fields) => {
            add_part("fields", build_fields(list_pairs(fields).map(|(name, it)| (name, Some(it)))));
            &[]
        }
        ("hdel", fields) => {
            add_part("fields", build_fields(fields.iter().map(|name| (name, None))));
            &[]
        }
        ("sadd" | "srem", members) => {
            add_part(if command.name == "sadd" { "added" } else { "removed" }, build_set(members));
            &[]
        }
        ("lpush" | "lpushx" | "rpush" | "rpushx", elements) => {
            add_part("added", build_list(elements));
            &[]
        }
        ("lrem", [_, members @ ..]) => {
            add_part("removed", build_set(members));
            &arguments[..1]
        }
        ("zrem", members) => {
            add_part("removed", build_set(members));
            &[]
        }
        ("zremrangebyscore", bounds) => {
            add_part("arguments", build_list(&Vec::from_iter(bounds.iter().map(normalize_bound))));
            &[]
        }
        ("zadd", _) => {
            let option_count = arguments.iter().take_while(|it| parse_score(it).is_none()).count();
            let (options, pairs) = arguments.split_at(option_count);
            let scores =
                list_pairs(pairs).filter_map(|(score, it)| Some((it, parse_score(score)?)));
            add_part("added", build_scores(scores));
            options
        }
        ("xadd", _) => {
            // The ID follows the options, and is the first with a hyphen unless `MINID` has one too.
            let is_id = |&index: &usize| {
                let mut options = arguments[index.saturating_sub(2)..index].iter();
                let is_minimum = options.any(|option| option.eq_ignore_ascii_case(b"minid"));
                arguments[index].contains(&b'-') && !is_minimum
            };
            let index = (0..arguments.len()).find(is_id).unwrap_or(arguments.len());
            if let [id, fields @ ..] = &arguments[index..] {
                add_part(
                    "added",
                    WriteValue::List(vec![build_stream_entry(id, list_pairs(fields))]),
                );
            }
            &arguments[..index]
        }
        _ => arguments,
    };
    if !other_arguments.is_empty() {
        add_part("arguments", build_list(other_arguments));
    }
    match (command.ttl_ms, expiry_time) {
        (Some(ttl_ms), _) => add_part("ttl_ms", build_number(ttl_ms)),
        (None, Some(time)) => add_part("expires_at_ms", build_number(time)),
        (None, None) => {}
    }
    parts
}

/// Returns `content` without the cardinality that a HyperLogLog caches in its header. `PFCOUNT` writes that.
fn clear_cached_count(content: &Bytes) -> Bytes {
    match content.split_first_chunk::<16>() {
        Some((header @ [b'H', b'Y', b'L', b'L', 0 | 1, 0, 0, 0, ..], registers)) => {
            [&header[..8], &[0; 8], registers].concat().into()
        }
        _ => content.clone(),
    }
}

fn get_type_name(value: &Value) -> &'static str {
    match value {
        Value::String(_) => "string",
        Value::Hash(_) => "hash",
        Value::List(_) => "list",
        Value::Set(_) => "set",
        Value::SortedSet(_) => "zset",
        Value::Stream(_) => "stream",
    }
}

/// Returns the members of `new` that `old` lacks or has with another value, and those of `old` and
/// `removed_names` that `new` lacks.
fn compare_maps<'a, T: PartialEq>(
    old: &'a BTreeMap<Bytes, T>,
    new: &'a BTreeMap<Bytes, T>,
    removed_names: &'a [Bytes],
) -> (impl Iterator<Item = (&'a Bytes, &'a T)>, impl Iterator<Item = &'a Bytes>) {
    let changed = new.iter().filter(|&(name, value)| old.get(name) != Some(value));
    let removed = old.keys().chain(removed_names).filter(|name| !new.contains_key(*name));
    (changed, BTreeSet::from_iter(removed).into_iter())
}

/// Returns the start in `old`, the start in `new` and the length of a run that both have. It finds the
/// run that pushes, pops and trims leave, so a write to a long list shows only its own elements.
fn find_common_run<T: PartialEq>(old: &[T], new: &[T]) -> (usize, usize, usize) {
    let find_first = |list: &[T], other: &[T]| other.iter().position(|it| Some(it) == list.first());
    let starts = [find_first(old, new).map(|it| (0, it)), find_first(new, old).map(|it| (it, 0))];
    let runs = starts.into_iter().flatten().map(|(left, right)| {
        (left, right, old[left..].iter().zip(&new[right..]).take_while(|(a, b)| a == b).count())
    });
    runs.max_by_key(|run| run.2).unwrap_or_default()
}

/// Returns the elements of `list` outside the run of `length` at `start`.
fn skip_run<T>(list: &[T], start: usize, length: usize) -> impl Iterator<Item = &T> {
    list[..start].iter().chain(&list[start + length..])
}

fn describe_streams(
    old: &Stream,
    new: &Stream,
    removed_ids: &[Bytes],
) -> [(&'static str, WriteValue); 3] {
    let (left, right, length) = find_common_run(&old.entries, &new.entries);
    let added = skip_run(&new.entries, right, length).map(|(id, fields)| {
        build_stream_entry(id.as_bytes(), fields.iter().map(|(field, value)| (field, value)))
    });
    let has_entry = |id: &Bytes| old.entries.iter().chain(&new.entries).any(|entry| entry.0 == *id);
    let absent_ids = BTreeSet::from_iter(removed_ids.iter().filter(|id| !has_entry(id)).cloned());
    let removed = skip_run(&old.entries, left, length).map(|(id, _)| build_text(id));
    let removed = removed.chain(absent_ids.into_iter().map(WriteValue::from));
    let (changed, destroyed) = compare_maps(&old.groups, &new.groups, &[]);
    let groups = (changed.map(|(name, id)| (escape_name(name), build_text(id))))
        .chain(destroyed.map(|name| (escape_name(name), WriteValue::Null)));
    [
        ("added", WriteValue::List(added.collect())),
        ("removed", WriteValue::List(removed.collect())),
        ("groups", WriteValue::Map(groups.collect())),
    ]
}

/// Describes how a key got from the value `old` to `new`. Equal values give no part, except for
/// those of `removed_names` that `new` lacks: production may have a field or member that `old` does not.
pub(super) fn describe_values(
    old: Option<&Value>,
    new: Option<&Value>,
    removed_names: &[Bytes],
) -> Parts {
    let Some(new) = new else {
        return Vec::from_iter(old.map(|_| ("type".into(), build_text("none"))));
    };
    let old = old.filter(|old| get_type_name(old) == get_type_name(new));
    let mut parts = Vec::from_iter(old.is_none().then(|| ("type", build_text(get_type_name(new)))));
    match (old, new) {
        _ if old == Some(new) && removed_names.is_empty() => {}
        (Some(Value::String(old)), Value::String(new))
            if clear_cached_count(old) == clear_cached_count(new) => {}
        (_, Value::String(content)) => parts.push(("value", clear_cached_count(content).into())),
        (_, Value::Hash(new)) => {
            let old = if let Some(Value::Hash(old)) = old { old } else { &Default::default() };
            let [old, new] = [old, new].map(|fields| BTreeMap::from_iter(fields.clone()));
            let (changed, removed) = compare_maps(&old, &new, removed_names);
            let fields =
                changed.map(|(name, it)| (name, Some(it))).chain(removed.map(|it| (it, None)));
            parts.push(("fields", build_fields(fields)));
        }
        (_, Value::List(new)) => {
            let old = if let Some(Value::List(old)) = old { &old[..] } else { &[] };
            let (left, right, length) = find_common_run(old, new);
            parts.push(("added", build_list(skip_run(new, right, length))));
            let absent = removed_names.iter().filter(|it| !old.contains(it) && !new.contains(it));
            // `LREM` finds an element by its bytes.
            let absent = BTreeSet::from_iter(absent).into_iter().cloned().map(WriteValue::Verbatim);
            let removed = skip_run(old, left, length).cloned().map(WriteValue::from).chain(absent);
            parts.push(("removed", WriteValue::List(removed.collect())));
            let counts = [("added_at_head", right), ("removed_at_head", left)].into_iter();
            parts.extend(
                counts.filter(|it| it.1 > 0).map(|(name, count)| (name, build_number(count))),
            );
        }
        (_, Value::Set(new)) => {
            let old = if let Some(Value::Set(old)) = old { old } else { &Default::default() };
            let removed = old.iter().chain(removed_names).filter(|name| !new.contains(*name));
            parts.extend([
                ("added", build_set(BTreeSet::from_iter(new.difference(old)))),
                ("removed", build_set(BTreeSet::from_iter(removed))),
            ]);
        }
        (_, Value::SortedSet(new)) => {
            let old = if let Some(Value::SortedSet(old)) = old { old } else { &BTreeMap::new() };
            let (changed, removed) = compare_maps(old, new, removed_names);
            parts.push(("added", build_scores(changed.map(|(member, &score)| (member, score)))));
            parts.push(("removed", build_set(removed)));
        }
        (_, Value::Stream(new)) => {
            let old = if let Some(Value::Stream(old)) = old { old } else { &Stream::default() };
            parts.extend(describe_streams(old, new, removed_names));
        }
    }
    let is_empty = |value: &WriteValue| match value {
        WriteValue::List(elements) => elements.is_empty(),
        WriteValue::Map(members) => members.is_empty(),
        _ => false,
    };
    parts
        .into_iter()
        .filter(|part| !is_empty(&part.1))
        .map(|(name, it)| (name.into(), it))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_letter_list(letters: &str) -> Value {
        Value::List(letters.bytes().map(|letter| vec![letter].into()).collect())
    }

    fn describe_lists(old: &str, new: &str) -> Parts {
        describe_values(Some(&build_letter_list(old)), Some(&build_letter_list(new)), &[])
    }

    #[test]
    fn a_push_and_a_trim_show_only_their_own_elements() {
        let build_letter = |letter| WriteValue::List(vec![build_text(letter)]);
        let expected = [
            ("added", build_letter("x")),
            ("removed", build_letter("d")),
            ("added_at_head", build_number(1)),
        ];
        assert_eq!(describe_lists("abcd", "xabc"), expected.map(|(name, it)| (name.into(), it)));
        assert_eq!(describe_lists("abcd", "abcd"), []);
    }

    #[test]
    fn different_results_of_one_list_have_different_parts() {
        let mut lists = vec![String::new()];
        for index in 0..40 {
            lists.extend(["a", "b", "c"].map(|letter| lists[index].clone() + letter));
        }
        for old in &lists[1..] {
            let descriptions =
                lists[1..].iter().map(|new| format!("{:?}", describe_lists(old, new)));
            assert_eq!(BTreeSet::from_iter(descriptions).len(), lists.len() - 1);
        }
    }
}
