//! Moves a partition ahead of retention.
//!
//! A purge that passes the cursor ends the attempt. The next one starts at the oldest capture, and
//! on a busy log the next purge comes before its sandboxes are ready, so it would never commit.

use std::time::{Duration, Instant};

use shadowtee_capture::{CaptureKind, DropCounts, DropReason, Epoch, Timestamp};
use shadowtee_log::{Commit, PartitionId, PartitionState, TimeRange};
use shadowtee_verdict::RunSummary;

use crate::ReplayError;
use crate::run_log::{RunLog, retry_call};

const MIN_MARGIN: Duration = Duration::from_secs(4);
const MAX_MARGIN: Duration = Duration::from_mins(10);

/// How much recorded time to skip after a purge has passed the cursor. The first purge may be the
/// only one, so it is zero then, and doubles with each further one that follows within [`MAX_MARGIN`].
#[derive(Default)]
pub(super) struct PurgeMargin(Option<(Duration, Instant)>);

impl PurgeMargin {
    /// Drops the requests within the margin after the cursor as `retention_expired`. It stops at the
    /// closed timestamp, and when another purge passes the cursor.
    pub async fn skip_requests(
        &mut self,
        log: &RunLog,
        partition: PartitionId,
        epoch: Epoch,
        state: PartitionState,
    ) -> Result<(), ReplayError> {
        let recent = self.0.filter(|(_, purged_at)| purged_at.elapsed() < MAX_MARGIN);
        let margin = recent.map_or(Duration::ZERO, |(margin, _)| margin);
        let through = (state.cursor + margin).min(state.end.unwrap_or(Timestamp::MAX));
        self.0 = Some(((margin * 2).clamp(MIN_MARGIN, MAX_MARGIN), Instant::now()));
        let mut previous_cursor = state.cursor;
        let range = TimeRange { after: previous_cursor, through };
        let mut reader = log.client.create_reader(partition.slots, range);
        while previous_cursor < through {
            let chunk = retry_call(async || reader.read_chunk().await).await?;
            previous_cursor = chunk.purged_through.unwrap_or_default().max(previous_cursor);
            let cursor = chunk.through.min(through);
            if cursor <= previous_cursor {
                break;
            }
            let requests = (chunk.records.iter())
                .filter(|record| matches!(record.header.kind, CaptureKind::Inbound { .. }));
            let mut drops = DropCounts::default();
            drops.add(DropReason::RetentionExpired, requests.count() as u64);
            let (verdicts, summary) = (Vec::new(), RunSummary::default());
            let commit = Commit {
                partition,
                epoch,
                previous_cursor,
                cursor,
                verdicts,
                attachments: Vec::new(),
                summary,
                drops,
            };
            match log.commit(&commit).await {
                Ok(()) if cursor < chunk.closed => previous_cursor = cursor,
                Ok(()) | Err(ReplayError::CursorMoved(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
