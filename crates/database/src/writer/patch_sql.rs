//! Builds the statements for the operations of a patch. It does no I/O.

use shadowtee_capture::ColumnValue;

use super::StatementError;
use super::patch::{Assignment, PatchOperation, Precedence};
use super::target::{Target, TargetColumn};

/// A statement, all of whose parameters are `text`.
pub(super) struct Query<'v> {
    pub(super) text: String,
    pub(super) parameters: Vec<Option<&'v str>>,
}

impl From<&str> for Query<'_> {
    fn from(text: &str) -> Self {
        Self { text: text.into(), parameters: Vec::new() }
    }
}

/// Builds one statement, in which the table is called `target`.
pub(super) struct Builder<'t, 'v> {
    target: &'t Target,
    parameters: Vec<Option<&'v str>>,
}

/// A column and the expression for its new value.
type Clause<'t> = (&'t TargetColumn, String);

impl<'t, 'v> Builder<'t, 'v> {
    pub(super) fn new(target: &'t Target) -> Self {
        Self { target, parameters: Vec::new() }
    }

    /// Whether `operation` may change a `GENERATED ALWAYS` identity of a stored row, which no `UPDATE` can.
    pub(super) fn sets_identity(&self, operation: &PatchOperation) -> bool {
        let is_identity = |index| self.target.has_column_that(index, |it| it.is_always_identity);
        match operation {
            PatchOperation::Update { assignments, .. } => {
                assignments.iter().any(|assignment| is_identity(assignment.0))
            }
            PatchOperation::Upsert { .. } if self.target.is_key_unique => {
                (0..self.target.columns.len())
                    .any(|index| is_identity(index) && !self.target.key.contains(&index))
            }
            _ => false,
        }
    }

    /// Returns `None` if there is nothing to write. It leaves the identity of a stored row unchanged.
    pub(super) fn build_operation(
        &mut self,
        operation: &'v PatchOperation,
        precedence: Precedence,
    ) -> Result<Option<Query<'v>>, StatementError> {
        let values = self.get_values(operation)?;
        let text = match operation {
            PatchOperation::Upsert { .. } => Some(self.format_upsert(values, precedence)?),
            PatchOperation::Delete { .. } => Some(self.format_delete(values, precedence)?),
            PatchOperation::Update { .. } => {
                let clauses = self.list_clauses(operation)?;
                self.format_update(values, &clauses)?
            }
        };
        Ok(text.map(|text| self.finish_query(text)))
    }

    /// Deletes the stored row that `operation` changes, if there is one, and returns its text form.
    pub(super) fn build_removal(
        &mut self,
        operation: &'v PatchOperation,
        precedence: Precedence,
    ) -> Result<Query<'v>, StatementError> {
        let precedence = match operation {
            PatchOperation::Upsert { .. }
                if precedence == Precedence::StoredRow || !self.target.is_key_unique =>
            {
                return Ok(Query::from("SELECT WHERE false"));
            }
            PatchOperation::Delete { .. } => precedence,
            _ => Precedence::Patch,
        };
        let delete = self.format_delete(self.get_values(operation)?, precedence)?;
        Ok(self.finish_query(format!("{delete} RETURNING ROW(target.*)::text")))
    }

    /// Inserts `removed_row`, a result of [`Self::build_removal`], with the changes of `operation`.
    pub(super) fn build_reinsertion(
        &mut self,
        operation: &'v PatchOperation,
        removed_row: &'v str,
    ) -> Result<Query<'v>, StatementError> {
        let Target { quoted_name, stored_names, .. } = self.target;
        let clauses = self.list_clauses(operation)?;
        let expressions = stored_names.iter().map(|name| {
            let clause = clauses.iter().find(|clause| clause.0.quoted_name == *name);
            clause.map_or(name.as_str(), |clause| &clause.1)
        });
        let text = format!(
            "INSERT INTO {quoted_name} ({}) OVERRIDING SYSTEM VALUE SELECT {} \
             FROM unnest(ARRAY[{}::{quoted_name}]) AS target",
            stored_names.join(", "),
            Vec::from_iter(expressions).join(", "),
            self.add_parameter(Some(removed_row))
        );
        Ok(self.finish_query(text))
    }

    /// Returns each row as an array of its values.
    pub(super) fn build_scan(&mut self) -> Result<Query<'v>, StatementError> {
        let mut values = Vec::new();
        for index in 0..self.target.columns.len() {
            let column = self.target.get_column(index)?;
            values.push(column.format_as_text(&column.quoted_name));
        }
        let (values, rows) = (values.join(", "), self.target.format_rows());
        Ok(self.finish_query(format!("SELECT ARRAY[{values}]::text[] FROM {rows}")))
    }

    fn finish_query(&mut self, text: String) -> Query<'v> {
        Query { text, parameters: std::mem::take(&mut self.parameters) }
    }

    fn get_values(
        &self,
        operation: &'v PatchOperation,
    ) -> Result<&'v [ColumnValue], StatementError> {
        let (PatchOperation::Upsert { values, .. }
        | PatchOperation::Delete { old_values: values, .. }
        | PatchOperation::Update { old_values: values, .. }) = operation;
        if values.len() != self.target.columns.len() {
            let name = &self.target.quoted_name;
            return Err(StatementError::Incompatible(format!("a row of {name} lacks values")));
        }
        Ok(values)
    }

    /// Lists the stored columns that `operation` sets.
    fn list_clauses(
        &mut self,
        operation: &'v PatchOperation,
    ) -> Result<Vec<Clause<'t>>, StatementError> {
        let PatchOperation::Update { assignments, .. } = operation else {
            return self.list_value_clauses(self.get_values(operation)?);
        };
        let mut clauses = Vec::new();
        for (index, assignment) in assignments {
            let column = self.target.get_column(*index)?;
            if !column.is_computed {
                clauses.push((column, self.format_assignment(column, assignment)));
            }
        }
        Ok(clauses)
    }

    fn list_value_clauses(
        &mut self,
        values: &'v [ColumnValue],
    ) -> Result<Vec<Clause<'t>>, StatementError> {
        let (target, indexes) = (self.target, self.list_stored_columns());
        let to_clause = |index: usize| {
            let (column, value) =
                (target.get_column(index)?, self.add_parameter(values[index].as_deref()));
            Ok((column, format!("{value}::{}", column.base_type)))
        };
        indexes.into_iter().map(to_clause).collect()
    }

    fn add_parameter(&mut self, value: Option<&'v str>) -> String {
        self.parameters.push(value);
        format!("${}::text", self.parameters.len())
    }

    fn list_stored_columns(&self) -> Vec<usize> {
        let is_computed = |index| self.target.has_column_that(index, |column| column.is_computed);
        (0..self.target.columns.len()).filter(|&index| !is_computed(index)).collect()
    }

    /// Compares the key's columns if `is_key`, and otherwise all stored ones.
    fn format_equalities(
        &mut self,
        values: &'v [ColumnValue],
        is_key: bool,
    ) -> Result<String, StatementError> {
        let (target, mut condition) = (self.target, String::from("true"));
        for index in if is_key { target.key.clone() } else { self.list_stored_columns() } {
            let (column, value) =
                (target.get_column(index)?, self.add_parameter(values[index].as_deref()));
            condition += &format!(" AND {}", column.format_equality("target", &value, is_key));
        }
        Ok(condition)
    }

    /// Returns a condition that selects at most one row.
    fn format_lookup(&mut self, values: &'v [ColumnValue]) -> Result<String, StatementError> {
        let target = self.target;
        let condition = self.format_equalities(values, target.is_key_unique)?;
        Ok(match target.is_key_unique {
            true => condition,
            false => format!(
                "(tableoid, ctid) = (SELECT tableoid, ctid FROM {} AS target WHERE {condition} LIMIT 1)",
                target.format_rows()
            ),
        })
    }

    /// Returns the expression for the new value of `column`.
    fn format_assignment(&mut self, column: &TargetColumn, assignment: &'v Assignment) -> String {
        let TargetColumn { quoted_name: name, base_type, .. } = column;
        match assignment {
            Assignment::Value(value) => {
                format!("{}::{base_type}", self.add_parameter(value.as_deref()))
            }
            Assignment::Increment(value) => {
                format!("{name} + {}::{base_type}", self.add_parameter(Some(value)))
            }
            Assignment::Replace { expected, value } => {
                let [expected, value] =
                    [expected, value].map(|it| self.add_parameter(it.as_deref()));
                let condition = column.format_equality("target", &expected, false);
                format!("CASE WHEN {condition} THEN {value}::{base_type} ELSE {name} END")
            }
        }
    }

    fn format_delete(
        &mut self,
        old_values: &'v [ColumnValue],
        precedence: Precedence,
    ) -> Result<String, StatementError> {
        let (rows, mut lookup) = (self.target.format_rows(), self.format_lookup(old_values)?);
        if precedence == Precedence::StoredRow {
            lookup += &format!(" AND {}", self.format_equalities(old_values, false)?);
        }
        Ok(format!("DELETE FROM {rows} AS target WHERE {lookup}"))
    }

    fn format_update(
        &mut self,
        old_values: &'v [ColumnValue],
        clauses: &[Clause],
    ) -> Result<Option<String>, StatementError> {
        let clauses = clauses.iter().filter(|clause| !clause.0.is_always_identity);
        let clauses = clauses.map(|(column, value)| format!("{} = {value}", column.quoted_name));
        let clauses = Vec::from_iter(clauses).join(", ");
        if clauses.is_empty() {
            return Ok(None);
        }
        let (rows, lookup) = (self.target.format_rows(), self.format_lookup(old_values)?);
        Ok(Some(format!("UPDATE {rows} AS target SET {clauses} WHERE {lookup}")))
    }

    fn format_upsert(
        &mut self,
        values: &'v [ColumnValue],
        precedence: Precedence,
    ) -> Result<String, StatementError> {
        let (target, mut clauses) = (self.target, self.list_value_clauses(values)?);
        let insert = format!(
            "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {}",
            target.quoted_name,
            Vec::from_iter(clauses.iter().map(|clause| &*clause.0.quoted_name)).join(", "),
            Vec::from_iter(clauses.iter().map(|clause| &*clause.1)).join(", ")
        );
        if precedence == Precedence::StoredRow {
            let (rows, lookup) = (target.format_rows(), self.format_lookup(values)?);
            let action = if target.has_deferrable_index { "" } else { "ON CONFLICT DO NOTHING" };
            return Ok(format!(
                "{insert} WHERE NOT EXISTS (SELECT FROM {rows} AS target WHERE {lookup}) {action}"
            ));
        }
        if !target.is_key_unique {
            return Ok(insert);
        }
        let key_columns = target.key.iter().flat_map(|&index| &target.columns[index]);
        clauses.retain(|clause| key_columns.clone().all(|key| !std::ptr::eq(key, clause.0)));
        let existing = match self.format_update(values, &clauses)? {
            Some(update) => format!("{update} RETURNING 1"),
            None => {
                let (rows, lookup) = (target.format_rows(), self.format_lookup(values)?);
                format!("SELECT FROM {rows} AS target WHERE {lookup}")
            }
        };
        Ok(format!(
            "WITH existing AS ({existing}) {insert} WHERE NOT EXISTS (SELECT FROM existing)"
        ))
    }
}
