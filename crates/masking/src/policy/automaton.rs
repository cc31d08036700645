//! Rules compiled to a deterministic automaton over keys, so that a field costs one hash lookup
//! per automaton, however many rules there are.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::selector::Segment;
use super::{Action, Decision, Rule};
use crate::names::{NameClass, classify_name, is_data_like};

const MAX_STATE_COUNT: usize = 100_000;

#[derive(Debug, Default)]
struct State {
    successors: FxHashMap<Box<str>, usize>,
    default_successor: usize,
    /// The strongest `keep` rule that ends here.
    keep: Option<Decision>,
    /// The strongest `tokenize` or `redact` rule that ends here.
    mask: Option<Decision>,
    tokenizes_keys: bool,
    /// Whether a `keep` rule ends here with a key, and not with `*`.
    is_kept_by_name: bool,
    /// Whether a `keep` rule continues from here with `*`.
    keeps_any_key: bool,
}

/// State 0 is the start.
#[derive(Debug)]
pub struct Automaton(Vec<State>);

/// The pairs of a rule's index and the number of its segments that have matched.
type Positions = BTreeSet<(usize, usize)>;

impl Default for Automaton {
    fn default() -> Self {
        Self(vec![State::default()])
    }
}

impl Automaton {
    /// Compiles by subset construction. Returns `None` past [`MAX_STATE_COUNT`].
    pub fn compile(rules: &[Rule]) -> Option<Self> {
        let patterns: Vec<_> = rules
            .iter()
            .flat_map(|rule| rule.patterns.iter().map(move |pattern| (rule, pattern)))
            .collect();
        let get_segment = |(index, matched): (usize, usize)| patterns[index].1.get(matched);
        let close = |mut positions: Positions| {
            let at_any_depth =
                positions.iter().filter(|&&at| get_segment(at) == Some(&Segment::AnyDepth));
            positions.extend(
                at_any_depth.map(|&(index, matched)| (index, matched + 1)).collect::<Vec<_>>(),
            );
            positions
        };
        let advance = |positions: &Positions, key: Option<&str>| {
            let advance_one =
                |&(index, matched): &(usize, usize)| match get_segment((index, matched))? {
                    Segment::AnyDepth => Some((index, matched)),
                    Segment::AnyKey => Some((index, matched + 1)),
                    Segment::Key(expected) => {
                        (key == Some(expected)).then_some((index, matched + 1))
                    }
                };
            close(positions.iter().filter_map(advance_one).collect())
        };

        let mut discovered = vec![close((0..patterns.len()).map(|index| (index, 0)).collect())];
        let mut indexes = BTreeMap::from([(discovered[0].clone(), 0)]);
        let mut states = Vec::new();
        while let Some(positions) = discovered.get(states.len()).cloned() {
            let mut intern = |positions: Positions| {
                *indexes.entry(positions).or_insert_with_key(|positions| {
                    discovered.push(positions.clone());
                    discovered.len() - 1
                })
            };
            let mut state =
                State { default_successor: intern(advance(&positions, None)), ..State::default() };
            for &position in &positions {
                match (get_segment(position), &patterns[position.0].0.decision) {
                    (Some(Segment::Key(key)), _) => {
                        let entry = state.successors.entry(key.as_str().into());
                        entry.or_insert_with(|| intern(advance(&positions, Some(key))));
                    }
                    (Some(Segment::AnyKey), Some(Decision { action: Action::Keep, .. })) => {
                        state.keeps_any_key = true;
                    }
                    (Some(_), _) => {}
                    (None, None) => state.tokenizes_keys = true,
                    (None, Some(decision)) => {
                        let is_keep = decision.action == Action::Keep;
                        state.is_kept_by_name |=
                            is_keep && patterns[position.0].1.last() != Some(&Segment::AnyKey);
                        let strongest = if is_keep { &mut state.keep } else { &mut state.mask };
                        *strongest = strongest.take().max(Some(decision.clone()));
                    }
                }
            }
            states.push(state);
            if discovered.len() > MAX_STATE_COUNT {
                return None;
            }
        }
        Some(Self(states))
    }
}

/// A position in a document, under the shared rules and those of one route or table.
#[derive(Clone, Copy)]
pub struct Cursor<'a> {
    automata: [&'a Automaton; 2],
    states: [&'a State; 2],
    /// The strongest `tokenize` or `redact` rule on this field or an ancestor.
    inherited: Option<&'a Decision>,
    /// The strongest rule for a leaf at this position.
    decision: Option<&'a Decision>,
    action: Action,
}

impl<'a> Cursor<'a> {
    pub fn new(shared: &'a Automaton, specific: &'a Automaton) -> Self {
        Self {
            automata: [shared, specific],
            states: [&shared.0[0], &specific.0[0]],
            inherited: None,
            decision: None,
            action: Action::Tokenize,
        }
    }

    /// Moves to the field `key`.
    #[inline]
    pub fn step(mut self, key: &str) -> Self {
        for (state, automaton) in self.states.iter_mut().zip(self.automata) {
            *state = &automaton.0[*state.successors.get(key).unwrap_or(&state.default_successor)];
            if state.mask.is_some() {
                self.inherited = self.inherited.max(state.mask.as_ref());
            }
        }
        let [shared, specific] = self.states;
        let mut keep = shared.keep.as_ref().max(specific.keep.as_ref());
        // A wildcard also selects fields that were added after the policy was reviewed.
        let is_named = shared.is_kept_by_name || specific.is_kept_by_name;
        let class = if is_named { NameClass::Ordinary } else { classify_name(key) };
        if class != NameClass::Ordinary {
            keep = None;
        }
        self.decision = keep.max(self.inherited);
        self.action = match self.decision {
            Some(decision) => decision.action,
            None if class == NameClass::Secret => Action::Redact,
            None => Action::Tokenize,
        };
        self
    }

    /// Returns the strongest rule for a leaf at this position.
    #[inline]
    pub fn get_decision(self) -> Option<&'a Decision> {
        self.decision
    }

    /// Returns the action on a leaf at this position.
    #[inline]
    pub fn get_action(self) -> Action {
        self.action
    }

    /// Whether `key`, in an object at this position, is tokenized like a value.
    pub fn is_data_key(self, key: &str) -> bool {
        let is_selected =
            |state: &&State| state.keeps_any_key || state.successors.contains_key(key);
        self.states.iter().any(|state| state.tokenizes_keys)
            || (is_data_like(key) && !self.states.iter().any(is_selected))
    }
}
