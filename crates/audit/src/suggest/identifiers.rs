//! Tells a record's key in a path from a credential or a personal number, which have no name there.

use std::collections::HashSet;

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
        }
        identifiers
    }

    fn add_value(&mut self, keys: &[String], value: &str) {
        let name = get_identifier_name(keys).unwrap_or_default();
        if !matches!(name.rsplit('_').next(), Some("id" | "ids" | "uuid")) {
            return;
        }
        self.values.extend((!is_serial(value)).then(|| value.into()));
        // Django's `shop_order.id` is an `order_id`.
        let starts = name.match_indices('_').map(|(index, _)| index + 1).chain([0]);
        self.lengths.extend(starts.map(|start| (name[start..].into(), value.len())));
    }

    /// Returns the name of the sampled IDs of users, if there are any.
    pub fn find_user_identifier(&self) -> Option<&'static str> {
        let names = ["user_id", "customer_id", "account_id"];
        names.into_iter().find(|name| self.lengths.iter().any(|(other, _)| other == name))
    }

    /// Whether `segment`, which follows the plural of `noun` in a path, is the key of a record.
    pub fn is_record_key(&self, noun: &str, segment: &str) -> bool {
        let may_be_code = segment.len() >= MIN_CODE_LENGTH
            && (noun.ends_with("code")
                || classify_path(&[format!("{noun}_code")])
                    > classify_path(&[format!("{noun}_id")]));
        (!may_be_code && (is_serial(segment) || is_uuid(segment)))
            || self.values.contains(segment)
            || self.lengths.contains(&(format!("{noun}_id"), segment.len()))
    }
}
