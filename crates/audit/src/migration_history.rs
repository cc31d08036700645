//! Recognizes the tables in which migration tools record what they have applied. With tokens in
//! them, the candidate's tool applies every migration again.

use shadowtee_masking::split_name_words;
use shadowtee_snapshot::{Column, Table};

/// In lower case. Django also looks its content types and permissions up after each migration.
const TABLE_NAMES: &str = "__efmigrationshistory alembic_version ar_internal_metadata \
    atlas_schema_revisions auth_permission databasechangelog databasechangeloglock \
    django_content_type flyway_schema_history goose_db_version pgmigrations phinxlog schema_version \
    sequelizemeta typeorm_metadata";
/// The words of the columns of any other table that is named like `schema_migrations`.
const COLUMN_WORDS: &str = "app applied at batch checksum count created description dirty executed \
    execution finished hash id index inserted installed is locked logs migration name on rolled back \
    run started steps success time timestamp version filename";
/// Columns with the name of a developer, or with an error's text. No tool looks a row up by them.
const MASKED_COLUMNS: &[&str] = &["installed_by", "lockedby", "logs", "error", "error_stmt"];

/// Whether `column` of `table` is part of a migration tool's history.
pub fn is_migration_history(table: &Table, column: &Column) -> bool {
    let is_listed = |list: &str, word: &str| {
        list.split_ascii_whitespace().any(|listed| listed.eq_ignore_ascii_case(word))
    };
    let name = &table.name.name;
    let has_history_columns = || {
        let mut words = table.columns.iter().flat_map(|column| split_name_words(&column.name));
        words.all(|word| is_listed(COLUMN_WORDS, word))
    };
    let is_history = is_listed(TABLE_NAMES, name)
        || name.starts_with("alembic_version_")
        || (split_name_words(name).any(|word| is_listed("migration migrations", word))
            && has_history_columns());
    is_history && !MASKED_COLUMNS.contains(&column.name.as_str())
}
