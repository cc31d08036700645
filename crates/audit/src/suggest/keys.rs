//! Tells the names of fields from keys that are data, such as those of a map of user names.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use shadowtee_capture::Exchange;
use shadowtee_masking::{
    SampledFields, Sensitivity, classify_path, has_sensitive_value, is_common_name,
    is_keyed_by_postcodes, is_plain_name, is_postcode_key, is_uuid,
};

/// A longer value is a sentence, whose words are not names.
const MAX_NAME_WORD_COUNT: usize = 3;
/// An object with this many unknown keys that each occur once is a map.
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
pub struct PersonalWords(HashSet<String>);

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
        Self(words.cloned().collect())
    }

    /// Whether `text` has one of the words.
    pub fn occur_in(&self, text: &str) -> bool {
        split_words(text).any(|word| self.0.contains(&word))
    }
}

/// Counts the keys of each object of each section.
#[derive(Default)]
pub struct KeyCounts {
    /// By section and the object's keys: how many samples have each key.
    objects: BTreeMap<(String, Vec<String>), BTreeMap<String, usize>>,
    /// How many samples each section has.
    sample_counts: BTreeMap<String, usize>,
    /// The keys that a description declares.
    declared_keys: BTreeSet<String>,
}

impl KeyCounts {
    pub fn add_sample(&mut self, section: &str, fields: &SampledFields, is_declared: bool) {
        *self.sample_counts.entry(section.into()).or_default() += 1;
        for (key, parents) in fields.key_paths.iter().filter_map(|keys| keys.split_last()) {
            if is_declared {
                self.declare_key(key);
            } else {
                let counts = self.objects.entry((section.into(), parents.into())).or_default();
                *counts.entry(key.clone()).or_default() += 1;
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
        for ((section, parents), counts) in self.objects {
            let is_rare = |(key, count): &(&String, &usize)| **count == 1 && !is_common_name(key);
            let rare_keys =
                Vec::from_iter(counts.iter().filter(is_rare).map(|(key, _)| key.clone()));
            let is_map = rare_keys.len() >= MIN_MAP_KEY_COUNT
                && rare_keys.len() * 2 > counts.len()
                && self.sample_counts[&section] > 1
                && parents != ["header"];
            map_keys.extend(rare_keys.into_iter().filter(|_| is_map));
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
