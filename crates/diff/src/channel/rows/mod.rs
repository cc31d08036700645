//! The channel of rows written, compared between the candidate and the control.
//!
//! A field is `table.column` for a value, and `table operation` for a whole row. Only the net
//! effect of a request on each row is compared, not its statements or transactions.

mod fold;
mod race;

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shadowtee_capture::{ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema};
use shadowtee_config::RuleAction;
use shadowtee_masking::is_uuid;
use shadowtee_verdict::{Channel, DifferenceKind, Disposition, Side, Suspect};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) use self::fold::format_table_name;
use self::fold::{Row, fold_changes};
pub(crate) use self::race::is_write_race;
use crate::body::parse_json;
use crate::findings::{Findings, Judgement};
use crate::identifier::{
    FieldName, Generated, MIN_SHADOW_OFFSET, Namespace, NewMapping, SessionState, are_independent,
    looks_random,
};
use crate::input::Production;
use crate::judge::get_name;
use crate::pairing::pair_elements;
use crate::text::{Term, align_terms};
use crate::value::{Decimal, Value, is_digits};
use crate::walk::{Delta, Operand, Walker};

fn build_value<'a>(column: &ColumnSchema, text: Option<&'a str>) -> Value<'a> {
    let Some(text) = text else {
        return Value::Null;
    };
    match column.type_name.as_str() {
        "smallint" | "integer" | "bigint" | "numeric" | "real" | "double precision" => {
            Value::Number(text.into())
        }
        "json" | "jsonb" => parse_json(text).unwrap_or(Value::String(text.into())),
        _ if text.starts_with(['{', '[']) => parse_json(text).unwrap_or(Value::String(text.into())),
        _ => Value::String(text.into()),
    }
}

/// Whether the column is the table's own surrogate key, or otherwise filled from a generator.
fn is_generated_column(table: &TableSchema, column: &ColumnSchema) -> bool {
    let key_count = table.columns.iter().filter(|column| column.is_key).count();
    column.is_generated || (column.is_key && key_count == 1 && !column.is_foreign_key)
}

/// Iterates over the columns that both tables have, with the index in each.
fn list_common_columns<'a>(
    control: &'a TableSchema,
    candidate: &'a TableSchema,
) -> impl Iterator<Item = (&'a ColumnSchema, usize, usize)> {
    control.columns.iter().enumerate().filter_map(|(index, column)| {
        let is_same = |other: &ColumnSchema| other.name == column.name;
        let same_index = candidate.columns.get(index).is_some_and(is_same).then_some(index);
        Some((column, index, same_index.or_else(|| candidate.columns.iter().position(is_same))?))
    })
}

pub(crate) struct RowComparison<'a> {
    pub(crate) findings: &'a Findings<'a>,
    pub(crate) production: &'a Production,
    pub(crate) session: &'a mut SessionState,
    /// What a difference means. It is not a regression if the control cannot be trusted.
    pub(crate) disposition: Disposition,
    /// The tables whose changes may be those of another request.
    pub(crate) ambiguous_tables: &'a [Arc<TableSchema>],
    /// The lowest key that a shadow sequence has produced in this run.
    pub(crate) lowest_serial: &'a AtomicU64,
}

impl RowComparison<'_> {
    pub(crate) fn compare(&mut self, control: &[RowChange], candidate: &[RowChange]) {
        let (control, candidate) = (fold_changes(control), fold_changes(candidate));
        let mut groups: Vec<_> = control.iter().chain(&candidate).map(Row::get_group).collect();
        groups.sort_unstable();
        groups.dedup();
        // A parent usually has fewer foreign keys than its children, whose pairing needs its key.
        groups.sort_by_cached_key(|&group| {
            let row = control.iter().find(|row| row.get_group() == group);
            row.map(|row| row.table.columns.iter().filter(|column| column.is_foreign_key).count())
        });
        let mut pairs = Vec::new();
        for group @ (schema, name, operation) in groups {
            if operation == RowOperation::Omitted {
                continue;
            }
            // The omitted changes may have written a row that seems to be missing, or changed one again.
            let [is_left_complete, is_right_complete] = [&control, &candidate].map(|rows| {
                let omitted_group = (schema, name, RowOperation::Omitted);
                rows.binary_search_by_key(&omitted_group, Row::get_group).is_err()
            });
            let [left, right] = [&control, &candidate].map(|rows| {
                let start = rows.partition_point(|row| row.get_group() < group);
                &rows[start..rows.partition_point(|row| row.get_group() <= group)]
            });
            if let Some((left, right)) = left.first().zip(right.first()) {
                self.note_schema_changes(left.table, right.table);
            }
            let pairing = pair_elements(left, right, list_features, |left, right| {
                self.compute_distance(left, right)
            });
            for (left, right) in pairing.pairs.iter().map(|&(from, to)| (left[from], right[to])) {
                self.learn_keys(&left, &right);
                pairs.extend((is_left_complete && is_right_complete).then_some((left, right)));
            }
            for &index in pairing.missing.iter().filter(|_| is_right_complete) {
                self.report_row(Side::Control, &left[index]);
            }
            for &index in pairing.extra.iter().filter(|_| is_left_complete) {
                self.report_row(Side::Candidate, &right[index]);
            }
        }
        pairs.iter().for_each(|(left, right)| self.compare_rows(left, right));
    }

    fn note_schema_changes(&self, control: &TableSchema, candidate: &TableSchema) {
        for (verb, table, other) in [("added", candidate, control), ("removed", control, candidate)]
        {
            for (index, column) in table.columns.iter().enumerate() {
                let is_same = |other: &ColumnSchema| other.name == column.name;
                if !other.columns.get(index).is_some_and(is_same)
                    && !other.columns.iter().any(is_same)
                {
                    let table_name = format_table_name(table);
                    self.findings
                        .add_schema_change(format!("{verb} column {table_name}.{}", column.name));
                }
            }
        }
    }

    fn compute_distance(&self, control: &Row, candidate: &Row) -> usize {
        let is_insert = control.operation == RowOperation::Insert;
        let distances =
            list_common_columns(control.table, candidate.table).map(|(column, left, right)| {
                let (left, right) = (control.get_value(left), candidate.get_value(right));
                let is_mapped = || {
                    left.zip(right)
                        .is_some_and(|(left, right)| self.session.is_shadow_pair(left, right))
                };
                match () {
                    () if is_mapped() => 0,
                    () if left == right => usize::from(
                        column.is_foreign_key
                            && left.is_some_and(|left| self.has_counterpart(left)),
                    ),
                    () if is_insert && is_generated_column(control.table, column) => 0,
                    () if column.type_name.starts_with("timestamp") => 0,
                    () if column.is_key && !is_insert => 1000,
                    () if column.is_foreign_key => 1,
                    () => 2,
                }
            });
        distances.sum()
    }

    /// Whether the candidate is known to have another value where the control has `control`.
    fn has_counterpart(&self, control: &str) -> bool {
        self.session.find_by_side(Side::Control, control).next().is_some()
    }

    /// Reports a row that only `side` wrote.
    fn report_row(&self, side: Side, row: &Row) {
        let is_update = row.operation == RowOperation::Update;
        let columns = row.table.columns.iter().enumerate().filter(|&(index, column)| {
            !is_update || column.is_key || row.get_value(index) != row.get_old_value(index)
        });
        if is_update && row.old_values == row.new_values {
            return;
        }
        let members = columns.map(|(index, column)| {
            (Cow::from(&column.name), build_value(column, row.get_value(index)))
        });
        let value = Some(Operand::Owned(Value::Object(members.collect())));
        let (kind, reference, actual) = match side {
            Side::Control => (DifferenceKind::Missing, value, None),
            Side::Candidate => (DifferenceKind::Extra, None, value),
        };
        let operation = format!("{:?}", row.operation).to_lowercase();
        let field = format!("{} {operation}", format_table_name(row.table));
        self.report(
            &Delta { position: Vec::new(), field, kind, reference, actual },
            self.get_disposition(row.table, None),
            None,
        );
    }

    /// Returns what a difference in `column` of `table`, or in a whole row, means.
    fn get_disposition(&self, table: &TableSchema, column: Option<&ColumnSchema>) -> Disposition {
        // A reference may lead to a row that was paired with another request's.
        let is_reference = column.is_some_and(|column| {
            column.is_foreign_key || FieldName::from_word(&column.name).is_identifier()
        });
        let is_ambiguous = |other: &Arc<TableSchema>| {
            is_reference || (&other.schema, &other.name) == (&table.schema, &table.name)
        };
        match self.ambiguous_tables.iter().any(is_ambiguous) {
            true => Disposition::Unattributed(Suspect::Replay),
            false => self.disposition.clone(),
        }
    }

    fn report(&self, delta: &Delta, disposition: Disposition, terms: Option<(&str, &str)>) {
        let control = delta.reference.as_deref();
        self.findings
            .add(Channel::Rows, Judgement { delta, disposition, production: None, control, terms });
    }

    fn learn_keys(&mut self, control: &Row, candidate: &Row) {
        if control.operation != RowOperation::Insert {
            return;
        }
        for (column, left, right) in list_common_columns(control.table, candidate.table) {
            let Some((left, right)) = control.get_value(left).zip(candidate.get_value(right))
            else {
                continue;
            };
            if !is_generated_column(control.table, column) {
                continue;
            }
            let generated = match left.parse::<u64>() {
                Ok(serial) if column.is_generated => {
                    if serial >= MIN_SHADOW_OFFSET {
                        self.lowest_serial.fetch_min(serial, Relaxed);
                    }
                    Some(Generated::Serial)
                }
                // The service drew the key itself, unless it is a natural one.
                Ok(serial) => (serial >= MIN_SHADOW_OFFSET && !self.production.has_input(left))
                    .then_some(Generated::Serial),
                Err(_) if self.production.has_input(left) => None,
                Err(_) if is_uuid(left) => Some(Generated::Uuid),
                Err(_) => {
                    (looks_random(left) || are_independent(left, right)).then_some(Generated::Token)
                }
            };
            if left != right && generated.is_some_and(|kind| kind.accepts(left, right, 0)) {
                let namespace = is_digits(left).then(|| Namespace::from_name(&control.table.name));
                let (production, is_namespace_inferred) = ("", false);
                self.session.learn(NewMapping {
                    production,
                    control: left,
                    candidate: right,
                    namespace,
                    is_namespace_inferred,
                });
            }
        }
    }

    fn compare_rows(&mut self, control: &Row, candidate: &Row) {
        let has_key = control.table.columns.iter().any(|column| column.is_key);
        for (column, left, right) in list_common_columns(control.table, candidate.table) {
            let new_values = (control.get_value(left), candidate.get_value(right));
            let old_values = (control.get_old_value(left), candidate.get_old_value(right));
            let is_written = match control.operation {
                RowOperation::Update => column.is_key || new_values != old_values,
                RowOperation::Delete => column.is_key || !has_key,
                _ => true,
            };
            if new_values.0 == new_values.1 || !is_written {
                continue;
            }
            if new_values
                .0
                .zip(new_values.1)
                .is_some_and(|(left, right)| self.session.is_shadow_pair(left, right))
            {
                continue;
            }
            // Other sessions change a shared counter in any order, so only its increment counts.
            let is_counter = control.operation == RowOperation::Update
                && !column.is_key
                && !column.is_foreign_key;
            let increments = is_counter
                .then(|| {
                    compute_increment(old_values.0, new_values.0)
                        .zip(compute_increment(old_values.1, new_values.1))
                })
                .flatten();
            if increments.as_ref().is_some_and(|(left, right)| left == right) {
                continue;
            }
            let trees = (build_value(column, new_values.0), build_value(column, new_values.1));
            let session = &*self.session;
            let translate_key = |key: &str| {
                let mappings = session.find_by_side(Side::Candidate, key);
                mappings.map(|mapping| mapping.get_shadow_value(Side::Control).into()).collect()
            };
            let mut walker = Walker::new(self.findings, &translate_key);
            let field = [&*format_table_name(control.table), ".", &column.name];
            walker.descend(0, &field, |walker| walker.compare(&trees.0, &trees.1));
            // A value that is computed from an old value that already differed proves nothing.
            let was_different = is_counter && increments.is_none() && old_values.0 != old_values.1;
            let disposition = match self.get_disposition(control.table, Some(column)) {
                Disposition::Regression
                    if was_different && column.type_name.starts_with("json") =>
                {
                    Disposition::Unattributed(Suspect::State)
                }
                disposition => disposition,
            };
            let names_existing_row = column.is_foreign_key
                || (column.is_key && control.operation != RowOperation::Insert);
            for delta in walker.finish() {
                self.judge_delta(column, names_existing_row, &delta, disposition.clone());
            }
        }
    }

    fn judge_delta(
        &mut self,
        column: &ColumnSchema,
        names_existing_row: bool,
        delta: &Delta,
        disposition: Disposition,
    ) {
        let Some((control, candidate)) = delta.as_texts() else {
            return self.report(delta, disposition, None);
        };
        let whole = Term::from_whole(control, candidate);
        let mut is_mapped = |term: &Term| self.session.is_shadow_pair(term.reference, term.actual);
        let terms =
            align_terms(control, candidate, &mut is_mapped).unwrap_or_else(|| vec![whole.clone()]);
        if terms.is_empty() {
            return;
        }
        // Production's rows are not captured.
        if looks_random(control)
            && !names_existing_row
            && self.findings.check_reuse(&delta.field, [control, control, candidate])
        {
            let delta = Delta { kind: DifferenceKind::Reused, ..delta.clone() };
            return self.report(&delta, disposition, None);
        }
        let is_generated = |term: &Term| {
            let name = get_name(delta, term, term.range.len() == control.len());
            self.is_generated(column, name, term)
        };
        let lacks_rule = || self.findings.use_rule(RuleAction::Generated, &delta.field).is_none();
        match terms.iter().find(|term| !is_generated(term)) {
            Some(term) if !is_generated(&whole) && lacks_rule() => {
                self.report(delta, disposition, Some((term.reference, term.actual)));
            }
            // Unlike a serial, a random key does not show whether another session generated the row
            // on each side, or the sides chose different rows of the snapshot.
            _ if names_existing_row
                && (is_uuid(control) || looks_random(control))
                && lacks_rule() =>
            {
                self.report(delta, Disposition::Unattributed(Suspect::State), None);
            }
            _ => self.findings.add_noise(Channel::Rows, &delta.field),
        }
    }

    /// Whether both sides generated `term`. No third value exists, so only its shape can show that.
    fn is_generated(&self, column: &ColumnSchema, name: FieldName, term: &Term) -> bool {
        let (control, candidate) = (term.reference, term.actual);
        let is_input =
            || self.production.has_input(control) || self.production.has_input(candidate);
        let accepts =
            |kind: Generated| kind.accepts(control, candidate, self.findings.tolerance_seconds);
        match Generated::classify(name, control, control) {
            Some(kind @ (Generated::Time | Generated::UnixTime(_))) => accepts(kind),
            Some(kind) => {
                accepts(kind)
                    && (kind == Generated::Uuid || !is_digits(control))
                    && !self.has_counterpart(control)
                    && !is_input()
            }
            None if (name.is_secret() || looks_random(candidate))
                && are_independent(control, candidate) =>
            {
                !is_input()
            }
            // Another session generated the row to which the value refers.
            None => {
                let lowest_serial =
                    self.lowest_serial.load(Relaxed).saturating_sub(MIN_SHADOW_OFFSET / 100);
                (column.is_key || column.is_foreign_key || name.is_identifier())
                    && control.parse::<u64>().is_ok_and(|serial| serial >= lowest_serial)
                    && accepts(Generated::Serial)
                    && !self.has_counterpart(control)
            }
        }
    }
}

fn compute_increment(old_value: Option<&str>, new_value: Option<&str>) -> Option<Decimal> {
    Decimal::parse(new_value?)?.subtract(&Decimal::parse(old_value?)?)
}

/// Hashes each column that is usually equal on both sides when two rows correspond.
fn list_features(row: &Row) -> Vec<u64> {
    let columns = row.table.columns.iter().zip(row.values());
    let content = columns.filter(|(column, _)| {
        let is_generated =
            row.operation == RowOperation::Insert && is_generated_column(row.table, column);
        !is_generated && !column.type_name.starts_with("timestamp")
    });
    let hash = |(column, value): (&ColumnSchema, &ColumnValue)| {
        xxh3_64_with_seed(
            value.as_deref().unwrap_or("\0").as_bytes(),
            xxh3_64(column.name.as_bytes()),
        )
    };
    content.map(hash).collect()
}
