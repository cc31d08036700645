//! Reads the attachments of a session's earlier requests from the log.

use std::rc::Rc;
use std::time::Duration;

use shadowtee_capture::RecordHeader;
use tokio::time::{Instant, sleep};

use super::Attachment;
use crate::ReplayError;
use crate::context::RunContext;
use crate::engine::Engine;
use crate::engine::notices::EarlyResult;
use crate::profile::attribute_to;
use crate::run_log::retry_call;

const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns how many of `requests` have a verdict, and their attachments. They have one slot. Another partition
/// may still be executing them, as before a split or a rotation of the cookie.
async fn fetch_committed(
    context: &RunContext,
    requests: &[RecordHeader],
) -> Result<(usize, Vec<Attachment>), ReplayError> {
    let (log, run) = (&context.host.log, &context.run);
    let deadline = Instant::now() + run.spec.replay.max_lag;
    loop {
        let found = retry_call(async || log.find_outcomes(run.id, requests).await).await?;
        if found.is_complete {
            let attachments = found.attachments.into_iter();
            let attachments = attachments.map(|(_, bytes)| Attachment::decode(context, bytes));
            return Ok((found.verdicts.len(), attachments.collect()));
        }
        if Instant::now() >= deadline {
            return Ok((0, vec![Attachment::create_incomplete()]));
        }
        attribute_to("wait_other_commit", sleep(COMMIT_POLL_INTERVAL)).await;
    }
}

/// Whether the verdict of `request` shows that its session had no difference until then.
pub(in crate::engine) async fn precedes_differences(
    context: &RunContext,
    request: RecordHeader,
) -> Result<bool, ReplayError> {
    let (verdict_count, attachments) = fetch_committed(context, &[request]).await?;
    Ok(verdict_count > 0 && attachments.is_empty())
}

/// What a session's earlier requests in one run have left.
#[derive(Default)]
pub(in crate::engine) struct SessionAttachments {
    /// Those of the committed verdicts, in order.
    pub committed: Vec<Attachment>,
    /// The requests whose verdicts other partitions have not committed yet, in order.
    pub uncommitted: Vec<Rc<EarlyResult>>,
    /// Whether the run has dropped one of them.
    pub has_gap: bool,
}

impl Engine {
    /// Waits for `requests`, which have one slot. Returns the results of the last ones if those are not committed.
    async fn wait_for_results(&self, requests: &[RecordHeader]) -> Vec<(usize, Rc<EarlyResult>)> {
        match &self.notice_feed {
            Some(feed) => feed.wait_for_results(requests).await,
            None => Vec::new(),
        }
    }

    /// Returns what `requests` have left, which are the earlier ones of a session in this run, in order.
    pub(in crate::engine) async fn fetch_attachments(
        &self,
        requests: &[RecordHeader],
    ) -> Result<SessionAttachments, ReplayError> {
        let (mut found, mut committed_requests) = (SessionAttachments::default(), Vec::new());
        let mut may_have_differences = false;
        for chunk in requests.chunk_by(|left, right| left.slot == right.slot) {
            let results = self.wait_for_results(chunk).await;
            let committed = &chunk[..results.first().map_or(chunk.len(), |it| it.0)];
            // From a session's first difference on, each of its verdicts has an attachment.
            may_have_differences =
                results.last().is_none_or(|it| it.1.attachment.borrow().is_some());
            found.uncommitted.extend(results.into_iter().map(|it| it.1));
            committed_requests.extend((!committed.is_empty()).then_some(committed));
        }
        let Some(last) = requests.last().filter(|_| may_have_differences) else { return Ok(found) };
        if found.uncommitted.is_empty() && precedes_differences(&self.context, *last).await? {
            return Ok(found);
        }
        for chunk in committed_requests {
            let (verdict_count, attachments) = fetch_committed(&self.context, chunk).await?;
            found.has_gap |= verdict_count < chunk.len();
            found.committed.extend(attachments);
        }
        Ok(found)
    }
}
