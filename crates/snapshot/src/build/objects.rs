//! Digests of a schema's objects, which show in what way two versions of the schema differ.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use shadowtee_database::{Programs, SqlContext};
use shadowtee_masking::ALGORITHM_VERSION;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::archive::SchemaArchive;
use super::globals::Globals;
use super::{SourceView, select_tables};
use crate::error::Result;
use crate::schema::{DatabaseSchema, Table};
use crate::{SnapshotBuilder, quote_identifier};

const INDEX_NAMES_QUERY: &str = "SELECT pg_class.oid, format('%I.%I', nspname, relname) FROM pg_class \
    JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE relkind IN ('i', 'I') AND pg_class.oid >= 16384";

/// Everything in a snapshot of one database except its rows and sequence values.
pub(crate) struct SchemaDefinition {
    /// Of all of it.
    pub(crate) digest: u64,
    pub(crate) objects: SchemaObjects,
    /// The line of `CREATE TABLE` for each column that has one, by the table's OID and the column's name.
    pub(crate) column_lines: HashMap<(u32, String), String>,
    archive: SchemaArchive,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SchemaObjects {
    /// Of the roles, the parameters and the masking algorithm.
    pub(crate) global_digest: u64,
    /// By the description of an entry of the schema's archive, such as `INDEX public by_name app`.
    pub(crate) entries: BTreeMap<String, EntryDigest>,
    /// By OID.
    pub(crate) tables: BTreeMap<u32, TableDigest>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EntryDigest {
    /// Of its SQL, without a table's columns.
    pub(crate) hash: u64,
    /// In production.
    pub(crate) oid: u32,
    /// The hashes of the descriptions of the entries that it depends on.
    dependencies: Vec<u64>,
    /// The quoted name, if it is an index.
    pub(crate) index_name: Option<String>,
    /// The checks in its `CREATE TABLE`, from the newest.
    #[serde(skip)]
    pub(crate) checks: Vec<InlineCheck>,
    /// The OID of the table whose grants it has.
    #[serde(skip)]
    pub(crate) granted_oid: Option<u32>,
}

#[derive(Clone)]
pub(crate) struct InlineCheck {
    pub(crate) oid: u32,
    /// It starts with `CONSTRAINT`.
    pub(crate) clause: String,
    /// The `hash` of its table's entry without it and the newer ones.
    pub(crate) previous_hash: u64,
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
    /// How many of the columns that it has ever had are accounted for. State files before version 5 lack it.
    #[serde(default)]
    pub(crate) attribute_count: u32,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColumnDigest {
    /// Of its line in `CREATE TABLE`.
    pub(crate) hash: u64,
    /// These are as in `column_versions.sql`, and 0 where that has none.
    pub(crate) number: u32,
    pub(crate) writer_id: u32,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = Xxh3::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn starts_with_name(text: &str, name: &str) -> bool {
    let starts_with =
        |name: &str| text.strip_prefix(name).is_some_and(|rest| rest.starts_with(' '));
    starts_with(name) || starts_with(&quote_identifier(name))
}

/// Returns the name of the column of `table` that `line` of its `CREATE TABLE` defines.
fn find_column<'a>(table: &'a Table, line: &str) -> Option<&'a String> {
    let text = line.strip_prefix("    ")?;
    table.columns.iter().map(|column| &column.name).find(|name| starts_with_name(text, name))
}

/// Lists the checks in the `lines` of the entry of `table`, from the newest.
fn list_checks(table: &Table, mut lines: Vec<String>) -> Vec<InlineCheck> {
    let mut constraints = Vec::from_iter(&table.constraints);
    constraints.sort_by_key(|constraint| Reverse(constraint.oid));
    let checks = constraints.into_iter().filter_map(|constraint| {
        let index = lines.iter().position(|line| {
            let text = line.strip_prefix("    CONSTRAINT ");
            text.is_some_and(|text| starts_with_name(text, &constraint.name))
        })?;
        let clause = lines.remove(index).trim_start().into();
        Some(InlineCheck {
            oid: constraint.oid,
            clause,
            previous_hash: compute_hash((0u64, &lines)),
        })
    });
    checks.collect()
}

impl SchemaDefinition {
    /// `schema` is what `view` sees.
    pub(crate) async fn read(
        builder: &SnapshotBuilder,
        view: &SourceView,
        schema: &DatabaseSchema,
        programs: &Programs,
    ) -> Result<Self> {
        let (globals, archive) = tokio::try_join!(
            Globals::read(view),
            SchemaArchive::dump(view, programs, &builder.masker)
        )?;
        let oids =
            Vec::from_iter(select_tables(&builder.config, schema).iter().map(|table| table.oid));
        let row = view.client.query_one(include_str!("column_versions.sql"), &[&oids]).await;
        let column_versions: String = row.describe_sql("read production's columns")?.get(0);
        let rows = view
            .client
            .query(INDEX_NAMES_QUERY, &[])
            .await
            .describe_sql("list production's indexes")?;
        let index_names =
            HashMap::<u32, String>::from_iter(rows.iter().map(|row| (row.get(0), row.get(1))));
        let (lines, mut statements) = tokio::try_join!(
            archive.list_definitions(programs),
            archive.list_statements(programs)
        )?;
        // A release can mask more than the one that activated the policy, under the same fingerprint.
        let digest = compute_hash((ALGORITHM_VERSION, &column_versions, globals.describe(), lines));
        let global_digest = compute_hash((ALGORITHM_VERSION, globals.describe()));

        let (mut objects, mut column_lines) =
            (SchemaObjects { global_digest, ..Default::default() }, HashMap::new());
        let tables =
            HashMap::<_, _>::from_iter(schema.tables.iter().map(|table| (table.oid, table)));
        let hashes = archive
            .entries
            .iter()
            .map(|it| (it.get_id(), xxh3_64(it.get_description().as_bytes())));
        let hashes = HashMap::<_, _>::from_iter(hashes);
        let table_entries = archive.entries.iter().filter(|it| tables.contains_key(&it.get_oid()));
        let table_oids =
            HashMap::<_, _>::from_iter(table_entries.map(|it| (it.get_id(), it.get_oid())));
        for entry in &archive.entries {
            let (oid, description) = (entry.get_oid(), entry.get_description());
            let mut lines = statements.remove(entry.get_id()).unwrap_or_default();
            let digest = objects.entries.entry(description.into()).or_default();
            if let Some(table) = tables.get(&oid).filter(|_| description.starts_with("TABLE ")) {
                lines.retain_mut(|line| {
                    line.truncate(line.trim_end_matches(',').len());
                    let name = find_column(table, line);
                    column_lines
                        .extend(name.map(|name| ((oid, name.clone()), line.trim_start().into())));
                    name.is_none()
                });
                digest.checks = list_checks(table, lines.clone());
            }
            if description.starts_with("ACL ") && description.contains(" TABLE ") {
                digest.granted_oid =
                    entry.dependency_ids.iter().find_map(|id| table_oids.get(&**id).copied());
            }
            (digest.hash, digest.oid) = (compute_hash((digest.hash, lines)), oid);
            digest
                .dependencies
                .extend(entry.dependency_ids.iter().filter_map(|id| hashes.get(&**id)));
            digest.index_name =
                index_names.get(&oid).filter(|_| description.starts_with("INDEX ")).cloned();
        }
        let mut versions = HashMap::<u32, Vec<(u32, u32)>>::new();
        for text in column_versions.split_terminator(',') {
            let mut numbers = text.split(' ').map(|number| number.parse().unwrap_or(0));
            let [oid, number, writer_id] = [(); 3].map(|()| numbers.next().unwrap_or(0));
            versions.entry(oid).or_default().push((number, writer_id));
        }
        for table in &schema.tables {
            let versions = versions.remove(&table.oid).unwrap_or_default();
            objects.tables.insert(table.oid, TableDigest::new(table, &versions, &column_lines));
        }
        Ok(Self { digest, objects, column_lines, archive })
    }

    /// Returns the SQL that creates the entries whose descriptions are `is_selected`.
    pub(crate) async fn format_script(
        &self,
        programs: &Programs,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<String> {
        let entries =
            self.archive.entries.iter().filter(|entry| is_selected(entry.get_description()));
        self.archive.format_script(programs, &Vec::from_iter(entries.cloned())).await
    }
}

impl TableDigest {
    fn new(table: &Table, versions: &[(u32, u32)], lines: &HashMap<(u32, String), String>) -> Self {
        let columns = table.columns.iter().enumerate().map(|(index, column)| {
            let (number, writer_id) = versions.get(index).copied().unwrap_or_default();
            let hash =
                compute_hash((lines.get(&(table.oid, column.name.clone())), &column.type_name));
            (column.name.clone(), ColumnDigest { hash, number, writer_id })
        });
        let list_names = |is_selected: fn(&crate::Column) -> bool| {
            table.columns.iter().filter(|it| is_selected(it)).map(|it| it.name.clone()).collect()
        };
        Self {
            name: (table.name.schema.clone(), table.name.name.clone()),
            root_name: (table.root_name.schema.clone(), table.root_name.name.clone()),
            has_storage: table.has_storage,
            key: list_names(|column| column.is_replica_identity),
            partition_key: list_names(|column| column.selects_partition),
            columns: columns.collect(),
            attribute_count: table.attribute_count,
        }
    }

    pub(crate) fn is_partition(&self) -> bool {
        self.name != self.root_name
    }

    /// Returns the name as SQL.
    pub(crate) fn quote_name(&self) -> String {
        format!("{}.{}", quote_identifier(&self.name.0), quote_identifier(&self.name.1))
    }
}

impl SchemaObjects {
    /// Returns the descriptions of the tables with `oids`, and of every entry that depends on one of them.
    pub(crate) fn list_dependents(&self, oids: &BTreeSet<u32>) -> BTreeSet<String> {
        let (mut descriptions, mut hashes) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let previous_count = descriptions.len();
            for (description, entry) in &self.entries {
                if description.starts_with("TABLE ") && oids.contains(&entry.oid)
                    || entry.dependencies.iter().any(|hash| hashes.contains(hash))
                {
                    hashes.insert(xxh3_64(description.as_bytes()));
                    descriptions.insert(description.clone());
                }
            }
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
