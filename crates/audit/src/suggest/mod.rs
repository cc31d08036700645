//! Drafts a commented policy.

mod address_labels;
mod classify;
mod decisions;
mod draft;
mod earlier_drafts;
mod hosts;
mod identifiers;
mod key_values;
mod keys;
mod links;
mod reference_data;
mod render;
mod repair;
mod routes;
mod signatures;
mod spelled_names;
mod structure;
mod tables;
mod templates;
mod value_joins;
mod value_summary;
mod value_types;

use decisions::{Decision, DecisionKind};
use draft::Draft;
pub(crate) use earlier_drafts::list_outdated_rules;
pub(crate) use hosts::TenantHosts;
use shadowtee_masking::Action;
pub(crate) use signatures::{find_jwt_algorithm, find_variable};
pub(crate) use tables::build_field;

use crate::{AuditError, DatabaseSample, Sample};

/// A policy whose tokenized decisions can still be changed. Its only sampled values are the constants for
/// validated labels.
pub struct PolicyDraft {
    draft: Draft,
    /// In the order of rank.
    decisions: Vec<Decision>,
}

impl PolicyDraft {
    /// Lists the indexes of the decisions that are tokenized, and could be kept.
    pub fn list_masked_decisions(&self) -> Vec<usize> {
        let is_masked =
            |&index: &usize| self.decisions[index].kind.get_action() == Action::Tokenize;
        (0..self.decisions.len()).filter(is_masked).collect()
    }

    /// Returns the text of the policy, with the decisions at `kept_indexes` kept.
    pub fn render_variant(&self, kept_indexes: &[usize]) -> String {
        let mut decisions = self.decisions.clone();
        kept_indexes.iter().for_each(|&index| decisions[index].kind = DecisionKind::Repaired);
        self.render_decisions(decisions)
    }

    /// Records that the control needs the values of the decision at `index`. It becomes kept if its names
    /// and values are known to be safe, or with `keeps_unknown`. Returns its name, and whether it is kept.
    pub fn repair_decision(&mut self, index: usize, keeps_unknown: bool) -> (&str, bool) {
        let is_kept = keeps_unknown || self.draft.is_known_safe(&self.decisions[index]);
        let decision = &mut self.decisions[index];
        decision.kind = if is_kept { DecisionKind::Repaired } else { DecisionKind::Needed };
        (&decision.name, is_kept)
    }

    /// Counts the decisions in the text of the policy.
    pub fn count_decisions(&self) -> usize {
        self.decisions.len()
    }

    /// Returns the text of the policy.
    pub fn render(&self) -> String {
        self.render_decisions(self.decisions.clone())
    }

    fn render_decisions(&self, mut decisions: Vec<Decision>) -> String {
        decisions.sort_by_key(|decision| decision.kind);
        render::render_policy(&self.draft, &decisions)
    }
}

/// Returns the text of the policy that [`draft_policy`] drafts.
pub async fn suggest_policy(
    samples: &[Sample],
    database: Option<&DatabaseSample>,
    variables: &[String],
) -> Result<String, AuditError> {
    Ok(draft_policy(samples, database, variables).await?.render())
}

/// Drafts a policy for `samples` and `database`. `variables` are the names in the service's environment,
/// among which it looks for secrets.
pub async fn draft_policy(
    samples: &[Sample],
    database: Option<&DatabaseSample>,
    variables: &[String],
) -> Result<PolicyDraft, AuditError> {
    let mut draft =
        Draft { signatures: signatures::detect_signatures(samples, variables), ..Draft::default() };
    draft.identifiers = identifiers::NamedIdentifiers::collect(samples, database);
    let tables = database.iter().flat_map(|database| &database.tables);
    draft.add_nouns(tables.map(|sample| sample.table.name.name.as_str()));
    let mut personal_words = routes::collect_personal_words(samples);
    let samples = &[samples, &links::list_linked_requests(samples)].concat();
    if let Some(database) = database {
        personal_words.add_database(database);
        key_values::add_key_values(samples, database, &mut draft).await?;
    }
    draft.tenant_hosts = TenantHosts::collect(samples, database);
    routes::draft_routes(samples, &personal_words, &mut draft);
    if let Some(database) = database {
        tables::draft_tables(database, &personal_words, &mut draft);
        draft.keep_table_names(database);
    }
    draft.keep_tree_positions();
    draft.keep_country_codes();
    draft.replace_fixed_labels();
    draft.extend_enums();
    let joins = draft.list_value_joins();
    draft.keep_joined_fields(&joins);
    draft.keep_column_booleans();
    draft.extend_identifiers();
    draft.tokenize_spelled_names(&joins);
    draft.unify_joined_fields();
    draft.tokenize_joined_fields(&joins);
    draft.unify_joined_fields();
    if let Some(database) = database {
        repair::repair_constraints(database, &mut draft).await?;
    }
    draft.declare_types(&joins);
    let decisions = draft.list_decisions(&joins);
    Ok(PolicyDraft { draft, decisions })
}
