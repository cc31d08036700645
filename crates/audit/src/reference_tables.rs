//! Finds the tables of catalogs and settings, whose rows are not about a person.

use std::collections::BTreeSet;

use shadowtee_masking::{
    Sensitivity, classify_path, classify_table, is_common_name, names_people, split_name_words,
};
use shadowtee_snapshot::{Column, ConstraintKind, QualifiedName, Table};

use crate::DatabaseSample;
use crate::database::{TableSample, get_policy_name};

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

/// Names of tables of businesses that the neutral words lack.
const TENANT_WORDS: &[&str] = &["organiser", "organizer"];

/// Whether `table` has a foreign key, and so is about whatever that leads to.
fn is_extension(table: &Table) -> bool {
    let refers_to_other = |kind: &ConstraintKind| matches!(kind, ConstraintKind::ForeignKey { table: other, .. } if *other != table.name);
    table.constraints.iter().any(|constraint| refers_to_other(&constraint.kind))
}

/// Whether neither the name nor a column of the table of `sample` suggests a person.
fn has_neutral_names(sample @ TableSample { table, .. }: &TableSample) -> bool {
    let model_name = sample.get_model_name();
    let name = model_name.rsplit('.').next().unwrap_or_default();
    let has_word = |words: &[&str], list: &[&str]| {
        words.iter().any(|word| {
            list.contains(&word.to_lowercase().trim_end_matches('s')) || list.contains(word)
        })
    };
    let words = Vec::from_iter(split_name_words(name));
    let last_word = &words[words.len().saturating_sub(1)..];
    // A row with a slug is published, and the foreign keys of an extension say what it is about.
    let is_activity = !table.columns.iter().any(|column| column.name == "slug")
        && has_word(if is_extension(table) { last_word } else { &words }, ACTIVITY_WORDS);
    let is_neutral_column = |column: &Column| {
        let is_foreign_key = table.constraints.iter().any(|constraint| {
            matches!(constraint.kind, ConstraintKind::ForeignKey { .. })
                && constraint.columns.contains(&column.name)
        });
        // `user_id` refers to a person, and `order_id` to an activity, even without a foreign key.
        let owner = column.name.trim_end_matches("_id").trim_end_matches("Id");
        let owner_words = Vec::from_iter(split_name_words(owner).last());
        let is_venue = column.name.starts_with("geo_") && !is_activity;
        (is_venue || classify_path(&[&column.name]) < Sensitivity::Personal)
            && !names_people(owner)
            && (owner == column.name || is_foreign_key || !has_word(&owner_words, ACTIVITY_WORDS))
    };
    (is_common_name(name) || has_word(&words, TENANT_WORDS) || is_extension(table))
        && classify_path(&[&table.name.name]) == Sensitivity::Unknown
        && classify_table(&get_policy_name(&table.name)) == Sensitivity::Unknown
        && (has_word(last_word, KIND_WORDS)
            || !(words.iter().any(|word| names_people(word)) || is_activity))
        && table.columns.iter().all(is_neutral_column)
}

/// Lists the tables with neutral names whose foreign keys lead only to such tables.
pub fn list_reference_tables(database: &DatabaseSample) -> BTreeSet<&QualifiedName> {
    let samples = database.tables.iter().filter(|sample| has_neutral_names(sample));
    let mut tables = Vec::from_iter(samples.map(|sample| &sample.table));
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
