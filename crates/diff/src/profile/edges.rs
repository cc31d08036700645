//! Finds a random value whose first or last character varies only in the control, as that of a code
//! does which the candidate pads to its length.

use crate::deviation::ChangedTerm;

/// Equal services have one fixed character in this many differing draws at most once in 8 million times.
const MIN_DIFFERENCE_COUNT: u32 = 24;
/// A character that each process draws once has fewer values, since processes rarely restart.
const MIN_CONTROL_CHARACTER_COUNT: u32 = 7;

/// The characters that the sides have had at one end of their values.
#[derive(Debug, Default)]
struct Edge {
    /// A bit for each ASCII character of the control and of the candidate.
    characters: [u128; 2],
    difference_count: u32,
}

/// The first and the last character of a field's values.
#[derive(Debug, Default)]
pub(super) struct Edges([Edge; 2]);

impl Edges {
    /// Adds a `term` whose two values are new draws.
    pub fn add_draws(&mut self, term: &ChangedTerm) {
        let values = [term.reference.as_bytes(), term.actual.as_bytes()];
        let is_code = |value: &&[u8]| value.iter().all(u8::is_ascii_alphanumeric);
        if values[0].len() != values[1].len() || !values.iter().all(is_code) {
            return;
        }
        for (edge, index) in self.0.iter_mut().zip([0, values[0].len() - 1]) {
            for (characters, value) in edge.characters.iter_mut().zip(values) {
                *characters |= 1 << value[index];
            }
            let has_differed = values[0][index] != values[1][index];
            edge.difference_count = edge.difference_count.saturating_add(has_differed.into());
        }
    }

    /// Whether the candidate always has `0` where the control draws a character.
    pub fn has_padding(&self) -> bool {
        self.0.iter().any(|Edge { characters: [control, candidate], difference_count }| {
            *candidate == 1 << b'0'
                && *difference_count >= MIN_DIFFERENCE_COUNT
                && control.count_ones() >= MIN_CONTROL_CHARACTER_COUNT
        })
    }
}
