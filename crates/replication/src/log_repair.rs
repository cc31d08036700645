//! Fills the gaps that corruption has left after the checkpoint, before the replica describes its log.
//!
//! Cutting the log at the first gap would lose committed entries if every replica has one. Two logs
//! with entries of one term are equal up to the earlier of those entries, so a peer can supply exactly
//! what this log had. A gap that no voter can fill was a torn write, unless the commit hint is past it or
//! a quorum has synced it. Then the later entries stay, until an operator has accepted the loss.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shadowtee_rpc::{CallError, Status, WithPayloads};
use tokio::time::{Instant, sleep};

use crate::backfill::{COPY_BATCH_BYTES, Source};
use crate::protocol::{CommonRequest, EntryHeaders};
use crate::rejoin::{
    Decision, Floor, PeerReport, decide_rejoin, find_lost_commit, find_membership,
};
use crate::replica::Replica;
use crate::startup::{TRUST_DELAY, WARNING_INTERVAL};
use crate::types::{Entry, LogId, get_end_index, get_node_id, take_until_lost};
use crate::{Member, ReadError};

const RETRY_DELAY: Duration = Duration::from_millis(100);

enum PeerSearch {
    Found(Vec<Entry>),
    /// `reports` has this replica's own too.
    Missing {
        reports: BTreeMap<u64, PeerReport>,
        has_every_report: bool,
    },
}

/// Returns the index before which two logs are equal, given the last entry of each of their terms.
fn find_common_end(left_ends: &[LogId], right_ends: &[LogId]) -> u64 {
    let right_indexes: BTreeMap<_, _> = right_ends.iter().map(|id| (id.term, id.index)).collect();
    let ends = left_ends.iter().filter_map(|id| Some(id.index.min(*right_indexes.get(&id.term)?)));
    ends.max().map_or(0, |index| index + 1)
}

pub(crate) async fn handle_fetch_common(
    replica: Arc<Replica>,
    request: CommonRequest,
) -> Result<WithPayloads<(PeerReport, EntryHeaders)>, Status> {
    replica.check_sender(&request.identity)?;
    let entries = replica.store.read_entries(request.range, COPY_BATCH_BYTES).await;
    // After the read, because Raft may have replaced the entries meanwhile.
    let term_ends = replica.store.list_term_ends();
    let end_index = find_common_end(&request.term_ends, &term_ends);
    let is_common = |entry: &Entry| {
        let LogId { term, index } = entry.id;
        index < end_index && term_ends.iter().any(|end| end.term == term && end.index >= index)
    };
    let (headers, payloads) =
        EntryHeaders::split_entries(take_until_lost(entries).into_iter().take_while(is_common));
    Ok(WithPayloads { header: (replica.describe_log(), headers), payloads })
}

impl Replica {
    /// Attaches or discards the entries that recovery found after a gap.
    pub async fn repair_log_end(&self) {
        let detached_end_index = get_end_index(self.store.detached_ids.borrow().last().copied());
        if detached_end_index == 0 {
            return;
        }
        while let index = self.store.attach_entries().await
            && index < detached_end_index
        {
            if self.fetch_common_entries(index..index + 1).await.is_empty() {
                tracing::error!(index, "no replica has this entry; discarding the later ones");
                break;
            }
            self.store.seal_open_segment().await;
            let segments = self.store.archive.list_segments();
            let (range, max_bytes) = match segments.into_iter().find(|range| range.end > index) {
                Some(range) if range.start <= index => (range, u64::MAX),
                Some(range) => (index..range.start, self.store.segment_bytes),
                None => break,
            };
            if let Err(error) = self.copy_segment(range, max_bytes, Source::CommonLog).await {
                tracing::warn!(%error, index, "cannot repair the end of the log yet");
                sleep(TRUST_DELAY).await;
            }
        }
        self.store.discard_detached_entries().await;
    }

    /// Returns the start of `range` from a peer, or nothing if the entries after it may be discarded.
    pub async fn fetch_common_entries(&self, range: Range<u64>) -> Vec<Entry> {
        let (index, mut error_time) = (range.start, Instant::now());
        loop {
            let (reports, has_every_report) = match self.ask_for_entries(range.clone()).await {
                PeerSearch::Found(entries) => return entries,
                PeerSearch::Missing { reports, has_every_report } => (reports, has_every_report),
            };
            let Some(id) = self.find_irreplaceable_gap(index, &reports) else {
                return Vec::new();
            };
            if self.options.should_trust_disk {
                // A replica that has applied the entry would diverge from those that skip it.
                if !has_every_report || reports.values().any(|it| get_end_index(it.last_id) > index)
                {
                    return Vec::new();
                }
                tracing::error!(index, "no replica has this entry; accepting its loss");
                return vec![Entry::from_skipped_id(id)];
            }
            if Instant::now() >= error_time {
                tracing::error!("cannot repair the log: {}", ReadError::Lost { index });
                error_time = Instant::now() + WARNING_INTERVAL;
            }
            sleep(TRUST_DELAY).await;
        }
    }

    /// Returns an ID for the missing entry at `index`, if cutting the log there would discard
    /// committed entries that every log in `reports` lacks.
    fn find_irreplaceable_gap(
        &self,
        index: u64,
        reports: &BTreeMap<u64, PeerReport>,
    ) -> Option<LogId> {
        let newest_id = Floor::from_reports(reports).last_id;
        let hint_id = self.store.commit_hint.get_id().filter(|id| Some(*id) > newest_id);
        let committed_id = hint_id.max(find_lost_commit(reports))?;
        let log_end_index = self.store.tail.lock().outline.end_index();
        let term = self.store.detached_ids.borrow().iter().find(|id| id.index > index)?.term;
        (log_end_index..=committed_id.index).contains(&index).then_some(LogId { term, index })
    }

    /// Asks until a peer has the start of `range`, or those that a rejoin needs lack it.
    async fn ask_for_entries(&self, range: Range<u64>) -> PeerSearch {
        let known_ids = self.options.list_configured_ids();
        let mut reports = BTreeMap::from([(self.node_id, self.describe_log())]);
        let (mut contacted_ids, mut requests) = (vec![self.node_id], FuturesUnordered::new());
        let start_time = Instant::now();
        let mut warning_time = start_time + WARNING_INTERVAL;
        while let Decision::Wait(_) = decide_rejoin(self.node_id, &known_ids, &reports) {
            let members = find_membership(&reports).into_iter().flat_map(|it| it.members.values());
            for node in self.options.list_known_nodes().chain(members) {
                if !contacted_ids.contains(&get_node_id(&node.name)) {
                    contacted_ids.push(get_node_id(&node.name));
                    requests.push(self.request_common(node.clone(), range.clone(), Duration::ZERO));
                }
            }
            let Some((node, result)) = requests.next().await else { break };
            match result {
                Ok((_, entries)) if !entries.is_empty() => return PeerSearch::Found(entries),
                Ok((report, _)) => drop(reports.insert(get_node_id(&node.name), report)),
                Err(_) if self.options.should_trust_disk && start_time.elapsed() >= TRUST_DELAY => {
                    break;
                }
                Err(error) => {
                    if Instant::now() >= warning_time {
                        tracing::warn!(%error, ?range, "waiting for {} to repair the log", node.name);
                        warning_time = Instant::now() + WARNING_INTERVAL;
                    }
                    requests.push(self.request_common(node, range.clone(), RETRY_DELAY));
                }
            }
        }
        let decision = decide_rejoin(self.node_id, &known_ids, &reports);
        PeerSearch::Missing { reports, has_every_report: !matches!(decision, Decision::Wait(_)) }
    }

    async fn request_common(
        &self,
        node: Member,
        range: Range<u64>,
        delay: Duration,
    ) -> (Member, Result<(PeerReport, Vec<Entry>), CallError>) {
        sleep(delay).await;
        let (first_index, term_ends) = (range.start, self.store.list_term_ends());
        let request = CommonRequest { identity: self.get_identity(), term_ends, range };
        let result = self.fetch_from_peer(&node, self.methods.fetch_common, request).await;
        let result = result.and_then(|WithPayloads { header: (report, headers), payloads }| {
            Ok((report, headers.join_entries(first_index, payloads)?))
        });
        (node, result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_are_equal_through_the_earlier_end_of_their_last_common_term() {
        let to_ids = |ends: &[(u64, u64)]| -> Vec<_> {
            ends.iter().map(|&(term, index)| LogId { term, index }).collect()
        };
        let own_ends = to_ids(&[(0, 0), (1, 9), (3, 20)]);
        assert_eq!(find_common_end(&own_ends, &to_ids(&[(0, 0), (1, 14)])), 10);
        assert_eq!(find_common_end(&own_ends, &to_ids(&[(0, 0), (1, 5), (2, 30)])), 6);
        assert_eq!(find_common_end(&own_ends, &to_ids(&[(1, 2), (3, 15), (4, 30)])), 16);
        assert_eq!(find_common_end(&own_ends, &[]), 0);
    }
}
