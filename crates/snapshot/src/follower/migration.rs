//! Decides whether the follower can repeat a change of production's schema, and how. It does no I/O.
//!
//! It can add any object, drop or replace one that has no rows, and add and drop tables and columns.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{SchemaHistory, TableName, Transition};
use crate::build::{DEFINITION_KINDS, EntryDigest, SchemaObjects, TableDigest};

/// Entries that a snapshot omits or replaces, or whose effects are not in the stream.
const UNSUPPORTED_KINDS: [&str; 4] = ["EXTENSION ", "SERVER ", "FOREIGN ", "EVENT TRIGGER "];
/// The entries that no change in the stream needs, in the order in which they can be dropped.
const REPLACEABLE_KINDS: [&str; 13] = [
    "ACL ",
    "POLICY ",
    "TRIGGER ",
    "STATISTICS ",
    "MATERIALIZED VIEW ",
    "VIEW ",
    "FK CONSTRAINT ",
    "CHECK ",
    "CONSTRAINT ",
    "INDEX ATTACH ",
    "INDEX ",
    "NOT NULL ",
    "DEFAULT ",
];
/// The entries that are dropped after the tables and columns, in that order.
const SUPPORTING_KINDS: [&str; 7] =
    ["SEQUENCE ", "AGGREGATE ", "PROCEDURE ", "FUNCTION ", "DOMAIN ", "TYPE ", "SCHEMA "];
/// The entries that are removed only together with another object.
const ATTACHED_KINDS: [&str; 2] = ["INDEX ATTACH ", "SEQUENCE OWNED BY "];
/// The entries with which an earlier generation still accepts production's changes, unless they are unique.
const PASSIVE_KINDS: [&str; 4] = ["ACL ", "FK CONSTRAINT ", "INDEX ", "STATISTICS "];

fn find_kind(kinds: &[&str], description: &str) -> Option<usize> {
    kinds.iter().position(|kind| description.starts_with(kind))
}

/// Returns the index of the kind of `entry` in `REPLACEABLE_KINDS`. A table's key has none.
pub(super) fn find_drop_rank(description: &str, entry: &EntryDigest) -> Option<usize> {
    let is_key = description.starts_with("CONSTRAINT ") && entry.drop_statement.is_none();
    find_kind(&REPLACEABLE_KINDS, description).filter(|_| !is_key)
}

/// What production's tables are, besides their digests.
pub(super) struct TableFacts {
    /// The tables of `empty_tables`, which have no rows to confuse with those of a namesake.
    pub(super) empty_names: BTreeSet<TableName>,
    /// The OIDs of the tables that have the same file as at the last schema check, and so the same values.
    pub(super) unrewritten_oids: BTreeSet<u32>,
}

/// The difference between two versions of a schema.
#[derive(Default)]
pub(super) struct Migration {
    pub(super) added_oids: BTreeSet<u32>,
    pub(super) dropped_tables: BTreeMap<u32, TableDigest>,
    /// A table's OID, and the name of a column.
    pub(super) added_columns: BTreeSet<(u32, String)>,
    pub(super) dropped_columns: BTreeSet<(u32, String)>,
    /// The statements that precede the drops of tables and columns, and those that follow them, each with its rank.
    pub(super) early_drops: BTreeSet<(usize, String)>,
    pub(super) late_drops: BTreeSet<(usize, String)>,
    /// The descriptions of the entries that are created or replaced.
    pub(super) added_entries: BTreeSet<String>,
    /// The descriptions of the enums that have further labels.
    pub(super) extended_enums: BTreeSet<String>,
    /// Whether it changes anything besides partitions.
    pub(super) has_other_changes: bool,
    /// Whether it alters or removes an entry on which the result of a statement depends.
    pub(super) is_incompatible: bool,
    /// Whether an earlier generation would answer a query differently, without any error.
    pub(super) has_new_definition: bool,
}

/// Gives each table of `empty_names` that production has created again its new OID in `old`, so that it is
/// compared with its predecessor.
pub(super) fn pair_empty_tables(
    old: &mut SchemaObjects,
    new: &SchemaObjects,
    empty_names: &BTreeSet<TableName>,
) {
    for (&oid, table) in new.tables.iter().filter(|it| empty_names.contains(&it.1.name)) {
        let is_replaced =
            |it: &(&u32, &TableDigest)| it.1.name == table.name && !new.tables.contains_key(it.0);
        if !old.tables.contains_key(&oid)
            && let Some((&old_oid, _)) = old.tables.iter().find(is_replaced)
            && let Some(old_table) = old.tables.remove(&old_oid)
        {
            old.tables.insert(oid, old_table);
        }
    }
}

impl Migration {
    /// The error says which difference the follower cannot repeat. `history` gets what the stream can have of
    /// the schemas between `old` and `new`.
    pub(super) fn plan(
        old: &SchemaObjects,
        new: &SchemaObjects,
        facts: &TableFacts,
        history: &mut SchemaHistory,
    ) -> Result<Self, String> {
        let mut migration = Self::default();
        for (&oid, table) in &new.tables {
            let (old_table, is_empty) =
                (old.tables.get(&oid), facts.empty_names.contains(&table.name));
            match old_table {
                Some(old_table) => {
                    let is_unrewritten = facts.unrewritten_oids.contains(&oid);
                    migration.compare_tables(oid, old_table, table, is_unrewritten, history)?;
                }
                None if history.ignored_names.contains(&table.name) && !is_empty
                    || old.tables.values().any(|other| other.name == table.name) =>
                {
                    return Err(format!("{} replaces another relation", table.quote_name()));
                }
                None => _ = migration.added_oids.insert(oid),
            }
            if !is_empty {
                record_unseen_changes(oid, old_table, table, &mut history.transition);
            }
        }
        let dropped = old.tables.iter().filter(|(oid, _)| !new.tables.contains_key(oid));
        migration.dropped_tables = dropped.map(|(&oid, table)| (oid, table.clone())).collect();
        migration.compare_entries(old, new)?;
        let added_tables = migration.added_oids.iter().map(|oid| &new.tables[oid]);
        migration.has_other_changes |= !migration.added_columns.is_empty()
            || !migration.dropped_columns.is_empty()
            || added_tables.chain(migration.dropped_tables.values()).any(|it| !it.is_partition());
        Ok(migration)
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.has_other_changes && self.added_oids.is_empty() && self.dropped_tables.is_empty()
    }

    fn compare_tables(
        &mut self,
        oid: u32,
        old: &TableDigest,
        new: &TableDigest,
        is_unrewritten: bool,
        history: &SchemaHistory,
    ) -> Result<(), String> {
        let name = old.quote_name();
        if (&old.name, &old.root_name, &old.key) != (&new.name, &new.root_name, &new.key) {
            return Err(format!("{name} has another name, parent or key"));
        }
        let last_number = old.columns.values().map(|column| column.number).max().unwrap_or(0);
        for (column_name, column) in &new.columns {
            let was_dropped =
                || history.dropped_columns.get(&oid).is_some_and(|it| it.contains(column_name));
            match old.columns.get(column_name) {
                Some(old)
                    if (old.hash, old.number) == (column.hash, column.number)
                        && (old.writer_id == column.writer_id || is_unrewritten) => {}
                // A renamed column keeps its number.
                None if !(1..=last_number).contains(&column.number) && !was_dropped() => {
                    self.added_columns.insert((oid, column_name.clone()));
                }
                _ => {
                    return Err(format!(
                        "the column {column_name:?} of {name} is altered or replaced"
                    ));
                }
            }
        }
        let dropped_names = old.columns.keys().filter(|name| !new.columns.contains_key(*name));
        self.dropped_columns.extend(dropped_names.map(|name| (oid, name.clone())));
        Ok(())
    }

    fn compare_entries(&mut self, old: &SchemaObjects, new: &SchemaObjects) -> Result<(), String> {
        let dropped_parts = old.list_dependents(&self.dropped_tables.keys().copied().collect());
        let mut replaced_descriptions = BTreeSet::new();
        for (description, entry) in &old.entries {
            let is_dropped_part = dropped_parts.contains(description);
            match new.entries.get(description) {
                None if is_dropped_part => continue,
                None => self.add_drop(description, entry)?,
                Some(new_entry) if entry.is_equivalent_to(new_entry) && !is_dropped_part => {
                    continue;
                }
                // It is created with OR REPLACE.
                Some(new_entry)
                    if new_entry.oid == entry.oid
                        && find_kind(&["FUNCTION ", "PROCEDURE "], description).is_some() =>
                {
                    self.added_entries.insert(description.clone());
                }
                Some(new_entry) if new_entry.extends_enum(entry) => {
                    self.extended_enums.insert(description.clone());
                }
                Some(_) => _ = replaced_descriptions.insert(description.clone()),
            }
            self.has_other_changes |= !description.starts_with("INDEX ATTACH ");
            self.has_new_definition |= find_kind(&DEFINITION_KINDS, description).is_some()
                && new.entries.get(description).is_some_and(|it| it.hash != entry.hash);
            self.is_incompatible |= find_kind(&PASSIVE_KINDS, description).is_none()
                || description.starts_with("INDEX ") && entry.restriction_id.is_some();
        }
        for description in new.add_dependents(replaced_descriptions) {
            let entry = &new.entries[&description];
            let is_routine = find_kind(&["FUNCTION ", "PROCEDURE "], &description).is_some();
            if find_drop_rank(&description, entry).is_none() && !is_routine {
                return Err(format!("{description} is altered"));
            }
            if old.entries.contains_key(&description) {
                self.add_drop(&description, entry)?;
                self.added_entries.insert(description);
            }
        }
        let added_parts = new.list_dependents(&self.added_oids);
        for description in new.entries.keys().filter(|it| !old.entries.contains_key(*it)) {
            if find_kind(&UNSUPPORTED_KINDS, description).is_some() {
                return Err(format!("{description} is new"));
            }
            self.has_other_changes |= !added_parts.contains(description);
            self.added_entries.insert(description.clone());
        }
        Ok(())
    }

    fn add_drop(&mut self, description: &str, entry: &EntryDigest) -> Result<(), String> {
        let (drops, rank) = match find_drop_rank(description, entry) {
            Some(rank) => (&mut self.early_drops, Some(rank)),
            None => (&mut self.late_drops, find_kind(&SUPPORTING_KINDS, description)),
        };
        match rank.zip(entry.drop_statement.clone()) {
            Some(drop) => _ = drops.insert(drop),
            None if find_kind(&ATTACHED_KINDS, description).is_some() => {}
            None => return Err(format!("{description} is altered or removed")),
        }
        Ok(())
    }
}

/// Records in `transition` that the table `oid` has had a name or a column that neither `old` nor `new` shows.
fn record_unseen_changes(
    oid: u32,
    old: Option<&TableDigest>,
    new: &TableDigest,
    transition: &mut Transition,
) {
    let old_writer_id = old.and_then(|old| old.name_writer_id);
    transition.has_renamed_table |= old_writer_id.is_some_and(|id| Some(id) != new.name_writer_id);
    transition.has_new_partition |= old.is_none() && new.is_partition();
    let old_numbers = old.iter().flat_map(|old| old.columns.values().map(|it| it.number));
    let old_count = old_numbers.chain(old.map(|old| old.attribute_count)).max().unwrap_or(0);
    let added_columns = new.columns.iter().filter(|(_, column)| column.number > old_count);
    let seen_count = old_count + added_columns.clone().count() as u32;
    // A dropped column keeps its number but not its name, so the stream can have its values under a later one's.
    let had_unseen_column = transition.unseen_column_oids.contains(&oid);
    for (name, _) in added_columns.filter(|it| it.1.number > seen_count || had_unseen_column) {
        transition.doubtful_columns.entry(oid).or_default().insert(name.clone());
    }
    if new.has_storage && new.attribute_count > seen_count {
        transition.unseen_column_oids.insert(oid);
    }
}
