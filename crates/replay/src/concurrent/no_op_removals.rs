//! Recognizes the removals and other conditional writes that found nothing, and that both sides make
//! outside any request.
//!
//! A background job's differ in their number, and in a key that names its process. They changed nothing.

use foldhash::HashSet;
use shadowtee_diff::{Effect, StoreWrite};
use shadowtee_verdict::Side;

use crate::background::hash_value;

/// A side's set is emptied at this size.
const MAX_HASH_COUNT: usize = 1 << 16;

/// Indexed by side: hashes of its keys, and of the labels of its unpaired removals.
#[derive(Default)]
pub(super) struct NoOpRemovals([HashSet<u64>; 2]);

/// Returns hashes of the key and of the label of `effect`, if it is such a removal.
fn hash_removal(effect: &Effect) -> Option<[u64; 2]> {
    let write: &StoreWrite = effect.as_write().filter(|write| write.is_no_op)?;
    let label = write.format_label();
    Some([hash_value((&label, write.list_contents())), hash_value(label)])
}

impl NoOpRemovals {
    pub fn add_effect(&mut self, side: Side, effect: &Effect, is_unpaired: bool) {
        let Some([key_hash, label_hash]) = hash_removal(effect) else { return };
        let hashes = &mut self.0[side as usize];
        if hashes.len() >= MAX_HASH_COUNT {
            hashes.clear();
        }
        hashes.insert(if is_unpaired { label_hash } else { key_hash });
    }

    /// Whether the side other than `side` has made the same removal, or an unpaired one with its label.
    pub fn is_shared(&self, side: Side, effect: &Effect) -> bool {
        let other_hashes = &self.0[usize::from(side == Side::Candidate)];
        hash_removal(effect).into_iter().flatten().any(|hash| other_hashes.contains(&hash))
    }
}
