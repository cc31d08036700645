//! Keeps apart the values that the candidate alone draws from sequences, and that other sessions then see.
//!
//! Requests run concurrently and in several partitions. So each execution of such a route reserves offsets in the
//! sequences' ranges, from blocks that only its partition uses.

use shadowtee_capture::{RowOperation, SlotRange, TableSchema};
use shadowtee_diff::{Observation, Round};

use super::session_rows::LoadedRows;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::Engine;
use crate::engine::patch::identify_table;
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::subject::Subject;

/// The partitions take turns in blocks of this many offsets.
const BLOCK_LENGTH: u64 = 256;

/// Returns the first offset from `min_offset` on at which `count` offsets fit into a block of the partition of `slots`.
fn find_free_offset(slots: SlotRange, min_offset: u64, count: u64) -> u64 {
    let slot_count = u64::from(slots.slot_count().max(1));
    let divide = |number: u16| (u64::from(number) + slot_count / 2) / slot_count;
    let (period, start) =
        (divide(SlotRange::ALL.end) * BLOCK_LENGTH, divide(slots.start) * BLOCK_LENGTH);
    let distance = (min_offset + period - start % period) % period;
    match period == BLOCK_LENGTH || distance + count.min(BLOCK_LENGTH) <= BLOCK_LENGTH {
        true => min_offset,
        false => min_offset + period - distance,
    }
}

/// Whether the candidate has inserted more rows than the control into the tables that `is_counted` accepts.
fn has_extra_insert(round: &Round, is_counted: impl Fn(&TableSchema) -> bool) -> bool {
    let [candidate, control] = [&round.candidate, &round.control].map(|side| {
        let inserts = side.list_rows().filter(|row| row.operation == RowOperation::Insert);
        inserts.filter(|row| is_counted(&row.table)).count()
    });
    candidate > control
}

/// Whether the candidate has inserted more rows than the control, or has written an added table or a table with an
/// added column.
fn has_own_rows(round @ Round { candidate, control, .. }: &Round) -> bool {
    let list_tables = |side: &Observation| {
        let tables = side.list_rows().map(|row| &row.table);
        foldhash::HashSet::from_iter(tables.map(|it| (identify_table(it), it.columns.len())))
    };
    has_extra_insert(round, |_| true) || !list_tables(candidate).is_subset(&list_tables(control))
}

impl Engine {
    /// Returns the sequences' offset for an execution of `subject`, whose session has reached `session_offset`, and
    /// whether no other execution gets the offsets that it draws.
    pub(super) fn choose_sequence_offset(
        &self,
        subject: &Subject,
        session_offset: u64,
    ) -> (u64, bool) {
        let routes = self.context.measurements.row_dependences.lock();
        let count = routes.get(&subject.route).map_or(0, |it| it.max_drawn_count);
        let shared_offset = &mut self.shared_rows.borrow_mut().sequence_offset;
        let mut offset = session_offset.max(*shared_offset);
        if count > 0 {
            let slots = self.context.slots.get().unwrap_or(SlotRange::ALL);
            offset = find_free_offset(slots, offset, count);
            *shared_offset = offset + count;
        }
        (offset, count > 0)
    }
}

impl RequestReplay<'_> {
    /// Returns `best`, or a repetition if its candidate has drawn a value that another request can have too: one at an
    /// offset that it has not reserved, or production's key of a concurrent request.
    pub(super) async fn separate_drawn_values(
        &mut self,
        best: Outcome,
    ) -> Result<Outcome, ReplayError> {
        let Outcome { view, execution, counterparts, .. } = &best;
        let (comparator, count) = (&self.engine.context.comparator, execution.drawn_sequence_count);
        let mut key_sources = view.key_sources.clone();
        key_sources.retain(|index| counterparts.pairs.iter().any(|pair| pair.1 == *index));
        let has_foreign_keys = key_sources != view.key_sources
            && !key_sources.is_empty()
            && self.engine.production.read_history(|history| {
                has_extra_insert(&execution.round, |table| history.is_logged(table))
            });
        // A repetition could lack a regression, whose rows are not shared anyway.
        if !self.has_states
            || self.revision.is_some()
            || count == 0 && !has_foreign_keys
            || !has_own_rows(&execution.round)
            || comparator.count_regressions(&execution.round) > 0
        {
            return Ok(best);
        }
        let max_count = self.use_dependence(|it| {
            let max_count = it.max_drawn_count.max(count).max(1);
            std::mem::replace(&mut it.max_drawn_count, max_count)
        });
        if self.rows.is_offset_reserved && count <= max_count && !has_foreign_keys {
            return Ok(best);
        }
        let session_offset = self.session.borrow().sequence_offset;
        let (sequence_offset, is_offset_reserved) =
            self.engine.choose_sequence_offset(self.subject, session_offset);
        if sequence_offset == self.rows.sequence_offset && !has_foreign_keys {
            self.rows.is_offset_reserved = true;
            return Ok(best);
        }
        let rows = LoadedRows { sequence_offset, is_offset_reserved, ..self.rows.clone() };
        let original = std::mem::replace(&mut self.rows, rows);
        let view =
            if has_foreign_keys { View { key_sources, ..view.clone() } } else { view.clone() };
        let other = Box::pin(self.execute_again(&view, 0, AllowedHistory::Any)).await?;
        let other = self.assess_execution(view, other).1;
        if self.rate_outcome(&other) <= self.rate_outcome(&best) {
            return Ok(other);
        }
        self.rows = original;
        Ok(best)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_two_partitions_reserve_the_same_offset() {
        let mut random = StdRng::seed_from_u64(1);
        for partition_count in 1..=24u32 {
            let mut used_offsets = foldhash::HashSet::default();
            for index in 0..partition_count {
                let [start, end] =
                    [index, index + 1].map(|it| (it * 4096 / partition_count) as u16);
                let mut min_offset = 0;
                for _ in 0..200 {
                    let count = random.random_range(1..20);
                    let offset = find_free_offset(SlotRange { start, end }, min_offset, count);
                    assert!(offset >= min_offset && (partition_count > 1 || offset == min_offset));
                    let is_unused = (offset..offset + count).all(|it| used_offsets.insert(it));
                    assert!(is_unused, "partition {index} of {partition_count}");
                    min_offset = offset + count + random.random_range(0..300);
                }
            }
        }
    }
}
