//! Suggests the action on each column.

use std::collections::BTreeMap;

use heck::ToSnakeCase;
use shadowtee_masking::{
    Action, ColumnType, Key, Masker, Policy, SafeKind, SampledFields, Sensitivity, classify_path,
    classify_table, exceeds_degrees, find_safe_kind, fits_kind, identifies_person,
    split_name_words,
};
use shadowtee_snapshot::{Column, ConstraintKind, QualifiedName, Table};

use super::classify::{
    AMOUNT, API_KEY, COORDINATE, IDENTIFIER, MISFIT, NEUTRAL, PERSONAL, REFERENCE, SENSITIVE,
    Suggestion, TIMESTAMP, UNKNOWN, USER_NAME, ValueSummary, classify_boolean, classify_field,
    restrict_by_owner, restrict_by_subject,
};
use super::draft::{Draft, Field};
use super::keys::{KeyCounts, PersonalWords};
use super::passwords::hash_redacted_password;
use super::render::quote_string;
use crate::DatabaseSample;
use crate::check::{is_credential_reference, is_enum_check};
use crate::database::{TableSample, get_policy_name, get_scalar_type, list_fields};
use crate::migration_history::is_migration_history;
use crate::reference_tables::list_reference_tables;
use crate::subject::Subject;

/// Parts of the names of tables whose codes are credentials.
const REDEEMABLE_WORDS: &[&str] =
    &["card", "coupon", "credit", "discount", "gift", "invit", "promo", "reward", "voucher"];
const MAX_HASH_ATTEMPT_COUNT: usize = 16;
const PROJECTED: Suggestion = Suggestion(
    Action::Redact,
    "coordinates that are not in degrees: generalize it to a grid in their unit",
);
const PASSWORD_HASH: Suggestion =
    Suggestion(Action::Redact, "the hash of a redacted password, so that logins succeed");

pub fn draft_tables(database: &DatabaseSample, personal_words: &PersonalWords, draft: &mut Draft) {
    let masker = Masker::new(&Key::generate(), &Policy::default());
    let reference_tables = list_reference_tables(database);
    for sample in &database.tables {
        let table = &sample.table;
        let is_reference = reference_tables.contains(&table.name);
        for (column, values) in sample.list_columns().filter(|(column, _)| !column.is_generated) {
            if is_migration_history(table, column) {
                let field = build_field(&table.name, &column.name);
                draft.suggestions.insert(field, Suggestion(Action::Keep, "migration history"));
            } else {
                let rows = list_fields(&mut sample.create_masker(&masker, column), column, values);
                draft_column(sample, column, &rows, is_reference, personal_words, draft);
            }
        }
        for constraint in &table.constraints {
            if let ConstraintKind::ForeignKey { table: referenced_table, columns } =
                &constraint.kind
            {
                let pairs = constraint.columns.iter().zip(columns);
                draft.foreign_keys.extend(pairs.map(|(own, other)| {
                    [build_field(&table.name, own), build_field(referenced_table, other)]
                }));
            }
        }
    }
    // A constant would match every row, and violate a unique constraint.
    let mut columns =
        draft.suggestions.iter().filter(|(field, _)| field.section.starts_with("table"));
    if columns.any(|(_, suggestion)| *suggestion == API_KEY) {
        for suggestion in draft.suggestions.values_mut().filter(|it| **it == API_KEY) {
            *suggestion = Suggestion(Action::Tokenize, "an API key that the service looks up");
        }
    }
}

fn draft_column(
    sample @ TableSample { table, .. }: &TableSample,
    column: &Column,
    rows: &[SampledFields],
    is_reference: bool,
    personal_words: &PersonalWords,
    draft: &mut Draft,
) {
    let whole_column = build_field(&table.name, &column.name);
    let mut key_counts = KeyCounts::default();
    rows.iter().for_each(|row| key_counts.add_sample("", row, false));
    let judge = key_counts.into_judge(personal_words);
    let build_nested_field = |raw_keys: &[String]| Field {
        keys: judge.hide_data_keys(raw_keys),
        ..whole_column.clone()
    };
    // Later rows can have keys that the sample lacks.
    if get_scalar_type(&column.value_type) == ColumnType::Json {
        draft.sections.entry(whole_column.section.clone()).or_default().has_key_list = true;
    }
    let mut fields = BTreeMap::<Field, ValueSummary>::new();
    for row in rows {
        for raw_keys in &row.key_paths {
            draft.add_key(&build_nested_field(raw_keys), &raw_keys[raw_keys.len() - 1]);
            draft.sections.entry(whole_column.section.clone()).or_default().has_key_list = true;
        }
        for leaf in &row.leaves {
            let field = build_nested_field(&leaf.raw_keys);
            draft.joins.add_value(&field, &leaf.value);
            fields
                .entry(field)
                .or_insert_with_key(|field| ValueSummary::new(&field.keys))
                .add_value(&leaf.value);
        }
    }
    if fields.is_empty() {
        fields.insert(whole_column.clone(), ValueSummary::default());
    }
    if let Some(values) = fields.get_mut(&whole_column) {
        let texts = sample
            .list_columns()
            .filter(|(other, _)| other.name == column.name)
            .flat_map(|it| it.1);
        values.exceeds_degrees |=
            texts.flatten().any(|text| exceeds_degrees(text.trim_matches(['{', '}'])));
    }
    let owner = classify_table(&get_policy_name(&table.name));
    draft.joins.add_field(&whole_column, &[table.name.name.clone(), column.name.clone()]);
    draft.suggestions.insert(whole_column.clone(), NEUTRAL);
    // `channel.code` is as safe as a column `channel_code`, whatever else its table has.
    let is_reference = is_reference
        || (column.name == "code"
            && owner == Sensitivity::Unknown
            && find_safe_kind(&[format!("{}_code", table.name.name)], |_| false).is_some());
    let subject = Subject::from_section(
        &whole_column.section,
        table.columns.iter().map(|it| it.name.as_str()),
    );
    for (field, values) in fields {
        draft.add_labels(&field, &values);
        let is_reference_data = is_reference && is_reference_data(sample, column, &field, &values);
        let suggestion = match field == whole_column {
            true => classify_column(table, owner, subject, column, values, draft),
            false => {
                let suggestion = classify_field(&field.keys, &values, &draft.nouns);
                let suggestion = restrict_by_owner(owner, &field.keys, &values, suggestion);
                restrict_by_subject(subject, &field.keys, &values, suggestion)
            }
        };
        let is_kept = is_reference_data && suggestion.0 == Action::Tokenize;
        draft.suggestions.insert(field, if is_kept { REFERENCE } else { suggestion });
    }
    // The rows are in no particular order, and old accounts can have an old algorithm.
    let leaves = rows.iter().rev().flat_map(|row| &row.leaves);
    let mut hashes = leaves.filter(|leaf| leaf.value.contains('$')).take(MAX_HASH_ATTEMPT_COUNT);
    let hash = hashes.find_map(|leaf| Some((leaf, hash_redacted_password(&leaf.value)?)));
    if let Some((leaf, hash)) = hash {
        let field = build_nested_field(&leaf.raw_keys);
        draft.constants.insert(field.clone(), hash);
        draft.suggestions.insert(field, PASSWORD_HASH);
    }
}

/// Whether `field` of a reference table has a safe name, and numbers, times or a program's codes.
fn is_reference_data(
    sample: &TableSample,
    column: &Column,
    field: &Field,
    values: &ValueSummary,
) -> bool {
    let name = &field.keys[field.keys.len() - 1];
    let is_number_or_time = matches!(
        get_scalar_type(&column.value_type),
        ColumnType::Integer | ColumnType::Numeric | ColumnType::DateTime
    );
    // In a list of settings, only the neighboring key says that a value is a password.
    let has_sensitive_key = || {
        let texts = sample.values.iter().flatten().flatten();
        let words =
            texts.flat_map(|text| text.split(|it: char| !it.is_alphanumeric() && it != '_'));
        words.into_iter().any(|word| classify_path(&[word]) > Sensitivity::Doubtful)
    };
    let is_setting = split_name_words(name).any(|word| word.eq_ignore_ascii_case("value"));
    // Whoever knows the code of a voucher can spend it.
    let is_redeemable = || {
        let mut words = split_name_words(&sample.table.name.name).map(str::to_lowercase);
        words.any(|word| REDEEMABLE_WORDS.iter().any(|other| word.contains(other)))
    };
    // A number can be a one-time code or a PIN.
    let has_only_words = values.has_only_codes() && !values.has_numbers();
    match classify_path(&field.keys) {
        Sensitivity::Unknown if find_safe_kind(&field.keys, |_| false).is_none() => {
            name == "code" && has_only_words && !is_redeemable()
        }
        Sensitivity::Unknown if is_number_or_time => true,
        // An unknown word can be a password or a user name.
        Sensitivity::Unknown if is_setting => {
            values.has_only_codes() && values.has_only_common_words() && !has_sensitive_key()
        }
        Sensitivity::Unknown => values.has_only_codes(),
        // A column `name` can be a sole trader's. In a document, it names a parameter.
        Sensitivity::Doubtful if name == "key" || (name == "name" && field.keys.len() > 1) => {
            has_only_words
        }
        _ => false,
    }
}

pub fn build_field(table: &QualifiedName, column_name: &str) -> Field {
    let section = format!("table.{}", quote_string(&get_policy_name(table)));
    Field { section, keys: vec![column_name.into()] }
}

/// Decides by a column's name and values, and then by its type and constraints.
fn classify_column(
    table: &Table,
    owner: Sensitivity,
    subject: Subject,
    column: &Column,
    mut values: ValueSummary,
    draft: &Draft,
) -> Suggestion {
    let has_constraint = |is_kind: fn(&ConstraintKind) -> bool| {
        table.constraints.iter().any(|constraint| {
            is_kind(&constraint.kind) && constraint.columns.contains(&column.name)
        })
    };
    let (keys, column_type) =
        (std::slice::from_ref(&column.name), get_scalar_type(&column.value_type));
    values.has_enumeration = matches!(column_type, ColumnType::Enum(_))
        || table.constraints.iter().any(|it| it.columns == keys && is_enum_check(&it.kind));
    if let ColumnType::Enum(labels) = &column_type {
        labels.iter().for_each(|label| values.add_label(label));
    }
    for constraint in
        table.constraints.iter().filter(|it| it.columns == keys && is_enum_check(&it.kind))
    {
        if let ConstraintKind::Check { expression } = &constraint.kind {
            expression.split('\'').skip(1).step_by(2).for_each(|label| values.add_label(label));
        }
    }
    let is_binary = matches!(column_type, ColumnType::Bytea | ColumnType::Inet | ColumnType::Json);
    let full_keys = [table.name.name.clone(), column.name.clone()];
    let may_have_names =
        matches!(column_type, ColumnType::Text { .. }) && identifies_person(&full_keys);
    let fits_type = || match &column_type {
        ColumnType::Integer => true,
        ColumnType::Numeric => fits_kind(SafeKind::Amount, &column.name, "1.5"),
        other => matches!(other, ColumnType::Other(name) if name == "interval"),
    };
    let by_name = match classify_field(keys, &values, &draft.nouns) {
        _ if column_type == ColumnType::Boolean => {
            return classify_boolean(keys);
        }
        // Without values, the type must fit the name.
        AMOUNT if values.count_distinct_values() == 0 && !fits_type() => NEUTRAL,
        COORDINATE if column_type == ColumnType::Integer => MISFIT,
        Suggestion(Action::Keep, _) if is_binary && values.count_distinct_values() == 0 => NEUTRAL,
        IDENTIFIER if values.has_user_names(&full_keys) => USER_NAME,
        IDENTIFIER if may_have_names && values.count_distinct_values() == 0 => UNKNOWN,
        by_name => by_name,
    };
    let is_undecided = by_name.is_undecided() || by_name == IDENTIFIER;
    // A key that the database generates says nothing, even in a table of addresses.
    let is_generated_key = column.is_serial
        || (matches!(column_type, ColumnType::Integer | ColumnType::Uuid)
            && has_constraint(|kind| matches!(kind, ConstraintKind::ForeignKey { .. })));
    let is_reference = match by_name {
        PERSONAL => column.name.to_lowercase().ends_with("id"),
        // A UUID can be the credential itself.
        SENSITIVE => column_type == ColumnType::Integer && is_credential_reference(&column.name),
        _ => is_undecided,
    };
    if is_generated_key && is_reference {
        return if column.is_serial { IDENTIFIER } else { Suggestion(Action::Keep, "foreign key") };
    }
    let is_short = matches!(
        column_type,
        ColumnType::Integer | ColumnType::Uuid | ColumnType::Text { max_length: Some(..=8) }
    );
    let is_primary_key = has_constraint(|kind| *kind == ConstraintKind::PrimaryKey);
    let is_neutral = by_name.is_undecided() && find_safe_kind(keys, |_| false).is_some();
    let by_type = match &column_type {
        ColumnType::Other(name) if ["point", "geometry", "geography"].contains(&&**name) => {
            if values.exceeds_degrees {
                PROJECTED
            } else {
                COORDINATE
            }
        }
        ColumnType::DateTime if is_neutral || by_name.0 == Action::Keep || by_name == MISFIT => {
            TIMESTAMP
        }
        ColumnType::DateTime if column.name.to_snake_case().starts_with("last_login") => TIMESTAMP,
        ColumnType::Other(name) if name == "interval" && is_neutral => AMOUNT,
        _ if is_neutral && column.is_partition_key => Suggestion(Action::Keep, "partition key"),
        _ if is_neutral && is_short && is_primary_key => Suggestion(Action::Keep, "primary key"),
        _ => by_name,
    };
    restrict_by_subject(subject, keys, &values, restrict_by_owner(owner, keys, &values, by_type))
}
