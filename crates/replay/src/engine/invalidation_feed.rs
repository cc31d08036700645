//! Reads the run's invalidations from the log, when a request needs them.

use std::time::Duration;

use shadowtee_capture::{SlotRange, Timestamp};
use shadowtee_log::AttachmentReader;

use super::invalidations::{INVALIDATIONS_ID, InvalidationIndex};
use crate::ReplayError;
use crate::context::RunContext;
use crate::run_log::retry_call;

/// A partition's cursor can stay up to a millisecond before its first unsettled request.
const CURSOR_MARGIN: Duration = Duration::from_millis(2);

/// The partitions of a run on one host share it.
#[derive(Default)]
pub(crate) struct InvalidationFeed {
    /// It gets those partitions' invalidations before they are committed.
    pub(super) index: parking_lot::Mutex<InvalidationIndex>,
    /// With the time after which it has started.
    reader: tokio::sync::Mutex<Option<(Timestamp, AttachmentReader)>>,
}

impl InvalidationFeed {
    /// Adds to the index all that is committed for the requests after `after`. Returns the time through which the
    /// partitions other than that of `slots` have committed theirs.
    pub(super) async fn read_to_end(
        &self,
        context: &RunContext,
        slots: SlotRange,
        after: Timestamp,
    ) -> Result<Timestamp, ReplayError> {
        let mut reader = self.reader.lock().await;
        reader.take_if(|(start, _)| *start > after);
        if reader.is_none() && context.get_log().is_purged(slots, after).await? {
            self.index.lock().record_loss(after + Duration::from_nanos(1));
        }
        let create_reader =
            || (after, context.host.log.create_attachment_reader(context.run.id, after));
        let (_, reader) = reader.get_or_insert_with(create_reader);
        loop {
            let page = retry_call(async || reader.read_page().await).await?;
            for (_, bytes) in page.attachments.into_iter().filter(|it| it.0 == INVALIDATIONS_ID) {
                self.index.lock().add_attachment(&context.host.key, bytes);
            }
            if let Some(partitions) = page.partitions {
                let others =
                    partitions.iter().filter(|it| !it.0.overlaps(slots) && !it.1.is_finished());
                return Ok(others
                    .map(|it| it.1.cursor + CURSOR_MARGIN)
                    .min()
                    .unwrap_or(Timestamp::MAX));
            }
        }
    }
}
