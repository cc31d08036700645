//! The sessions that a run with `mismatches_of` replays.

use foldhash::HashSet;
use shadowtee_capture::SessionId;
use shadowtee_cluster::ControllerError;
use shadowtee_verdict::VerdictKind;

use super::Partition;
use crate::ReplayError;
use crate::run_log::retry_call;

impl Partition {
    /// Returns the sessions that had a mismatch in the earlier run, at least those of this partition, or
    /// `None` if the run replays every session.
    pub(super) async fn fetch_selection(&self) -> Result<Option<HashSet<SessionId>>, ReplayError> {
        let Some(id) = self.context.run.spec.mismatches_of else { return Ok(None) };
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
        let mut sessions = HashSet::default();
        while let Some((_, verdicts)) = retry_call(async || scan.read_page().await).await? {
            let mismatches = verdicts.iter().filter(|it| it.kind == VerdictKind::Mismatch);
            sessions.extend(mismatches.map(|verdict| verdict.session));
        }
        Ok(Some(sessions))
    }
}
