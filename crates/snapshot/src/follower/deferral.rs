//! Decides which steps of a migration must wait for the stream. It does no I/O.
//!
//! The catalog is read later than the stream's position. A table or column that it lacks can still have changes in
//! the stream, and those can violate a constraint that it has. So such a step is taken only once the stream has
//! passed a read that showed it, and if the current read still shows it. It then holds at the stream's position.

use std::collections::BTreeSet;

use super::history::Step;
use super::migration::find_drop_rank;
use crate::build::{SchemaObjects, TableDigest};

/// Turns `new` into the schema that the follower, which has `old`, can have now. Returns the steps that remain,
/// which are not `is_due`.
pub(super) fn defer_steps(
    old: &SchemaObjects,
    new: &mut SchemaObjects,
    is_due: impl Fn(&Step) -> bool,
) -> BTreeSet<Step> {
    let mut steps = BTreeSet::new();
    let mut try_defer = |step: Step| !is_due(&step) && steps.insert(step);
    let dropped_oids = retain_tables(old, new, &is_due, &mut try_defer);
    let dropped_parts = old.list_dependents(&dropped_oids);
    for (description, entry) in &old.entries {
        if !new.entries.contains_key(description)
            && !dropped_parts.contains(description)
            && find_drop_rank(description, entry).is_none()
            && try_defer(Step::DropEntry(description.clone()))
        {
            new.entries.insert(description.clone(), entry.clone());
        }
    }
    // A partition can be attached only with the constraints of its parent.
    let new_partitions =
        new.tables.iter().filter(|(oid, it)| it.is_partition() && !old.tables.contains_key(oid));
    let partition_parts = new.list_dependents(&new_partitions.map(|(&oid, _)| oid).collect());
    let create_step = |description: &String| {
        let entry = &new.entries[description];
        Step::AddEntry(description.clone(), entry.hash, entry.restriction_id)
    };
    let restrictions = new.entries.iter().filter(|&(description, entry)| {
        entry.restriction_id.is_some()
            && !old.entries.get(description).is_some_and(|old| old.is_equivalent_to(entry))
            && !partition_parts.contains(description)
            && !is_due(&create_step(description))
    });
    let descriptions = new.add_dependents(restrictions.map(|it| it.0.clone()).collect());
    steps.extend(descriptions.iter().map(create_step));
    new.entries.retain(|description, _| !descriptions.contains(description));
    steps
}

/// Adds to `new` each table and column of `old` whose drop `try_defer` defers. Returns the OIDs of the tables
/// that are dropped now.
fn retain_tables(
    old: &SchemaObjects,
    new: &mut SchemaObjects,
    is_due: &impl Fn(&Step) -> bool,
    try_defer: &mut impl FnMut(Step) -> bool,
) -> BTreeSet<u32> {
    let new_names = BTreeSet::from_iter(new.tables.values().map(|table| table.name.clone()));
    // The rows of a partition must leave its root.
    let has_name = |it: &TableDigest| new_names.contains(&it.root_name);
    let mut dropped_oids = BTreeSet::new();
    for (&oid, old_table) in &old.tables {
        match new.tables.get_mut(&oid) {
            Some(table) => {
                for (name, column) in &old_table.columns {
                    if !table.columns.contains_key(name)
                        && try_defer(Step::DropColumn(oid, name.clone()))
                    {
                        table.columns.insert(name.clone(), column.clone());
                    }
                }
            }
            None if !has_name(old_table) && try_defer(Step::DropTable(oid)) => {
                let mut table = old_table.clone();
                table.columns.retain(|name, _| !is_due(&Step::DropColumn(oid, name.clone())));
                new.tables.insert(oid, table);
            }
            None => _ = dropped_oids.insert(oid),
        }
    }
    dropped_oids
}
