//! Rules compiled to a deterministic automaton over keys, so that a field costs one hash lookup
//! per automaton, however many rules there are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::selector::Segment;
use super::{Action, Decision, Rule};

const MAX_STATE_COUNT: usize = 100_000;

#[derive(Debug, Default)]
pub(super) struct State {
    pub successors: FxHashMap<Box<str>, usize>,
    pub default_successor: usize,
    /// The strongest `keep` rule that ends here.
    pub keep: Option<Decision>,
    /// The strongest `tokenize` or `redact` rule that ends here.
    pub mask: Option<Decision>,
    pub tokenizes_keys: bool,
    /// Whether a `keep` rule ends here with a key, and not with `*`.
    pub is_kept_by_name: bool,
    /// Whether a `keep` rule continues from here with `*`.
    pub keeps_any_key: bool,
}

/// State 0 is the start.
#[derive(Clone, Debug)]
pub struct Automaton(pub(super) Arc<[State]>);

/// The pairs of a rule's index and the number of its segments that have matched.
type Positions = BTreeSet<(usize, usize)>;

impl Default for Automaton {
    fn default() -> Self {
        Self([State::default()].into())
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
        Some(Self(states.into()))
    }
}
