//! What the candidate has written differently from production in one session.

use std::time::Duration;

use shadowtee_capture::{RowChange, Timestamp};
use shadowtee_database::SequenceValues;
use shadowtee_diff::{Round, RowPatch, RowPatches, format_table_name};

use crate::exclusive::Subject;
use crate::values::{Values, Words};

/// A session with more current patches is replayed from its start instead.
const MAX_PATCH_COUNT: usize = 256;
/// A replaced patch is kept this long, for a slow request that preceded the next commit.
const REPLACED_PATCH_RETENTION: Duration = Duration::from_secs(60);

/// Each with the time of production's corresponding commit, in that order.
#[derive(Clone, Default)]
pub(crate) struct Patches {
    columns: Vec<(Timestamp, RowPatch)>,
    inserts: Vec<(Timestamp, RowChange)>,
    /// Positions after which no sequence repeats a key of `inserts`.
    pub sequences: SequenceValues,
}

fn is_same_value(left: &RowPatch, right: &RowPatch) -> bool {
    (&left.key, &left.table) == (&right.key, &right.table)
}

/// Whether `inserts` share a value with the candidate's other output in `round` that production's lacks,
/// so that a later request would not find them. `keys` are production's and the control's.
pub(crate) fn has_sandbox_value(
    inserts: &[RowChange],
    round: &Round,
    subject: &Subject,
    keys: &[(String, String)],
) -> bool {
    if inserts.is_empty() {
        return false;
    }
    let [mut inserted, mut written, mut generated_keys] = <[Values; 3]>::default();
    inserted.add_rows(inserts.iter());
    let is_other = |row: &&RowChange| inserts.iter().all(|it| it.table.name != row.table.name);
    written.add_rows(round.candidate.list_rows().filter(is_other));
    written.add_response(round.candidate.outcome.response(), Words::Identifiers);
    let keys = keys.iter().filter(|keys| keys.0 != keys.1).map(|keys| keys.1.as_bytes());
    generated_keys.add_texts(keys, Words::Identifiers);
    let mut shared = subject.list_values();
    shared.add_rows(round.get_reference().1.list_rows());
    inserted.intersects(&generated_keys)
        || inserted.iter().any(|hash| written.contains(hash) && !shared.contains(hash))
}

impl Patches {
    /// Returns false if there was no room for all of `patches`.
    pub fn extend(&mut self, patches: RowPatches, committed_at: Timestamp) -> bool {
        let has_room = self.inserts.len() + patches.inserts.len() <= MAX_PATCH_COUNT;
        if has_room {
            self.inserts.extend(patches.inserts.into_iter().map(|row| (committed_at, row)));
        }
        for patch in patches.columns {
            if !patch.is_default || self.columns.iter().any(|known| is_same_value(&known.1, &patch))
            {
                let index = self.columns.partition_point(|known| known.0 <= committed_at);
                self.columns.insert(index, (committed_at, patch));
            }
        }
        let mut index = 0;
        while let Some(((_, patch), later)) = self.columns[index..].split_first() {
            let is_expired =
                later.iter().find(|next| is_same_value(&next.1, patch)).is_some_and(|next| {
                    next.0 + REPLACED_PATCH_RETENTION < committed_at
                        || self.columns.len() > MAX_PATCH_COUNT
                });
            match is_expired {
                true => drop(self.columns.remove(index)),
                false => index += 1,
            }
        }
        self.columns.drain(..self.columns.len().saturating_sub(MAX_PATCH_COUNT)).count() == 0
            && has_room
    }

    pub fn remove_commit(&mut self, committed_at: Timestamp) {
        self.columns.retain(|entry| entry.0 != committed_at);
        self.inserts.retain(|entry| entry.0 != committed_at);
    }

    /// Call it when the candidate may have changed or deleted one of those rows. Returns whether it had any.
    pub fn remove_inserts(&mut self) -> bool {
        !std::mem::take(&mut self.inserts).is_empty()
    }

    /// Returns the rows that only the candidate had inserted by `time`.
    pub fn list_inserts_through(&self, time: Timestamp) -> Vec<RowChange> {
        self.inserts.iter().filter(|entry| entry.0 <= time).map(|entry| entry.1.clone()).collect()
    }

    /// Returns the last patch of each value that production had committed by `time`.
    pub fn list_through(&self, time: Timestamp) -> Vec<&RowPatch> {
        let mut patches = Vec::<&RowPatch>::new();
        for (_, patch) in self.columns.iter().take_while(|entry| entry.0 <= time) {
            patches.retain(|known| !is_same_value(known, patch));
            patches.push(patch);
        }
        patches
    }

    /// Iterates over the table of each patch that a later write can outdate.
    pub fn list_tables(&self) -> impl Iterator<Item = String> {
        let patches = self.columns.iter().filter(|(_, patch)| !patch.is_default);
        let tables = patches.map(|(_, patch)| &patch.table);
        let tables = tables.chain(self.inserts.iter().map(|(_, row)| &row.table));
        tables.map(|table| format_table_name(table).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_gets_the_value_that_was_committed_last_before_its_state() {
        let mut patches = Patches::default();
        for (time, value, is_default) in
            [(5, "-", true), (10, "a", false), (30, "-", true), (20, "b", false)]
        {
            let candidate = Some(value.into());
            let patch = RowPatch {
                table: Default::default(),
                key: Vec::new(),
                control: None,
                candidate,
                is_default,
            };
            assert!(
                patches.extend(
                    RowPatches { columns: vec![patch], inserts: Vec::new() },
                    Timestamp(time)
                )
            );
        }
        let list_values = |time| {
            let values =
                patches.list_through(Timestamp(time)).into_iter().flat_map(|it| &it.candidate);
            values.cloned().collect::<String>()
        };
        assert_eq!([5, 15, 25, 35].map(list_values), ["", "a", "b", "-"]);
    }
}
