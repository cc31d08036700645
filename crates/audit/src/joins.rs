//! Finds fields that hold the same data but have different actions.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use heck::ToSnakeCase;
use shadowtee_masking::{Action, has_sensitive_value, is_uuid};

/// Shorter values, such as small integers, coincide by chance.
const MIN_VALUE_LENGTH: usize = 8;
const MIN_SHARED_VALUE_COUNT: usize = 3;

/// Groups fields by the identifier that they are named after, and by their sampled values.
pub struct JoinIndex<Field> {
    /// By names such as `customer_id`.
    by_identifier: BTreeMap<String, BTreeSet<Field>>,
    by_value: HashMap<String, BTreeSet<Field>>,
}

/// A kept field and a tokenized field that hold the same data.
pub struct BrokenJoin<'a, Field> {
    pub kept: &'a Field,
    pub tokenized: &'a Field,
    pub evidence: Evidence<'a>,
}

/// What shows that two fields hold the same data.
pub enum Evidence<'a> {
    Identifier(&'a str),
    SharedValueCount(usize),
}

impl fmt::Display for Evidence<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Identifier(name) => write!(formatter, "both are named like a {name}"),
            Self::SharedValueCount(count) => write!(formatter, "they share {count} sampled values"),
        }
    }
}

impl<Field> Default for JoinIndex<Field> {
    fn default() -> Self {
        Self { by_identifier: BTreeMap::new(), by_value: HashMap::new() }
    }
}

/// Whether `value` starts like `2026-01-31T12:`, or is a Unix time of these decades. Unrelated
/// fields that are set together share one.
fn is_instant(value: &str) -> bool {
    matches!(value.as_bytes(), [_, _, _, _, b'-', _, _, b'-', _, _, b'T' | b' ', _, _, b':', ..])
        || matches!(
            value.parse::<u64>(),
            Ok(1_400_000_000..2_200_000_000 | 1_400_000_000_000..2_200_000_000_000)
        )
}

/// Whether `value` is a UUID that no two fields share by chance, unlike the nil UUID or a fixture's.
fn is_random_uuid(value: &str) -> bool {
    is_uuid(value) && !value.contains("0000-")
}

/// Returns the name by which the field at `keys` is joined, such as `order_id` for `orders.id`.
pub fn get_identifier_name(keys: &[String]) -> Option<String> {
    Some(match keys {
        [.., owner, key] if key == "id" => {
            format!("{}_id", owner.trim_end_matches('s').to_snake_case())
        }
        [.., key] => key.to_snake_case().trim_start_matches("x_").into(),
        [] => return None,
    })
}

impl<Field: Clone + Ord> JoinIndex<Field> {
    /// Records the name of `field`. `keys` ends with its own key, after its object's or table's.
    pub fn add_field(&mut self, field: &Field, keys: &[String]) {
        let Some(identifier) = get_identifier_name(keys) else { return };
        let is_root = ["request_id", "response_id", "path_id", "query_id", "item_id", "data_id"]
            .contains(&identifier.as_str());
        if identifier.ends_with("_id") && !is_root {
            self.by_identifier.entry(identifier).or_default().insert(field.clone());
        }
    }

    pub fn add_value(&mut self, field: &Field, value: &str) {
        // A detected value has the same token in a kept field.
        if value.len() >= MIN_VALUE_LENGTH && !is_instant(value) && !has_sensitive_value(value) {
            self.by_value.entry(value.into()).or_default().insert(field.clone());
        }
    }

    /// Iterates over the sets of fields that are named after one identifier.
    pub fn list_identifier_groups(&self) -> impl Iterator<Item = &BTreeSet<Field>> {
        self.by_identifier.values()
    }

    /// Lists the pairs of joined fields for which `get_action` returns `Keep` and `Tokenize`.
    pub fn list_broken_joins(
        &self,
        get_action: impl Fn(&Field) -> Action,
    ) -> Vec<BrokenJoin<'_, Field>> {
        // For each pair: the number of shared values, and whether one of them is a random UUID.
        let mut shared_counts = BTreeMap::<_, (usize, bool)>::new();
        for (value, fields) in &self.by_value {
            for pair in list_pairs(fields, &get_action) {
                let (count, has_uuid) = shared_counts.entry(pair).or_default();
                *count += 1;
                *has_uuid |= is_random_uuid(value);
            }
        }
        let by_value = (shared_counts.into_iter())
            .filter(|&(_, (count, has_uuid))| count >= MIN_SHARED_VALUE_COUNT || has_uuid)
            .map(|(pair, (count, _))| (pair, Evidence::SharedValueCount(count)));
        let by_identifier = self.by_identifier.iter().flat_map(|(name, fields)| {
            let pairs = list_spanning_pairs(fields, &get_action);
            pairs.into_iter().map(|pair| (pair, Evidence::Identifier(name)))
        });
        (by_identifier.chain(by_value))
            .map(|((kept, tokenized), evidence)| BrokenJoin { kept, tokenized, evidence })
            .collect()
    }
}

fn split_by_action<Field>(
    fields: &BTreeSet<Field>,
    get_action: impl Fn(&Field) -> Action,
) -> [Vec<&Field>; 2] {
    [Action::Keep, Action::Tokenize]
        .map(|action| Vec::from_iter(fields.iter().filter(|field| get_action(field) == action)))
}

/// Pairs each kept field of `fields` with each tokenized one.
fn list_pairs<Field>(
    fields: &BTreeSet<Field>,
    get_action: impl Fn(&Field) -> Action,
) -> Vec<(&Field, &Field)> {
    let [kept, tokenized] = split_by_action(fields, get_action);
    kept.iter().flat_map(|&left| tokenized.iter().map(move |&right| (left, right))).collect()
}

/// Like [`list_pairs`], but only as many as it takes to name each field: an API can have
/// thousands with one name.
fn list_spanning_pairs<Field>(
    fields: &BTreeSet<Field>,
    get_action: impl Fn(&Field) -> Action,
) -> Vec<(&Field, &Field)> {
    let [kept, tokenized] = split_by_action(fields, get_action);
    let (Some(&first_kept), Some(&first_tokenized)) = (kept.first(), tokenized.first()) else {
        return Vec::new();
    };
    let with_first_kept = tokenized.iter().map(|&field| (first_kept, field));
    with_first_kept.chain(kept[1..].iter().map(|&field| (field, first_tokenized))).collect()
}
