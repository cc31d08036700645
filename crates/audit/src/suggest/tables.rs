//! Suggests the action on each column.

use std::collections::BTreeMap;

use heck::{ToSnakeCase, ToUpperCamelCase};
use shadowtee_masking::{
    Action, ColumnType, Key, Masker, Policy, SafeKind, SampledFields, Sensitivity, classify_path,
    classify_table, exceeds_degrees, find_safe_kind, fits_kind, hash_redacted_password,
    identifies_person, is_dictionary_name, split_name_words,
};
use shadowtee_snapshot::{Column, ConstraintKind, QualifiedName, Table, ValueType};

use super::classify::{
    AMOUNT, API_KEY, CONSTRAINED, COORDINATE, FOREIGN_KEY, IDENTIFIER, MIGRATION_HISTORY, MISFIT,
    NEUTRAL, PERSONAL, SENSITIVE, Suggestion, TIMESTAMP, UNKNOWN, USER_NAME, classify_boolean,
    classify_field, restrict_by_owner, restrict_by_subject,
};
use super::draft::{Draft, Field};
use super::keys::{KeyCounts, PersonalWords};
use super::reference_data::classify_reference_data;
use super::render::quote_string;
use super::value_summary::ValueSummary;
use super::value_types::find_fallback_type;
use crate::DatabaseSample;
use crate::check::{is_credential_reference, is_enum_check};
use crate::database::{TableSample, get_policy_name, get_scalar_type, list_fields};
use crate::migration_history::is_migration_history;
use crate::owners::PURCHASE_WORDS;
use crate::reference_tables::list_reference_tables;
use crate::subject::{Subject, is_state_label};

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
                draft.suggestions.insert(field, MIGRATION_HISTORY);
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
            let values =
                fields.entry(field).or_insert_with_key(|field| ValueSummary::new(&field.keys));
            values.add_value(&leaf.value);
            values.is_observed |= !leaf.value.is_empty();
        }
    }
    if fields.is_empty() {
        fields.insert(whole_column.clone(), ValueSummary::default());
    }
    if let Some(values) = fields.get_mut(&whole_column) {
        if values.value_count == 0 {
            list_unlisted_values(sample, column).for_each(|value| values.add_value(value));
            values.is_observed |= values.value_count > 0;
        }
        let texts = sample
            .list_columns()
            .filter(|(other, _)| other.name == column.name)
            .flat_map(|it| it.1);
        let mut texts = texts.flatten();
        match get_scalar_type(&column.value_type) {
            ColumnType::Boolean if texts.any(|text| text == "t") => values.add_value("true"),
            ColumnType::Text { .. } | ColumnType::Json => {
                _ = draft.text_columns.insert(whole_column.clone())
            }
            _ => {}
        }
        values.exceeds_degrees |= texts.any(|text| exceeds_degrees(text.trim_matches(['{', '}'])));
    }
    if let Some(name) = find_fallback_type(&get_scalar_type(&column.value_type)) {
        draft.fallback_types.insert(whole_column.clone(), name);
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
        &format!("table.{}", sample.get_model_name()),
        table.columns.iter().map(|it| it.name.as_str()),
    );
    for (field, mut values) in fields {
        let suggestion = match field == whole_column {
            true => classify_column(table, owner, subject, column, &mut values, draft),
            false => {
                let keys = draft.resolve_reference(&field, &values);
                let suggestion = classify_field(&keys, &values, &draft.nouns);
                let suggestion = restrict_by_owner(owner, &keys, &values, suggestion);
                restrict_by_subject(subject, &keys, &values, suggestion)
            }
        };
        let suggestion = match is_reference && suggestion.0 == Action::Tokenize {
            true => classify_reference_data(sample, column, &field, &values, suggestion, draft),
            false => suggestion,
        };
        // A domain's labels determine the column's type, and are no reason to keep it.
        for (column_name, check) in &sample.domain_checks {
            if field == whole_column && *column_name == column.name {
                add_enum_check(check, &mut values);
            }
        }
        draft.suggestions.insert(field.clone(), suggestion);
        draft.summaries.insert(field, values);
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

/// Iterates over the sampled values of `column` for which the masker lists no leaf, and whose type admits personal
/// data. It divides an array at each delimiter, even a quoted one.
fn list_unlisted_values<'a>(
    sample: &'a TableSample,
    column: &'a Column,
) -> impl Iterator<Item = &'a str> {
    let is_array = matches!(column.value_type, ValueType::Array { .. });
    let is_unlisted = match get_scalar_type(&column.value_type) {
        ColumnType::Text { .. } => !matches!(column.value_type, ValueType::Scalar(_)),
        ColumnType::Integer | ColumnType::Numeric => is_array,
        ColumnType::Other(name) => name != "interval",
        _ => false,
    };
    let columns = sample.list_columns().filter(move |it| is_unlisted && it.0.name == column.name);
    let texts = columns.flat_map(|(_, values)| values).flatten();
    let elements =
        texts.flat_map(move |text| text.split(move |it| is_array && "{},\"".contains(it)));
    elements.filter(|&element| element != "NULL")
}

/// Whether `value` is like `NativeAuthenticationMethod` in the table `authentication_method`.
fn is_subclass_name(table: &Table, value: &str) -> bool {
    let model = table.name.name.to_upper_camel_case();
    split_name_words(&model).count() > 1
        && value.strip_suffix(model.trim_end_matches('s')).is_some_and(|qualifier| {
            is_dictionary_name(qualifier) && classify_path(&[qualifier]) == Sensitivity::Unknown
        })
}

fn has_address(table: &Table) -> bool {
    let mut words = table.columns.iter().flat_map(|column| split_name_words(&column.name));
    words.any(|word| ["city", "street", "zipcode"].contains(&word))
}

/// Whether `name` is like `tax_value`.
fn names_money(name: &str) -> bool {
    split_name_words(name).any(|word| word == "tax" || PURCHASE_WORDS.contains(&word))
}

/// Whether `name` is like `positionid`.
fn names_index(name: &str) -> bool {
    let stem = name.strip_suffix("id");
    stem.is_some_and(|stem| find_safe_kind(&[format!("{stem}_id")], |_| false).is_some())
}

pub fn build_field(table: &QualifiedName, column_name: &str) -> Field {
    let section = format!("table.{}", quote_string(&get_policy_name(table)));
    Field { section, keys: vec![column_name.into()] }
}

/// Records in `values` the labels that `kind` lists, if it is such a check and has each sampled value.
fn add_enum_check(kind: &ConstraintKind, values: &mut ValueSummary) {
    if let ConstraintKind::Check { expression } = kind
        && is_enum_check(kind)
        && let list = expression.to_lowercase()
        && values
            .list_texts()
            .all(|it| list.contains(&it.trim().to_lowercase().replace('\'', "''")))
    {
        values.has_enumeration = true;
        expression.split('\'').skip(1).step_by(2).for_each(|label| values.declare_label(label));
    }
}

/// Decides by a column's name and values, and then by its type and constraints.
fn classify_column(
    table: &Table,
    owner: Sensitivity,
    subject: Subject,
    column: &Column,
    values: &mut ValueSummary,
    draft: &Draft,
) -> Suggestion {
    let has_constraint = |is_kind: fn(&ConstraintKind) -> bool| {
        table.constraints.iter().any(|constraint| {
            is_kind(&constraint.kind) && constraint.columns.contains(&column.name)
        })
    };
    let (keys, column_type) =
        (std::slice::from_ref(&column.name), get_scalar_type(&column.value_type));
    values.has_enumeration = matches!(column_type, ColumnType::Enum(_));
    if let ColumnType::Enum(labels) = &column_type {
        labels.iter().for_each(|label| values.declare_label(label));
    }
    for constraint in table.constraints.iter().filter(|it| it.columns == keys) {
        add_enum_check(&constraint.kind, values);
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
    let by_name = match classify_field(keys, values, &draft.nouns) {
        _ if column_type == ColumnType::Boolean => {
            return classify_boolean(keys);
        }
        // Beside a street or a city, it is a province.
        _ if column.name.ends_with("state")
            && has_address(table)
            && !values.has_only(is_state_label) =>
        {
            PERSONAL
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
        return if column.is_serial { IDENTIFIER } else { FOREIGN_KEY };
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
        ColumnType::Numeric if by_name.is_undecided() && names_money(&column.name) => AMOUNT,
        ColumnType::Integer
            if by_name == UNKNOWN
                && names_index(&column.name)
                && values.serial_count == values.value_count =>
        {
            IDENTIFIER
        }
        _ if is_neutral && column.is_partition_key => CONSTRAINED,
        _ if is_neutral && is_short && is_primary_key => CONSTRAINED,
        _ => by_name,
    };
    let by_owner = match restrict_by_owner(owner, keys, values, by_type) {
        // An empty `secrets.repo_id` must not tokenize every other `repo_id`. It follows those instead.
        SENSITIVE
            if owner == Sensitivity::Identity
                && values.value_count == 0
                && (by_type == IDENTIFIER || by_type.is_undecided())
                && column.name.ends_with("_id") =>
        {
            UNKNOWN
        }
        by_owner => by_owner,
    };
    if by_owner.is_enum() && values.has_only(|value| is_subclass_name(table, value)) {
        return by_owner;
    }
    restrict_by_subject(subject, keys, values, by_owner)
}
