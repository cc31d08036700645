//! The keys that two databases generated for the same rows.

use std::sync::Arc;

use foldhash::HashSet;
use shadowtee_capture::TransactionIdentity;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Between this many and twice as many of the newest hashes are remembered, two for each key.
const GENERATION_LENGTH: usize = 1 << 17;

/// Maps the control's generated keys to the candidate's. The sequences of two tables can yield equal
/// values, so a key can have several counterparts. It holds the hash of each key and of each pair.
#[derive(Clone, Debug, Default)]
pub struct KeyMap {
    generations: [HashSet<u64>; 2],
    /// Those that the control and the candidate have committed in one execution.
    transaction_ids: [Arc<[TransactionIdentity]>; 2],
}

impl KeyMap {
    /// Makes each of the `control`'s transaction IDs a counterpart of each of the `candidate`'s. Each side's server has
    /// its own counter, which a service can read as `xmin` or `txid_current()`.
    pub fn set_transaction_ids(
        &mut self,
        control: Vec<TransactionIdentity>,
        candidate: Vec<TransactionIdentity>,
    ) {
        self.transaction_ids = [control.into(), candidate.into()];
    }

    pub(crate) fn are_transaction_ids(&self, reference: &str, actual: &str) -> bool {
        self.check_transaction_ids(reference, actual) == Some(true)
    }

    pub(crate) fn is_outdated_transaction(&self, reference: &str, actual: &str) -> bool {
        self.check_transaction_ids(reference, actual) == Some(false)
    }

    /// Returns `None` unless both are IDs of their sides' transactions. Otherwise returns false if more of the later
    /// transactions on the tables of `reference` have overwritten all rows of `actual`.
    fn check_transaction_ids(&self, reference: &str, actual: &str) -> Option<bool> {
        let sides = [(0, reference), (1, actual)].map(|(side, text)| {
            let (transactions, id) =
                (&self.transaction_ids[side], text.parse::<u64>().ok()? as u32);
            transactions[transactions.iter().position(|it| it.id == id)?..].split_first()
        });
        let [Some(control), Some(candidate)] = sides else { return None };
        let [control_count, candidate_count] = [control, candidate].map(|(own, later)| {
            let similar = later.iter().filter(|it| it.table_hash == control.0.table_hash);
            let rows = &own.row_hashes;
            similar.filter(|it| !rows.is_empty() && rows.is_subset(&it.row_hashes)).count()
        });
        Some(candidate_count <= control_count)
    }

    pub(crate) fn insert(&mut self, reference: &str, actual: &str) {
        if self.generations[0].len() >= GENERATION_LENGTH {
            self.generations = [HashSet::default(), std::mem::take(&mut self.generations[0])];
        }
        let hash = xxh3_64(reference.as_bytes());
        self.generations[0].extend([hash, xxh3_64_with_seed(actual.as_bytes(), hash)]);
    }

    /// Whether `actual` is a counterpart of `reference`, or `None` if that has no counterpart.
    pub(crate) fn check_counterpart(&self, reference: &str, actual: &str) -> Option<bool> {
        if self.generations[0].is_empty() {
            return None;
        }
        let contains = |hash| self.generations.iter().any(|hashes| hashes.contains(&hash));
        let hash = xxh3_64(reference.as_bytes());
        contains(hash).then(|| contains(xxh3_64_with_seed(actual.as_bytes(), hash)))
    }

    pub(crate) fn extend(&mut self, keys: &[(String, String)]) {
        keys.iter().for_each(|(reference, actual)| self.insert(reference, actual));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each transaction has its table's hash and its row's.
    fn create_transactions(first_id: u32, transactions: &[[u64; 2]]) -> Vec<TransactionIdentity> {
        let create_transaction = |(id, &[table_hash, row_hash]): (u32, &[u64; 2])| {
            TransactionIdentity { id, table_hash, row_hashes: [row_hash].into() }
        };
        (first_id..).zip(transactions).map(create_transaction).collect()
    }

    #[test]
    fn a_transaction_id_has_no_counterpart_that_is_outdated() {
        let (document, other_document, audit) = ([1, 1], [1, 2], [2, 3]);
        let cases: [(&[_], _, &[_], _, _); 6] = [
            (&[document, document], "11", &[document, document], "21", true),
            (&[document, document], "10", &[document, document], "20", true),
            (&[document, document], "11", &[document, document], "20", false),
            (&[document, document], "11", &[document], "20", true),
            (&[audit, document], "11", &[document, audit], "20", true),
            (&[other_document, document], "11", &[document, other_document], "20", true),
        ];
        for (control, reference, candidate, actual, expected) in cases {
            let mut keys = KeyMap::default();
            keys.set_transaction_ids(
                create_transactions(10, control),
                create_transactions(20, candidate),
            );
            assert_eq!(
                keys.are_transaction_ids(reference, actual),
                expected,
                "{candidate:?} {actual}"
            );
        }
    }
}
