//! Gives a difference production's time in place of the control's. It does no I/O.
//!
//! A patch replaces a value only while production's row has it, and no execution has production's very clock.

use foldhash::HashMap;
use shadowtee_capture::RowChange;

use crate::engine::patch::{RowId, identify_row, subtract_values};

/// Production's last change of each row in one request.
pub(super) struct LoggedRows<'a>(HashMap<RowId, &'a RowChange>);

impl<'a> LoggedRows<'a> {
    pub fn new(changes: Vec<&'a RowChange>) -> Self {
        Self(changes.into_iter().map(|change| (identify_row(change), change)).collect())
    }

    /// Replaces each time of `control` with production's, if `candidate` has another value in that column of `indexes`.
    pub fn copy_times(
        &self,
        (control, candidate): (&mut RowChange, &RowChange),
        indexes: &[(Option<usize>, usize)],
        is_time: impl Fn(&str) -> bool,
    ) {
        let Some(logged) = self.0.get(&identify_row(control)) else { return };
        for (index, other_index) in indexes.iter().filter_map(|it| Some((it.0?, it.1))) {
            let name = &control.table.columns[index].name;
            let logged_index = logged.table.columns.iter().position(|it| it.name == *name);
            let time = logged_index.and_then(|index| logged.new_values.get(index)?.as_ref());
            // A counter is patched by its distance.
            let is_increment = subtract_values(control, index).is_some()
                && candidate.table.columns[other_index].is_counter;
            if control.new_values[index] != candidate.new_values[other_index]
                && control.new_values[index].as_deref().is_some_and(&is_time)
                && time.is_some_and(|time| is_time(time))
                && !is_increment
            {
                control.new_values[index] = time.cloned();
            }
        }
    }
}
