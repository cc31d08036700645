//! Lists the rows that other requests wrote while a request was in flight.

use std::ops::Range;
use std::time::Instant;

use shadowtee_capture::RowChange;

use super::Attribution;

/// The rows of a closed window.
pub(super) struct ClosedRows {
    /// From its request until its last commit on either side.
    interval: Range<Instant>,
    rows: [Vec<RowChange>; 2],
}

fn has_overlap(left: &Range<Instant>, right: &Range<Instant>) -> bool {
    left.start < right.end && right.start < left.end
}

impl Attribution {
    /// Keeps the `rows` that a closed window wrote in `interval`, until no open window overlaps it.
    pub fn retain_rows(&mut self, interval: Range<Instant>, rows: [Vec<RowChange>; 2]) {
        let oldest_sent_at = self.windows.iter().next().map(|window| window.spec.sent_at);
        self.closed_rows.push_back(ClosedRows { interval, rows });
        let is_expired =
            |closed: &mut ClosedRows| oldest_sent_at.is_none_or(|time| closed.interval.end <= time);
        while self.closed_rows.pop_front_if(is_expired).is_some() {}
    }

    /// Iterates over the rows, on both sides, of the requests that overlap `in_flight`. Close the
    /// window of the request itself first.
    pub fn list_concurrent_rows(
        &self,
        in_flight: Range<Instant>,
    ) -> impl Iterator<Item = &RowChange> {
        let Range { start, end } = in_flight;
        let closed_rows = (self.closed_rows.iter())
            .filter(move |closed| has_overlap(&closed.interval, &in_flight))
            .flat_map(|closed| closed.rows.iter().flatten());
        let open_rows = (self.windows.iter().take_while(move |window| window.spec.sent_at < end))
            .flat_map(|window| window.sides.iter().flat_map(|side| &side.effects))
            .filter(move |effect| start < effect.time)
            .flat_map(|effect| &effect.changes);
        closed_rows.chain(open_rows)
    }
}
