//! Drafts a commented policy.

mod classify;
mod draft;
mod hosts;
mod identifiers;
mod keys;
mod links;
mod passwords;
mod render;
mod repair;
mod routes;
mod signatures;
mod tables;
mod templates;

use draft::Draft;
pub(crate) use hosts::TenantHosts;
pub(crate) use signatures::{find_jwt_algorithm, find_variable};
pub(crate) use tables::build_field;

use crate::{AuditError, DatabaseSample, Sample};

/// Returns the text of a policy for `samples` and `database`. It contains no sampled value.
/// `variables` are the names in the service's environment, among which it looks for secrets.
pub async fn suggest_policy(
    samples: &[Sample],
    database: Option<&DatabaseSample>,
    variables: &[String],
) -> Result<String, AuditError> {
    let mut draft =
        Draft { signatures: signatures::detect_signatures(samples, variables), ..Draft::default() };
    draft.identifiers = identifiers::NamedIdentifiers::collect(samples, database);
    let tables = database.iter().flat_map(|database| &database.tables);
    draft.add_nouns(tables.map(|sample| sample.table.name.name.as_str()));
    let personal_words = routes::collect_personal_words(samples);
    let samples = &[samples, &links::list_linked_requests(samples)].concat();
    routes::draft_routes(samples, &personal_words, &mut draft);
    if let Some(database) = database {
        tables::draft_tables(database, &personal_words, &mut draft);
    }
    draft.extend_enums();
    draft.join_labels();
    draft.extend_identifiers();
    draft.unify_joined_fields();
    if let Some(database) = database {
        repair::repair_constraints(database, &mut draft).await?;
    }
    Ok(render::render_policy(&draft))
}
