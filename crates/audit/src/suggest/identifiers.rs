//! Tells a record's key in a path from a credential or a personal number, which have no name there.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use shadowtee_masking::{Key, Masker, Policy, classify_path, is_uuid};

use crate::joins::get_identifier_name;
use crate::owners::is_serial;
use crate::{DatabaseSample, Sample};

/// A shorter number is no one-time code.
const MIN_CODE_LENGTH: usize = 4;

/// What the sampled fields and columns that the service itself names like IDs contain.
#[derive(Default)]
pub struct NamedIdentifiers {
    /// Those that are too long to coincide by chance.
    values: HashSet<String>,
    /// Each name such as `order_id`, with each length of its values.
    lengths: HashSet<(String, usize)>,
    /// Each such name of an integer primary key, with the range of its values in the whole table.
    key_ranges: Vec<(String, RangeInclusive<i64>)>,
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

impl NamedIdentifiers {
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
            if let Some((column_name, range)) = &sample.key_range {
                let keys = [sample.table.name.name.clone(), column_name.clone()];
                let name = get_identifier_name(&keys).unwrap_or_default();
                identifiers.key_ranges.extend(list_suffixes(&name).map(|it| (it, range.clone())));
            }
        }
        identifiers
    }

    fn add_value(&mut self, keys: &[String], value: &str) {
        let name = get_identifier_name(keys).unwrap_or_default();
        if !matches!(name.rsplit('_').next(), Some("id" | "ids" | "uuid")) {
            return;
        }
        self.values.extend((!is_serial(value)).then(|| value.into()));
        self.lengths.extend(list_suffixes(&name).map(|suffix| (suffix, value.len())));
    }

    /// Returns the name of the sampled IDs of users, if there are any.
    pub fn find_user_identifier(&self) -> Option<&'static str> {
        let names = ["user_id", "customer_id", "account_id"];
        names.into_iter().find(|name| self.lengths.iter().any(|(other, _)| other == name))
    }

    /// Whether `segment`, which follows the plural of `noun` in a path, is the key of a record.
    pub fn is_record_key(&self, noun: &str, segment: &str) -> bool {
        let name = normalize_name(&format!("{noun}_id"));
        let is_in_key_range = segment.parse().is_ok_and(|key: i64| {
            self.key_ranges.iter().any(|(other, range)| *other == name && range.contains(&key))
        });
        // A `post_code` is part of an address, and not the code of a post.
        let may_be_code = segment.len() >= MIN_CODE_LENGTH
            && noun != "post"
            && (noun.ends_with("code")
                || classify_path(&[format!("{noun}_code")])
                    > classify_path(&[format!("{noun}_id")]));
        (!may_be_code && (is_serial(segment) || is_uuid(segment) || is_in_key_range))
            || self.values.contains(segment)
            || self.lengths.contains(&(name, segment.len()))
    }
}
