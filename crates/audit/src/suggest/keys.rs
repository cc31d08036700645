//! Tells the names of fields from keys that are data, such as those of a map of user names.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use shadowtee_capture::Exchange;
use shadowtee_masking::{
    SampledFields, Sensitivity, classify_path, has_sensitive_value, is_common_name,
    is_keyed_by_postcodes, is_plain_name, is_postcode_key, is_uuid, may_be_proper_name,
    names_people,
};

use super::key_values::list_unique_keys;
use crate::DatabaseSample;
use crate::reference_tables::list_reference_tables;

/// A longer value is a sentence, whose words are not names.
const MAX_NAME_WORD_COUNT: usize = 3;
/// An object with this many unknown keys that are each rare is a map.
const MIN_MAP_KEY_COUNT: usize = 6;
/// This many exchanges show that a word does not depend on their personal values.
const MIN_INDEPENDENT_USE_COUNT: usize = 3;

pub fn split_words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|symbol: char| !symbol.is_alphanumeric());
    words.filter(|word| word.len() > 2).map(str::to_lowercase)
}

/// The words of people's names and the like, so that a key, a path segment or a host that repeats
/// one is not printed.
#[derive(Default)]
pub struct PersonalWords {
    /// From the sampled exchanges.
    words: HashSet<String>,
    /// The whole values of personal columns, in lower case. Their single words would include most nouns.
    stored_values: HashSet<String>,
    column_names: HashSet<String>,
}

impl PersonalWords {
    pub fn collect<'a>(samples: impl Iterator<Item = (&'a Exchange, SampledFields)>) -> Self {
        // The names of the fields in which each word occurs.
        let mut owners = HashMap::<String, BTreeSet<String>>::new();
        let mut exchanges = Vec::new();
        for (exchange, fields) in samples {
            let (mut names, mut value_words) = (BTreeSet::new(), BTreeSet::new());
            for leaf in
                fields.leaves.iter().filter(|it| classify_path(&it.raw_keys) > Sensitivity::Unknown)
            {
                let words =
                    Vec::from_iter(split_words(leaf.value.split('@').next().unwrap_or_default()));
                let name = &leaf.raw_keys[leaf.raw_keys.len() - 1];
                names.insert(name.clone());
                for word in words.iter().filter(|_| words.len() <= MAX_NAME_WORD_COUNT) {
                    owners.entry(word.clone()).or_default().insert(name.clone());
                }
                value_words.extend(words);
            }
            let keys = fields.key_paths.iter().filter_map(|keys| keys.last()).map(String::as_str);
            let used_words: BTreeSet<_> =
                keys.chain([exchange.request.path()]).flat_map(split_words).collect();
            exchanges.push((names, value_words, used_words));
        }
        // A customer may be called Basil, and `/basil` be the same path for all the others.
        let mut use_counts = HashMap::<&String, [usize; 2]>::new();
        for (names, value_words, used_words) in &exchanges {
            for word in used_words {
                if owners.get(word).is_some_and(|owners| !owners.is_disjoint(names)) {
                    use_counts.entry(word).or_default()[usize::from(value_words.contains(word))] +=
                        1;
                }
            }
        }
        let is_independent = |word: &String| {
            use_counts.get(word).is_some_and(|&[without_value, with_value]| {
                without_value >= MIN_INDEPENDENT_USE_COUNT.max(2 * with_value)
            })
        };
        let words = owners.keys().filter(|word| !is_common_name(word) && !is_independent(word));
        Self { words: words.cloned().collect(), ..Self::default() }
    }

    /// Adds the values of the columns that are named like personal data, or that identify people's rows.
    pub fn add_database(&mut self, database: &DatabaseSample) {
        let reference_tables = list_reference_tables(database);
        for sample in &database.tables {
            let table = &sample.table;
            for (column, values) in sample.list_columns() {
                self.column_names.insert(column.name.clone());
                let is_personal = classify_path(&[&column.name]) > Sensitivity::Unknown
                    || (names_people(&table.name.name)
                        && list_unique_keys(table).any(|names| names.contains(&column.name)));
                if is_personal && !reference_tables.contains(&table.name) {
                    let names = values.iter().flatten().filter_map(|it| it.split('@').next());
                    let names = names.filter(|name| is_plain_name(name));
                    self.stored_values.extend(names.map(str::to_lowercase));
                }
            }
        }
    }

    /// Lists those of the keys of `object` that are data.
    fn list_data_keys<'a>(&self, object: &'a ObjectKeys, may_be_map: bool) -> Vec<&'a String> {
        let is_optional = |count: usize| count == 1 || count * 2 <= object.sample_count;
        let unknown_keys = Vec::from_iter(
            (object.counts.iter().map(|(key, &count)| (key, count)))
                .filter(|(key, _)| !is_common_name(key) && !self.column_names.contains(*key)),
        );
        let is_rare = |&&(key, count): &&(&String, usize)| {
            count == 1 || (is_optional(count) && may_be_proper_name(key))
        };
        let rare_count = unknown_keys.iter().filter(is_rare).count();
        let is_map =
            may_be_map && rare_count >= MIN_MAP_KEY_COUNT && rare_count * 2 > object.counts.len();
        let is_data = |&(key, count): &(&String, usize)| {
            let is_stored = self.stored_values.contains(&key.to_lowercase());
            match is_optional(count) {
                true => is_map || is_stored,
                false => is_stored && may_be_proper_name(key),
            }
        };
        unknown_keys.into_iter().filter(is_data).map(|(key, _)| key).collect()
    }

    /// Whether `text` has one of the words.
    pub fn occur_in(&self, text: &str) -> bool {
        split_words(text).any(|word| self.words.contains(&word))
    }
}

/// The keys of the objects at one path.
#[derive(Default)]
struct ObjectKeys {
    /// How many samples have each key.
    counts: BTreeMap<String, usize>,
    /// How many samples have any key.
    sample_count: usize,
}

/// Counts the keys of each object of each section.
#[derive(Default)]
pub struct KeyCounts {
    /// By section and the object's path.
    objects: BTreeMap<(String, Vec<String>), ObjectKeys>,
    /// How many samples each section has.
    sample_counts: BTreeMap<String, usize>,
    /// The keys that a description declares.
    declared_keys: BTreeSet<String>,
}

impl KeyCounts {
    pub fn add_sample(&mut self, section: &str, fields: &SampledFields, is_declared: bool) {
        *self.sample_counts.entry(section.into()).or_default() += 1;
        let mut visited_paths = BTreeSet::new();
        for (key, parents) in fields.key_paths.iter().filter_map(|keys| keys.split_last()) {
            if is_declared {
                self.declare_key(key);
            } else {
                let object = self.objects.entry((section.into(), parents.into())).or_default();
                *object.counts.entry(key.clone()).or_default() += 1;
                object.sample_count += usize::from(visited_paths.insert(parents));
            }
        }
    }

    /// Records that `key` is the name of a field, whatever it looks like.
    pub fn declare_key(&mut self, key: &str) {
        // No selector can name these.
        if key != "*" && !key.contains('"') {
            self.declared_keys.insert(key.into());
        }
    }

    /// Returns the judge of the counted keys.
    pub fn into_judge(self, personal_words: &PersonalWords) -> KeyJudge<'_> {
        let mut map_keys = BTreeSet::new();
        for ((section, parents), object) in &self.objects {
            let may_be_map = self.sample_counts[section] > 1 && *parents != ["header"];
            map_keys.extend(personal_words.list_data_keys(object, may_be_map).into_iter().cloned());
        }
        KeyJudge { personal_words, declared_keys: self.declared_keys, map_keys }
    }
}

pub struct KeyJudge<'a> {
    personal_words: &'a PersonalWords,
    declared_keys: BTreeSet<String>,
    map_keys: BTreeSet<String>,
}

impl KeyJudge<'_> {
    /// Whether `key`, in the object `parent_key`, is the name of a field, and so may be printed.
    pub fn is_field_name(&self, parent_key: &str, key: &str) -> bool {
        // `ada1990` is a user, and `thumb_1024` is a field.
        let has_year = key.as_bytes().windows(5).any(|window| {
            window[0].is_ascii_alphabetic() && window[1..].iter().all(u8::is_ascii_digit)
        });
        self.declared_keys.contains(key)
            || (is_plain_name(key)
                && key.contains(char::is_alphabetic)
                && !has_year
                && !is_postcode_key(key, is_keyed_by_postcodes(parent_key))
                && !has_sensitive_value(key)
                && !self.map_keys.contains(key)
                && !self.personal_words.occur_in(key))
    }

    /// Returns `raw_keys` with `*` for each key that is data. The first is a root or a column.
    pub fn hide_data_keys(&self, raw_keys: &[String]) -> Vec<String> {
        let hide = |(index, key): (usize, &String)| {
            let is_parameter = index == 1 && raw_keys[0] == "path";
            if index == 0 || is_parameter || self.is_field_name(&raw_keys[index - 1], key) {
                key.clone()
            } else {
                "*".into()
            }
        };
        raw_keys.iter().enumerate().map(hide).collect()
    }
}

/// Whether `key`, in the object `parent_key`, is like a generated ID. Such IDs are kept, so a map's
/// keys must be too.
pub fn is_generated_key(parent_key: &str, key: &str) -> bool {
    is_uuid(key)
        || (key.parse::<u32>().is_ok()
            && is_plain_name(key)
            && !is_postcode_key(key, is_keyed_by_postcodes(parent_key)))
}
