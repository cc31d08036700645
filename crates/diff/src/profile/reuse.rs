//! Finds a random value that a side has produced before.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A value is remembered until another takes its slot, which takes about this many values.
const SLOT_COUNT: usize = 1 << 16;

/// Replaces a reused value's counterpart, so that its first occurrence no longer matches either.
const REUSE_MARK: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Occurrence {
    First,
    /// The same execution is compared again.
    FirstAgain,
    Second,
    Later,
}

/// What a comparison of two values shows about reuse.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReuseCheck {
    /// Both are from one request.
    Full,
    /// They are from one request unless the candidate's is reused.
    Tentative,
    /// They may be from different requests.
    Skipped,
}

/// For each side, hashes of a value and of the other side's value in the same place.
#[derive(Debug, Default)]
pub(super) struct SeenValues(Vec<[(u32, u32); 2]>);

impl SeenValues {
    /// Adds the control's and the candidate's value of `field`. Comparing one execution again is no reuse.
    pub fn add_values(
        &mut self,
        field: u64,
        values: [&str; 2],
        check: ReuseCheck,
    ) -> [Occurrence; 2] {
        self.0.resize(SLOT_COUNT, Default::default());
        let hashes = values.map(|value| xxh3_64_with_seed(value.as_bytes(), field));
        let mut add_value = |side: usize| {
            let slot = &mut self.0[hashes[side] as usize % SLOT_COUNT][side];
            let [own, other] = [side, 1 - side].map(|index| (hashes[index] >> 32) as u32);
            let (occurrence, counterpart) = match *slot {
                (known, _) if known != own => (Occurrence::First, other),
                (_, known) if known == other => (Occurrence::FirstAgain, other),
                (_, REUSE_MARK) => (Occurrence::Later, REUSE_MARK),
                _ => (Occurrence::Second, REUSE_MARK),
            };
            *slot = (own, counterpart);
            occurrence
        };
        let candidate = add_value(1);
        let is_paired = check == ReuseCheck::Full || candidate < Occurrence::Second;
        [if is_paired { add_value(0) } else { Occurrence::First }, candidate]
    }
}
