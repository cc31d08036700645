//! Tells a record's key in a path from a credential or a personal number, which have no name there.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use heck::ToSnakeCase;
use shadowtee_masking::{
    Key, Masker, Policy, SafeKind, Sensitivity, classify_path, find_safe_kind, is_uuid,
};

use super::value_summary::ValueSummary;
use crate::joins::get_identifier_name;
use crate::owners::is_serial;
use crate::{DatabaseSample, Sample};

/// A shorter stem ends the names of tables by chance.
const MIN_STEM_LENGTH: usize = 3;
/// A shorter number is no one-time code.
const MIN_CODE_LENGTH: usize = 4;
/// A number of up to this many digits in a path, such as a year or a page, needs no evidence of being an ID.
const MAX_PLAIN_NUMBER_LENGTH: usize = 4;

/// What the sampled fields and columns that the service itself names like IDs contain.
#[derive(Default)]
pub struct NamedIdentifiers {
    /// Those that are too long to coincide by chance.
    values: HashSet<String>,
    /// The shorter ones, which can.
    serials: HashSet<String>,
    /// Each name such as `order_id`, with each length of its values.
    lengths: HashSet<(String, usize)>,
    /// The name of each table, with the range of its primary key if that is an integer.
    tables: Vec<(String, Option<RangeInclusive<i64>>)>,
    /// The UUIDs of sampled requests that a unique column named like an ID has in any row.
    pub stored_keys: HashSet<String>,
}

/// Returns the name by which the field at `keys` is joined, if it is named like an ID.
pub fn find_identifier_name(keys: &[String]) -> Option<String> {
    get_identifier_name(keys)
        .filter(|name| matches!(name.rsplit('_').next(), Some("id" | "ids" | "uuid")))
}

/// Returns one spelling for `category_id` and `categorie_id`, or `order_item_id` and `orderitem_id`.
fn normalize_name(name: &str) -> String {
    match name.strip_suffix("_id") {
        Some(noun) => noun.trim_end_matches(['s', 'e', 'i', 'y']).replace('_', "") + "_id",
        None => name.into(),
    }
}

/// Lists the normalized suffixes of `name`, because Django's `shop_order.id` is an `order_id`.
fn list_suffixes(name: &str) -> impl Iterator<Item = String> {
    let starts = name.match_indices('_').map(|(index, _)| index + 1).chain([0]);
    starts.map(|start| normalize_name(&name[start..]))
}

/// Whether the name of `table` ends with `noun`, as `shop_taxrule` does with `tax_rules`.
pub fn has_noun(table: &str, noun: &str) -> bool {
    let [table, noun] = [table, noun].map(|name| {
        let name = name.to_lowercase().replace(['-', '_'], "");
        name.trim_end_matches(['s', 'e', 'i', 'y']).to_owned()
    });
    noun.len() >= MIN_STEM_LENGTH && table.ends_with(&noun)
}

impl NamedIdentifiers {
    pub fn has_table(&self, noun: &str) -> bool {
        self.tables.iter().any(|(table, _)| has_noun(table, noun))
    }

    /// Lists the ranges of the integer primary keys of the tables that are named after `noun`.
    pub fn list_key_ranges(&self, noun: &str) -> Vec<&RangeInclusive<i64>> {
        let tables = self.tables.iter().filter(|(table, _)| has_noun(table, noun));
        tables.flat_map(|(_, range)| range).collect()
    }

    /// Returns `keys` with `item_id` in place of a last key `item`, if each of `values` is a key of a
    /// table with that name. Otherwise it returns `keys`.
    pub fn resolve_reference(&self, keys: &[String], values: &ValueSummary) -> Vec<String> {
        let mut keys = keys.to_vec();
        let is_unnamed = classify_path(&keys) == Sensitivity::Unknown
            && matches!(
                find_safe_kind(&keys, |_| false),
                None | Some(SafeKind::Other | SafeKind::EnumOrText)
            );
        let Some(name) = keys.last_mut().filter(|_| is_unnamed && values.is_observed) else {
            return keys;
        };
        let has_key = |(table, range): &(String, Option<RangeInclusive<i64>>)| {
            let is_key = |value: &str| match value.parse() {
                Ok(key) => range.as_ref().is_some_and(|range| range.contains(&key)),
                Err(_) => {
                    is_uuid(value)
                        && (self.stored_keys.contains(value) || self.values.contains(value))
                }
            };
            has_noun(table, name) && values.has_only(is_key)
        };
        if self.tables.iter().any(has_key) {
            *name = format!("{}_id", name.to_snake_case().trim_end_matches('s'));
        }
        keys
    }

    pub fn collect(samples: &[Sample], database: Option<&DatabaseSample>) -> Self {
        let mut identifiers = Self::default();
        let mut masker = Masker::new(&Key::generate(), &Policy::default());
        for sample in samples.iter().filter(|sample| sample.template.is_none()) {
            let fields = masker.list_fields(sample.direction, &sample.exchange).unwrap_or_default();
            for leaf in fields.leaves {
                identifiers.add_value(&leaf.raw_keys, &leaf.value);
            }
        }
        for sample in database.iter().flat_map(|database| &database.tables) {
            for (column, values) in sample.list_columns() {
                let keys = [sample.table.name.name.clone(), column.name.clone()];
                values.iter().flatten().for_each(|value| identifiers.add_value(&keys, value));
            }
            identifiers.tables.push((sample.table.name.name.clone(), sample.key_range.clone()));
        }
        identifiers
    }

    fn add_value(&mut self, keys: &[String], value: &str) {
        let Some(name) = find_identifier_name(keys) else { return };
        if is_serial(value) { &mut self.serials } else { &mut self.values }.insert(value.into());
        self.lengths.extend(list_suffixes(&name).map(|suffix| (suffix, value.len())));
    }

    /// Returns the name of the sampled IDs of users, if there are any.
    pub fn find_user_identifier(&self) -> Option<&'static str> {
        let names = ["user_id", "customer_id", "account_id"];
        names.into_iter().find(|name| self.lengths.iter().any(|(other, _)| other == name))
    }

    /// Whether `number` is too short to be a code, is a sampled ID, or is in the range of a primary key.
    pub fn is_known_number(&self, number: &str) -> bool {
        number.parse().is_ok_and(|key: i64| {
            number.len() < MIN_CODE_LENGTH
                || self.serials.contains(number)
                || self.tables.iter().flat_map(|(_, range)| range).any(|range| range.contains(&key))
        })
    }

    /// Whether `segment`, which follows the plural of `noun` in a path, is the key of a record.
    pub fn is_record_key(&self, noun: &str, segment: &str) -> bool {
        let ranges = self.list_key_ranges(noun);
        // Outside its own table's range, `/doors/4821` is a code unless a sampled ID equals it.
        if let Ok(key) = segment.parse::<i64>()
            && segment.len() >= MIN_CODE_LENGTH
            && !ranges.is_empty()
            && !ranges.iter().any(|range| range.contains(&key))
        {
            return self.serials.contains(segment) || self.values.contains(segment);
        }
        let name = normalize_name(&format!("{noun}_id"));
        let is_plain_number = segment.len() <= MAX_PLAIN_NUMBER_LENGTH && is_serial(segment);
        // A `post_code` is part of an address, and not the code of a post.
        let may_be_code = segment.len() >= MIN_CODE_LENGTH
            && noun != "post"
            && (noun.ends_with("code")
                || classify_path(&[format!("{noun}_code")])
                    > classify_path(&[format!("{noun}_id")]));
        (!may_be_code
            && (is_plain_number
                || self.is_known_number(segment)
                || self.stored_keys.contains(segment)))
            || self.values.contains(segment)
            || self.lengths.contains(&(name, segment.len()))
    }
}
