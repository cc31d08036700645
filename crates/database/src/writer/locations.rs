//! Chooses the rows whose `ctid` a writer's session remembers. It does no I/O.
//!
//! A server that keeps past states has every recent version of a row, and a lookup by key visits them all. So the
//! cost of a row's updates would grow with the square of their rate. See `journal/hot-rows.md`.

use foldhash::HashMap;

/// Each is a setting of the session. All rows are forgotten when none is free, which costs each one lookup by key.
const MAX_LOCATION_COUNT: usize = 256;
/// A statement with more rows is a bulk update, and would displace the others.
const MAX_STATEMENT_ROW_COUNT: usize = MAX_LOCATION_COUNT / 4;

/// The number of the setting for each recently updated row, by the hash of its key.
#[derive(Default)]
pub(super) struct RowLocations(HashMap<u64, usize>);

impl RowLocations {
    /// Returns the name of a setting for each of the rows with `key_hashes`, if any of them was updated recently. A
    /// setting can be unset, or have another row's `ctid`.
    pub(super) fn assign_settings(
        &mut self,
        key_hashes: impl ExactSizeIterator<Item = u64>,
    ) -> Option<Vec<String>> {
        let row_count = Some(key_hashes.len()).filter(|&it| it <= MAX_STATEMENT_ROW_COUNT)?;
        if self.0.len() + row_count > MAX_LOCATION_COUNT {
            self.0.clear();
        }
        let known_count = self.0.len();
        let numbers = Vec::from_iter(key_hashes.map(|hash| {
            let next_number = self.0.len();
            *self.0.entry(hash).or_insert(next_number)
        }));
        let names = numbers.iter().map(|number| format!("shadowtee_location.row_{number}"));
        numbers.iter().any(|&number| number < known_count).then(|| names.collect())
    }
}
