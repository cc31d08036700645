//! Groups the fields whose action only a person can confirm, and ranks the groups.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use shadowtee_masking::{
    Action, Sensitivity, classify_path, has_only_state_words, names_people, split_name_words,
};

use super::classify::{
    CATALOG_BOOLEAN, CATALOG_NAME, CLEARED_BOOLEAN, CONSTRAINED, COUNTRY, FOREIGN_KEY,
    GRAPHQL_DOCUMENT, IDENTIFIER, REFERENCE, SETTING, UNKNOWN_SUBJECT,
};
use super::draft::{Draft, Field};
use super::reference_data::may_be_secret;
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
    /// The kept codes of the countries of addresses.
    KeptCountry,
    /// Kept booleans, numbers and times of a table that looks like a catalog.
    KeptCatalog,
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
            Self::KeptCountry => {
                "The countries of addresses, stored in clear. A service that validates them refuses a token."
            }
            Self::KeptCatalog => {
                "Values of a table that looks like a catalog, stored in clear. Mask them if its rows describe people."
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
        if !self.is_selectable(field) {
            return None;
        }
        if suggestion.0 != Action::Keep {
            let is_undecided = suggestion.is_undecided() || suggestion == UNKNOWN_SUBJECT;
            let is_label = is_undecided && values.may_select_branch() && field.keys[0] != "cookie";
            return match suggestion {
                CLEARED_BOOLEAN => Some(DecisionKind::ClearedBoolean),
                CATALOG_NAME | SETTING => Some(DecisionKind::MaskedLabel),
                _ => is_label.then_some(DecisionKind::MaskedLabel),
            };
        }
        let is_identifier = suggestion == IDENTIFIER || suggestion.is_required();
        // Nothing but its position shows that such a number is a record's key.
        let is_unconfirmed_key = field.keys[0] == "path"
            && values.is_observed
            && match values.has_numbers() {
                true => self.identifiers.list_key_ranges(&field.get_noun()).is_empty(),
                false => !self.identifiers.has_table(&field.get_noun()),
            };
        let value_type = self.value_types.get(field).copied();
        let has_text = values.has_text() || matches!(value_type, Some("label" | "id"));
        // A key or a check does not show that a number is generated.
        let is_constrained = |field: &Field| self.suggestions.get(field) == Some(&CONSTRAINED);
        let needs_review = is_constrained(field)
            || self.foreign_keys.iter().any(|[own, key]| own == field && is_constrained(key));
        if (is_identifier && (has_text || is_unconfirmed_key))
            || value_type == Some("id")
            || needs_review
        {
            Some(DecisionKind::KeptIdentifier)
        } else if suggestion == COUNTRY {
            Some(DecisionKind::KeptCountry)
        } else if suggestion == CATALOG_BOOLEAN || (suggestion == REFERENCE && !has_text) {
            Some(DecisionKind::KeptCatalog)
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

    fn has_setting(&self, decision: &Decision) -> bool {
        decision.fields.iter().any(|field| self.suggestions[field] == SETTING)
    }

    /// Whether `decision` keeps only what the type `word` admits, if it is kept.
    pub fn is_limited_to_words(&self, decision: &Decision) -> bool {
        let mut fields = decision.fields.iter();
        self.has_setting(decision)
            || match decision.kind {
                DecisionKind::Repaired => {
                    fields.all(|field| self.summaries[field].has_only_words())
                }
                DecisionKind::KeptWord => fields.all(|field| self.suggestions[field] == REFERENCE),
                _ => false,
            }
    }

    /// Whether no name of the tokenized `decision` or of its subjects can be a fact about a person or a secret,
    /// and it keeps only dictionary words or small numbers. A service also needs the secret that it checks.
    pub fn is_known_safe(&self, decision: &Decision) -> bool {
        let names_secret = |field: &Field| {
            classify_path(&[field.get_name()]) > Sensitivity::Unknown
                && self.suggestions[field] != CATALOG_NAME
                || may_be_secret(field)
        };
        decision.fields.iter().all(|field| {
            let (suggestion, values) = (self.suggestions[field], &self.summaries[field]);
            suggestion != UNKNOWN_SUBJECT
                && field.keys.iter().all(|key| has_only_state_words(key) && !names_people(key))
                && !names_secret(field)
                && (values.has_only_words()
                    || values.has_only_small_numbers()
                    || suggestion == CATALOG_NAME
                    || self.has_setting(decision))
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

    /// Returns every decision, in the order of rank.
    pub fn list_decisions(&self, joins: &[ValueJoin]) -> Vec<Decision> {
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
        decisions.sort_by_cached_key(|Decision { kind, fields, .. }| {
            let count_values = |is_selected: fn(&&Field) -> bool| -> usize {
                fields.iter().filter(is_selected).map(|it| self.summaries[it].value_count).sum()
            };
            (*kind, Reverse((count_values(|field| field.is_received()), count_values(|_| true))))
        });
        self.add_joined_identifiers(&mut decisions);
        decisions
    }

    /// Adds to each decision on identifiers the kept ones that are joined with its fields, and have no decision.
    fn add_joined_identifiers(&self, decisions: &mut [Decision]) {
        let mut undecided = BTreeSet::from_iter(self.summaries.keys().filter(|field| {
            [IDENTIFIER, FOREIGN_KEY].contains(&self.suggestions[field])
                && self.is_selectable(field)
                && decisions.iter().all(|decision| !decision.fields.contains(field))
        }));
        for decision in decisions.iter_mut().filter(|it| it.kind == DecisionKind::KeptIdentifier) {
            loop {
                // These are the joins that tokenizing the decision would break.
                let joins = self.joins.list_broken_joins(|field| match field {
                    _ if decision.fields.contains(field) => Action::Tokenize,
                    _ if undecided.contains(field) => Action::Keep,
                    _ => Action::Redact,
                });
                let foreign_keys = self.foreign_keys.iter();
                let keys =
                    foreign_keys.filter(|pair| pair.iter().any(|it| decision.fields.contains(it)));
                let joined = joins.iter().map(|join| join.kept).chain(keys.flatten());
                let fields =
                    Vec::from_iter(joined.filter(|field| undecided.remove(field)).cloned());
                if fields.is_empty() {
                    break;
                }
                decision.fields.extend(fields);
            }
        }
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
        _ if kind == DecisionKind::KeptCountry => "address_country".into(),
        _ if kind == DecisionKind::KeptCatalog => {
            field.get_table().unwrap_or(&name).to_snake_case()
        }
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
