//! Rules compiled to a deterministic automaton over keys, so that a field costs one hash lookup
//! per automaton, however many rules there are.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::selector::Segment;
use super::{Action, Decision, KnownNames, Rule, ValueType};

const MAX_STATE_COUNT: usize = 100_000;

#[derive(Clone, Debug, Default)]
pub(super) struct State {
    /// Shared by the states that differ only in the rules that end there.
    pub successors: Arc<FxHashMap<Box<str>, usize>>,
    pub default_successor: usize,
    /// The strongest `keep` or `generalize` rule that ends here.
    pub keep: Option<Decision>,
    /// The strongest other rule that ends here.
    pub mask: Option<Decision>,
    pub tokenizes_keys: bool,
    pub value_type: Option<ValueType>,
    /// Whether a `keep` rule ends here with a key, and not with `*`.
    pub is_kept_by_name: bool,
    /// Whether a `keep` rule continues from here with `*`.
    pub keeps_any_key: bool,
}

/// State 0 is the start.
#[derive(Clone, Debug)]
pub struct Automaton {
    pub(super) states: Arc<[State]>,
    pub(super) names: Arc<KnownNames>,
    /// Whether the section has `known_keys`, so that a key that is not in `names` is tokenized.
    pub(super) has_key_list: bool,
    /// Whether a provider's preset applies, so that a field without a rule is one of that provider's schema.
    pub(super) is_provider_route: bool,
}

/// The sorted pairs of a pattern's index and the number of its segments that have matched.
type Positions = Vec<(usize, usize)>;

impl Default for Automaton {
    fn default() -> Self {
        Self {
            states: [State::default()].into(),
            names: Arc::default(),
            has_key_list: false,
            is_provider_route: false,
        }
    }
}

impl Automaton {
    /// Compiles by subset construction. Returns `None` past [`MAX_STATE_COUNT`].
    pub fn compile(rules: &[Rule], names: Arc<KnownNames>, has_key_list: bool) -> Option<Self> {
        let patterns: Vec<_> = rules
            .iter()
            .flat_map(|rule| rule.patterns.iter().map(move |pattern| (rule, pattern)))
            .collect();
        let get_segment = |(index, matched): (usize, usize)| patterns[index].1.get(matched);
        let close = |mut positions: Positions| {
            for position in 0..positions.len() {
                let (index, matched) = positions[position];
                if get_segment((index, matched)) == Some(&Segment::AnyDepth) {
                    positions.push((index, matched + 1));
                }
            }
            positions.sort();
            positions.dedup();
            positions
        };

        let mut discovered = vec![close((0..patterns.len()).map(|index| (index, 0)).collect())];
        let mut indexes = FxHashMap::from_iter([(discovered[0].clone(), 0)]);
        let mut transitions = FxHashMap::<Positions, State>::default();
        let mut states = Vec::new();
        while let Some(positions) = discovered.get(states.len()) {
            let (pending, ended): (Positions, Positions) =
                positions.iter().partition(|&&position| get_segment(position).is_some());
            let mut intern = |positions: Positions| {
                *indexes.entry(close(positions)).or_insert_with_key(|positions| {
                    discovered.push(positions.clone());
                    discovered.len() - 1
                })
            };
            let build_transitions = |pending: &Positions| {
                let (mut by_wildcard, mut by_key) =
                    (Vec::new(), FxHashMap::<_, Positions>::default());
                let mut keeps_any_key = false;
                for &(index, matched) in pending {
                    let (rule, pattern) = patterns[index];
                    match &pattern[matched] {
                        Segment::AnyDepth => by_wildcard.push((index, matched)),
                        Segment::AnyKey => {
                            by_wildcard.push((index, matched + 1));
                            keeps_any_key |=
                                rule.decision.as_ref().is_some_and(|it| it.action == Action::Keep);
                        }
                        Segment::Key(key) => {
                            by_key.entry(key).or_default().push((index, matched + 1))
                        }
                    }
                }
                let successors = by_key.into_iter().map(|(key, positions)| {
                    (key.as_str().into(), intern([&by_wildcard[..], &positions].concat()))
                });
                let successors = Arc::new(successors.collect());
                State {
                    successors,
                    default_successor: intern(by_wildcard),
                    keeps_any_key,
                    ..State::default()
                }
            };
            let mut state =
                transitions.entry(pending).or_insert_with_key(build_transitions).clone();
            for (rule, pattern) in ended.into_iter().map(|(index, _)| patterns[index]) {
                let Some(decision) = &rule.decision else {
                    state.tokenizes_keys |= rule.value_type.is_none();
                    state.value_type = state.value_type.max(rule.value_type);
                    continue;
                };
                let is_keep = decision.action.is_leaf_only();
                state.is_kept_by_name |= is_keep && pattern.last() != Some(&Segment::AnyKey);
                let strongest = if is_keep { &mut state.keep } else { &mut state.mask };
                *strongest = strongest.take().max(Some(decision.clone()));
            }
            states.push(state);
            if discovered.len() > MAX_STATE_COUNT {
                return None;
            }
        }
        Some(Self { states: states.into(), names, has_key_list, is_provider_route: false })
    }
}
