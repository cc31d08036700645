//! Follows the keys of a document through the shared rules and those of one route or table.

use super::automaton::{Automaton, State};
use super::{Action, Decision, Level, ValueType, Version};
use crate::detect::has_sensitive_value;
use crate::flags::{has_numeric_flags, is_boolean_text};
use crate::generalize::Grid;
use crate::names::{
    NameClass, classify_name, has_only_state_words, inherit_name_class, is_common_name,
    is_keyed_by_people, is_plain_name, is_special_category, may_be_proper_name,
};
use crate::postcode::{is_keyed_by_postcodes, is_postcode_key};

/// How a key is masked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyKind {
    /// The name of a field, which has nothing for a detector to find.
    Plain,
    /// The name of a field, which must pass the detectors.
    Suspect,
    /// Tokenized like a value.
    Data,
}

/// A decision of one of the two automata, as its state's index and three flags.
#[derive(Clone, Copy, PartialEq, Eq)]
struct DecisionId(u32);

impl DecisionId {
    const NONE: Self = Self(0);

    fn new(level: usize, state_index: u32, is_keep: bool) -> Self {
        Self(state_index << 3 | (level as u32) << 2 | u32::from(is_keep) << 1 | 1)
    }
}

/// Where a key leads. It borrows nothing, so it can be cached under its [`Origin`] and key.
#[derive(Clone, Copy)]
pub struct Step {
    state_indexes: [u32; 2],
    /// The strongest `tokenize` or `redact` rule on this field or an ancestor.
    inherited: DecisionId,
    /// The strongest rule for a leaf at this position.
    decision: DecisionId,
    action: Action,
    pub key_kind: KeyKind,
    value_type: Option<ValueType>,
    scope: KeyScope,
}

/// What a field passes on to the fields below it, besides its rules.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct KeyScope {
    /// Whether a key on the path names special-category data.
    is_special_category: bool,
    /// What this field's name says, which also holds for a field that only wraps its value.
    name_class: NameClass,
    /// Whether `known_keys` does not apply.
    ignores_key_list: bool,
    /// Whether keys are judged as with `known_keys`, even if no section has that list.
    requires_key_list: bool,
    /// Whether this field's name suggests a map whose keys are people.
    has_map_name: bool,
    /// Whether it is also a JSON object. The keys of an array's elements name fields.
    is_map: bool,
    /// Whether this field's name suggests a map whose keys are postcodes.
    has_postcode_map_name: bool,
    /// Whether this field is a JSON object or has keys in brackets, so that its keys can be data.
    may_be_map: bool,
    /// Whether it is a claim, whose name a JWT's issuer chooses.
    is_claim: bool,
    /// Whether a stored key on the path has a word that can be a fact about a person.
    has_unknown_name: bool,
    /// Whether this field's name says that `1` is true.
    has_numeric_flags: bool,
}

impl Step {
    /// Makes this the step to `root`, which is not a key of a message. Protocols choose the names
    /// of headers, and templates those of path parameters.
    #[inline]
    pub fn into_root(self, root: &str) -> Self {
        let scope = KeyScope {
            ignores_key_list: matches!(root, "header" | "path"),
            is_claim: root == "claim",
            ..self.scope
        };
        Self { key_kind: KeyKind::Plain, scope, ..self }
    }

    /// Makes this the step to a field whose stored name is `name`, whatever its key's kind is.
    pub fn with_stored_name(mut self, name: &str) -> Self {
        self.scope.has_unknown_name |= !has_only_state_words(name);
        self
    }
}

/// All that a [`Step`] depends on besides its key. It is valid for as long as the policy lives.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Origin {
    automaton_addresses: [usize; 2],
    state_indexes: [u32; 2],
    inherited: u32,
    scope: KeyScope,
}

/// A position in a document.
#[derive(Clone, Copy)]
pub struct Cursor<'a> {
    automata: [&'a Automaton; 2],
    last_step: Step,
}

impl<'a> Cursor<'a> {
    pub fn new(shared: &'a Automaton, specific: &'a Automaton) -> Self {
        let last_step = Step {
            state_indexes: [0; 2],
            inherited: DecisionId::NONE,
            decision: DecisionId::NONE,
            action: Action::Tokenize,
            key_kind: KeyKind::Plain,
            value_type: None,
            scope: KeyScope::default(),
        };
        Self { automata: [shared, specific], last_step }
    }

    #[inline(always)]
    pub fn get_origin(&self) -> Origin {
        Origin {
            automaton_addresses: self.automata.map(|each| std::ptr::from_ref(each).addr()),
            state_indexes: self.last_step.state_indexes,
            inherited: self.last_step.inherited.0,
            scope: self.last_step.scope,
        }
    }

    fn get_states(&self, indexes: [u32; 2]) -> [&'a State; 2] {
        [0, 1].map(|level| &self.automata[level].states[indexes[level] as usize])
    }

    fn resolve_decision(&self, DecisionId(id): DecisionId) -> Option<&'a Decision> {
        let state = &self.automata[(id >> 2 & 1) as usize].states[(id >> 3) as usize];
        (if id & 2 == 0 { &state.mask } else { &state.keep }).as_ref().filter(|_| id & 1 == 1)
    }

    /// Looks `key` up in the rules, and judges its text.
    pub fn compute_step(&self, key: &str) -> Step {
        self.compute_named_step(key, key)
    }

    /// Like [`Self::compute_step`], for a field whose content `name` describes.
    pub fn compute_named_step(&self, key: &str, name: &str) -> Step {
        let parents = self.get_states(self.last_step.state_indexes);
        let state_indexes = parents
            .map(|state| *state.successors.get(key).unwrap_or(&state.default_successor) as u32);
        let find_strongest = |other: DecisionId, is_keep| {
            let own = [0, 1].map(|level| DecisionId::new(level, state_indexes[level], is_keep));
            let candidates = own.into_iter().chain([other]);
            candidates.max_by_key(|&id| self.resolve_decision(id)).unwrap_or(other)
        };
        let inherited = find_strongest(self.last_step.inherited, false);
        // A wildcard also selects fields that were added after the policy was reviewed.
        let is_named = self.get_states(state_indexes).iter().any(|state| state.is_kept_by_name);
        let mut scope = self.last_step.scope;
        scope.name_class = classify_name(name).max(inherit_name_class(scope.name_class, name));
        let name_class = if is_named { NameClass::Ordinary } else { scope.name_class };
        scope.is_special_category |= is_special_category(name);
        (scope.has_map_name, scope.is_map) = (is_keyed_by_people(key), false);
        scope.has_postcode_map_name = is_keyed_by_postcodes(key);
        scope.may_be_map = false;
        scope.has_numeric_flags = has_numeric_flags(name, scope.is_special_category);
        let decision = match name_class {
            NameClass::Ordinary if is_named || !scope.is_special_category => {
                find_strongest(inherited, true)
            }
            _ => inherited,
        };
        let action = match self.resolve_decision(decision) {
            Some(decision) => decision.action,
            None if name_class == NameClass::Secret => Action::Redact,
            None => Action::Tokenize,
        };
        let key_kind = self.classify_key(parents, key);
        let [shared, specific] = self.get_states(state_indexes);
        let value_type = specific.value_type.or(shared.value_type);
        let step = Step { state_indexes, inherited, decision, action, key_kind, value_type, scope };
        if key_kind == KeyKind::Data { step } else { step.with_stored_name(key) }
    }

    fn classify_key(&self, parents: [&State; 2], key: &str) -> KeyKind {
        let is_selected =
            |state: &&State| state.keeps_any_key || state.successors.contains_key(key);
        let is_named = |key: &str| self.automata.iter().any(|each| each.names.keys.contains(key));
        let scope = self.last_step.scope;
        let has_declared_list =
            !scope.ignores_key_list && self.automata.iter().any(|each| each.has_key_list);
        let has_key_list = scope.is_map || scope.requires_key_list || has_declared_list;
        let is_admitted = || !has_declared_list || self.automata[1].names.admits_key(key);
        let is_id = || {
            self.get_value_type() == Some(ValueType::IdMap)
                && (key.bytes().all(|byte| byte.is_ascii_digit()) || crate::is_uuid(key))
        };
        let may_be_person = || {
            self.get_version() >= Version::V5
                && scope.may_be_map
                && !(scope.ignores_key_list || scope.is_claim || self.automata[1].is_provider_route)
                && may_be_proper_name(key)
        };
        let is_field_name = || {
            // A form writes a path as one name, with the indexes of arrays.
            let is_index =
                |part: &str| part.is_empty() || part.parse::<u32>().is_ok() && is_plain_name(part);
            is_index(key)
                || (key.split('.').any(is_named)
                    && key.split('.').all(|part| is_named(part) || is_index(part)))
                || if has_key_list {
                    is_common_name(key)
                } else {
                    is_plain_name(key) && !may_be_person()
                }
        };
        let is_postcode = || {
            self.get_version() >= Version::V6 && is_postcode_key(key, scope.has_postcode_map_name)
        };
        if self.tokenizes_keys()
            || !(parents.iter().any(is_selected)
                || is_named(key)
                || is_id()
                || (is_field_name() && is_admitted() && !is_postcode()))
        {
            KeyKind::Data
        } else if key.contains(['%', '&', '\\']) || has_sensitive_value(key) {
            KeyKind::Suspect
        } else {
            KeyKind::Plain
        }
    }

    /// Whether a rule names `key` in the object at this position.
    pub fn has_rule_for(self, key: &str) -> bool {
        let parents = self.get_states(self.last_step.state_indexes);
        parents.iter().any(|state| state.successors.contains_key(key))
    }

    /// Whether `tokenize_keys` selects the object at this position.
    pub fn tokenizes_keys(self) -> bool {
        self.get_states(self.last_step.state_indexes).iter().any(|state| state.tokenizes_keys)
    }

    /// Returns `step`, which `key` leads to, as if no wildcard kept it. A field without a name of
    /// its own cannot be told from a personal one.
    pub fn ignore_wildcard_keep(self, key: &str, step: Step) -> Step {
        if !step.action.is_leaf_only() || self.has_rule_for(key) {
            return step;
        }
        let action = self.resolve_decision(step.inherited).map_or(Action::Tokenize, |it| it.action);
        Step { decision: step.inherited, action, ..step }
    }

    /// Returns `step` for a key that is tokenized, and so says nothing about the booleans below it.
    pub fn hide_name(self, mut step: Step) -> Step {
        step.scope.has_unknown_name = self.last_step.scope.has_unknown_name;
        step
    }

    /// Makes each key below this position data, unless it is a common name or the policy names it.
    pub fn require_key_list(mut self) -> Self {
        self.last_step.scope.requires_key_list = true;
        self
    }

    /// Records that the value at this position is a JSON object.
    #[inline(always)]
    pub fn enter_object(mut self) -> Self {
        self.last_step.scope.is_map = self.last_step.scope.has_map_name;
        self.enter_brackets()
    }

    /// Records that the field at this position has keys in brackets, as in `likes[ann]`.
    pub fn enter_brackets(mut self) -> Self {
        self.last_step.scope.may_be_map = true;
        self
    }

    /// Records that the value at this position is a JSON array.
    #[inline(always)]
    pub fn enter_array(mut self) -> Self {
        self.last_step.scope.has_map_name = false;
        self.last_step.scope.has_postcode_map_name = false;
        self
    }

    /// Moves to the field `key`.
    pub fn step(self, key: &str) -> Self {
        self.apply_step(self.compute_step(key))
    }

    /// Moves to the field that `step` was computed for.
    #[inline(always)]
    pub fn apply_step(self, step: Step) -> Self {
        Self { automata: self.automata, last_step: step }
    }

    /// Returns the strongest rule for a leaf at this position.
    pub fn get_decision(self) -> Option<&'a Decision> {
        self.resolve_decision(self.last_step.decision)
    }

    /// Whether a rule selects a leaf at this position.
    #[inline(always)]
    pub fn is_classified(self) -> bool {
        // `max_by_key` returns the last candidate if none has a decision, and that is `NONE`.
        self.last_step.decision != DecisionId::NONE
    }

    /// Whether this field or one above it is named like health data, a belief or the like.
    #[inline(always)]
    pub fn is_special_category(self) -> bool {
        self.last_step.scope.is_special_category
    }

    #[inline(always)]
    fn get_version(self) -> Version {
        self.automata[1].names.version
    }

    /// Whether a boolean at this position becomes false, because its names do not show that it is safe.
    #[inline(always)]
    pub fn clears_booleans(self) -> bool {
        let is_unknown = || {
            self.last_step.scope.has_unknown_name
                && self.get_version() >= Version::V5
                && (self.is_classified() || !self.automata[1].is_provider_route)
        };
        self.get_action() != Action::Keep && (self.is_special_category() || is_unknown())
    }

    /// Whether `value`, at this position, is the `1` of a flag that becomes `0`. Zero is its own token.
    #[inline(always)]
    pub fn clears_number(self, value: &str) -> bool {
        self.last_step.scope.has_numeric_flags
            && value == "1"
            && self.get_version() >= Version::V5
            && self.get_action() == Action::Tokenize
            && self.clears_booleans()
    }

    /// Whether the masked `value` at this position can stand for true, although no rule redacts it.
    pub fn may_have_cleared(self, value: &str) -> bool {
        if value == "0" {
            return self.clears_number("1");
        }
        self.clears_booleans()
            && !(self.get_action() == Action::Redact && self.is_classified())
            && is_boolean_text(value)
            && value.contains(['f', 'F'])
    }

    /// Whether a leaf at this position is kept, but by no rule other than the `http` preset's.
    pub fn is_kept_by_shared_preset(self) -> bool {
        self.get_action() == Action::Keep
            && self.last_step.decision.0 >> 2 & 1 == 0
            && self.get_decision().is_some_and(|decision| decision.level == Level::Preset)
    }

    /// Returns the grid that `generalize` gives to a leaf at this position.
    pub fn get_grid(self) -> Option<Grid> {
        Grid::parse(self.get_decision()?.constant.as_deref()?)
    }

    /// Returns the type that `types` declares at this position.
    #[inline(always)]
    pub fn get_value_type(self) -> Option<ValueType> {
        self.last_step.value_type
    }

    /// Whether the declared type, if any, allows a `keep` rule to apply to `text`.
    #[inline(always)]
    pub fn admits_text(self, text: &str) -> bool {
        self.get_value_type()
            .is_none_or(|value_type| value_type.admits_text(text, self.get_version()))
    }

    /// Like [`Self::admits_text`], for the `literal` of a number.
    #[inline(always)]
    pub fn admits_number(self, literal: &str) -> bool {
        self.get_value_type() != Some(ValueType::Word)
            || self.get_version() < Version::V7
            || self.admits_text(literal)
    }

    /// Whether this field is removed, because its presence would show the value that a rule redacts.
    #[inline(always)]
    pub fn is_omitted(self) -> bool {
        self.get_value_type() == Some(ValueType::Flag)
            && self.get_action() == Action::Redact
            && self.is_classified()
    }

    /// Returns the action on a leaf at this position.
    #[inline(always)]
    pub fn get_action(self) -> Action {
        self.last_step.action
    }
}
