//! Gives saved captures and a snapshot the values that another policy would have kept.

use std::cell::RefCell;
use std::collections::BTreeSet;

use postgres_protocol::escape::escape_literal;
use shadowtee_capture::{Capture, Headers};
use shadowtee_config::ConfigError;
use shadowtee_masking::{Action, Key, Masker, Policy};
use shadowtee_snapshot::{mask_column_values, quote_identifier};
use toml_edit::{DocumentMut, Item};

use super::InputField;
use super::candidates::{get_direction, is_input};
use crate::DatabaseSample;
use crate::editing::{append_to_list, get_table, remove_from_list};
use crate::suggest::build_field;

/// Moves each of `fields` to `keep` in the policy `document`, below `comment`.
pub fn keep_fields<'a>(
    document: &mut DocumentMut,
    fields: impl IntoIterator<Item = &'a InputField>,
    comment: &str,
) {
    for InputField { section, selector } in fields {
        let keys = toml_edit::Key::parse(section).unwrap_or_default();
        let keys = Vec::from_iter(keys.iter().map(toml_edit::Key::get));
        remove_from_decisions(document, &keys, selector);
        let table = get_table(document, &keys);
        remove_from_list(table, "tokenize", selector);
        append_to_list(table, "keep", selector, comment);
    }
}

/// Removes `selector` from the list that each decision has for the section at `keys`.
fn remove_from_decisions(document: &mut DocumentMut, keys: &[&str], selector: &str) {
    let Some(decisions) = document.get_mut("decision").and_then(Item::as_table_like_mut) else {
        return;
    };
    for (_, decision) in decisions.iter_mut() {
        let list =
            keys.iter().try_fold(decision, |item, key| item.as_table_like_mut()?.get_mut(key));
        if let Some(selectors) = list.and_then(Item::as_array_mut) {
            selectors.retain(|value| value.as_str() != Some(selector));
        }
    }
}

/// A policy that keeps more than the one that masked the data.
pub struct Trial {
    /// With the policy that masked the data, and with the trial's.
    maskers: RefCell<[Masker; 2]>,
    sections: BTreeSet<String>,
}

impl Trial {
    /// Adds `fields` to the `keep` rules of `policy`, whose file is `document`.
    pub fn new(
        key: &Key,
        policy: &Policy,
        mut document: DocumentMut,
        fields: &[&InputField],
    ) -> Result<Self, ConfigError> {
        keep_fields(&mut document, fields.iter().copied(), "");
        let maskers =
            [policy, &Policy::parse(&document.to_string())?].map(|it| Masker::new(key, it));
        let sections = fields.iter().map(|field| field.section.clone()).collect();
        Ok(Self { maskers: RefCell::new(maskers), sections })
    }

    /// Returns the statements that replace the tokens of the kept fields in a snapshot, for the
    /// values that `database` has.
    pub fn build_sql(&self, database: &DatabaseSample) -> String {
        let (maskers, mut sql) = (self.maskers.borrow(), String::new());
        // The statements run in the unnamed database, whose tables keep their names.
        for sample in database.tables.iter().filter(|sample| sample.origin.1 == sample.table.name) {
            let table = &sample.table;
            if !self.sections.contains(&build_field(&table.name, "").section) {
                continue;
            }
            for (column, values) in sample.list_columns().filter(|(it, _)| !it.is_generated) {
                let [old_values, new_values] = maskers.each_ref().map(|masker| {
                    mask_column_values(masker, table, column, values).unwrap_or_default()
                });
                let pairs = old_values.iter().flatten().zip(new_values.iter().flatten());
                let changes =
                    BTreeSet::from_iter(pairs.filter(|(old, new)| old != new).map(|(old, new)| {
                        format!("({}, {})", escape_literal(old), escape_literal(new))
                    }));
                if !changes.is_empty() {
                    let (name, type_name) = (quote_identifier(&column.name), &column.type_name);
                    // A value can equal another row's token. Such a unique column stays masked.
                    let block = format!(
                        "BEGIN UPDATE {} AS target SET {name} = change.new::{type_name} FROM (VALUES {}) AS change(old, new) \
                         WHERE target.{name}::text = change.old::{type_name}::text; \
                         EXCEPTION WHEN integrity_constraint_violation THEN NULL; END",
                        table.name.quote(),
                        Vec::from_iter(changes).join(", "),
                    );
                    sql += &format!("DO {};", escape_literal(&block));
                }
            }
        }
        // The snapshot's rows already have the effects of their triggers.
        if sql.is_empty() { sql } else { format!("SET session_replication_role = replica;{sql}") }
    }

    /// Replaces the tokens of the kept fields that the service receives in `capture`.
    pub fn rewrite_capture(&self, capture: &mut Capture) {
        let (direction, mut maskers) = (get_direction(capture), self.maskers.borrow_mut());
        let exchange = &mut capture.exchange;
        let [old_fields, new_fields] =
            maskers.each_mut().map(|it| it.list_fields(direction, exchange).unwrap_or_default());
        let pairs = old_fields.leaves.iter().zip(&new_fields.leaves);
        for (leaf, _) in pairs.filter(|(old, new)| {
            (old.action, new.action) == (Action::Tokenize, Action::Keep) && is_input(direction, old)
        }) {
            let Some(value) = maskers[0].reveal_token(&leaf.value) else { continue };
            let (root, name) = (leaf.keys[0].as_str(), &leaf.raw_keys[leaf.raw_keys.len() - 1]);
            // A path and a header do not have the field's name beside its value.
            let label = if matches!(root, "path" | "header") { "" } else { name };
            let reveal = |bytes: &[u8]| replace_token(bytes, label, &leaf.value, &value);
            let request = &mut exchange.request;
            match (root, exchange.outcome.received_response_mut()) {
                ("path" | "query", _) => {
                    request.target =
                        String::from_utf8_lossy(&reveal(request.target.as_bytes())).into();
                }
                ("request", _) => request.body = reveal(&request.body).into(),
                ("response", Some(response)) => response.body = reveal(&response.body).into(),
                _ => {
                    let header_name = if root == "header" { name } else { root };
                    request.headers =
                        Headers::from_iter(request.headers.iter().map(|(name, bytes)| {
                            (name, if name == header_name { reveal(bytes) } else { bytes.into() })
                        }));
                }
            }
        }
    }
}

/// Replaces each whole `token` in `bytes` by `value`. A number is replaced only after `label`, since
/// another field can keep an equal one.
fn replace_token(bytes: &[u8], label: &str, token: &str, value: &str) -> Vec<u8> {
    let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'.';
    let is_number = token.parse::<f64>().is_ok();
    let (mut output, mut copied_length) = (Vec::new(), 0);
    for start in memchr::memmem::find_iter(bytes, token) {
        let (before, end) = (&bytes[..start], start + token.len());
        // Other elements of a list can be between the label and the token.
        let label_end =
            before.iter().rposition(u8::is_ascii_alphabetic).map_or(0, |index| index + 1);
        let letters = label.trim_end_matches(|symbol: char| !symbol.is_ascii_alphabetic());
        let is_whole =
            !before.last().is_some_and(is_word_byte) && !bytes.get(end).is_some_and(is_word_byte);
        if is_whole && (!is_number || before[..label_end].ends_with(letters.as_bytes())) {
            output.extend([&bytes[copied_length..start], value.as_bytes()].concat());
            copied_length = end;
        }
    }
    output.extend(&bytes[copied_length..]);
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_replaced_only_in_its_own_field() {
        let body = br#"{"grams": 17, "id": 17, "grams": [3, 17, 170, 1.17]}"#;
        let expected = br#"{"grams": 42, "id": 17, "grams": [3, 42, 170, 1.17]}"#;
        assert_eq!(replace_token(body, "grams", "17", "42"), expected);
        assert_eq!(replace_token(b"a=qzx&b=qzxy", "c", "qzx", "red"), b"a=red&b=qzxy");
    }
}
