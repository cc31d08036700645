//! Checks a policy against sample traffic and the database.

mod constraints;
mod kept;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use constraints::{Requirement, Violation, is_enum_check, list_violations};
pub(crate) use kept::is_credential_reference;
use serde::Serialize;
use shadowtee_masking::{
    Action, ColumnType, Direction, Key, Masker, Policy, RuleUsage, SampledFields, Sensitivity,
    UnusedRule, classify_route, classify_table, format_selector, format_table_name, scrub_key,
};
use shadowtee_snapshot::{Column, ConstraintKind, QualifiedName, Table};

use crate::database::{TableSample, get_policy_name, list_fields};
use crate::joins::{BrokenJoin, JoinIndex};
use crate::migration_history::is_migration_history;
use crate::suggest::list_outdated_rules;
use crate::{AuditError, DatabaseSample, Sample};

/// What is wrong. The variants up to `UnusedRule` are errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// A `keep` rule selects a credential, special-category data or other personal data.
    KeptSensitiveData,
    /// Masked rows violate a constraint, so a snapshot would fail.
    ViolatedConstraint,
    /// Fields that hold the same data have different actions.
    BrokenJoin,
    /// A sample or column cannot be masked.
    Unmaskable,
    /// An inbound sample matches no route.
    UndeclaredRoute,
    /// A rule selects no field or column.
    UnusedRule,
    /// A `keep` rule selects free text, or a field that may be personal.
    DoubtfulKeep,
    /// A migration tool would not find its history in the snapshot.
    MaskedMigrationHistory,
    /// A snapshot has only a placeholder for a constraint.
    UnenforcedConstraint,
    /// The inputs cannot confirm a rule or constraint.
    NotChecked,
    /// No rule selects a field or column, so it has the default action.
    Unclassified,
}

impl FindingKind {
    /// Whether the finding fails the check.
    pub fn is_error(self) -> bool {
        self <= Self::UnusedRule
    }

    /// Returns `error`, `warning` or `note`.
    pub fn get_severity(self) -> &'static str {
        match self {
            _ if self.is_error() => "error",
            Self::DoubtfulKeep | Self::MaskedMigrationHistory | Self::UnenforcedConstraint => {
                "warning"
            }
            _ => "note",
        }
    }
}

/// One problem. It contains no sampled value.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    /// The class of the problem.
    pub kind: FindingKind,
    /// The rule, field or constraint, and what is wrong with it.
    pub message: String,
}

struct Checker {
    masker: Masker,
    usage: RuleUsage,
    /// A field is its name and its action.
    joins: JoinIndex<(String, Action)>,
    findings: BTreeSet<Finding>,
}

/// Returns the problems of `policy`, errors first. Tokens come from a random key.
pub async fn check_policy(
    policy: &Policy,
    samples: &[Sample],
    database: Option<&DatabaseSample>,
) -> Result<Vec<Finding>, AuditError> {
    let masker = Masker::new(&Key::generate(), policy);
    let mut checker = Checker {
        masker,
        usage: RuleUsage::new(policy),
        joins: JoinIndex::default(),
        findings: kept::check_keep_rules(policy).collect(),
    };
    if !samples.is_empty() {
        checker.check_samples(samples);
    }
    if let Some(database) = database {
        checker.check_tables(database);
        for violation in list_violations(&checker.masker, database).await? {
            checker.report(violation.kind, violation.message);
        }
    }
    checker.check_joins();
    for message in Box::pin(list_outdated_rules(policy, samples, database)).await? {
        checker.report(FindingKind::DoubtfulKeep, message);
    }
    Ok(checker.findings.into_iter().collect())
}

fn format_scrubbed_selector(keys: &[String]) -> String {
    let (root, rest) = keys.split_at(1);
    format_selector(root.iter().map(String::as_str).chain(rest.iter().map(|key| scrub_key(key))))
}

impl Checker {
    fn report(&mut self, kind: FindingKind, message: String) {
        self.findings.insert(Finding { kind, message });
    }

    /// Reports each tokenized field that is joined with a kept one, once.
    fn check_joins(&mut self) {
        let mut messages = BTreeMap::new();
        for BrokenJoin { kept: (kept, _), tokenized: (tokenized, _), evidence } in
            self.joins.list_broken_joins(|field| field.1)
        {
            messages.entry(tokenized).or_insert_with(|| {
                format!("{tokenized} is tokenized and {kept} is kept, but {evidence}")
            });
        }
        let kind = FindingKind::BrokenJoin;
        self.findings.extend(messages.into_values().map(|message| Finding { kind, message }));
    }

    fn check_samples(&mut self, samples: &[Sample]) {
        let (mut undecodable_fields, mut decoded_fields) = (BTreeSet::new(), BTreeSet::new());
        for sample in samples {
            let Sample { direction, template, exchange } = sample;
            let (policy, request) = (self.masker.policy(), &exchange.request);
            let route = format!(
                "{direction} {} {}",
                request.method,
                policy.get_route_template(*direction, request)
            );
            if *direction == Direction::Inbound && !policy.is_declared(*direction, request) {
                let route = template
                    .as_ref()
                    .map_or(route, |template| format!("{direction} {} {template}", request.method));
                self.report(
                    FindingKind::UndeclaredRoute,
                    format!("{route} matches no route, and would be dropped"),
                );
                continue;
            }
            let fields = match self.masker.list_fields(*direction, exchange) {
                Ok(fields) => fields,
                Err(error) => {
                    self.report(
                        FindingKind::Unmaskable,
                        format!("{route} would be dropped: {}", error.detail),
                    );
                    continue;
                }
            };
            self.usage.record_exchange(*direction, request, &fields);
            self.check_leaves(sample, &route, &fields);
            for (keys, detail) in fields.undecodable_fields {
                undecodable_fields.insert((route.clone(), keys, detail));
            }
            decoded_fields
                .extend(fields.leaves.into_iter().map(|leaf| (route.clone(), leaf.raw_keys)));
        }
        for (route, keys, detail) in undecodable_fields {
            // If the route's other bodies are decoded, a client sent a malformed one.
            let next = decoded_fields.range((route.clone(), keys.clone())..).next();
            let is_rare = next.is_some_and(|next| next.0 == route && next.1.starts_with(&keys));
            let kind = if is_rare { FindingKind::NotChecked } else { FindingKind::Unmaskable };
            let selector = format_scrubbed_selector(&keys);
            self.report(kind, format!("{route} would be dropped: {selector}: {detail}"));
        }
        let unused_rules = self.usage.list_unused_route_rules();
        // A shared rule may be meant for a route that the samples lack.
        let is_complete = unused_rules.iter().all(|unused| unused.selector.is_some());
        for UnusedRule { section, selector } in unused_rules {
            let kind = match selector {
                Some(_) if section != "shared" || is_complete => FindingKind::UnusedRule,
                _ => FindingKind::NotChecked,
            };
            let rule = selector.map_or(String::new(), |selector| format!("`{selector}` in "));
            self.report(kind, format!("{rule}[{section}] matches nothing in the samples"));
        }
    }

    fn check_leaves(&mut self, sample: &Sample, route: &str, fields: &SampledFields) {
        let (policy, request) = (self.masker.policy().clone(), &sample.exchange.request);
        let route_owner = classify_route(&policy.get_route_template(sample.direction, request));
        for leaf in &fields.leaves {
            let is_shared = matches!(leaf.keys[0].as_str(), "header" | "cookie" | "claim");
            let owner = if is_shared { Sensitivity::Unknown } else { route_owner };
            let name = format!("{} of {route}", format_scrubbed_selector(&leaf.keys));
            let joined_field = (name.clone(), leaf.action);
            self.joins.add_field(&joined_field, &leaf.raw_keys);
            if sample.template.is_none() {
                self.joins.add_value(&joined_field, &leaf.value);
            }
            if leaf.action == Action::Keep
                && let Some(finding) =
                    kept::check_kept_value(&name, owner, false, &leaf.keys, &leaf.value)
                && !policy.is_reviewed(sample.direction, request, &leaf.raw_keys)
            {
                self.findings.insert(finding);
            }
            if !leaf.is_classified {
                self.report(FindingKind::Unclassified, name);
            }
        }
    }

    fn check_column(&mut self, sample: &TableSample, column: &Column, values: &[Option<String>]) {
        let table = get_policy_name(&sample.table.name);
        self.usage.record_column(&table, std::slice::from_ref(&column.name));
        if column.is_generated {
            return;
        }
        let mut masker = sample.create_masker(&self.masker, column);
        let name = format!("{table}.{}", column.name);
        if !masker.is_classified() {
            self.report(FindingKind::Unclassified, format!("column {name}"));
        }
        if is_migration_history(&sample.table, column) {
            if masker.action() != Action::Keep {
                let message = format!(
                    "{name} is masked, so a `migration_command` would not find its history"
                );
                self.report(FindingKind::MaskedMigrationHistory, message);
            }
            return;
        }
        let own_keys = [sample.table.name.name.clone(), column.name.clone()];
        self.joins.add_field(&(name, masker.action()), &own_keys);
        let (rows, owner) = (list_fields(&mut masker, column, values), classify_table(&table));
        let (schema, name) = sample.table.find_rule_table(&self.masker, &column.name);
        let rule_table = format_table_name(schema, name);
        for leaf in rows.iter().flat_map(|row| &row.leaves) {
            let name = format!("{table}.{}", format_scrubbed_selector(&leaf.keys));
            if leaf.action == Action::Keep
                && let Some(finding) =
                    kept::check_kept_value(&name, owner, true, &leaf.keys, &leaf.value)
                && !self.masker.policy().is_column_reviewed(&rule_table, &leaf.raw_keys)
            {
                self.findings.insert(finding);
            }
            self.joins.add_value(&(name, leaf.action), &leaf.value);
        }
        for keys in BTreeSet::from_iter(rows.iter().flat_map(|row| &row.key_paths)) {
            self.usage.record_column(&table, keys);
        }
    }

    fn check_foreign_keys(&mut self, table: &Table, database: &DatabaseSample) {
        for constraint in &table.constraints {
            let ConstraintKind::ForeignKey { table: other_table, columns } = &constraint.kind
            else {
                continue;
            };
            for (own_name, other_name) in constraint.columns.iter().zip(columns) {
                let describe = |name: &QualifiedName, column: &str| {
                    let sample = database.tables.iter().find(|it| it.table.name == *name);
                    let (schema, rule_table) = sample.map_or((&*name.schema, &*name.name), |it| {
                        it.table.find_rule_table(&self.masker, column)
                    });
                    let text = ColumnType::Text { max_length: None };
                    let masker = self.masker.create_column_masker(schema, rule_table, column, text);
                    (format!("{}.{column}", get_policy_name(name)), masker.action())
                };
                let (own, own_action) = describe(&table.name, own_name);
                let (other, action) = describe(other_table, other_name);
                let is_stored =
                    table.columns.iter().any(|it| it.name == *own_name && !it.is_generated);
                if own_action != action && is_stored {
                    let message = format!(
                        "{own} has the action {own_action}, but references {other}, which has {action}"
                    );
                    self.report(FindingKind::BrokenJoin, message);
                }
            }
        }
    }

    fn check_tables(&mut self, database: &DatabaseSample) {
        for sample in &database.tables {
            sample
                .list_columns()
                .for_each(|(column, values)| self.check_column(sample, column, values));
            self.check_foreign_keys(&sample.table, database);
        }
        for UnusedRule { section, selector } in self.usage.list_unused_table_rules() {
            let message = match selector {
                Some(selector) => format!(
                    "`{selector}` in [{section}] matches no column, and no field of the sampled rows"
                ),
                None => format!(
                    "[{section}] matches no table; a partition has the rules of its root table"
                ),
            };
            self.report(FindingKind::UnusedRule, message);
        }
    }
}
