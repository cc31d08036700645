//! Drafts a commented policy.

mod classify;
mod draft;
mod hosts;
mod keys;
mod render;
mod repair;
mod routes;
mod tables;
mod templates;

use draft::Draft;

use crate::{AuditError, DatabaseSample, Sample};

/// Returns the text of a policy for `samples` and `database`. It contains no sampled value.
pub async fn suggest_policy(
    samples: &[Sample],
    database: Option<&DatabaseSample>,
) -> Result<String, AuditError> {
    let mut draft = Draft::default();
    let tables = database.iter().flat_map(|database| &database.tables);
    draft.add_nouns(tables.map(|sample| sample.table.name.name.as_str()));
    let personal_words = routes::collect_personal_words(samples);
    routes::draft_routes(samples, &personal_words, &mut draft);
    if let Some(database) = database {
        tables::draft_tables(database, &personal_words, &mut draft);
    }
    draft.extend_enums();
    draft.extend_identifiers();
    draft.unify_joined_fields();
    if let Some(database) = database {
        repair::repair_constraints(database, &mut draft).await?;
    }
    Ok(render::render_policy(&draft))
}
