//! The hashes under which a transaction is indexed: of its values, its tables and its rows.

use shadowtee_capture::{ColumnValue, RowChange, TableSchema};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Only this many words of one value are indexed.
const MAX_WORD_COUNT: usize = 256;
const MIN_WORD_BYTES: usize = 3;
const TABLE_SEED: u64 = 1;

/// Calls `visit` with the hash of `text`, and of each word in it.
pub(super) fn visit_text(text: &str, mut visit: impl FnMut(u64)) {
    visit(xxh3_64(text.as_bytes()));
    let words = text
        .split(|character: char| !character.is_alphanumeric() && !matches!(character, '-' | '_'));
    let words = words.filter(|word| (MIN_WORD_BYTES..text.len()).contains(&word.len()));
    words.take(MAX_WORD_COUNT).for_each(|word| visit(xxh3_64(word.as_bytes())));
}

pub(super) fn hash_table(table: &TableSchema) -> u64 {
    let names = [&table.schema, &table.name].into_iter();
    names.fold(TABLE_SEED, |seed, name| xxh3_64_with_seed(name.as_bytes(), seed))
}

/// Without any value in `key`, this is the hash of a change of the table as a whole.
pub(super) fn hash_row<'a>(table_hash: u64, key: impl Iterator<Item = &'a ColumnValue>) -> u64 {
    // No text has the byte 0xff.
    let texts = key.map(|value| value.as_ref().map_or(&[0xff][..], String::as_bytes));
    texts.fold(!table_hash, |seed, text| xxh3_64_with_seed(text, seed))
}

/// Calls `visit` with each hash of `row`, possibly several times.
pub(super) fn visit_row(row: &RowChange, mut visit: impl FnMut(u64)) {
    let (columns, table_hash) = (&row.table.columns, hash_table(&row.table));
    visit(table_hash);
    if row.old_values.is_empty() && row.new_values.is_empty() {
        return visit(hash_row(table_hash, std::iter::empty()));
    }
    let has_key = columns.iter().any(|column| column.is_key);
    for values in [&row.old_values, &row.new_values].into_iter().filter(|it| !it.is_empty()) {
        let key = columns.iter().zip(values).filter(|(column, _)| column.is_key || !has_key);
        visit(hash_row(table_hash, key.map(|(_, value)| value)));
    }
    let values = if row.new_values.is_empty() { &row.old_values } else { &row.new_values };
    for (column, value) in columns.iter().zip(values) {
        match value {
            Some(text) if column.type_name.starts_with("time") => visit(xxh3_64(text.as_bytes())),
            Some(text) => visit_text(text, &mut visit),
            None => {}
        }
    }
}
