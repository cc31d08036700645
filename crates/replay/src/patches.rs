//! What the candidate has written differently from production in one session.

use std::time::Duration;

use shadowtee_capture::Timestamp;
use shadowtee_diff::{RowPatch, format_table_name};

/// A session with more current patches is replayed from its start instead.
const MAX_PATCH_COUNT: usize = 256;
/// A replaced patch is kept this long, for a slow request that preceded the next commit.
const REPLACED_PATCH_RETENTION: Duration = Duration::from_secs(60);

/// Each with the time of production's corresponding commit, in that order.
#[derive(Clone, Default)]
pub(crate) struct Patches(Vec<(Timestamp, RowPatch)>);

fn is_same_value(left: &RowPatch, right: &RowPatch) -> bool {
    (&left.key, &left.table) == (&right.key, &right.table)
}

impl Patches {
    /// Returns false if there was no room for all of `patches`.
    pub fn extend(&mut self, patches: Vec<RowPatch>, committed_at: Timestamp) -> bool {
        for patch in patches {
            if !patch.is_default || self.0.iter().any(|known| is_same_value(&known.1, &patch)) {
                let index = self.0.partition_point(|known| known.0 <= committed_at);
                self.0.insert(index, (committed_at, patch));
            }
        }
        let mut index = 0;
        while let Some(((_, patch), later)) = self.0[index..].split_first() {
            let is_expired =
                later.iter().find(|next| is_same_value(&next.1, patch)).is_some_and(|next| {
                    next.0 + REPLACED_PATCH_RETENTION < committed_at
                        || self.0.len() > MAX_PATCH_COUNT
                });
            match is_expired {
                true => drop(self.0.remove(index)),
                false => index += 1,
            }
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_PATCH_COUNT)).count() == 0
    }

    pub fn remove_commit(&mut self, committed_at: Timestamp) {
        self.0.retain(|entry| entry.0 != committed_at);
    }

    /// Returns the last patch of each value that production had committed by `time`.
    pub fn list_through(&self, time: Timestamp) -> Vec<&RowPatch> {
        let mut patches = Vec::<&RowPatch>::new();
        for (_, patch) in self.0.iter().take_while(|entry| entry.0 <= time) {
            patches.retain(|known| !is_same_value(known, patch));
            patches.push(patch);
        }
        patches
    }

    /// Iterates over the table of each patch that a later write can outdate.
    pub fn list_tables(&self) -> impl Iterator<Item = String> {
        let patches = self.0.iter().filter(|(_, patch)| !patch.is_default);
        patches.map(|(_, patch)| format_table_name(&patch.table).into())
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
            assert!(patches.extend(vec![patch], Timestamp(time)));
        }
        let list_values = |time| {
            let values =
                patches.list_through(Timestamp(time)).into_iter().flat_map(|it| &it.candidate);
            values.cloned().collect::<String>()
        };
        assert_eq!([5, 15, 25, 35].map(list_values), ["", "a", "b", "-"]);
    }
}
