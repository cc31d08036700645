//! Finds the fields that hold the same values, and gives them one action.
//!
//! [`crate::joins`] needs several long values. Here one short value is enough, if the names agree
//! or if a column identifies its rows by that value.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use heck::ToSnakeCase;
use shadowtee_masking::{Action, has_only_state_words, split_name_words};

use super::classify::{
    BOOLEAN, CATALOG_BOOLEAN, CATALOG_NAME, CLEARED_BOOLEAN, MIGRATION_HISTORY, NEUTRAL, PERSONAL,
    REFERENCE, Suggestion, UNKNOWN,
};
use super::draft::{Draft, Field, JOINED, PRESET_REASON};
use super::identifiers::has_noun;
use super::reference_data::is_catalog_name;

/// Keys that wrap the records of a response.
const ENVELOPE_KEYS: &[&str] = &["data", "edges", "items", "node", "nodes", "results"];
const KEPT: Suggestion = Suggestion(Action::Keep, "has an enum's values");

/// More than half of the sampled values of `field` are values of `source`, which the service reads.
pub struct ValueJoin {
    pub field: Field,
    pub source: Field,
    /// Whether `source` is a key column that has values of `field` other than common words.
    is_lookup: bool,
    /// Whether `field` is named after `source` or its table.
    has_related_name: bool,
}

impl ValueJoin {
    /// Whether more than a coincidence of words joins the fields.
    pub fn is_confirmed(&self) -> bool {
        self.is_lookup || self.has_related_name
    }
}

pub fn has_related_name(field: &Field, source: &Field) -> bool {
    let name = field.get_noun();
    let has_same_last_word = split_name_words(&name)
        .last()
        .zip(split_name_words(source.get_name()).last())
        .is_some_and(|(left, right)| left.eq_ignore_ascii_case(right));
    has_same_last_word || source.get_table().is_some_and(|table| has_noun(table, &name))
}

/// Returns the nearest key above `field` that is no envelope, or else the last literal segment of its route.
fn get_object_name(field: &Field) -> &str {
    let segments = field.section.trim_end_matches(['"', '\'']).split('/').skip(1);
    let parents = field.keys[..field.keys.len() - 1].iter().skip(1).map(String::as_str);
    let mut names = segments.chain(parents).collect::<Vec<_>>().into_iter();
    let is_noun =
        |name: &&str| !name.is_empty() && !name.contains('{') && !ENVELOPE_KEYS.contains(name);
    names.rfind(is_noun).unwrap_or_default()
}

impl Draft {
    pub fn list_value_joins(&self) -> Vec<ValueJoin> {
        let mut sources = HashMap::<&str, BTreeSet<&Field>>::new();
        for (field, values) in self.summaries.iter().filter(|(field, _)| !field.is_sent()) {
            values.list_texts().for_each(|text| _ = sources.entry(text).or_default().insert(field));
        }
        let mut joins = Vec::new();
        for (field, values) in &self.summaries {
            // For each source: the number of shared values, and whether one of them is looked up.
            let mut matches = BTreeMap::<&Field, (usize, bool)>::new();
            let mut value_count = 0;
            for value in values.list_joinable_values() {
                value_count += 1;
                let key_columns = self.key_values.list_columns(value);
                for source in key_columns
                    .iter()
                    .chain(sources.get(value).into_iter().flatten().copied())
                    .collect::<BTreeSet<_>>()
                {
                    let (shared_count, is_lookup) = matches.entry(source).or_default();
                    *shared_count += 1;
                    *is_lookup |= key_columns.contains(source) && !is_common_value(value);
                }
            }
            matches.retain(|&source, (shared_count, _)| {
                source != field
                    && *shared_count * 2 > value_count
                    && self.suggestions.contains_key(source)
            });
            joins.extend(matches.into_iter().map(|(source, (_, is_lookup))| ValueJoin {
                has_related_name: has_related_name(field, source),
                is_lookup: is_lookup && field.get_table().is_none(),
                field: field.clone(),
                source: source.clone(),
            }));
        }
        joins
    }

    /// Keeps each undecided field that has the values of a kept one. A field that is masked for its
    /// name, its subject or its values stays masked.
    pub fn keep_joined_fields(&mut self, joins: &[ValueJoin]) {
        let is_kept = |field: &Field| self.get_action(field) == Action::Keep;
        let mut fields = Vec::new();
        for join @ ValueJoin { field, source, .. } in joins {
            for (undecided, kept) in [(field, source), (source, field)] {
                let kept_suggestion = self.suggestions[kept];
                let is_evidence = match self.suggestions[undecided] {
                    // A diagnosis can share `high` and `low` with a priority.
                    UNKNOWN => join.is_confirmed() && has_only_state_words(undecided.get_name()),
                    NEUTRAL if undecided == field => {
                        join.is_confirmed()
                            || kept_suggestion.is_enum()
                            || kept_suggestion == REFERENCE
                    }
                    NEUTRAL => join.is_confirmed(),
                    _ => false,
                };
                // One kept value says nothing about the other values of a column.
                let is_covered =
                    || undecided == field || self.summaries[undecided].has_only_words();
                if is_evidence && is_covered() && is_kept(kept) && undecided.keys[0] != "cookie" {
                    fields.push(undecided.clone());
                }
            }
        }
        self.suggestions.extend(fields.into_iter().map(|field| (field, KEPT)));
        for ValueJoin { field, source, .. } in joins.iter().filter(|join| join.field.is_sent()) {
            if [field, source].map(|it| self.suggestions[it]) == [PERSONAL, CATALOG_NAME]
                && is_catalog_name(field, &self.summaries[field])
            {
                self.suggestions.insert(field.clone(), CATALOG_NAME);
            }
        }
    }

    /// Keeps a boolean that the service sends, if its object is named after a table that keeps such a column.
    /// In any other object, `nut_free` can describe a customer.
    pub fn keep_column_booleans(&mut self) {
        let mut tables_by_column = BTreeMap::<String, Vec<String>>::new();
        for (field, suggestion) in &self.suggestions {
            if field.is_column() && [BOOLEAN, CATALOG_BOOLEAN].contains(suggestion) {
                let tables = tables_by_column.entry(field.get_name().to_snake_case()).or_default();
                tables.extend(field.get_table().map(String::from));
            }
        }
        for (field, suggestion) in &mut self.suggestions {
            if *suggestion == CLEARED_BOOLEAN
                && field.is_sent()
                && let Some(tables) = tables_by_column.get(&field.get_name().to_snake_case())
                && tables.iter().any(|table| has_noun(table, get_object_name(field)))
            {
                *suggestion = CATALOG_BOOLEAN;
            }
        }
    }

    /// Tokenizes each kept field that is joined with a tokenized one, until no such join remains.
    /// What the service sends is compared in masked form too, so a tokenized output changes nothing.
    pub fn tokenize_joined_fields(&mut self, joins: &[ValueJoin]) {
        loop {
            let has_kept_column = BTreeSet::from_iter(joins.iter().filter_map(|join| {
                let is_kept = self.get_action(&join.source) == Action::Keep;
                (is_kept && join.is_confirmed() && join.source.get_table().is_some())
                    .then_some(&join.field)
            }));
            let find_field = |join @ ValueJoin { field, source, .. }: &ValueJoin| {
                let is_column = source.get_table().is_some();
                match [field, source].map(|field| self.get_action(field)) {
                    // A tokenized input must find its row.
                    [Action::Tokenize, Action::Keep] if field.is_received() && is_column => {
                        let is_joined = join.is_lookup || self.suggestions[source] == REFERENCE;
                        (is_joined && self.suggestions[source] != MIGRATION_HISTORY)
                            .then(|| source.clone())
                    }
                    [Action::Keep, Action::Tokenize] if !has_kept_column.contains(field) => {
                        let is_preset = self.suggestions[field].1 == PRESET_REASON;
                        (join.is_lookup || (field.is_sent() && !is_preset)).then(|| field.clone())
                    }
                    _ => None,
                }
            };
            let fields = Vec::from_iter(joins.iter().filter_map(find_field));
            if fields.is_empty() {
                return;
            }
            self.suggestions.extend(fields.into_iter().map(|field| (field, JOINED)));
        }
    }
}

/// Whether `value` is a word that unrelated fields share by chance.
fn is_common_value(value: &str) -> bool {
    !value.contains(|symbol: char| symbol.is_ascii_digit()) && has_only_state_words(value)
}
