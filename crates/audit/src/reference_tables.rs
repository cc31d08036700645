//! Finds the tables of catalogs and settings, whose rows are not about a person.

use std::collections::BTreeSet;

use shadowtee_masking::{
    Sensitivity, classify_path, classify_table, is_common_name, names_people, split_name_words,
};
use shadowtee_snapshot::{ConstraintKind, QualifiedName, Table};

use crate::DatabaseSample;
use crate::database::get_policy_name;

/// Words of tables that record what somebody did, even if no column says who.
const ACTIVITY_WORDS: &[&str] = &[
    "audit",
    "basket",
    "booking",
    "cart",
    "chat",
    "conversation",
    "event",
    "history",
    "job",
    "log",
    "notification",
    "order",
    "post",
    "profile",
    "question",
    "queue",
    "record",
    "reply",
    "report",
    "request",
    "reservation",
    "review",
    "search",
    "submission",
    "task",
    "ticket",
    "trip",
    "visit",
];
/// Last words of tables that list kinds of things, whatever those are.
const KIND_WORDS: &[&str] =
    &["category", "class", "group", "kind", "method", "setting", "status", "type"];

/// Whether `table` has a foreign key, and so is about whatever that leads to.
fn is_extension(table: &Table) -> bool {
    let refers_to_other = |kind: &ConstraintKind| matches!(kind, ConstraintKind::ForeignKey { table: other, .. } if *other != table.name);
    table.constraints.iter().any(|constraint| refers_to_other(&constraint.kind))
}

/// Whether neither the name nor a column of `table` suggests a person.
fn has_neutral_names(table: &Table) -> bool {
    let name = &table.name.name;
    let has_word = |words: &[&str], list: &[&str]| {
        words.iter().any(|word| {
            list.contains(&word.to_lowercase().trim_end_matches('s')) || list.contains(word)
        })
    };
    let words = Vec::from_iter(split_name_words(name));
    let is_kind = has_word(&words[words.len().saturating_sub(1)..], KIND_WORDS);
    let is_neutral_column = |name: &String| {
        // `user_id` refers to a person, and `order_id` to an activity, even without a foreign key.
        let owner = name.trim_end_matches("_id").trim_end_matches("Id");
        let owner_words = Vec::from_iter(split_name_words(owner).last());
        classify_path(&[name]) < Sensitivity::Personal
            && !names_people(owner)
            && (owner == name || !has_word(&owner_words, ACTIVITY_WORDS))
    };
    (is_common_name(name) || is_extension(table))
        && classify_path(&[name]) == Sensitivity::Unknown
        && classify_table(&get_policy_name(&table.name)) == Sensitivity::Unknown
        && (is_kind
            || !(words.iter().any(|word| names_people(word)) || has_word(&words, ACTIVITY_WORDS)))
        && table.columns.iter().all(|column| is_neutral_column(&column.name))
}

/// Lists the tables with neutral names whose foreign keys lead only to such tables.
pub fn list_reference_tables(database: &DatabaseSample) -> BTreeSet<&QualifiedName> {
    let tables = database.tables.iter().map(|sample| &sample.table);
    let mut tables = Vec::from_iter(tables.filter(|table| has_neutral_names(table)));
    loop {
        let names = BTreeSet::from_iter(tables.iter().map(|table| &table.name));
        tables.retain(|table| {
            table.constraints.iter().all(|constraint| match &constraint.kind {
                ConstraintKind::ForeignKey { table, .. } => names.contains(table),
                _ => true,
            })
        });
        if tables.len() == names.len() {
            return names;
        }
    }
}
