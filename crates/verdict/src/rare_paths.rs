//! Counts the requests in which one side alone took a path that its other executions did not take.

use serde::{Deserialize, Serialize};

use crate::Side;

/// The square of the number of standard deviations from which the candidate's surplus is significant.
const MIN_SQUARED_DEVIATION: u64 = 6;

/// In how many requests each side alone has had a rare path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathCounts {
    /// The candidate's requests.
    pub candidate: u64,
    /// The control's requests.
    pub control: u64,
}

impl PathCounts {
    /// Counts a request in which `side` alone had the path.
    pub fn add_request(&mut self, side: Side) {
        *match side {
            Side::Candidate => &mut self.candidate,
            Side::Control => &mut self.control,
        } += 1;
    }

    /// Whether the control has the path too, and the candidate has no significant surplus.
    pub fn is_balanced(self) -> bool {
        self.control > 0 && !self.has_surplus()
    }

    fn has_surplus(self) -> bool {
        let surplus = self.candidate.saturating_sub(self.control);
        surplus > 0
            && surplus.saturating_pow(2) >= MIN_SQUARED_DEVIATION * (self.candidate + self.control)
    }
}
