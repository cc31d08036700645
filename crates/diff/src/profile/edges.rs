//! Finds a random value whose first or last character varies only in the control, as that of a code
//! does which the candidate pads to its length.

use crate::deviation::ChangedTerm;

/// Equal services have one fixed character in this many differing draws at most once in 8 million times.
const MIN_DIFFERENCE_COUNT: u32 = 24;
/// A character that each process draws once has fewer values, since processes rarely restart.
const MIN_CONTROL_CHARACTER_COUNT: u32 = 7;
/// This many differing draws, and characters of the control, are worth further rounds.
const MIN_SUSPECT_COUNT: u32 = 3;
const MAX_REQUESTED_DRAW_COUNT: u32 = 128;

/// The characters that the sides have had at one end of their values.
#[derive(Debug, Default)]
struct Edge {
    /// A bit for each ASCII character of the control and of the candidate.
    characters: [u128; 2],
    difference_count: u32,
    draw_count: u32,
}

impl Edge {
    fn has_padding(&self, min_difference_count: u32, min_character_count: u32) -> bool {
        let [control, candidate] = self.characters;
        candidate.is_power_of_two()
            && self.difference_count >= min_difference_count
            && control.count_ones() >= min_character_count
    }
}

/// The first and the last character of a field's values.
#[derive(Debug, Default)]
pub(super) struct Edges {
    edges: [Edge; 2],
    requested_draw_count: u32,
}

impl Edges {
    /// Adds a `term` whose two values are new draws.
    pub fn add_draws(&mut self, term: &ChangedTerm) {
        let values = [term.reference.as_bytes(), term.actual.as_bytes()];
        let is_code = |value: &&[u8]| value.iter().all(u8::is_ascii_alphanumeric);
        if values[0].len() != values[1].len() || !values.iter().all(is_code) {
            return;
        }
        for (edge, index) in self.edges.iter_mut().zip([0, values[0].len() - 1]) {
            for (characters, value) in edge.characters.iter_mut().zip(values) {
                *characters |= 1 << value[index];
            }
            let has_differed = values[0][index] != values[1][index];
            edge.difference_count = edge.difference_count.saturating_add(has_differed.into());
            edge.draw_count = edge.draw_count.saturating_add(1);
        }
    }

    /// Whether the candidate always has one character where the control draws a character.
    pub fn has_padding(&self) -> bool {
        self.edges
            .iter()
            .any(|it| it.has_padding(MIN_DIFFERENCE_COUNT, MIN_CONTROL_CHARACTER_COUNT))
    }

    /// Returns whether to spend a round on a further draw, because the few so far look padded.
    pub fn request_draw(&mut self) -> bool {
        let is_suspect = |edge: &Edge| {
            edge.has_padding(MIN_SUSPECT_COUNT, MIN_SUSPECT_COUNT)
                && edge.difference_count > edge.draw_count / 2
        };
        let is_due = self.requested_draw_count < MAX_REQUESTED_DRAW_COUNT
            && !self.has_padding()
            && self.edges.iter().any(is_suspect);
        self.requested_draw_count += u32::from(is_due);
        is_due
    }
}
