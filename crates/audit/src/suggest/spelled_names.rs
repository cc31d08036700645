//! Finds the kept fields that spell a masked name of their row or object, as a slug does.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use shadowtee_masking::{Action, Sensitivity, classify_path, is_dictionary_name, split_name_words};

use super::classify::Suggestion;
use super::draft::{Draft, Field};
use super::keys::split_words;
use super::value_joins::ValueJoin;

const SPELLED_NAME: Suggestion = Suggestion(Action::Tokenize, "it spells a masked name");

fn is_slug(field: &Field) -> bool {
    split_name_words(field.get_name()).any(|word| word.eq_ignore_ascii_case("slug"))
}

impl Draft {
    /// Tokenizes each kept field that has a proper name from a personal field beside it, and the fields by
    /// which it is looked up.
    pub fn tokenize_spelled_names(&mut self, joins: &[ValueJoin]) {
        let is_kept = |field: &Field| self.suggestions[field].0 == Action::Keep;
        let mut personal_words = BTreeMap::<_, HashSet<String>>::new();
        for (field, values) in &self.summaries {
            if !is_kept(field) && classify_path(&[field.get_name()]) > Sensitivity::Unknown {
                let names = values.list_texts().filter_map(|text| text.split('@').next());
                personal_words
                    .entry(field.get_parent())
                    .or_default()
                    .extend(names.flat_map(split_words));
            }
        }
        let spells_name = |field: &&Field| {
            let Some(words) = personal_words.get(&field.get_parent()) else { return false };
            // A program branches on `provider = "paypal"`, which one word does not tell from a name.
            let min_word_count = if is_slug(field) { 1 } else { 2 };
            self.summaries[*field].list_texts().any(|text| {
                let shared = Vec::from_iter(split_words(text).filter(|word| words.contains(word)));
                shared.len() >= min_word_count
                    && shared.iter().any(|word| {
                        word.chars().all(char::is_alphabetic) && !is_dictionary_name(word)
                    })
            })
        };
        let kept_fields = || self.summaries.keys().filter(|field| is_kept(field));
        let mut fields = BTreeSet::from_iter(kept_fields().filter(spells_name));
        // A sample has few of the slugs that requests can name.
        if fields.iter().any(|field| is_slug(field)) {
            fields.extend(kept_fields().filter(|field| is_slug(field)));
        }
        let lookups = joins.iter().filter(|join| {
            join.is_confirmed() && fields.contains(&join.source) && is_kept(&join.field)
        });
        let fields =
            Vec::from_iter(lookups.map(|join| &join.field).chain(fields.iter().copied()).cloned());
        self.suggestions.extend(fields.into_iter().map(|field| (field, SPELLED_NAME)));
    }
}
