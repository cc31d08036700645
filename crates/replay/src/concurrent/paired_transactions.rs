//! The latest transactions that had an equal counterpart. They show which writes of a request both sides made.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_diff::Effect;

use crate::instance::UnownedEffect;

const MAX_TRANSACTION_COUNT: usize = 2048;
const MAX_BYTES: usize = 4 << 20;
/// A list is complete if it has the transactions from this long before an effect.
const MIN_HISTORY: Duration = Duration::from_millis(250);

pub(super) type Neighbors = Rc<[Rc<UnownedEffect>]>;

#[derive(Default)]
pub(super) struct PairedTransactions {
    /// Each with its shape, oldest first.
    transactions: VecDeque<(u64, Rc<UnownedEffect>)>,
    byte_count: usize,
    removed_through: Option<Instant>,
    /// The results of `list_neighbors` since the last addition.
    lists: HashMap<u64, Neighbors>,
}

fn estimate_size(effect: &Effect) -> usize {
    let values =
        effect.as_rows().iter().flat_map(|row| row.old_values.iter().chain(&row.new_values));
    values.map(|value| size_of_val(value) + value.as_ref().map_or(0, String::len)).sum()
}

impl PairedTransactions {
    pub fn add_effect(&mut self, shape: u64, unowned: UnownedEffect) {
        if unowned.effect.as_rows().is_empty() {
            return;
        }
        self.byte_count += estimate_size(&unowned.effect);
        self.transactions.push_back((shape, Rc::new(unowned)));
        self.lists.clear();
        while (self.transactions.len() > MAX_TRANSACTION_COUNT || self.byte_count > MAX_BYTES)
            && let Some((_, oldest)) = self.transactions.pop_front()
        {
            self.byte_count -= estimate_size(&oldest.effect);
            self.removed_through = self.removed_through.max(Some(oldest.interval.end));
        }
    }

    /// Returns those with `shape`, or `None` if some from around `time` have been removed.
    pub fn list_neighbors(&mut self, shape: u64, time: Instant) -> Option<Neighbors> {
        let transactions = self.transactions.iter().filter(|entry| entry.0 == shape);
        let collect = || transactions.map(|entry| entry.1.clone()).collect();
        (self.removed_through.is_none_or(|removed| removed + MIN_HISTORY < time))
            .then(|| self.lists.entry(shape).or_insert_with(collect).clone())
    }
}
