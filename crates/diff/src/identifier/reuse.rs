//! Finds a candidate that repeats one value where the other sides generate a new one each time.
//!
//! A session's mappings cannot show that, since each session may see the value once. A value that is
//! cached per process repeats on the control too. See `journal/three-way-comparison.md`.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_FIELD_COUNT: usize = 4096;
const WINDOW_LENGTH: usize = 16;
/// With fewer, a few processes that each cache a value would look like this by chance.
const MIN_OCCURRENCE_COUNT: usize = 5;

/// The hashes of production's, the control's and the candidate's value.
type Observation = [u64; 3];

/// The latest new values of each field of each route, over all sessions.
#[derive(Default)]
pub(crate) struct RecentValues(Mutex<HashMap<u64, VecDeque<Observation>>>);

impl RecentValues {
    /// Adds `values`, which are production's, the control's and the candidate's. Returns whether the
    /// candidate keeps repeating its value, while neither other side has repeated any.
    pub(crate) fn check_reuse(&self, route: &str, field: &str, values: [&str; 3]) -> bool {
        let key = xxh3_64_with_seed(field.as_bytes(), xxh3_64(route.as_bytes()));
        let mut fields = self.0.lock();
        if fields.len() >= MAX_FIELD_COUNT && !fields.contains_key(&key) {
            return false;
        }
        let observation = values.map(|text| xxh3_64(text.as_bytes()));
        let window = fields.entry(key).or_default();
        window.truncate(WINDOW_LENGTH - 1);
        window.push_front(observation);
        let count_occurrences = |column: usize, of: &Observation| {
            window.iter().filter(|other| other[column] == of[column]).count()
        };
        let is_fresh = |column| window.iter().all(|each| count_occurrences(column, each) == 1);
        count_occurrences(2, &observation) >= MIN_OCCURRENCE_COUNT && is_fresh(0) && is_fresh(1)
    }
}
