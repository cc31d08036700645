//! Keeps the fields that describe the schema or a row's position in a tree. A service computes with them, so
//! a token breaks every request that reads them.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use shadowtee_masking::{Action, Sensitivity, classify_path, split_name_words};

use super::classify::{Suggestion, UNKNOWN_SUBJECT};
use super::draft::{Draft, Field};
use crate::DatabaseSample;

/// Words of the fields that name a table, as a polymorphic reference or a permission does.
const TABLE_WORDS: &[&str] = &["collection", "entity", "model", "table"];
/// The fields by which a library stores a tree: materialized paths, and nested sets.
const TREE_FIELDS: &[&[&str]] =
    &[&["path", "depth", "numchild"], &["lft", "rgt"], &["lft", "rght"]];

const TABLE_NAME: Suggestion = Suggestion(Action::Keep, "an enum of the names of tables");
pub const TREE_POSITION: Suggestion = Suggestion(Action::Keep, "a position in a tree");

impl Draft {
    /// Keeps each undecided field that is named after tables, and has only their names as values. An empty
    /// column has the values of the column that it references.
    pub fn keep_table_names(&mut self, database: &DatabaseSample) {
        let table_names =
            HashSet::<&str>::from_iter(database.tables.iter().map(|it| &*it.table.name.name));
        for (field, own_values) in &self.summaries {
            let suggestion = self.suggestions[field];
            let mut foreign_keys = self.foreign_keys.iter().filter(|_| own_values.value_count == 0);
            let values = (foreign_keys.find(|[column, _]| column == field))
                .and_then(|[_, referenced]| self.summaries.get(referenced))
                .unwrap_or(own_values);
            let mut words = field.keys.iter().flat_map(|key| split_name_words(key));
            if (suggestion.is_undecided() || suggestion == UNKNOWN_SUBJECT)
                && words.any(|word| TABLE_WORDS.contains(&&*word.to_lowercase()))
                && values.has_only(|value| table_names.contains(value))
            {
                self.suggestions.insert(field.clone(), TABLE_NAME);
            }
        }
    }

    /// Keeps the fields of each row or object that has one of [`TREE_FIELDS`], with values of that format.
    pub fn keep_tree_positions(&mut self) {
        let is_position =
            |value: &str| value.bytes().all(|it| it.is_ascii_digit() || it.is_ascii_uppercase());
        let mut objects = BTreeMap::<_, BTreeSet<&Field>>::new();
        for (field, values) in &self.summaries {
            if values.list_values().all(is_position)
                && classify_path(&field.keys) <= Sensitivity::Doubtful
            {
                objects.entry(field.get_parent()).or_default().insert(field);
            }
        }
        for (fields, names) in
            objects.values().flat_map(|it| std::iter::repeat(it).zip(TREE_FIELDS))
        {
            let members = Vec::from_iter(fields.iter().filter(|it| names.contains(&it.get_name())));
            if members.len() == names.len() {
                self.suggestions.extend(members.into_iter().map(|&it| (it.clone(), TREE_POSITION)));
            }
        }
    }
}
