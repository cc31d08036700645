//! The two-way structural comparison.

use std::borrow::Cow;
use std::collections::HashMap;
use std::mem::discriminant;
use std::ops::Deref;
use std::rc::Rc;

use foldhash::HashSet;
use shadowtee_config::RuleAction;
use shadowtee_verdict::{Channel, DifferenceKind};

use crate::body::{format_selector, split_element};
use crate::deviation::{ChangedTerm, Deviation, ValueSummary};
use crate::identifier::{MovedKeys, is_identifier_key};
use crate::map_entries::{align_sorted_members, pair_map_entries};
use crate::pairing::{Pairing, pair_elements, pair_in_order};
use crate::scope::Scope;
use crate::value::{Member, ORDERED_KEY, Value, are_numbers_equal};

/// The field name of a key that is data.
pub(crate) const KEY_FIELD: &str = "{key}";
/// Further keys are translated at each occurrence.
const MAX_TRANSLATION_COUNT: usize = 1024;
/// A longer unordered array is paired without translating its elements.
const MAX_TRANSLATED_ELEMENT_COUNT: usize = 64;
/// The elements of an unordered array whose order is followed across rounds. More need more rounds.
const ORDER_SAMPLE_LENGTH: usize = 5;
/// The order of an HTML element's children is known by this many elements around them.
const MAX_SELECTOR_COUNT: usize = 4;

/// A node of a tree, or a description that stands in for one. Unlike `Cow`, it is covariant.
#[derive(Clone, Debug)]
pub(crate) enum Operand<'v> {
    Borrowed(&'v Value<'v>),
    Owned(Value<'v>),
}

impl<'v> Deref for Operand<'v> {
    type Target = Value<'v>;

    fn deref(&self) -> &Value<'v> {
        match self {
            Self::Borrowed(value) => value,
            Self::Owned(value) => value,
        }
    }
}

/// A node at which one side differs from its reference.
#[derive(Clone, Debug)]
pub(crate) struct Delta<'v> {
    /// The path as reports show it.
    pub(crate) field: String,
    pub(crate) kind: DifferenceKind,
    pub(crate) reference: Option<Operand<'v>>,
    pub(crate) actual: Option<Operand<'v>>,
}

impl Delta<'_> {
    /// The reference and actual text of a changed number or string.
    pub(crate) fn as_texts(&self) -> Option<(&str, &str)> {
        let texts = (self.reference.as_ref()?.as_text()?, self.actual.as_ref()?.as_text()?);
        (self.kind == DifferenceKind::Changed).then_some(texts)
    }

    pub(crate) fn to_deviation(&self, channel: Channel, terms: Vec<ChangedTerm>) -> Deviation {
        Deviation {
            channel,
            field: self.field.clone(),
            kind: self.kind,
            reference: self.reference.as_deref().map(ValueSummary::new),
            actual: self.actual.as_deref().map(ValueSummary::new),
            terms,
        }
    }
}

/// Returns the spellings that a key of the actual side may have in the reference.
pub(crate) type KeyTranslator<'a> = &'a dyn Fn(&str) -> Vec<String>;

pub(crate) const MOVED_KEY_LABEL: &str = "refers to another row";

/// Describes an actual `value` that has the reference's key, and so does not name the same row.
pub(crate) fn describe_moved_key(value: Value<'_>) -> Operand<'_> {
    Operand::Owned(Value::Object(vec![(MOVED_KEY_LABEL.into(), value)]))
}

pub(crate) struct Walker<'a, 'v> {
    scope: &'a Scope<'a>,
    translate_key: KeyTranslator<'a>,
    /// The channel, if the reference is production's masked record.
    pub(crate) masked_channel: Option<Channel>,
    /// Whether objects that have changed places and also have a changed member count as reordered.
    pub(crate) finds_moved_objects: bool,
    /// Whether to fill `inversions`.
    pub(crate) finds_inversions: bool,
    /// Each array whose order is measured noise, with the result of [`hash_inversions`].
    pub(crate) inversions: Vec<(Delta<'v>, Vec<u64>)>,
    /// If set, equal values are visited too.
    pub(crate) moved_keys: Option<&'a MovedKeys>,
    /// A page repeats a few masked tag names, and masking one takes a microsecond.
    translations: HashMap<&'v str, Rc<[String]>>,
    /// The enclosing HTML elements of the actual side.
    start_tags: Vec<&'v Member<'v>>,
    field: String,
    deltas: Vec<Delta<'v>>,
}

impl<'a, 'v> Walker<'a, 'v> {
    pub(crate) fn new(scope: &'a Scope<'a>, translate_key: KeyTranslator<'a>) -> Self {
        let (translations, field, deltas) = Default::default();
        Self {
            scope,
            translate_key,
            masked_channel: None,
            finds_moved_objects: false,
            finds_inversions: false,
            inversions: Vec::new(),
            moved_keys: None,
            translations,
            start_tags: Vec::new(),
            field,
            deltas,
        }
    }

    pub(crate) fn finish(self) -> Vec<Delta<'v>> {
        self.deltas
    }

    /// Calls `visit` one level down, with `suffixes` appended to the field.
    pub(crate) fn descend(&mut self, suffixes: &[&str], visit: impl FnOnce(&mut Self)) {
        let field_length = self.field.len();
        self.field.extend(suffixes.iter().copied());
        visit(self);
        self.field.truncate(field_length);
    }

    /// Records a delta at the current field.
    pub(crate) fn add(
        &mut self,
        kind: DifferenceKind,
        reference: Option<Operand<'v>>,
        actual: Option<Operand<'v>>,
    ) {
        self.deltas.push(Delta { field: self.field.clone(), kind, reference, actual });
    }

    pub(crate) fn compare(&mut self, reference: &'v Value<'v>, actual: &'v Value<'v>) {
        let kind = match (reference, actual) {
            (Value::Object(left), Value::Object(right)) => {
                return match split_element(left).zip(split_element(right)) {
                    Some(((_, left_children), (tag, right_children)))
                        if self.field.ends_with("[]") =>
                    {
                        self.compare_objects(&left[..1], &right[..1]);
                        self.compare_children(tag, left_children, right_children);
                    }
                    _ => self.compare_objects(left, right),
                };
            }
            (Value::Array(left), Value::Array(right)) => {
                return self.compare_arrays(left, right, "");
            }
            _ if self.has_moved_key(reference, actual) => {
                let actual = Some(describe_moved_key(actual.clone()));
                return self.add(
                    DifferenceKind::Changed,
                    Some(Operand::Borrowed(reference)),
                    actual,
                );
            }
            (Value::Number(left), Value::Number(right)) if are_numbers_equal(left, right) => return,
            _ if reference == actual => return,
            _ if discriminant(reference) == discriminant(actual) => DifferenceKind::Changed,
            _ => DifferenceKind::TypeChanged,
        };
        self.add(kind, Some(Operand::Borrowed(reference)), Some(Operand::Borrowed(actual)));
    }

    /// Whether `actual` has a key of `reference` in place of that key's counterpart.
    fn has_moved_key(&self, reference: &Value, actual: &Value) -> bool {
        let texts = reference.as_text().zip(actual.as_text());
        (self.moved_keys.zip(texts))
            .is_some_and(|(keys, (reference, actual))| keys.has_wrong_reference(reference, actual))
    }

    /// Returns the reference's `value` with the keys that its rows have on the actual side.
    fn translate_value<'t>(&self, value: &'t Value<'t>) -> Operand<'t> {
        self.moved_keys
            .map_or(Operand::Borrowed(value), |keys| Operand::Owned(keys.translate_value(value)))
    }

    /// Pairs the trees of two unordered collections of messages.
    pub(crate) fn pair_trees<'t>(
        &self,
        reference: impl Iterator<Item = &'t Value<'t>>,
        actual: impl Iterator<Item = &'t Value<'t>>,
    ) -> Pairing {
        pair_elements(
            &Vec::from_iter(reference.map(|tree| self.translate_value(tree))),
            &Vec::from_iter(actual.map(Operand::Borrowed)),
            |tree| tree.list_features(),
            |left, right| left.estimate_distance(right),
        )
    }

    fn needs_comparison(&self, reference: &Value, actual: &Value) -> bool {
        self.moved_keys.is_some() || reference != actual
    }

    /// Compares the children of an HTML element as further elements of the page's own array.
    fn compare_children(
        &mut self,
        tag: &'v Member<'v>,
        reference: &'v [Value<'v>],
        actual: &'v [Value<'v>],
    ) {
        self.start_tags.push(tag);
        let tags = &self.start_tags[self.start_tags.len().saturating_sub(MAX_SELECTOR_COUNT)..];
        let selectors = Vec::from_iter(tags.iter().map(|tag| format_selector(tag)));
        self.field.truncate(self.field.len() - "[]".len());
        self.compare_arrays(reference, actual, &format!("[].({})", selectors.join(">")));
        self.field.push_str("[]");
        self.start_tags.pop();
    }

    /// Whether the order of the elements of `field` is not compared.
    fn is_unordered(&self, field: &str) -> bool {
        let masked_order = self
            .masked_channel
            .filter(|_| self.scope.profile().has_masked_order(self.scope.route, field));
        masked_order.inspect(|&channel| self.scope.add_unconfirmed_field(channel, field));
        masked_order.is_some() || self.scope.is_unordered(field)
    }

    /// `order_suffix` follows the current field in the field that has the array's order.
    fn compare_arrays(
        &mut self,
        reference: &'v [Value<'v>],
        actual: &'v [Value<'v>],
        order_suffix: &str,
    ) {
        let (field_length, order_field) = (self.field.len(), [&self.field, order_suffix].concat());
        let is_unordered = self.is_unordered(&order_field);
        let Scope { settings, route, .. } = self.scope;
        let finds_inversions = is_unordered
            && self.finds_inversions
            && settings.rules.find(RuleAction::Unordered, route, &order_field).is_none();
        let describe_move = |index: usize| {
            let [reference, actual] =
                [reference, actual].map(|elements| elements.get(index).map(Operand::Borrowed));
            Delta {
                field: format!("{order_field}[]"),
                kind: DifferenceKind::Reordered,
                reference,
                actual,
            }
        };
        self.field.push_str("[]");
        if is_unordered || reference.len() != actual.len() {
            let pairing = if is_unordered {
                // A literal has another spelling in a masked reference.
                let is_translation = |left: &Value, right: &Value| {
                    left.as_text().zip(right.as_text()).is_some_and(|(left, right)| {
                        left.len() == right.len()
                            && (self.translate_key)(right).iter().any(|text| text == left)
                    })
                };
                let is_short = reference.len() <= MAX_TRANSLATED_ELEMENT_COUNT;
                let [mut reference, actual] =
                    [reference, actual].map(|elements| self.remove_uncompared_members(elements));
                if let Some(keys) = self.moved_keys {
                    reference = reference.iter().map(|it| keys.translate_value(it)).collect();
                }
                pair_elements(&reference, &actual, Value::list_features, |left, right| {
                    match is_short && is_translation(left, right) {
                        true => 0,
                        false => left.estimate_distance(right),
                    }
                })
            } else {
                pair_in_order(reference, actual, Value::estimate_distance)
            };
            // One delta at the array's own position stands for the whole change in length.
            if let Some(&index) = pairing.missing.first() {
                self.add(DifferenceKind::Missing, Some(Operand::Borrowed(&reference[index])), None);
            }
            if let Some(&index) = pairing.extra.first() {
                self.add(DifferenceKind::Extra, None, Some(Operand::Borrowed(&actual[index])));
            }
            let inversions = finds_inversions.then(|| hash_inversions(reference, &pairing.pairs));
            if let Some(inversions) = inversions.filter(|hashes| !hashes.is_empty()) {
                let moved_pair = pairing.pairs.iter().find(|pair| pair.0 != pair.1);
                self.inversions.push((describe_move(moved_pair.map_or(0, |it| it.0)), inversions));
            }
            for (left, right) in pairing.pairs {
                self.compare(&reference[left], &actual[right]);
            }
        } else {
            let changed: Vec<_> = (0..reference.len())
                .filter(|&index| self.needs_comparison(&reference[index], &actual[index]))
                .collect();
            // Keys in another order may be the counterparts of the reference's.
            let are_counterparts = |&index: &usize| {
                (self.moved_keys)
                    .is_some_and(|keys| keys.translate_value(&reference[index]) == actual[index])
            };
            let moved_index = find_first_moved(reference, actual, &changed);
            let moved_index = moved_index.filter(|index| !are_counterparts(index));
            let pairs = (moved_index.is_none() && self.finds_moved_objects && changed.len() > 1)
                .then(|| pair_moved_objects(reference, actual))
                .flatten();
            if let Some(index) = moved_index.or(pairs.as_ref().map(|_| changed[0])) {
                self.deltas.push(describe_move(index));
                for (left, right) in pairs.unwrap_or_default() {
                    self.compare(&reference[left], &actual[right]);
                }
            } else {
                for index in changed {
                    self.compare(&reference[index], &actual[index]);
                }
            }
        }
        self.field.truncate(field_length);
    }

    /// Returns the current array's `elements` without the members whose values a rule exempts.
    fn remove_uncompared_members(&self, elements: &'v [Value<'v>]) -> Cow<'v, [Value<'v>]> {
        let Scope { settings, route, .. } = self.scope;
        let is_exempt = |(key, _): &Member| {
            let field = format!("{}.{key}", self.field);
            let mut actions = [RuleAction::Ignore, RuleAction::Generated].into_iter();
            actions.any(|action| settings.rules.find(action, route, &field).is_some())
        };
        let mut elements = Cow::Borrowed(elements);
        if matches!(elements.first(), Some(Value::Object(members)) if members.iter().any(is_exempt))
        {
            for element in elements.to_mut() {
                if let Value::Object(members) = element {
                    members.retain(|member| !is_exempt(member));
                }
            }
        }
        elements
    }

    fn descend_to_member(&mut self, key: &str, visit: impl FnOnce(&mut Self)) {
        let is_root = self.field.is_empty() || self.field.ends_with(' ');
        let name = if is_identifier_key(key) { "{}" } else { key };
        self.descend(&[if is_root { "" } else { "." }, name], visit);
    }

    fn compare_member(&mut self, reference: &'v Member<'v>, actual: &'v Member<'v>) {
        if self.needs_comparison(&reference.1, &actual.1) {
            let visit = |walker: &mut Self| walker.compare(&reference.1, &actual.1);
            // The reference's key may be masked.
            self.descend_to_member(&actual.0, visit);
        }
    }

    fn get_translations(&mut self, key: &'v str) -> Rc<[String]> {
        self.translations.get(key).cloned().unwrap_or_else(|| {
            let spellings: Rc<[String]> = (self.translate_key)(key).into();
            if self.translations.len() < MAX_TRANSLATION_COUNT {
                self.translations.insert(key, spellings.clone());
            }
            spellings
        })
    }

    /// Compares the map entries that have equal keys, and their order. Returns their indexes in
    /// `reference` and in `actual`.
    fn compare_map_entries(
        &mut self,
        reference: &'v [Member<'v>],
        actual: &'v [Member<'v>],
    ) -> (HashSet<usize>, HashSet<usize>) {
        let maps = pair_map_entries(reference, actual, |key| self.get_translations(key));
        for pairs in &maps {
            let Some(&(first_index, _)) = pairs.first() else { continue };
            for &(actual_index, index) in pairs {
                self.compare_member(&reference[index], &actual[actual_index]);
            }
            self.descend_to_member(&actual[first_index].0, |walker| {
                walker.compare_member_order(reference, actual, pairs.clone());
            });
        }
        maps.into_iter().flatten().map(|(actual_index, index)| (index, actual_index)).unzip()
    }

    fn compare_objects(&mut self, reference: &'v [Member<'v>], actual: &'v [Member<'v>]) {
        let (reference_entries, actual_entries) = self.compare_map_entries(reference, actual);
        let first_entry_index = reference_entries.iter().chain(&actual_entries).min();
        let pairs = reference.iter().zip(actual).take(*first_entry_index.unwrap_or(&usize::MAX));
        let moved_keys = self.moved_keys;
        let get_key = |member: &'v Member<'v>| {
            moved_keys.map_or(Cow::Borrowed(&*member.0), |it| it.translate_text(&member.0).into())
        };
        let common_length =
            pairs.clone().take_while(|(left, right)| get_key(left) == right.0).count();
        for (left, right) in pairs.take(common_length) {
            self.compare_member(left, right);
        }
        if common_length == reference.len().max(actual.len()) {
            return;
        }

        if let ([left], [right]) = (&reference[common_length..], &actual[common_length..])
            && self.get_translations(&right.0).iter().any(|key| *key == left.0)
        {
            return self.compare_member(left, right);
        }

        // Members with the same key are paired in order.
        let mut unpaired = HashMap::<Cow<str>, Vec<usize>>::new();
        for (index, member) in reference.iter().enumerate().skip(common_length).rev() {
            if !reference_entries.contains(&index) {
                unpaired.entry(get_key(member)).or_default().push(index);
            }
        }
        let mut extra: Vec<_> = actual.iter().enumerate().skip(common_length).collect();
        extra.retain(|(index, _)| !actual_entries.contains(index));
        let mut pairs = Vec::new();
        for is_translated in [false, true] {
            extra.retain(|&(actual_index, member)| {
                let mut take_index = |key: &str| unpaired.get_mut(key)?.pop();
                let index = if is_translated {
                    self.get_translations(&member.0).iter().find_map(|key| take_index(key))
                } else {
                    take_index(&member.0)
                };
                pairs.extend(index.map(|index| (actual_index, index)));
                index.inspect(|&index| self.compare_member(&reference[index], member)).is_none()
            });
        }
        let mut missing: Vec<_> = unpaired.into_values().flatten().collect();
        missing.sort_unstable();
        if reference.first().is_some_and(|it| it.0 == ORDERED_KEY)
            && missing.is_empty()
            && extra.is_empty()
        {
            self.compare_member_order(reference, actual, pairs);
        }
        let extra = Vec::from_iter(extra.into_iter().map(|(_, member)| member));
        self.compare_remaining_members(reference, &missing, &extra);
    }

    /// `pairs` has the actual and the reference index of corresponding members of an XML element or a map.
    fn compare_member_order(
        &mut self,
        reference: &'v [Member<'v>],
        actual: &'v [Member<'v>],
        mut pairs: Vec<(usize, usize)>,
    ) {
        pairs.retain(|&(index, _)| !actual[index].0.starts_with('@'));
        pairs.sort_unstable();
        if let Some(pair) = pairs.windows(2).find(|pair| pair[0].1 > pair[1].1)
            && !self.is_unordered(&self.field)
        {
            let [left, right] = [&reference[pair[1].1], &actual[pair[0].0]]
                .map(|member| Some(Operand::Owned(Value::Object(vec![member.clone()]))));
            self.descend(&["[]"], |walker| walker.add(DifferenceKind::Reordered, left, right));
        }
    }

    /// Pairs the members whose keys are identifiers, which may be generated, and reports the rest.
    fn compare_remaining_members(
        &mut self,
        reference: &'v [Member<'v>],
        missing: &[usize],
        extra: &[&'v Member<'v>],
    ) {
        let (mut identified, mut extra): (Vec<_>, Vec<_>) =
            extra.iter().copied().partition(|member| is_identifier_key(&member.0));
        if self.masked_channel.is_none() {
            let members = missing.iter().map(|&index| &reference[index]);
            let members = Vec::from_iter(members.filter(|member| is_identifier_key(&member.0)));
            align_sorted_members(&members, &mut identified);
        }
        let mut identified = identified.into_iter();
        for &index in missing {
            let member = &reference[index];
            if is_identifier_key(&member.0)
                && let Some(counterpart) = identified.next()
            {
                let [left, right] =
                    [member, counterpart].map(|member| Value::String(Cow::Borrowed(&*member.0)));
                let right = match self.has_moved_key(&left, &right) {
                    true => describe_moved_key(right),
                    false => Operand::Owned(right),
                };
                let visit = |walker: &mut Self| {
                    walker.add(DifferenceKind::Changed, Some(Operand::Owned(left)), Some(right));
                };
                self.descend_to_member(KEY_FIELD, visit);
                self.compare_member(member, counterpart);
            } else {
                self.descend_to_member(&member.0, |walker| {
                    walker.add(DifferenceKind::Missing, Some(Operand::Borrowed(&member.1)), None);
                });
            }
        }
        extra.extend(identified);
        for (key, value) in extra {
            self.descend_to_member(key, |walker| {
                walker.add(DifferenceKind::Extra, None, Some(Operand::Borrowed(value)));
            });
        }
    }
}

/// Hashes each two elements of `reference` whose counterparts have the other order. `pairs` has the
/// indexes of counterparts. Equal arrays in any order have the same sample of elements.
fn hash_inversions(reference: &[Value], pairs: &[(usize, usize)]) -> Vec<u64> {
    let mut sample = Vec::from_iter(pairs.iter().map(|&it| (reference[it.0].compute_hash(), it)));
    sample.sort_unstable();
    sample.dedup_by_key(|(hash, _)| *hash);
    sample.truncate(ORDER_SAMPLE_LENGTH);
    let combinations = sample.iter().flat_map(|first| sample.iter().map(move |it| (first, it)));
    let inversions =
        combinations.filter(|((_, first), (_, second))| first.0 < second.0 && first.1 > second.1);
    inversions.map(|(first, second)| first.0.rotate_left(1) ^ second.0).collect()
}

/// Returns the pairs of corresponding objects of two arrays of one length, if those are nearer to each
/// other than the objects at equal indexes are.
fn pair_moved_objects(reference: &[Value], actual: &[Value]) -> Option<Vec<(usize, usize)>> {
    matches!(reference.first()?, Value::Object(members) if members.len() > 1).then_some(())?;
    let get_distance =
        |(left, right): (usize, usize)| reference[left].estimate_distance(&actual[right]);
    let pairs =
        pair_elements(reference, actual, Value::list_features, Value::estimate_distance).pairs;
    let moved_count = pairs.iter().filter(|(left, right)| left != right).count();
    let distance_in_order: usize =
        (0..reference.len()).map(|index| get_distance((index, index))).sum();
    let distance: usize = pairs.iter().copied().map(get_distance).sum();
    (moved_count > 0 && distance + moved_count <= distance_in_order).then_some(pairs)
}

/// If the elements at the `changed` indexes only changed places, returns the first that moved.
fn find_first_moved(reference: &[Value], actual: &[Value], changed: &[usize]) -> Option<usize> {
    changed.get(1)?;
    let [left, right] = [reference, actual].map(|elements| {
        changed.iter().map(|&index| elements[index].compute_hash()).collect::<Vec<_>>()
    });
    let moved_index = left.iter().zip(&right).position(|(left, right)| left != right)?;
    let [left, right] = [left, right].map(|mut hashes| {
        hashes.sort_unstable();
        hashes
    });
    (left == right).then(|| changed[moved_index])
}
