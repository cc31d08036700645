//! The images that a worker's partitions share, so that it runs each migration once per generation.
//! See `journal/migrations.md`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shadowtee_capture::{GenerationId, RunId};
use shadowtee_diff::Effect;
use tokio::sync::OnceCell;

use super::store::StoreImage;

/// An image outlasts a restart of its partitions, which the controller delays by a minute at most.
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);

/// A run, a generation, and the service whose migration has been applied, if any.
type ImageKey = (RunId, GenerationId, Option<String>);
/// One image for each store of a generation.
pub(super) type Images = Vec<Arc<dyn StoreImage>>;
/// The images, and the calls, messages and refusals of the migration that made them.
pub(super) type ImageCell = OnceCell<(Images, Vec<Effect>)>;

/// Each image, and when it was last seen in use.
#[derive(Default)]
pub(crate) struct ImageCache(parking_lot::Mutex<HashMap<ImageKey, (Arc<ImageCell>, Instant)>>);

impl ImageCache {
    pub(super) fn get_cell(&self, key: ImageKey) -> Arc<ImageCell> {
        self.0.lock().entry(key).or_insert_with(|| (Arc::default(), Instant::now())).0.clone()
    }

    /// Keeps later databases from using the current images of `generation`.
    pub(super) fn remove_generation(&self, run: RunId, generation: GenerationId) {
        self.0.lock().retain(|key, _| (key.0, key.1) != (run, generation));
    }

    /// Removes the unused images that are idle, or whose run is not `is_assigned`. Call it regularly.
    /// Dropping the result deletes their files, which blocks.
    pub fn take_unused(
        &self,
        now: Instant,
        is_assigned: impl Fn(RunId) -> bool,
    ) -> Vec<Arc<ImageCell>> {
        let mut cells = self.0.lock();
        let unused = cells.extract_if(|&(run, ..), (cell, used_at)| {
            if Arc::strong_count(cell) > 1 {
                *used_at = now;
                return false;
            }
            !is_assigned(run) || now - *used_at >= IDLE_TIMEOUT
        });
        unused.map(|(_, (cell, _))| cell).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_an_unused_image_until_its_timeout_or_the_end_of_its_run() {
        let cache = ImageCache::default();
        let cells = [1, 2].map(|run| cache.get_cell((RunId(run), GenerationId(1), None)));
        let used_at = Instant::now() + IDLE_TIMEOUT;
        assert_eq!(cache.take_unused(used_at, |_| false).len(), 0);
        drop(cells);
        assert_eq!(cache.take_unused(used_at + IDLE_TIMEOUT / 2, |run| run == RunId(1)).len(), 1);
        assert_eq!(cache.take_unused(used_at + IDLE_TIMEOUT, |_| true).len(), 1);
    }
}
