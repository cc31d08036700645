//! Groups the fields whose action only a person can confirm, and ranks the groups.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use shadowtee_masking::{Action, has_only_state_words, names_people, split_name_words};

use super::classify::{
    AMOUNT, CATALOG_NAME, CLEARED_BOOLEAN, GRAPHQL_DOCUMENT, IDENTIFIER, REFERENCE, UNKNOWN_SUBJECT,
};
use super::draft::{Draft, Field};
use super::value_joins::ValueJoin;

/// Why a person must decide. An earlier variant ranks higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DecisionKind {
    /// Tokenized, although the control needs the values.
    Needed,
    /// Kept, because the control needs the values.
    Repaired,
    /// Kept values that a join or a constraint needs.
    KeptIdentifier,
    /// Kept labels, of which a sampled one is not a dictionary word.
    KeptText,
    /// Tokenized labels or numbers that the service reads.
    MaskedLabel,
    /// A boolean that becomes false, and is true in a sample.
    ClearedBoolean,
    /// Kept labels, of which each sampled one is a dictionary word.
    KeptWord,
}

impl DecisionKind {
    pub fn get_action(self) -> Action {
        match self {
            Self::Needed | Self::MaskedLabel | Self::ClearedBoolean => Action::Tokenize,
            _ => Action::Keep,
        }
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Needed => {
                "Masked, although the control needs these values. Keep them if they are not personal."
            }
            Self::Repaired => {
                "Stored in clear, because the control needs these values. Tokenize them if they are personal."
            }
            Self::KeptIdentifier => {
                "Identifiers, stored in clear. Tokenize them if they identify a person or grant access."
            }
            Self::KeptText => {
                "Labels, stored in clear, of which some are not dictionary words. Tokenize them if they are personal."
            }
            Self::MaskedLabel => {
                "Tokenized inputs. Keep them if the service branches on them and they are not personal."
            }
            Self::ClearedBoolean => {
                "Booleans that become false. Keep them if they are not personal, and otherwise redact them."
            }
            Self::KeptWord => {
                "Labels, stored in clear. No sampled one is a name or a code. Tokenize them if a later one can be."
            }
        }
    }
}

/// Fields that have one name or the same values, and so need one action.
#[derive(Clone)]
pub struct Decision {
    pub name: String,
    pub kind: DecisionKind,
    pub fields: BTreeSet<Field>,
}

type Group<'a> = (String, BTreeSet<&'a Field>);

impl Draft {
    /// Returns the kind of the decision that `field` needs, if it needs one.
    fn classify_decision(&self, field: &Field) -> Option<DecisionKind> {
        let (suggestion, values) = (self.suggestions[field], &self.summaries[field]);
        if !self.is_selectable(field) || self.value_types.get(field) == Some(&"word") {
            return None;
        }
        if suggestion.0 != Action::Keep {
            let is_undecided = suggestion.is_undecided() || suggestion == UNKNOWN_SUBJECT;
            let is_label = is_undecided && values.may_select_branch() && field.keys[0] != "cookie";
            return match suggestion {
                CLEARED_BOOLEAN => Some(DecisionKind::ClearedBoolean),
                CATALOG_NAME => Some(DecisionKind::MaskedLabel),
                _ => is_label.then_some(DecisionKind::MaskedLabel),
            };
        }
        let is_identifier = suggestion == IDENTIFIER || suggestion.is_required();
        // Nothing but its position shows that such a number is a record's key.
        let is_unconfirmed_key = field.keys[0] == "path"
            && values.is_observed
            && !self.identifiers.has_table(&field.get_noun());
        let is_column = field.get_table().is_some() && field.keys.len() == 1;
        let may_be_text =
            if is_column { self.text_columns.contains(field) } else { suggestion != AMOUNT };
        let has_text = values.has_text() || (values.value_count == 0 && may_be_text);
        if is_identifier && (has_text || is_unconfirmed_key) {
            Some(DecisionKind::KeptIdentifier)
        } else if !has_text || values.has_enumeration || suggestion == GRAPHQL_DOCUMENT {
            None
        } else if values.list_texts().next().is_none() || values.has_only_words() {
            Some(DecisionKind::KeptWord)
        } else {
            Some(DecisionKind::KeptText)
        }
    }

    /// Whether the action on `field` can change what the service does or stores.
    fn has_effect(&self, field: &Field, kind: DecisionKind) -> bool {
        match kind {
            DecisionKind::ClearedBoolean => {
                self.summaries[field].list_values().any(|it| it == "true")
            }
            DecisionKind::MaskedLabel => !field.is_sent(),
            _ => true,
        }
    }

    /// Whether no name of the tokenized `decision` or of its subjects can be a fact about a person.
    pub fn is_known_safe(&self, decision: &Decision) -> bool {
        decision.fields.iter().all(|field| {
            self.suggestions[field] != UNKNOWN_SUBJECT
                && field.keys.iter().all(|key| has_only_state_words(key))
                && !field.keys.iter().any(|key| names_people(key))
                && field.get_name() != "code"
        })
    }

    /// Merges the groups of joined fields. Returns the tokenized fields that are joined with one that is
    /// masked for its name or its values.
    fn merge_joined_groups<'a>(
        &'a self,
        groups: &mut Vec<Group>,
        kinds: &BTreeMap<&Field, DecisionKind>,
        joins: &'a [ValueJoin],
    ) -> BTreeSet<&'a Field> {
        let is_tokenized = |field: &Field| {
            self.suggestions.get(field).is_some_and(|suggestion| suggestion.0 == Action::Tokenize)
        };
        let joins = joins.iter().filter(|join| join.is_confirmed() || is_tokenized(&join.field));
        let pairs = joins.map(|join| [&join.field, &join.source]);
        let identifier_joins = self.joins.list_broken_joins(|field| match kinds.get(field) {
            Some(_) if is_tokenized(field) => Action::Keep,
            _ if is_tokenized(field) => Action::Tokenize,
            _ => Action::Redact,
        });
        let pairs = (pairs.chain(self.foreign_keys.iter().map(<[_; 2]>::each_ref)))
            .chain(identifier_joins.iter().map(|join| [join.kept, join.tokenized]));
        let mut personal_fields = BTreeSet::new();
        for pair @ [left, right] in pairs {
            match pair.map(|field| kinds.get(field).map(|kind| kind.get_action())) {
                [Some(action), Some(other)] if action == other => merge_groups(groups, pair),
                [Some(Action::Tokenize), None] if is_tokenized(right) => {
                    _ = personal_fields.insert(left)
                }
                [None, Some(Action::Tokenize)] if is_tokenized(left) => {
                    _ = personal_fields.insert(right)
                }
                _ => {}
            }
        }
        personal_fields
    }

    /// Returns every decision, in the order of rank. Words that only reference tables have need none, and
    /// get the type `word`.
    pub fn list_decisions(&mut self, joins: &[ValueJoin]) -> Vec<Decision> {
        let fields = self.summaries.keys();
        let kinds =
            BTreeMap::from_iter(fields.filter_map(|it| Some((it, self.classify_decision(it)?))));
        let mut by_name = BTreeMap::<(Action, String), BTreeSet<&Field>>::new();
        for (&field, &kind) in &kinds {
            by_name
                .entry((kind.get_action(), get_group_name(field, kind)))
                .or_default()
                .insert(field);
        }
        let mut groups =
            Vec::from_iter(by_name.into_iter().map(|((_, name), fields)| (name, fields)));
        let personal_fields = self.merge_joined_groups(&mut groups, &kinds, joins);
        groups.retain(|(_, fields)| {
            fields.is_disjoint(&personal_fields)
                && fields.iter().any(|field| self.has_effect(field, kinds[field]))
        });
        let mut decisions = Vec::from_iter(groups.into_iter().filter_map(|(name, fields)| {
            let kind = fields.iter().map(|field| kinds[field]).min()?;
            Some(Decision { name, kind, fields: fields.into_iter().cloned().collect() })
        }));
        let is_reference_word = |decision: &mut Decision| {
            decision.kind == DecisionKind::KeptWord
                && decision.fields.iter().all(|field| self.suggestions[field] == REFERENCE)
        };
        let word_fields = decisions.extract_if(.., is_reference_word).flat_map(|it| it.fields);
        self.value_types.extend(Vec::from_iter(word_fields.map(|field| (field, "word"))));
        decisions.sort_by_cached_key(|Decision { kind, fields, .. }| {
            let count_values = |is_selected: fn(&&Field) -> bool| -> usize {
                fields.iter().filter(is_selected).map(|it| self.summaries[it].value_count).sum()
            };
            (*kind, Reverse((count_values(|field| field.is_received()), count_values(|_| true))))
        });
        decisions
    }
}

/// Returns the name that `field` shares with the other fields of its decision. Kept labels are of one
/// kind if their last words agree, as in `status` and `payment_status`.
fn get_group_name(field: &Field, kind: DecisionKind) -> String {
    let name = field.get_name().to_snake_case();
    let words = Vec::from_iter(split_name_words(&name).map(|word| match word {
        "codes" | "ids" => &word[..word.len() - 1],
        _ => word,
    }));
    let is_parameter = field.keys[0] == "path";
    match words[..] {
        _ if is_parameter && kind == DecisionKind::KeptIdentifier => "path_id".into(),
        ["name"] if kind == DecisionKind::MaskedLabel => format!(
            "{}_name",
            field.get_table().unwrap_or(&field.keys[field.keys.len().saturating_sub(2)])
        )
        .to_snake_case(),
        _ if is_parameter || kind.get_action() != Action::Keep => field.get_noun().to_snake_case(),
        [.., word, "code"] | [.., word] => word.into(),
        [] => name.clone(),
    }
}

/// Merges the two of `groups` that have the fields of `pair`, under the name of the larger.
fn merge_groups(groups: &mut Vec<Group>, pair: [&Field; 2]) {
    let has_member = |fields: &BTreeSet<&Field>| pair.iter().any(|field| fields.contains(field));
    let merged = groups.extract_if(.., |(_, fields)| has_member(fields)).reduce(|left, right| {
        let (mut larger, smaller) =
            if left.1.len() < right.1.len() { (right, left) } else { (left, right) };
        larger.1.extend(smaller.1);
        larger
    });
    groups.extend(merged);
}
