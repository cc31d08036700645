//! Selects the patched rows that a request probably does not read, which its branches may then omit.

use foldhash::HashSet;
use shadowtee_state::{PatchOperation, UnlikelyRows};

use crate::engine::pair::PairInput;
use crate::engine::shared_rows::split_words;
use crate::engine::words::list_texts;

/// Loading fewer rows costs less than checking which rows were read.
const MIN_PATCH_LENGTH: usize = 4;

impl PairInput<'_> {
    /// Marks the updated rows whose keys the request's messages do not mention. An execution that then has
    /// `has_read_omitted_row` is invalid, and must be repeated.
    pub(super) fn mark_unlikely_rows(mut self) -> Self {
        if self.branches.iter().all(|branch| branch.patch.len() < MIN_PATCH_LENGTH) {
            return self;
        }
        let texts = list_texts(&self.subject.production);
        let words = HashSet::from_iter(texts.iter().flat_map(|text| split_words(text)));
        let is_unlikely = |operation: &PatchOperation| {
            let PatchOperation::Update { table, old_values, .. } = operation else { return false };
            let key = table.columns.iter().zip(old_values).filter(|(column, _)| column.is_key);
            let mut key_words = key.flat_map(|(_, value)| value).flat_map(|it| split_words(it));
            key_words.any(|word| !words.contains(word))
        };
        for branch in self.branches.iter_mut().filter(|it| it.patch.len() >= MIN_PATCH_LENGTH) {
            let indexes =
                (0..branch.patch.len()).filter(|&index| is_unlikely(&branch.patch[index]));
            branch.unlikely_rows =
                Some(UnlikelyRows { group: self.subject.route, indexes: indexes.collect() });
        }
        self
    }
}
