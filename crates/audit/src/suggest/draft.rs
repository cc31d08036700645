//! The suggestions for all fields, and the rules that make them agree with each other.

use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use shadowtee_masking::Action;

use super::classify::{FEW_VALUES, PERSONAL, Suggestion, UNKNOWN, ValueSummary, classify_field};
use crate::joins::{Evidence, JoinIndex};

/// The reason of a field that needs no rule, because a preset has one.
pub const PRESET_REASON: &str = "preset";
const JOIN_REASON: &str = "joined with a masked field";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Field {
    /// The TOML key of its section.
    pub section: String,
    /// A key that looks like data is `*`.
    pub keys: Vec<String>,
}

impl Field {
    /// Returns the index of the first `*` in `keys`.
    pub fn find_wildcard(&self) -> Option<usize> {
        self.keys.iter().position(|key| key == "*")
    }

    /// Whether a rule can select it alone. Some wildcards would also select the siblings that have
    /// names, and fields added later.
    pub fn is_selectable(&self) -> bool {
        self.find_wildcard().is_none_or(|index| index != 1 && index != self.keys.len() - 1)
    }
}

#[derive(Default)]
pub struct Draft {
    /// The provider presets whose routes were seen.
    pub presets: BTreeSet<&'static str>,
    pub notes: BTreeSet<String>,
    /// The notes of each section, by TOML key. A route has a section even without fields.
    pub section_notes: BTreeMap<String, BTreeSet<String>>,
    pub suggestions: BTreeMap<Field, Suggestion>,
    pub joins: JoinIndex<Field>,
    /// Each column of a foreign key, and the column that it references.
    pub foreign_keys: Vec<[Field; 2]>,
}

impl Draft {
    /// Keeps each unknown field that has the name or the values of an enum, so that a request, its
    /// response and its column agree even where one of them has too few samples.
    pub fn extend_enums(&mut self) {
        let get_name = |field: &Field| field.keys[field.keys.len() - 1].to_snake_case();
        let enum_names: BTreeSet<_> = (self.suggestions.iter())
            .filter(|(_, suggestion)| **suggestion == FEW_VALUES)
            .map(|(field, _)| get_name(field))
            .collect();
        let joins = self.joins.list_broken_joins(|field| self.get_action(field));
        let joined_fields: BTreeSet<_> = (joins.iter())
            .filter(|join| self.suggestions[join.kept].is_enum())
            .map(|join| join.tokenized)
            .collect();
        for (field, suggestion) in &mut self.suggestions {
            if (*suggestion == UNKNOWN && enum_names.contains(&get_name(field)))
                || (suggestion.is_undecided() && joined_fields.contains(field))
            {
                *suggestion = Suggestion(Action::Keep, "like an enum elsewhere");
            }
        }
    }

    /// Keeps each field that is named like a kept identifier, if only the object around it made it
    /// tokenized. Tokenizing the identifier instead would miss its fields that have another name.
    pub fn extend_identifiers(&mut self) {
        for join in self.joins.list_broken_joins(|field| self.get_action(field)) {
            let Evidence::Identifier(name) = join.evidence else { continue };
            let by_name = classify_field(&[name.into()], ValueSummary::default());
            let suggestion = self.suggestions[join.tokenized];
            if by_name.0 == Action::Keep
                && (suggestion == PERSONAL || suggestion.1 == PRESET_REASON)
                && join.tokenized.keys[0] != "cookie"
            {
                self.suggestions.insert(join.tokenized.clone(), by_name);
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
                self.suggestions.insert(field.clone(), Suggestion(action, JOIN_REASON));
            }
        }
    }

    /// Returns the action that the policy will have on `field`.
    fn get_action(&self, field: &Field) -> Action {
        let Suggestion(action, reason) = self.suggestions[field];
        if field.is_selectable() || reason == PRESET_REASON {
            action
        } else {
            action.max(UNKNOWN.0)
        }
    }
}
