//! The leader moves each span that is older than `tier_after` from the Raft log into an object.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shadowtee_capture::{Dictionaries, PayloadDecoder, Record, SlotRange};
use shadowtee_rpc::Status;
use tokio::time::{sleep, timeout};

use super::read::{Access, PAGE_BYTES};
use super::shard::Shard;
use super::verdicts::MAX_COMMITS_PER_PAGE;
use crate::command::{Command, TierChange};
use crate::index::{Extent, Selection};
use crate::tier::{Location, ObjectInfo, ObjectWriter, TierError, run_blocking};
use crate::{LogClient, TimeRange, protocol};

const TIERING_INTERVAL: Duration = Duration::from_millis(600);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const COPY_TIMEOUT: Duration = Duration::from_mins(5);
const SLOW_UPLOAD_DURATION: Duration = Duration::from_mins(1);
/// The catalog is part of every snapshot, and has up to 100 bytes for each object.
const MAX_OBJECT_COUNT: usize = 250_000;

/// The latest failure of each background task of the leader.
#[derive(Default)]
pub(super) struct TierProblems {
    pub upload: Option<String>,
    pub deletion: Option<String>,
    pub files: Option<String>,
}

impl Shard {
    pub async fn run_tiering(self: Arc<Self>, log: LogClient) {
        loop {
            self.wait_for_leadership().await;
            self.group.schedule().create_timer(TIERING_INTERVAL).await;
            while let Some(extent) = self.find_due_span().await {
                let guard = self.objects.node.build_lock.lock().await;
                let built = self.build_object(extent, &log).await;
                drop(guard);
                let result = match built {
                    Ok((object, bytes)) => self.move_object(object, bytes).await,
                    Err(error) => {
                        self.report_upload_problem(Some(&error));
                        sleep(MAX_RETRY_DELAY.min(self.storage.tier_after)).await;
                        Err(error)
                    }
                };
                if let Err(error) = result {
                    tracing::debug!(shard = %self.id, %error, "postponed the tiering of a span");
                    break;
                }
            }
        }
    }

    async fn find_due_span(&self) -> Option<Extent> {
        let (now, log_start) =
            (self.get_expiry_time(), self.group.read_state(|state| state.get_log_start()));
        let extent = self.index.read().await.find_span_after(log_start);
        let is_leader = self.check_leader().is_ok();
        let due =
            extent.filter(|it| is_leader && it.range.through <= now - self.storage.tier_after);
        if due.is_none() {
            self.report_upload_problem(None);
        }
        due
    }

    fn report_upload_problem(&self, error: Option<&Status>) {
        let problem = error.map(|error| {
            let reason =
                if let Status::Unavailable(reason) = error { reason } else { &error.to_string() };
            format!("captures stay on the log nodes' disks, because tiering fails: {reason}")
        });
        self.report_tier_problem(|problems| &mut problems.upload, problem);
    }

    pub(super) fn report_tier_problem(
        &self,
        select: fn(&mut TierProblems) -> &mut Option<String>,
        problem: Option<String>,
    ) {
        let previous = std::mem::replace(select(&mut self.tier_problems.lock()), problem.clone());
        if let (None, Some(problem)) = (previous, problem) {
            tracing::warn!(shard = %self.id, "{problem}");
        }
    }

    /// Builds the object from the start of the log to the end of `extent`. Replicas cut their spans
    /// differently, so the previous object may have ended inside this one.
    async fn build_object(
        &self,
        extent: Extent,
        log: &LogClient,
    ) -> Result<(ObjectInfo, Bytes), Status> {
        let (log_start, first_index) =
            self.group.read_state(|state| (state.get_log_start(), state.first_retained_index));
        let range = TimeRange { after: log_start, ..extent.range };
        if range.is_empty() {
            return Err(Status::Unavailable("retention purged the span".into()));
        }
        if self.group.read_state(|state| state.catalog.objects().len()) >= MAX_OBJECT_COUNT {
            return Err(Status::Unavailable(format!("the shard has {MAX_OBJECT_COUNT} objects")));
        }
        let dictionaries = Dictionaries::default();
        let decoder = PayloadDecoder::with_dictionaries(dictionaries.clone());
        let mut writer = ObjectWriter::new(decoder.map_err(TierError::from_format)?);
        let mut rest = range;
        while !rest.is_empty() {
            let selection = Selection::Slots(SlotRange::ALL);
            let (rows, through) = self
                .query_index(log_start, move |index| index.select(&selection, rest, PAGE_BYTES))
                .await?;
            if through <= rest.after {
                return Err(Status::Unavailable("the shard's index is catching up".into()));
            }
            let (records, gaps) = self.read_rows(rows, Access::Random, |_| true).await?;
            let ids = records.iter().filter_map(Record::get_dictionary_id).collect();
            let result = log.load_dictionaries(ids, &dictionaries).await;
            result.map_err(|error| Status::Unavailable(error.to_string()))?;
            writer = run_blocking(move || writer.add_page(records, gaps).map(|()| writer)).await?;
            rest.after = through;
        }
        let entry_indexes = first_index..extent.resume_index.max(first_index);
        let mut next_index = first_index;
        loop {
            let find = move |index: &crate::index::Index| {
                let found = index.find_commits(None, next_index, MAX_COMMITS_PER_PAGE)?;
                Ok((index.closed() >= range.through).then_some(found))
            };
            let mut commit_indexes = (self.query_index(log_start, find).await?)
                .ok_or_else(|| Status::Unavailable("the shard's index is catching up".into()))?;
            commit_indexes.retain(|index| entry_indexes.contains(index));
            let Some(last_index) = commit_indexes.last() else { break };
            next_index = last_index + 1;
            let mut commits = Vec::new();
            for entry_index in commit_indexes {
                commits.extend(self.read_commit(entry_index).await?);
            }
            let add = move || {
                commits.into_iter().try_for_each(|it| writer.add_commit(it)).map(|()| writer)
            };
            writer = run_blocking(add).await?;
        }
        let has_store = self.objects.node.object_store.is_some();
        let location = if has_store { Location::ObjectStore } else { Location::Replicas };
        Ok(run_blocking(move || writer.finish(range, entry_indexes, location)).await?)
    }

    /// Stores and commits `object`. It retries for as long as the object can be committed.
    async fn move_object(&self, object: ObjectInfo, bytes: Bytes) -> Result<(), Status> {
        let (mut retry_delay, mut is_stored) = (TIERING_INTERVAL, false);
        loop {
            let attempt = async {
                if !is_stored || object.location == Location::ObjectStore {
                    self.objects.put_object(&object, bytes.clone()).await?;
                    is_stored = true;
                }
                self.confirm_object(&object).await
            };
            let mut attempt = std::pin::pin!(attempt);
            let result = match timeout(SLOW_UPLOAD_DURATION, &mut attempt).await {
                Ok(result) => result,
                Err(_) => {
                    let reason = format!("an upload has taken over {SLOW_UPLOAD_DURATION:?}");
                    self.report_upload_problem(Some(&Status::Unavailable(reason)));
                    attempt.await
                }
            };
            self.report_upload_problem(result.as_ref().err());
            if result.is_ok() {
                break;
            }
            sleep(retry_delay).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY).min(self.storage.tier_after);
            self.check_leader()?;
            if self.group.read_state(|state| state.get_log_start()) != object.range.after {
                return result;
            }
        }
        let ranges =
            self.group.read_state(|state| state.list_uncounted_ranges(object.range.through));
        let counts = self.query_index(object.range.after, move |index| {
            // A range that starts earlier needs older objects, so `run_counting` takes it.
            let ranges = ranges.into_iter().filter(|(_, range)| range.after >= object.range.after);
            ranges
                .map(|(id, range)| Ok((id, range, index.count_inbound(id.slots, range)?)))
                .collect()
        });
        let (counts, range, byte_count) = (counts.await?, object.range, object.length);
        self.propose(Command::Tier(Box::new(TierChange { object: Some(object), counts }))).await?;
        tracing::debug!(shard = %self.id, ?range, byte_count, "tiered a span");
        Ok(())
    }

    /// Fails unless the Raft log's copies can go: every member has its own copy of `object`, or a
    /// majority can read it from the object store.
    async fn confirm_object(&self, object: &ObjectInfo) -> Result<(), Status> {
        let (members, request) = (self.objects.list_members(), (self.id, object.clone()));
        let calls = members.iter().map(async |member| {
            let client = self.objects.connect(member);
            let result = client.call(protocol::ACQUIRE_OBJECT, &request, COPY_TIMEOUT).await;
            result
                .err()
                .map(|error| format!("{} has not confirmed the object: {error}", member.name))
        });
        let failures: Vec<_> =
            join_all(calls.collect::<Vec<_>>()).await.into_iter().flatten().collect();
        let max_failure_count = match object.location {
            Location::Replicas => 0,
            Location::ObjectStore => members.len().saturating_sub(1) / 2,
        };
        if failures.len() > max_failure_count {
            return Err(Status::Unavailable(failures.join("; ")));
        }
        if members.is_empty() || members != self.objects.list_members() {
            return Err(Status::Unavailable("the shard's members are changing".into()));
        }
        Ok(())
    }
}
