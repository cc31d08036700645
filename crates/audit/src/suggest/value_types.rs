//! Declares a type for each field that is or can be kept, since later values can be unlike the sampled ones.
//! Fields that hold the same values get one type, so that a value has one masked form.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use shadowtee_masking::{Action, ColumnType, Sensitivity, classify_path, is_dictionary_label};

use super::classify::{
    AMOUNT, CONSTRAINED, COUNTRY, FOREIGN_KEY, GRAPHQL_DOCUMENT, IDENTIFIER, SETTING,
};
use super::draft::{Draft, Field};
use super::structure::TREE_POSITION;
use super::value_joins::{ValueJoin, has_related_name};
use super::value_summary::ValueSummary;

/// Bare digits of another length are never taken for a card number.
const CARD_LENGTHS: RangeInclusive<usize> = 14..=16;
/// A card number starts with 2 to 6, and a phone number with 0. IDs with another first digit, such as those that
/// count time, do not need the type `id`, which would also keep a card number in their field.
const DETECTED_FIRST_DIGITS: [char; 6] = ['0', '2', '3', '4', '5', '6'];
/// The digits by which the phone numbers of one country are recognized.
const CALLING_CODE_LENGTH: usize = 2;

fn list_digit_strings(values: &ValueSummary) -> impl Iterator<Item = &str> {
    values.list_values().filter(|value| value.bytes().all(|byte| byte.is_ascii_digit()))
}

fn names_card(field: &Field) -> bool {
    field.keys.iter().any(|key| key.to_lowercase().contains("card"))
}

/// Returns the length of `digits` and their start.
fn get_number_format(digits: &str) -> (usize, Option<&str>) {
    (digits.len(), digits.get(..CALLING_CODE_LENGTH))
}

/// Returns the key in `types` that admits the values of `column_type` once a migration has converted them to
/// text. It has no effect before that.
pub fn find_fallback_type(column_type: &ColumnType) -> Option<&'static str> {
    Some(match column_type {
        ColumnType::Integer | ColumnType::Numeric | ColumnType::Boolean => "number",
        ColumnType::Uuid => "uuid",
        ColumnType::DateTime => "time",
        ColumnType::Enum(labels) if labels.iter().all(|label| is_dictionary_label(label)) => "word",
        ColumnType::Enum(_) | ColumnType::Inet => "label",
        ColumnType::Other(name) if name == "interval" => "time",
        _ => return None,
    })
}

impl Draft {
    /// Returns the key in `types` that the policy has for `field`, if it is or can be kept.
    pub fn get_declared_type(&self, field: &Field) -> Option<&'static str> {
        self.value_types.get(field).or(self.fallback_types.get(field)).copied()
    }

    /// Returns the type that `field` needs if it is kept, judged by its own values.
    fn find_value_type(&self, field: &Field, values: &ValueSummary) -> Option<&'static str> {
        let suggestion = self.suggestions[field];
        let may_be_detected = || {
            list_digit_strings(values)
                .any(|it| CARD_LENGTHS.contains(&it.len()) && it.starts_with(DETECTED_FIRST_DIGITS))
        };
        match suggestion {
            IDENTIFIER | FOREIGN_KEY if may_be_detected() && !names_card(field) => Some("id"),
            // The detectors take `000100020001` for a phone number.
            TREE_POSITION if field.get_name() == "path" => Some("id"),
            // A schema bounds these, and would refuse a token.
            _ if field.is_column() && !self.text_columns.contains(field) => None,
            _ if values.has_enumeration => None,
            CONSTRAINED | GRAPHQL_DOCUMENT => None,
            COUNTRY | SETTING => Some("word"),
            _ if values.value_count == 0 && suggestion != AMOUNT => Some("label"),
            _ => values.find_value_type(),
        }
    }

    /// Fills `value_types`.
    pub fn declare_types(&mut self, joins: &[ValueJoin]) {
        let types = (self.summaries.iter()).filter_map(|(field, values)| {
            Some((field.clone(), self.find_value_type(field, values)?))
        });
        self.value_types = types.collect();
        for field in self.list_phone_fields() {
            self.value_types.insert(field, "phone");
        }
        let foreign_keys = self.foreign_keys.iter().map(|fields| fields.to_vec());
        let identifiers =
            self.joins.list_identifier_groups().map(|it| Vec::from_iter(it.iter().cloned()));
        let mut groups = Vec::from_iter(foreign_keys.chain(identifiers));
        let confirmed_joins = joins.iter().filter(|join| join.is_confirmed());
        groups.extend(confirmed_joins.map(|join| vec![join.field.clone(), join.source.clone()]));
        self.spread_type("label", &groups, |draft, field| {
            matches!(draft.value_types.get(field), Some(&("number" | "uuid" | "time")))
        });
        self.spread_type("id", &groups, |draft, field| {
            draft.get_action(field) == Action::Keep && !names_card(field)
        });
        self.spread_type("phone", &groups, |draft, field| {
            draft.get_action(field) == Action::Tokenize
        });
        // An output must keep each label that its column keeps. An input can have any text.
        for (column, column_values) in &self.summaries {
            if column_values.exceeds_label_type() && self.get_action(column) == Action::Keep {
                let is_declared = |value: &str| column_values.declared_labels.contains(value);
                self.value_types.retain(|field, name| {
                    !(*name == "label"
                        && field.is_sent()
                        && has_related_name(field, column)
                        && self.summaries[field].has_only(is_declared))
                });
            }
        }
        // A token in one column of a foreign key would refer to no row.
        for pair in &self.foreign_keys {
            if pair.iter().any(|field| !self.value_types.contains_key(field)) {
                self.value_types.retain(|field, name| !pair.contains(field) || *name == "id");
            }
        }
    }

    /// Gives the type `name` to each field that `accepts`, if `groups` connect it with a field of that type.
    fn spread_type(
        &mut self,
        name: &'static str,
        groups: &[Vec<Field>],
        accepts: fn(&Self, &Field) -> bool,
    ) {
        loop {
            let has_type = |field: &Field| self.value_types.get(field) == Some(&name);
            let members = groups.iter().filter(|group| group.iter().any(has_type)).flatten();
            let fields = Vec::from_iter(
                members
                    .filter(|it| {
                        self.summaries.contains_key(it) && !has_type(it) && accepts(self, it)
                    })
                    .cloned(),
            );
            if fields.is_empty() {
                return;
            }
            self.value_types.extend(fields.into_iter().map(|field| (field, name)));
        }
    }

    /// Lists the tokenized fields with digits that another field has after a `+`, and the personal fields
    /// with numbers of the same format: a sample has few of a table's numbers.
    fn list_phone_fields(&self) -> Vec<Field> {
        let all_values = self.summaries.values().flat_map(ValueSummary::list_values);
        let phone_numbers =
            HashSet::<String>::from_iter(all_values.filter_map(|value| {
                Some(value.strip_prefix('+')?.replace([' ', '-', '(', ')'], ""))
            }));
        let tokenized = || {
            self.summaries.iter().filter(|(field, _)| self.suggestions[field].0 == Action::Tokenize)
        };
        let is_phone_number = |digits: &str| phone_numbers.contains(digits);
        let all_digits = tokenized().flat_map(|(_, values)| list_digit_strings(values));
        let formats = HashSet::<_>::from_iter(
            all_digits.filter(|it| is_phone_number(it)).map(get_number_format),
        );
        let fields = tokenized().filter(|(field, values)| {
            let is_personal = || classify_path(&[field.get_name()]) == Sensitivity::Personal;
            list_digit_strings(values).any(|digits| {
                formats.contains(&get_number_format(digits))
                    && (is_phone_number(digits) || is_personal())
            })
        });
        fields.map(|(field, _)| field.clone()).collect()
    }
}
