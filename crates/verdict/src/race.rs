//! What the race check has found. It concerns routes, and is part of no request's verdict.

use serde::{Deserialize, Serialize};
use shadowtee_capture::CaptureId;

use crate::{Channel, DifferenceKind, OVERFLOW_KEY};

/// One more stands for the rest, so that no rule accepts them unseen.
const MAX_RACE_COUNT: usize = 16;

/// A result that only the candidate has when two requests overlap, and that neither of their orders has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Race {
    /// The channel.
    pub channel: Channel,
    /// The field, as in a difference.
    pub field: String,
    /// How the overlap differs from the nearest order.
    pub kind: DifferenceKind,
    /// The scrubbed value in that order.
    pub serial_value: Option<String>,
    /// The scrubbed value in the overlap.
    pub overlapped_value: Option<String>,
    /// The request of this route, and the other one.
    pub request_ids: [CaptureId; 2],
    /// `METHOD template` of the other request.
    pub other_route: String,
}

/// The race checks of one route.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaceSummary {
    /// The number of pairs of requests that were overlapped.
    pub checked_count: u64,
    /// The number of pairs that lacked their state, or for which the control lacked production's statuses.
    pub skipped_count: u64,
    /// The number of pairs of two of its requests that change rows, and whose checks have finished or were skipped.
    pub planned_write_count: u64,
    /// One for each field and kind.
    pub races: Vec<Race>,
}

impl RaceSummary {
    /// Adds `race`, unless one with its field and kind is known.
    pub fn add_race(&mut self, mut race: Race) {
        let is_same = |known: &Race| {
            (known.channel, &known.field, known.kind) == (race.channel, &race.field, race.kind)
        };
        if self.races.len() <= MAX_RACE_COUNT && !self.races.iter().any(is_same) {
            if self.races.len() == MAX_RACE_COUNT {
                race.field = OVERFLOW_KEY.into();
            }
            self.races.push(race);
        }
    }

    /// Adds the results of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.checked_count += other.checked_count;
        self.skipped_count += other.skipped_count;
        self.planned_write_count += other.planned_write_count;
        other.races.iter().for_each(|race| self.add_race(race.clone()));
    }
}
