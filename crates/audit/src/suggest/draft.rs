//! The suggestions for all fields, and the rules that make them agree with each other.

use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use shadowtee_masking::{Action, Sensitivity, classify_path, is_uuid, split_name_words};

use super::classify::{IDENTIFIER, NEUTRAL, PERSONAL, Suggestion};
use super::hosts::TenantHosts;
use super::identifiers::NamedIdentifiers;
use super::key_values::KeyValues;
use super::keys::is_generated_key;
use super::signatures::Signatures;
use super::value_summary::ValueSummary;
use crate::joins::{Evidence, JoinIndex};

/// The reason of a field that needs no rule, because a preset has one.
pub const PRESET_REASON: &str = "preset";
pub const JOINED: Suggestion = Suggestion(Action::Tokenize, "joined with a masked field");

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Field {
    /// The TOML key of its section.
    pub section: String,
    /// A key that looks like data is `*`.
    pub keys: Vec<String>,
}

impl Field {
    /// Whether it is in a response of the service, or in a request that the service makes.
    pub fn is_sent(&self) -> bool {
        match self.section.split('.').next() {
            Some("inbound") => self.keys[0] == "response",
            Some("outbound") => self.keys[0] != "response",
            _ => false,
        }
    }

    pub fn is_received(&self) -> bool {
        !self.is_sent() && self.get_table().is_none()
    }

    /// Returns the name of its table, if it is a column or a field in one.
    pub fn get_table(&self) -> Option<&str> {
        Some(self.section.strip_prefix("table.")?.trim_matches(['"', '\'']))
    }

    pub fn is_column(&self) -> bool {
        self.get_table().is_some() && self.keys.len() == 1
    }

    pub fn get_name(&self) -> &str {
        &self.keys[self.keys.len() - 1]
    }

    /// Returns its section, and the keys of its object.
    pub fn get_parent(&self) -> (&str, &[String]) {
        (&self.section, &self.keys[..self.keys.len() - 1])
    }

    /// Returns its name, or for a path parameter the literal segment before it, if there is one.
    pub fn get_noun(&self) -> String {
        let parameter = format!("/{{{}}}", self.get_name());
        let prefix = self.section.split_once(&parameter).filter(|_| self.keys[0] == "path");
        let segment = prefix.and_then(|(prefix, _)| Some(prefix.rsplit_once('/')?.1));
        segment.filter(|segment| !segment.contains('{')).unwrap_or(self.get_name()).into()
    }
}

/// What the keys of an object are. A later variant wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MapKind {
    /// Generated IDs, which stay.
    GeneratedKeys,
    /// Other data, which is tokenized.
    DataKeys,
    /// At least one is the name of a field, so a wildcard would select too much.
    HasNames,
}

#[derive(Default)]
pub struct Section {
    pub notes: BTreeSet<String>,
    /// Whether a provider's preset applies to it.
    pub has_preset: bool,
    pub has_key_list: bool,
    /// The names of its fields, at any depth.
    pub keys: BTreeSet<String>,
}

#[derive(Default)]
pub struct Draft {
    /// The hosts of each provider preset whose routes were seen.
    pub preset_hosts: BTreeMap<&'static str, BTreeSet<String>>,
    pub signatures: Signatures,
    pub identifiers: NamedIdentifiers,
    pub has_graphql: bool,
    pub tenant_hosts: TenantHosts,
    pub known_hosts: BTreeSet<String>,
    /// The words of the paths and tables, in lower case and without a plural's `s`.
    pub nouns: BTreeSet<String>,
    pub notes: BTreeSet<String>,
    /// By TOML key. A route has a section even without fields.
    pub sections: BTreeMap<String, Section>,
    pub suggestions: BTreeMap<Field, Suggestion>,
    /// The constants of `redact_as`.
    pub constants: BTreeMap<Field, String>,
    /// The key in `types` of each field that has one if it is kept. `phone` is for a tokenized one.
    pub value_types: BTreeMap<Field, &'static str>,
    /// The type of each column that is not text, in case a migration changes that.
    pub fallback_types: BTreeMap<Field, &'static str>,
    /// The sampled keys that are data, by their object.
    pub data_keys: BTreeMap<Field, BTreeSet<String>>,
    /// The objects that have a generated integer as a key.
    pub id_maps: BTreeSet<Field>,
    /// The fields of messages that were only ever `true` or `on`.
    pub flags: BTreeSet<Field>,
    pub maps: BTreeMap<Field, MapKind>,
    pub joins: JoinIndex<Field>,
    /// The sampled values of each field that no preset classifies.
    pub summaries: BTreeMap<Field, ValueSummary>,
    pub key_values: KeyValues,
    /// The columns of a text or JSON type.
    pub text_columns: BTreeSet<Field>,
    /// Each column of a foreign key, and the column that it references.
    pub foreign_keys: Vec<[Field; 2]>,
}

impl Draft {
    pub fn add_note(&mut self, section: &str, note: String) {
        self.sections.entry(section.into()).or_default().notes.insert(note);
    }

    pub fn add_nouns<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let words = names.flat_map(split_name_words);
        self.nouns.extend(words.map(|word| word.to_lowercase().trim_end_matches('s').into()));
    }

    /// Returns the keys by which `field` is classified, and joins it with the key that it refers to.
    pub fn resolve_reference(&mut self, field: &Field, values: &ValueSummary) -> Vec<String> {
        let keys = self.identifiers.resolve_reference(&field.keys, values);
        if keys != field.keys {
            self.joins.add_field(field, &keys);
        }
        keys
    }

    /// Records that an object has the key `raw_key`, which leads to `field`.
    pub fn add_key(&mut self, field: &Field, raw_key: &str) {
        let Some((key, parents @ [.., parent_key])) = field.keys.split_last() else { return };
        let kind = match key.as_str() {
            "*" if is_generated_key(parent_key, raw_key)
                && (is_uuid(raw_key) || self.identifiers.is_known_number(raw_key)) =>
            {
                MapKind::GeneratedKeys
            }
            "*" => MapKind::DataKeys,
            _ => {
                self.sections.entry(field.section.clone()).or_default().keys.insert(key.clone());
                MapKind::HasNames
            }
        };
        let object = Field { section: field.section.clone(), keys: parents.into() };
        if kind == MapKind::GeneratedKeys && !is_uuid(raw_key) {
            self.id_maps.insert(object.clone());
        }
        if kind == MapKind::DataKeys {
            self.data_keys.entry(object.clone()).or_default().insert(raw_key.into());
        }
        let known_kind = self.maps.entry(object).or_insert(kind);
        *known_kind = kind.max(*known_kind);
    }

    /// Iterates over the suggestions for `field` and the fields below it.
    pub fn list_subtree<'a>(&'a self, field: &'a Field) -> impl Iterator<Item = &'a Field> {
        let later = self.suggestions.range(field..).map(|(other, _)| other);
        later.take_while(|other| {
            other.section == field.section && other.keys.starts_with(&field.keys)
        })
    }

    /// Whether a rule can select `field` alone. Some wildcards would also select the siblings that
    /// have names, and fields added later.
    pub fn is_selectable(&self, field: &Field) -> bool {
        let mut wildcards = (1..field.keys.len()).filter(|&index| field.keys[index] == "*");
        wildcards.all(|index| {
            let object = Field { section: field.section.clone(), keys: field.keys[..index].into() };
            index != 1
                && index != field.keys.len() - 1
                && self.maps.get(&object).is_some_and(|kind| *kind != MapKind::HasNames)
        })
    }

    /// Keeps each undecided field that has the values of an enum, or a neutral name that an enum
    /// has, so that a request, its response and its column agree even if one has too few samples.
    pub fn extend_enums(&mut self) {
        let get_name = |field: &Field| field.get_name().to_snake_case();
        let enum_names: BTreeSet<_> = (self.suggestions.iter())
            .filter(|(_, suggestion)| suggestion.is_enum())
            .map(|(field, _)| get_name(field))
            .collect();
        let joins = self.joins.list_broken_joins(|field| self.get_action(field));
        let joined_fields: BTreeSet<_> = (joins.iter())
            .filter(|join| self.suggestions[join.kept].is_enum())
            .map(|join| join.tokenized)
            .collect();
        for (field, suggestion) in &mut self.suggestions {
            let has_enums_name = enum_names.contains(&get_name(field)) && *suggestion == NEUTRAL;
            if (has_enums_name || (suggestion.is_undecided() && joined_fields.contains(field)))
                && field.keys[0] != "cookie"
            {
                *suggestion = Suggestion(Action::Keep, "like an enum elsewhere");
            }
        }
    }

    /// Keeps each field that is named like a kept identifier, unless it is a credential or the like.
    /// Tokenizing the identifier instead would miss its fields that have another name.
    pub fn extend_identifiers(&mut self) {
        for join in self.joins.list_broken_joins(|field| self.get_action(field)) {
            let Evidence::Identifier(name) = join.evidence else { continue };
            let suggestion = self.suggestions[join.tokenized];
            if (suggestion.is_undecided()
                || suggestion == PERSONAL
                || suggestion.1 == PRESET_REASON)
                && classify_path(&[name]) < Sensitivity::Identity
                && classify_path(&join.tokenized.keys) < Sensitivity::Identity
                && join.tokenized.keys[0] != "cookie"
            {
                self.suggestions.insert(join.tokenized.clone(), IDENTIFIER);
            }
        }
    }

    /// Gives joined fields the strictest of their actions. Each round makes some field stricter.
    pub fn unify_joined_fields(&mut self) {
        loop {
            let joins = self.joins.list_broken_joins(|field| self.get_action(field));
            let foreign_keys = (self.foreign_keys.iter())
                .filter(|fields| fields.iter().all(|field| self.suggestions.contains_key(field)))
                .flat_map(|[left, right]| [(left, right), (right, left)]);
            let changes: Vec<_> = (joins.iter().map(|join| (join.kept, join.tokenized)))
                .chain(foreign_keys)
                .map(|(field, other)| (field, self.get_action(other)))
                .filter(|&(field, action)| self.get_action(field) < action)
                .collect();
            if changes.is_empty() {
                return;
            }
            for (field, action) in changes {
                self.suggestions.insert(field.clone(), Suggestion(action, JOINED.1));
            }
        }
    }

    /// Returns the action that the policy will have on `field`.
    pub fn get_action(&self, field: &Field) -> Action {
        let Suggestion(action, reason) = self.suggestions[field];
        if self.is_selectable(field) || reason == PRESET_REASON { action } else { Action::Tokenize }
    }
}
