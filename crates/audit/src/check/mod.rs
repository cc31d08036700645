//! Checks a policy against sample traffic and the database.

mod constraints;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shadowtee_masking::{
    Action, Direction, Key, Masker, Policy, RuleUsage, UnusedRule, format_selector, scrub_key,
};

use crate::database::{get_policy_name, list_leaves};
use crate::joins::{BrokenJoin, JoinIndex};
use crate::{AuditError, DatabaseSample, Sample};

/// What is wrong. The variants up to `UnusedRule` are errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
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
        findings: BTreeSet::new(),
    };
    if !samples.is_empty() {
        checker.check_samples(samples);
    }
    if let Some(database) = database {
        checker.check_columns(database);
        checker.check_constraints(database).await?;
    }
    checker.check_joins();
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
        for Sample { direction, template, exchange } in samples {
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
            for field in fields {
                let name = format!("{} of {route}", format_scrubbed_selector(&field.keys));
                let joined_field = (name.clone(), field.action);
                self.joins.add_field(&joined_field, &field.keys);
                if template.is_none() {
                    self.joins.add_value(&joined_field, &field.value);
                }
                if !field.is_classified {
                    self.report(FindingKind::Unclassified, name);
                }
            }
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

    fn check_columns(&mut self, database: &DatabaseSample) {
        for sample in &database.tables {
            let table = get_policy_name(&sample.table.name);
            for (column, values) in sample.list_columns() {
                let mut masker = sample.create_masker(&self.masker, column);
                let name = format!("{table}.{}", column.name);
                self.usage.record_column(&table, std::slice::from_ref(&column.name));
                if column.is_generated {
                    continue;
                }
                self.joins.add_field(
                    &(name.clone(), masker.action()),
                    &[sample.table.name.name.clone(), column.name.clone()],
                );
                if !masker.is_classified() {
                    self.report(FindingKind::Unclassified, format!("column {name}"));
                }
                if column.is_partition_key && masker.action() != Action::Keep {
                    self.report(
                        FindingKind::NotChecked,
                        format!("{name} is a masked partition key, so a row may fit no partition"),
                    );
                }
                let leaves = list_leaves(&mut masker, column, values);
                for leaf in &leaves {
                    let name = format!("{table}.{}", format_scrubbed_selector(&leaf.keys));
                    self.joins.add_value(&(name, leaf.action), &leaf.value);
                }
                for keys in leaves.iter().map(|leaf| &leaf.keys).collect::<BTreeSet<_>>() {
                    self.usage.record_column(&table, keys);
                }
            }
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
