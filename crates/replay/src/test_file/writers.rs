//! Finds the sessions that have written what exported requests read in a column or a table of the candidate's migration.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_capture::{CaptureId, SessionId, Timestamp};
use shadowtee_log::TimeRange;

use crate::ReplayError;
use crate::context::RunContext;
use crate::engine::{Attachment, SharedRead};
use crate::run_log::retry_call;

/// The most requests that are selected for one read.
const MAX_WRITER_COUNT: usize = 256;

/// Returns the requests after `time` whose rows `reads` mention. A read that mentions none, such as a sum, gets the
/// newest that have written one of its tables.
async fn fetch_writer_ids(
    context: &RunContext,
    reads: &[SharedRead],
    time: Timestamp,
) -> Result<BTreeSet<CaptureId>, ReplayError> {
    let mut reader = context.host.log.create_attachment_reader(context.run.id, time);
    let mut writers = vec![BTreeSet::new(); reads.len()];
    loop {
        let page = retry_call(async || reader.read_page().await).await?;
        for (id, bytes) in page.attachments {
            let attachment = Attachment::decode(context, bytes);
            for (read, writers) in reads.iter().zip(&mut writers) {
                writers.extend(read.find_difference(&attachment).map(|rank| (rank, id)));
                if writers.len() > MAX_WRITER_COUNT {
                    writers.pop_first();
                }
            }
        }
        if page.partitions.is_some() {
            break;
        }
    }
    let ids = writers.iter().flat_map(|writers| {
        let has_mention = writers.last().is_some_and(|it| it.0.0);
        writers.iter().filter(move |it| it.0.0 == has_mention).map(|it| it.1)
    });
    Ok(ids.collect())
}

/// Returns the session of each writer of `reads` after `time`, with the timestamp of its last such request.
pub(super) async fn fetch_writer_sessions(
    context: &RunContext,
    reads: &[SharedRead],
    time: Timestamp,
) -> Result<BTreeMap<SessionId, Timestamp>, ReplayError> {
    let (run, mut sessions) = (&context.run, BTreeMap::new());
    let Some(end) = reads.iter().map(|read| read.end).max() else { return Ok(sessions) };
    let ids = fetch_writer_ids(context, reads, time).await?;
    // A writer can respond after its reader.
    let range = TimeRange { after: time, through: end + run.spec.replay.request_timeout };
    let partitions = Vec::from_iter(run.partitions.iter().map(|it| (it.slots, it.get_period())));
    let start_scan =
        async || context.host.log.scan_verdicts(run.id, partitions.clone(), range).await;
    let mut scan = retry_call(start_scan).await?;
    while let Some((_, verdicts)) = retry_call(async || scan.read_page().await).await? {
        for verdict in verdicts.iter().filter(|verdict| ids.contains(&verdict.capture_id)) {
            let through = sessions.entry(verdict.session).or_insert(verdict.timestamp);
            *through = verdict.timestamp.max(*through);
        }
    }
    Ok(sessions)
}
