//! A checkpoint has all of a run's shared differences through some time, compacted. An engine that starts reads one and
//! the commits after it, so its start does not depend on the run's length or on the log's retention.

use std::rc::Rc;
use std::time::Duration;

use shadowtee_capture::{CaptureId, Timestamp};
use shadowtee_log::{AttachmentPage, AttachmentReader};
use tokio::time::sleep;

use super::compaction::compact_attachment;
use crate::ReplayError;
use crate::context::RunContext;
use crate::engine::differences::Attachment;
use crate::engine::invalidations::INVALIDATIONS_ID;
use crate::engine::production::RETENTION;
use crate::history::MAX_LATENCY;

/// A checkpoint is stored as the attachment of this capture.
pub(super) const CHECKPOINT_ID: CaptureId = CaptureId([u8::MAX; 16]);
/// In recorded time, as are the next two.
const CHECKPOINT_INTERVAL: Duration = Duration::from_mins(4);
/// A difference is dated at most this long before the verdict that it is committed with.
const CHECKPOINT_DELAY: Duration = MAX_LATENCY.saturating_add(RETENTION);
/// The first search for a checkpoint reaches this far back, and each further one four times as far.
const FIRST_SEARCH_TIME: Duration = Duration::from_mins(12);
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The end of a run's commits, and what precedes it.
pub(super) struct CatchUp {
    pub reader: AttachmentReader,
    /// Without `checkpoint_time`, it is empty, and `page` has all commits of the run.
    pub checkpoint: Attachment,
    /// It may repeat differences of `checkpoint`.
    pub page: AttachmentPage,
}

/// Whether an engine at `cursor` may read a checkpoint.
pub(in crate::engine) fn may_have_checkpoint(context: &RunContext, cursor: Timestamp) -> bool {
    cursor - FIRST_SEARCH_TIME > context.run.start
}

/// Reads to the end of the commits, and calls `on_page` after each page. It retries until `on_page` returns false.
async fn read_to_end(
    reader: &mut AttachmentReader,
    on_page: &impl Fn(bool) -> bool,
) -> Option<AttachmentPage> {
    let mut all = AttachmentPage::default();
    while all.partitions.is_none() {
        let result = reader.read_page().await;
        on_page(result.is_ok()).then_some(())?;
        match result {
            Ok(page) => {
                all.attachments.extend(page.attachments);
                all.partitions = page.partitions;
            }
            Err(error) => {
                tracing::debug!("cannot read the run's commits: {error}");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
    Some(all)
}

/// Reads the newest checkpoint until `limit`, and the commits after it. `on_page` learns whether each read has
/// succeeded, and can end the search.
pub(super) async fn catch_up(
    context: &RunContext,
    limit: Timestamp,
    on_page: impl Fn(bool) -> bool,
) -> Option<CatchUp> {
    let (run, mut search_time) = (&context.run, FIRST_SEARCH_TIME);
    loop {
        let after = (limit - search_time).max(run.start);
        // A request can write until the end of its call window.
        let mut reader =
            context.host.log.create_attachment_reader(run.id, after - run.spec.replay.call_window);
        let mut page = read_to_end(&mut reader, &on_page).await?;
        let checkpoints = page.attachments.extract_if(.., |it| it.0 == CHECKPOINT_ID);
        let (mut found, mut next) = (None, None);
        for checkpoint in checkpoints.map(|it| Attachment::decode(context, it.1)) {
            match checkpoint.checkpoint_time {
                Some(time) if time > limit => next = next.or(Some(checkpoint)),
                Some(time) if time >= after => found = Some(checkpoint),
                _ => {}
            }
        }
        if found.is_some() || after == run.start {
            // Retention has purged the earlier checkpoints, and so the commits that they were made from.
            let next = next.filter(|_| may_have_checkpoint(context, limit));
            let next = next.map(|it| Attachment { is_incomplete: true, ..it });
            return Some(CatchUp { reader, checkpoint: found.or(next).unwrap_or_default(), page });
        }
        search_time *= 4;
    }
}

/// Makes the run's checkpoints, for the commits of the partition of `context`. It starts at `cursor`, and never returns.
pub(crate) async fn write_checkpoints(
    context: Rc<RunContext>,
    cursor: Timestamp,
) -> Result<(), ReplayError> {
    while context.differences.borrow().committed_through.max(cursor)
        < context.run.start + CHECKPOINT_INTERVAL + CHECKPOINT_DELAY
    {
        sleep(POLL_INTERVAL).await;
    }
    let Some(CatchUp { mut reader, mut checkpoint, mut page }) =
        catch_up(&context, cursor, |_| true).await
    else {
        return Ok(());
    };
    let mut pending = Vec::new();
    loop {
        for (_, bytes) in page
            .attachments
            .into_iter()
            .filter(|it| ![CHECKPOINT_ID, INVALIDATIONS_ID, CaptureId::default()].contains(&it.0))
        {
            let mut attachment = Attachment::decode(&context, bytes);
            let differences = attachment.differences.drain(..);
            pending.extend(differences.filter(|it| {
                it.is_shared && Some(it.date.get_time()) > checkpoint.checkpoint_time
            }));
            (attachment.is_incomplete, attachment.partial_requests) = Default::default();
            checkpoint = checkpoint.merge(attachment);
        }
        let cursors = page.partitions.iter().flatten().filter(|it| !it.1.is_finished());
        let time = cursors.map(|it| it.1.cursor).min().unwrap_or_default() - CHECKPOINT_DELAY;
        if time >= checkpoint.checkpoint_time.unwrap_or(context.run.start) + CHECKPOINT_INTERVAL {
            checkpoint.differences.extend(pending.extract_if(.., |it| it.date.get_time() <= time));
            checkpoint.checkpoint_time = Some(time);
            compact_attachment(&mut checkpoint);
            context.differences.borrow_mut().checkpoint =
                Some((CHECKPOINT_ID, checkpoint.clone().encode(&context)));
        }
        sleep(POLL_INTERVAL).await;
        page = read_to_end(&mut reader, &|_| true).await.unwrap_or_default();
    }
}
