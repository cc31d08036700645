//! The sessions that a run with `mismatches_of` replays.

use foldhash::HashSet;
use shadowtee_capture::{CaptureId, RunId, SessionId, Timestamp};
use shadowtee_cluster::ControllerError;
use shadowtee_verdict::VerdictKind;

use super::Partition;
use crate::ReplayError;
use crate::engine::Attachment;
use crate::run_log::retry_call;

impl Partition {
    /// Returns the sessions that had a mismatch in the earlier run or wrote a row that it can depend on, at least
    /// those of this partition. Returns `None` if the run replays every session.
    pub(super) async fn fetch_selection(&self) -> Result<Option<HashSet<SessionId>>, ReplayError> {
        let Some(id) = self.context.run.spec.mismatches_of else { return Ok(None) };
        // Any request can have written a Redis key that a mismatch has read, and no verdict names those.
        if self.context.run.spec.database.as_ref().is_some_and(|it| !it.redis_stores.is_empty()) {
            return Ok(None);
        }
        let earlier_run = loop {
            match self.context.host.controller.get_run(Some(id)).await {
                Ok(run) => break run,
                Err(ControllerError::Refused(_)) => return Err(ReplayError::UnknownRun(id)),
                // The client has already retried until its timeout.
                Err(error) => tracing::warn!("retrying: {error}"),
            }
        };
        let partitions = earlier_run.partitions.iter();
        let partitions = partitions.filter(|it| it.slots.overlaps(self.assignment.slots));
        let partitions = Vec::from_iter(partitions.map(|it| (it.slots, it.get_period())));
        let (client, range) = (&self.log.client, earlier_run.get_range());
        let mut scan =
            retry_call(async || client.scan_verdicts(id, partitions.clone(), range).await).await?;
        let (mut sessions, writer_ids) =
            (HashSet::default(), self.fetch_writer_ids(id, range.after).await?);
        while let Some((_, verdicts)) = retry_call(async || scan.read_page().await).await? {
            let selected = (verdicts.iter()).filter(|it| {
                it.kind == VerdictKind::Mismatch || writer_ids.contains(&it.capture_id)
            });
            sessions.extend(selected.map(|verdict| verdict.session));
        }
        Ok(Some(sessions))
    }

    /// Returns the requests of `run` after `time` that have left a difference which other sessions see.
    async fn fetch_writer_ids(
        &self,
        run: RunId,
        time: Timestamp,
    ) -> Result<HashSet<CaptureId>, ReplayError> {
        let (mut reader, mut ids) =
            (self.log.client.create_attachment_reader(run, time), HashSet::default());
        loop {
            let page = retry_call(async || reader.read_page().await).await?;
            ids.extend(page.attachments.into_iter().filter_map(|(id, bytes)| {
                Attachment::decode(&self.context, bytes).has_shared_difference().then_some(id)
            }));
            if page.partitions.is_some() {
                return Ok(ids);
            }
        }
    }
}
