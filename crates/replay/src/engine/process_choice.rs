//! Chooses the processes for the rounds that need new ones. It does no I/O.

use shadowtee_diff::{Comparator, Round};

use super::pool::AllowedHistory;

/// A process that has served other requests is as
/// good as a new one while its control does what is expected, since it has made its own random choices.
#[derive(Default)]
pub(super) struct ProcessChoice {
    first_round: Option<Round>,
    /// Whether the control has differed, which only new processes can tell from the effect of a cache.
    has_varied: bool,
}

impl ProcessChoice {
    pub fn choose_history(&self, is_reproduced: bool) -> AllowedHistory {
        match self.first_round {
            _ if self.has_varied => AllowedHistory::Empty,
            Some(_) => AllowedHistory::OtherRequests,
            None if is_reproduced => AllowedHistory::OtherRoutes,
            None => AllowedHistory::Empty,
        }
    }

    /// Returns whether `round`, which had the `allowed` history, counts as one of new processes.
    pub fn accept_round(
        &mut self,
        comparator: &Comparator,
        allowed: AllowedHistory,
        round: &Round,
    ) -> bool {
        let is_expected = match &self.first_round {
            Some(first_round) => comparator.is_control_repeated(round, first_round),
            None => allowed == AllowedHistory::Empty || comparator.measure_distance(round) == 0,
        };
        self.has_varied |= !is_expected;
        self.first_round.get_or_insert_with(|| round.clone());
        is_expected || allowed == AllowedHistory::Empty
    }
}
