//! Reads production's schema as [`SchemaObjects`], with the SQL that creates each of them.

use std::collections::{BTreeMap, HashMap};
use std::hash::{Hash, Hasher};

use shadowtee_database::{Programs, SqlContext};
use shadowtee_masking::ALGORITHM_VERSION;
use tokio_postgres::Row;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::archive::SchemaArchive;
use super::globals::Globals;
use super::objects::{ColumnDigest, EntryDigest, STAMP_QUERY, SchemaObjects, TableDigest};
use super::table_parts::{ColumnLine, SplitTable};
use super::{SourceView, select_tables};
use crate::SnapshotBuilder;
use crate::error::Result;
use crate::schema::{DatabaseSchema, Table, UnenforcedConstraint};

/// Everything in a snapshot of one database except its rows and sequence values.
pub(crate) struct SchemaDefinition {
    /// Of all of it.
    pub(crate) digest: u64,
    pub(crate) objects: SchemaObjects,
    /// By the table's OID and the column's name.
    pub(crate) column_lines: HashMap<(u32, String), ColumnLine>,
    /// By description, the SQL of each entry that is a part of a `CREATE TABLE` or has a placeholder.
    pub(crate) own_statements: BTreeMap<String, String>,
    /// By description, the table's OID for each entry that is a part of a `CREATE TABLE`.
    pub(crate) part_owners: BTreeMap<String, u32>,
    globals: Globals,
    archive: SchemaArchive,
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = Xxh3::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Returns the literals of the labels in the `lines` of an entry, if that creates an enum.
fn list_labels(lines: &[String]) -> Vec<String> {
    let is_enum = lines.first().is_some_and(|line| line.ends_with(" AS ENUM ("));
    let labels = lines.iter().filter(|_| is_enum).filter_map(|line| line.strip_prefix("    "));
    labels.map(|label| label.trim_end_matches(',').into()).collect()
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
        let object_rows = view.client.query(include_str!("drop_statements.sql"), &[]).await;
        let object_rows = object_rows.describe_sql("list production's objects")?;
        let unenforced = builder.list_placeholders(&view.client, schema).await?;
        let (lines, statements) = tokio::try_join!(
            archive.list_definitions(programs),
            archive.list_statements(programs)
        )?;
        // A release can mask more than the one that activated the policy, under the same fingerprint.
        let description = globals.describe(|_| true);
        let objects = SchemaObjects {
            global_digest: compute_hash((ALGORITHM_VERSION, &description)),
            role_hashes: globals.role_statements.iter().map(compute_hash).collect(),
            ..SchemaObjects::default()
        };
        let mut definition = Self {
            digest: compute_hash((ALGORITHM_VERSION, &column_versions, description, lines)),
            objects,
            column_lines: HashMap::new(),
            own_statements: BTreeMap::new(),
            part_owners: BTreeMap::new(),
            globals,
            archive,
        };
        definition.add_entries(schema, statements, &object_rows);
        definition.add_placeholders(&unenforced);
        definition.add_tables(schema, &column_versions);
        let oids = definition.objects.list_stamped_oids();
        let row = view.client.query_one(STAMP_QUERY, &[&oids, &true]).await;
        definition.objects.definition_stamp =
            row.describe_sql("read production's definitions")?.get(0);
        Ok(definition)
    }

    /// `statements` has the lines of each entry by its ID, and `object_rows` are those of `drop_statements.sql`.
    fn add_entries(
        &mut self,
        schema: &DatabaseSchema,
        mut statements: HashMap<String, Vec<String>>,
        object_rows: &[Row],
    ) {
        let object_rows = HashMap::<(u32, u32), _>::from_iter(
            object_rows.iter().map(|row| ((row.get("catalog_oid"), row.get("oid")), row)),
        );
        let tables = HashMap::<_, _>::from_iter(schema.tables.iter().map(|it| (it.oid, it)));
        let roots = HashMap::<_, _>::from_iter(schema.tables.iter().map(|it| (&it.name, it)));
        let entries = self.archive.entries.clone();
        let entries_by_id = HashMap::<_, _>::from_iter(entries.iter().map(|it| (it.get_id(), it)));
        for entry in &entries {
            let (oid, description) = (entry.get_oid(), entry.get_description());
            let mut lines = statements.remove(entry.get_id()).unwrap_or_default();
            if let Some(table) = tables.get(&oid).filter(|_| description.starts_with("TABLE ")) {
                let root = roots.get(&table.root_name).copied().filter(|_| table.is_partition());
                lines =
                    self.add_table_parts(table, description, SplitTable::new(table, root, lines));
            }
            let dependencies =
                entry.dependency_ids.iter().filter_map(|id| entries_by_id.get(&**id));
            let digest = self.objects.entries.entry(description.into()).or_default();
            if let Some(row) = object_rows.get(&(entry.get_catalog_oid(), oid)) {
                digest.drop_statement = row.get("drop_statement");
                digest.restriction_id = row.get("restriction_id");
            } else if description.starts_with("ACL ") && !description.contains(" COLUMN ") {
                digest.drop_statement = dependencies.clone().find_map(|it| {
                    object_rows.get(&(it.get_catalog_oid(), it.get_oid()))?.get("reset_statement")
                });
            }
            digest.labels = list_labels(&lines);
            (digest.hash, digest.oid) = (compute_hash((digest.hash, lines)), oid);
            let hashes = dependencies.map(|it| xxh3_64(it.get_description().as_bytes()));
            digest.dependencies.extend(hashes);
        }
    }

    /// Returns the lines that remain for the entry of `table`, which has `description`.
    fn add_table_parts(
        &mut self,
        table: &Table,
        description: &str,
        split: SplitTable,
    ) -> Vec<String> {
        let lines = split.column_lines.into_iter();
        self.column_lines.extend(lines.map(|(name, line)| ((table.oid, name), line)));
        for part in split.parts {
            let digest = EntryDigest {
                hash: compute_hash(&part.create_statement),
                oid: part.restriction_id.unwrap_or(0),
                dependencies: vec![xxh3_64(description.as_bytes())],
                drop_statement: Some(part.drop_statement),
                restriction_id: part.restriction_id,
                ..EntryDigest::default()
            };
            self.objects.entries.insert(part.description.clone(), digest);
            self.part_owners.insert(part.description.clone(), table.oid);
            self.own_statements.insert(part.description, part.create_statement);
        }
        split.other_lines
    }

    /// Replaces the SQL of each of `constraints` with that of its placeholder, which refuses no row.
    fn add_placeholders(&mut self, constraints: &[UnenforcedConstraint]) {
        for (description, entry) in &mut self.objects.entries {
            let constraint = constraints.iter().find(|it| it.oid == entry.oid);
            if let Some(constraint) = constraint.filter(|_| entry.restriction_id.is_some()) {
                let statements = [&constraint.constraint_statement, &constraint.index_statement];
                let statements = statements.into_iter().flatten();
                let script = statements.map(|it| constraint.format_placeholder(it)).collect();
                self.own_statements.insert(description.clone(), script);
                self.part_owners.remove(description);
                entry.restriction_id = None;
            }
        }
    }

    /// `column_versions` is the result of `column_versions.sql`.
    fn add_tables(&mut self, schema: &DatabaseSchema, column_versions: &str) {
        let mut versions = HashMap::<u32, Vec<(u32, u32)>>::new();
        for text in column_versions.split_terminator(',') {
            let mut numbers = text.split(' ').map(|number| number.parse().unwrap_or(0));
            let [oid, number, writer_id] = [(); 3].map(|()| numbers.next().unwrap_or(0));
            versions.entry(oid).or_default().push((number, writer_id));
        }
        for table in &schema.tables {
            let versions = versions.remove(&table.oid).unwrap_or_default();
            let columns = table.columns.iter().enumerate().map(|(index, column)| {
                let (number, writer_id) = versions.get(index).copied().unwrap_or_default();
                let line = self.column_lines.get(&(table.oid, column.name.clone()));
                let text = line.map(|line| line.head.as_ref().unwrap_or(&line.text));
                let hash = compute_hash((text, &column.type_name));
                (column.name.clone(), ColumnDigest { hash, number, writer_id })
            });
            let list_names = |is_selected: fn(&crate::Column) -> bool| {
                let columns = table.columns.iter().filter(|it| is_selected(it));
                columns.map(|it| it.name.clone()).collect()
            };
            let digest = TableDigest {
                name: (table.name.schema.clone(), table.name.name.clone()),
                root_name: (table.root_name.schema.clone(), table.root_name.name.clone()),
                has_storage: table.has_storage,
                key: list_names(|column| column.is_replica_identity),
                partition_key: list_names(|column| column.selects_partition),
                columns: columns.collect(),
                attribute_count: table.attribute_count,
                name_writer_id: Some(table.name_writer_id),
            };
            self.objects.tables.insert(table.oid, digest);
        }
    }

    /// Returns the SQL that adds the roles and memberships which `old` lacks, or `None` if its other globals differ.
    pub(crate) fn format_added_roles(&self, old: &SchemaObjects) -> Option<String> {
        let is_old = |statement: &String| old.role_hashes.contains(&compute_hash(statement));
        // Another database of the same server may have added the role.
        let format_statement = |statement| {
            format!(
                "DO $role$ BEGIN {statement} \
                 EXCEPTION WHEN duplicate_object OR unique_violation THEN END $role$;\n"
            )
        };
        let statements = self.globals.role_statements.iter().filter(|it| !is_old(it));
        (compute_hash((ALGORITHM_VERSION, self.globals.describe(is_old))) == old.global_digest)
            .then(|| statements.map(format_statement).collect())
    }

    /// Returns the SQL that creates the archive's entries whose descriptions are `is_selected`.
    pub(crate) async fn format_script(
        &self,
        programs: &Programs,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<String> {
        let entries = self.archive.entries.iter().filter(|entry| {
            let description = entry.get_description();
            is_selected(description) && !self.own_statements.contains_key(description)
        });
        self.archive.format_script(programs, &Vec::from_iter(entries.cloned())).await
    }
}
