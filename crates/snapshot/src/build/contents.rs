//! The table of contents of a schema archive, as `pg_restore --list --verbose` prints it.

use std::collections::HashSet;

const DEPENDENCIES_PREFIX: &str = ";\tdepends on:";
/// Kinds of entries that can belong to an extension's object without depending on its entry.
const ATTACHMENT_KINDS: [&str; 4] = ["ACL ", "DEFAULT ACL ", "POLICY ", "ROW SECURITY "];
const CONSTRAINT_KINDS: [&str; 4] =
    ["CHECK CONSTRAINT ", "CONSTRAINT ", "FK CONSTRAINT ", "INDEX "];

#[derive(Clone)]
pub(super) struct Entry {
    /// Such as `7; 3079 16385 EXTENSION - citext`.
    pub(super) line: String,
    pub(super) dependency_ids: Vec<String>,
}

impl Entry {
    pub(super) fn parse_list(text: &str) -> Vec<Self> {
        let mut entries: Vec<Self> = Vec::new();
        for line in text.lines() {
            if let (Some(ids), Some(entry)) =
                (line.strip_prefix(DEPENDENCIES_PREFIX), entries.last_mut())
            {
                entry.dependency_ids = ids.split_whitespace().map(String::from).collect();
            } else if !line.starts_with(';') {
                entries.push(Self { line: line.into(), dependency_ids: Vec::new() });
            }
        }
        entries
    }

    pub(super) fn get_id(&self) -> &str {
        self.line.split(';').next().unwrap_or_default()
    }

    /// Returns the OID of its object in production, or 0.
    pub(super) fn get_oid(&self) -> u32 {
        self.line.split(' ').nth(2).and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    /// Returns the OID of the catalog that has its object, or 0.
    pub(super) fn get_catalog_oid(&self) -> u32 {
        self.line.split(' ').nth(1).and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    /// Whether it creates the constraint or index that has `oid` in production.
    pub(super) fn is_constraint_or_index(&self, oid: u32) -> bool {
        self.get_oid() == oid
            && CONSTRAINT_KINDS.iter().any(|kind| self.get_description().starts_with(kind))
    }

    /// Returns what follows the three numbers of the line.
    pub(super) fn get_description(&self) -> &str {
        self.line.splitn(4, ' ').nth(3).unwrap_or_default().trim_end()
    }
}

/// Removes from `entries` those that `is_omitted` selects, and all that depend on them except
/// tables, whose absence must fail the snapshot.
///
/// Returns the grants and policies that may be of an omitted entry's objects, which it also removes.
pub(super) fn remove_with_dependents(
    entries: &mut Vec<Entry>,
    is_omitted: impl Fn(&Entry) -> bool,
) -> Vec<Entry> {
    let mut omitted_ids = HashSet::new();
    entries.retain(|entry| {
        let is_dependent = entry.dependency_ids.iter().any(|id| omitted_ids.contains(id))
            && !entry.get_description().starts_with("TABLE ");
        let is_removed = is_omitted(entry) || is_dependent;
        if is_removed {
            tracing::warn!(
                "the snapshot omits {}, which cannot run here or on masked rows",
                entry.get_description()
            );
            omitted_ids.insert(entry.get_id().to_owned());
        }
        !is_removed
    });
    let is_attachment = |entry: &mut Entry| {
        let description = entry.get_description();
        !omitted_ids.is_empty() && ATTACHMENT_KINDS.iter().any(|kind| description.starts_with(kind))
    };
    entries.extract_if(.., is_attachment).collect()
}
