//! Digests of a schema's objects, which show in what way two versions of the schema differ.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::quote_identifier;

pub(crate) const STAMP_QUERY: &str = include_str!("definition_stamp.sql");
/// The entries whose text decides what a query returns.
pub(crate) const DEFINITION_KINDS: [&str; 5] =
    ["FUNCTION ", "PROCEDURE ", "VIEW ", "MATERIALIZED VIEW ", "POLICY "];

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SchemaObjects {
    /// Of the roles, the parameters and the masking algorithm.
    pub(crate) global_digest: u64,
    /// By the description of an entry of the schema's archive, such as `INDEX public by_name app`. Each check,
    /// default and `NOT NULL` of a `CREATE TABLE` is an entry too.
    pub(crate) entries: BTreeMap<String, EntryDigest>,
    /// By OID.
    pub(crate) tables: BTreeMap<u32, TableDigest>,
    /// Of each statement that creates a role or a membership.
    #[serde(default)]
    pub(crate) role_hashes: BTreeSet<u64>,
    /// The result of [`STAMP_QUERY`] for their content. A state before version 6 lacks it.
    pub(crate) definition_stamp: Option<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct EntryDigest {
    /// Of its SQL, without a table's columns and checks.
    pub(crate) hash: u64,
    /// In production.
    pub(crate) oid: u32,
    /// The hashes of the descriptions of the entries that it depends on.
    pub(super) dependencies: Vec<u64>,
    /// These two are as in `drop_statements.sql`. For grants, it is the statement that resets them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) drop_statement: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) restriction_id: Option<u32>,
    /// The SQL literal of each label, if it is an enum.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) labels: Vec<String>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableDigest {
    /// The unquoted schema and name.
    pub(crate) name: (String, String),
    pub(crate) root_name: (String, String),
    pub(crate) has_storage: bool,
    /// The columns of its replica identity.
    pub(crate) key: Vec<String>,
    /// The columns that select it among the partitions of its root.
    pub(crate) partition_key: Vec<String>,
    pub(crate) columns: BTreeMap<String, ColumnDigest>,
    /// How many columns it has ever had. A state before version 5 lacks it.
    #[serde(default)]
    pub(crate) attribute_count: u32,
    /// The last transaction that has named it. A state before version 6 lacks it.
    pub(crate) name_writer_id: Option<u32>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColumnDigest {
    /// Of its line in `CREATE TABLE`, without the clauses that are entries.
    pub(crate) hash: u64,
    /// These are as in `column_versions.sql`, and 0 where that has none.
    pub(crate) number: u32,
    pub(crate) writer_id: u32,
}

impl EntryDigest {
    /// Whether it has the SQL of `other`, and has refused the same rows all along.
    pub(crate) fn is_equivalent_to(&self, other: &Self) -> bool {
        (self.hash, self.restriction_id) == (other.hash, other.restriction_id)
    }

    /// Whether it is the enum `old` with further labels.
    pub(crate) fn extends_enum(&self, old: &Self) -> bool {
        let mut labels = self.labels.iter();
        self.oid == old.oid
            && !old.labels.is_empty()
            && self.labels.len() > old.labels.len()
            && old.labels.iter().all(|label| labels.any(|it| it == label))
    }
}

impl TableDigest {
    pub(crate) fn is_partition(&self) -> bool {
        self.name != self.root_name
    }

    /// Returns the name as SQL.
    pub(crate) fn quote_name(&self) -> String {
        format!("{}.{}", quote_identifier(&self.name.0), quote_identifier(&self.name.1))
    }
}

impl SchemaObjects {
    /// Returns the first parameter of [`STAMP_QUERY`].
    pub(crate) fn list_stamped_oids(&self) -> Vec<u32> {
        let entries = self.entries.iter().filter(|(description, entry)| {
            !entry.labels.is_empty()
                || DEFINITION_KINDS.iter().any(|it| description.starts_with(it))
        });
        entries.map(|(_, entry)| entry.oid).collect()
    }

    /// Returns the descriptions of the tables with `oids`, and of every entry that depends on one of them.
    pub(crate) fn list_dependents(&self, oids: &BTreeSet<u32>) -> BTreeSet<String> {
        let tables = self.entries.iter().filter(|(description, entry)| {
            description.starts_with("TABLE ") && oids.contains(&entry.oid)
        });
        self.add_dependents(tables.map(|(description, _)| description.clone()).collect())
    }

    /// Returns `descriptions`, and those of every entry that depends on one of them.
    pub(crate) fn add_dependents(&self, mut descriptions: BTreeSet<String>) -> BTreeSet<String> {
        loop {
            let hashes = BTreeSet::from_iter(descriptions.iter().map(|it| xxh3_64(it.as_bytes())));
            let dependents = (self.entries.iter())
                .filter(|(_, entry)| entry.dependencies.iter().any(|hash| hashes.contains(hash)));
            let previous_count = descriptions.len();
            descriptions.extend(dependents.map(|(description, _)| description.clone()));
            if descriptions.len() == previous_count {
                return descriptions;
            }
        }
    }

    /// Removes the tables with `oids`, and what depends on them.
    pub(crate) fn remove_tables(&mut self, oids: &BTreeSet<u32>) {
        let descriptions = self.list_dependents(oids);
        self.entries.retain(|description, _| !descriptions.contains(description));
        self.tables.retain(|oid, _| !oids.contains(oid));
    }
}
