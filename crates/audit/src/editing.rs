//! Edits a user's TOML file, and keeps its comments and layout.

use shadowtee_config::CompareRule;
use toml_edit::{Array, ArrayOfTables, DocumentMut, Item, Table, Value};

/// Returns the table at `keys`, which is created if `document` lacks it.
pub fn get_table<'a>(document: &'a mut DocumentMut, keys: &[&str]) -> &'a mut Table {
    keys.iter().fold(document.as_table_mut(), |parent, key| {
        let item = parent.entry(key).or_insert(Item::None);
        let table = std::mem::take(item).into_table().unwrap_or_else(|_| {
            let mut table = Table::new();
            table.set_implicit(true);
            table
        });
        *item = Item::Table(table);
        item.as_table_mut().expect("the item was just made a table")
    })
}

/// Appends `text` to the array `key` of `table`, on a line of its own below `comment`.
pub fn append_to_list(table: &mut Table, key: &str, text: &str, comment: &str) {
    let item = table.entry(key).or_insert(toml_edit::value(Array::new()));
    let Some(array) = item.as_array_mut() else { return };
    // The comment of the last element is stored after it.
    let trailing = array.trailing().as_str().unwrap_or_default().trim_end().to_owned();
    let comment = comment.replace(char::is_control, " ");
    let line = if comment.is_empty() { comment } else { format!("\n    # {comment}") };
    array.push_formatted(Value::from(text).decorated(format!("{trailing}{line}\n    "), ""));
    array.set_trailing_comma(true);
    array.set_trailing("\n");
}

/// Removes `text` from the array `key` of `table`, with the comment on its line.
pub fn remove_from_list(table: &mut Table, key: &str, text: &str) {
    let Some(array) = table.get_mut(key).and_then(Item::as_array_mut) else { return };
    let Some(index) = array.iter().position(|value| value.as_str() == Some(text)) else { return };
    let prefix = array.remove(index).decor().prefix().cloned().unwrap_or_default();
    match array.get_mut(index) {
        Some(next) => next.decor_mut().set_prefix(prefix),
        None => array.set_trailing(prefix.as_str().unwrap_or_default().trim_end_matches(' ')),
    }
}

/// Appends `rule` to the configuration `document`, below `comment`.
pub fn append_rule(document: &mut DocumentMut, rule: &CompareRule, comment: &str) {
    let text = toml::to_string(rule).expect("a rule has only strings and numbers");
    let parsed: DocumentMut = text.parse().expect("serialized TOML is valid");
    let mut table = Table::from_iter(parsed.iter().map(|(key, item)| (key, item.clone())));
    table.decor_mut().set_prefix(format!("\n# {comment}\n"));
    let item = get_table(document, &["compare"]).entry("rule").or_insert(Item::None);
    let mut rules =
        std::mem::take(item).into_array_of_tables().unwrap_or_else(|_| ArrayOfTables::new());
    rules.push(table);
    *item = Item::ArrayOfTables(rules);
}
