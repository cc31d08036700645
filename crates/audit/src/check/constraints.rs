//! Tests each table's constraints against its masked sample.

use std::collections::{BTreeMap, HashSet};

use shadowtee_database::SqlContext;
use shadowtee_masking::{Action, Masker};
use shadowtee_snapshot::{
    Constraint, ConstraintKind, QualifiedName, UnenforcedConstraint, list_unenforced_constraints,
    mask_column_values, quote_identifier,
};
use tokio_postgres::{Client, Row};

use super::FindingKind;
use crate::database::{TableSample, get_policy_name};
use crate::{AuditError, DatabaseSample};

/// Columns whose masked values would fail a snapshot.
pub(crate) struct Violation {
    pub kind: FindingKind,
    pub table: QualifiedName,
    pub columns: Vec<String>,
    pub requirement: Requirement,
    pub message: String,
}

/// What the masked values fail to be.
pub(crate) enum Requirement {
    Distinct,
    /// Such that this SQL expression holds.
    Expression(String),
    Other,
}

struct MaskedColumn<'a> {
    name: &'a String,
    type_name: &'a str,
    action: Action,
    raw_values: &'a [Option<String>],
    values: Vec<Option<String>>,
}

struct TableChecker<'a> {
    client: &'a Client,
    sample: &'a TableSample,
    /// The stored columns that can be masked, by name.
    columns: BTreeMap<&'a String, MaskedColumn<'a>>,
}

/// Whether a constraint limits a column to a list of values.
pub(crate) fn is_enum_check(kind: &ConstraintKind) -> bool {
    let ConstraintKind::Check { expression } = kind else { return false };
    let code = String::from_iter(expression.split('\'').step_by(2));
    let code = code.replace(" IS NOT NULL", "");
    // A literal has left only its cast.
    let is_closed =
        |branch: &str| ["= ANY", " IS NULL", " = ::"].iter().any(|it| branch.contains(it));
    code.contains("= ANY") && !code.contains("NOT ") && code.split(" OR ").all(is_closed)
}

/// Lists the constraints of `database` that `masker` violates.
pub(crate) async fn list_violations(
    masker: &Masker,
    database: &DatabaseSample,
) -> Result<Vec<Violation>, AuditError> {
    let mut sessions = Vec::new();
    for source in &database.sources {
        let client = source.connect_for_rows().await?;
        let indexes = client.query(include_str!("indexes.sql"), &[]).await;
        let indexes = indexes.describe_sql("list the exclusion constraints and unique indexes")?;
        sessions.push((client, indexes));
    }
    let mut violations = Vec::new();
    for sample in &database.tables {
        let ((client, indexes), QualifiedName { schema, name }) =
            (&sessions[sample.origin.0], &sample.origin.1);
        let is_own = |index: &&Row| {
            (index.get("schema_name"), index.get("table_name")) == (&**schema, &**name)
        };
        let indexes = Vec::from_iter(indexes.iter().filter(is_own));
        let checker = TableChecker::create(client, masker, sample, &mut violations);
        let unenforced = list_unenforced_constraints(client, &[&sample.table], masker).await?;
        violations.extend(unenforced.iter().map(|it| checker.describe_unenforced(it)));
        let is_enforced = |name: &str| unenforced.iter().all(|it| it.name != name);
        for constraint in sample.table.constraints.iter().filter(|it| is_enforced(&it.name)) {
            if indexes.iter().all(|index| index.get::<_, &str>("name") != constraint.name) {
                violations.extend(checker.check_constraint(constraint).await);
            }
        }
        for index in indexes.into_iter().filter(|index| is_enforced(index.get("name"))) {
            violations.extend(checker.check_index(index).await);
        }
        violations.extend(checker.check_columns().await);
    }
    Ok(violations)
}

impl<'a> TableChecker<'a> {
    fn create(
        client: &'a Client,
        masker: &Masker,
        sample: &'a TableSample,
        violations: &mut Vec<Violation>,
    ) -> Self {
        let mut checker = Self { client, sample, columns: BTreeMap::new() };
        for (column, raw_values) in sample.list_columns().filter(|(it, _)| !it.is_generated) {
            let (name, type_name) = (&column.name, &column.type_name);
            match mask_column_values(masker, &sample.table, column, raw_values) {
                Ok(values) => {
                    let action = sample.create_masker(masker, column).action();
                    checker
                        .columns
                        .insert(name, MaskedColumn { name, type_name, action, raw_values, values });
                }
                Err(message) => {
                    let violation = checker.build_violation(
                        std::slice::from_ref(name),
                        Requirement::Other,
                        message,
                    );
                    violations.push(Violation { kind: FindingKind::Unmaskable, ..violation });
                }
            }
        }
        checker
    }

    fn build_violation(
        &self,
        columns: &[String],
        requirement: Requirement,
        message: String,
    ) -> Violation {
        let (kind, table) = (FindingKind::ViolatedConstraint, self.sample.table.name.clone());
        Violation { kind, table, columns: columns.into(), requirement, message }
    }

    fn describe_constraint(&self, name: &str, columns: &[String]) -> String {
        format!(
            "constraint {name} on {} ({})",
            get_policy_name(&self.sample.table.name),
            columns.join(", ")
        )
    }

    fn describe_unenforced(&self, constraint: &UnenforcedConstraint) -> Violation {
        let subject = self.describe_constraint(&constraint.name, &constraint.columns);
        let message = format!(
            "the snapshot does not enforce {subject}; keep these columns if the service relies on it"
        );
        let violation = self.build_violation(&[], Requirement::Other, message);
        Violation { kind: FindingKind::UnenforcedConstraint, ..violation }
    }

    /// Returns the columns called `names`, if all are stored and masking can change one.
    fn find_masked_columns(&self, names: &[String]) -> Option<Vec<&MaskedColumn<'a>>> {
        let columns: Vec<_> =
            names.iter().map(|name| self.columns.get(name)).collect::<Option<_>>()?;
        columns.iter().any(|column| column.is_masked()).then_some(columns)
    }

    async fn check_constraint(
        &self,
        Constraint { name, columns: names, kind, .. }: &Constraint,
    ) -> Option<Violation> {
        let subject = self.describe_constraint(name, names);
        if !names.iter().all(|name| self.columns.contains_key(name)) {
            let message = format!("{subject} has a generated or unmaskable column");
            let violation = self.build_violation(&[], Requirement::Other, message);
            return Some(Violation { kind: FindingKind::NotChecked, ..violation });
        }
        let columns = self.find_masked_columns(names)?;
        let (requirement, message) = match kind {
            ConstraintKind::PrimaryKey | ConstraintKind::Unique if has_new_duplicates(&columns) => {
                (
                    Requirement::Distinct,
                    format!("{subject} is unique, but masking makes distinct values equal"),
                )
            }
            ConstraintKind::Check { expression } => {
                let query = format!("SELECT count(*) FROM masked WHERE NOT ({expression})");
                let has_no_value = columns[0].raw_values.iter().all(Option::is_none);
                let problem = match self.count_failures(&columns, &query).await {
                    None if has_no_value
                        && is_enum_check(kind)
                        && columns[0].action == Action::Tokenize =>
                    {
                        "allows no token".into()
                    }
                    problem => problem?,
                };
                (
                    Requirement::Expression(expression.clone()),
                    format!("after masking, {subject} {problem}"),
                )
            }
            _ => return None,
        };
        Some(self.build_violation(names, requirement, message))
    }

    /// Checks a row of `indexes.sql`.
    async fn check_index(&self, index: &Row) -> Option<Violation> {
        let [names, elements, equal_names]: [Vec<String>; 3] =
            ["columns", "elements", "equal_columns"].map(|name| index.get(name));
        let (subject, columns) = (
            self.describe_constraint(index.get("name"), &names),
            self.find_masked_columns(&names)?,
        );
        if index.get("is_exclusion") {
            // Tokens keep equality but no order, so rows outside the sample would conflict too.
            let is_unsafe = |column: &&&MaskedColumn| {
                column.is_masked()
                    && (column.action != Action::Tokenize || !equal_names.contains(column.name))
            };
            let names =
                Vec::from_iter(columns.iter().filter(is_unsafe).map(|column| column.name.clone()));
            let message = format!(
                "{subject} excludes overlapping rows, and masking moves the values of {}",
                names.join(", ")
            );
            return (!names.is_empty())
                .then(|| self.build_violation(&names, Requirement::Other, message));
        }
        let key = format!("ROW({})", elements.join(", "));
        let predicate = index.get::<_, Option<&str>>("predicate").unwrap_or("true");
        let query = format!(
            "SELECT count(*) - pg_catalog.count(DISTINCT {key}) FROM masked WHERE ({predicate}) AND {key} IS NOT NULL"
        );
        let problem = match self.count_failures(&columns, &query).await {
            None if columns
                .iter()
                .any(|it| it.action == Action::Redact && it.type_name != "boolean")
                && elements.len() == 1
                && predicate == "true" =>
            {
                "gets one value for every row".into()
            }
            problem => problem?,
        };
        let message = format!("{subject} is unique, but after masking it {problem}");
        Some(self.build_violation(&names, Requirement::Distinct, message))
    }

    /// Checks each column's type, which includes a domain's constraints, and the partition key.
    async fn check_columns(&self) -> Vec<Violation> {
        let table = get_policy_name(&self.sample.table.name);
        let mut violations = Vec::new();
        for column in self.sample.table.columns.iter() {
            let Some(masked) = self.columns.get(&column.name).filter(|it| it.is_masked()) else {
                continue;
            };
            let (name, type_name) = (&column.name, masked.type_name);
            let query = format!(
                "SELECT pg_catalog.count(value::{type_name}) FROM pg_catalog.unnest($1::text[]) AS value"
            );
            let message = if column.is_partition_key && !self.accepts_any_key().await {
                format!("{table}.{name} is a masked partition key, so a row may fit no partition")
            } else if self.client.query_one(&query, &[&masked.values]).await.is_err() {
                format!("after masking, {table}.{name} has a value that is not a valid {type_name}")
            } else {
                continue;
            };
            violations.push(self.build_violation(
                std::slice::from_ref(name),
                Requirement::Other,
                message,
            ));
        }
        violations
    }

    /// Whether the partitioned table has a partition for every key.
    async fn accepts_any_key(&self) -> bool {
        let query = "SELECT FROM pg_partitioned_table \
            WHERE partrelid = $1::text::regclass AND (partstrat = 'h' OR partdefid <> 0)";
        self.client.query_one(query, &[&self.sample.origin.1.quote()]).await.is_ok()
    }

    /// Runs `query`, which counts the failing rows of the relation `masked`, and describes them.
    async fn count_failures(&self, columns: &[&MaskedColumn<'_>], query: &str) -> Option<String> {
        let format_column = |(index, column): (usize, &&MaskedColumn)| {
            let name = quote_identifier(column.name);
            format!("pg_catalog.unnest(${}::text[])::{} AS {name}", index + 1, column.type_name)
        };
        let list = Vec::from_iter(columns.iter().enumerate().map(format_column)).join(", ");
        let query = format!("WITH masked AS (SELECT {list}) {query}");
        let parameters: Vec<_> = columns.iter().map(|column| &column.values as _).collect();
        // The error's text may quote a value.
        match self.client.query_one(&query, &parameters).await.map(|row| row.get::<_, i64>(0)) {
            Ok(0) => None,
            Ok(count) => {
                Some(format!("fails for {count} of {} sampled rows", columns[0].values.len()))
            }
            Err(error) => Some(format!(
                "raises SQLSTATE {}",
                error.code().map_or("unknown", |state| state.code())
            )),
        }
    }
}

impl MaskedColumn<'_> {
    /// Whether masking changes a sampled value, or would change a later one.
    fn is_masked(&self) -> bool {
        let is_scalar = |value: &String| !value.starts_with(['[', '(', '{']);
        let has_changed = |(masked, raw): (&Option<String>, &Option<String>)| {
            masked != raw && raw.as_ref().is_some_and(is_scalar)
        };
        match self.action {
            // The masker quotes the bounds of a range and the elements of an array.
            Action::Keep => self.values.iter().zip(self.raw_values).any(has_changed),
            Action::Tokenize => self.type_name != "boolean",
            _ => true,
        }
    }
}

fn has_new_duplicates(columns: &[&MaskedColumn]) -> bool {
    let count_distinct = |is_masked: bool| {
        let get_key = |row: usize| -> Vec<_> {
            columns
                .iter()
                .map(|column| if is_masked { &column.values[row] } else { &column.raw_values[row] })
                .collect()
        };
        (0..columns[0].values.len()).map(get_key).collect::<HashSet<_>>().len()
    };
    columns.iter().all(|column| matches!(column.action, Action::Redact | Action::Generalize))
        || count_distinct(true) < count_distinct(false)
}
