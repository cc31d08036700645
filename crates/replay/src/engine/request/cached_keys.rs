//! Tells a Redis key that the candidate fails to keep current from one that is outdated only in this engine's copy.

use std::time::Duration;

use foldhash::HashSet;
use shadowtee_capture::{SlotRange, Timestamp};
use shadowtee_diff::Reexecution;
use shadowtee_verdict::{InconclusiveReason, Side, VerdictKind};
use tokio::time::{Instant, sleep};

use super::own_keys::list_writes;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::fallback::StateSource;
use crate::engine::invalidations::{
    CachedKey, Invalidation, TableMask, build_table_mask, hash_key,
};
use crate::engine::keys::StoreKey;
use crate::engine::pair::{Execution, PairInput};
use crate::engine::pool::AllowedHistory;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A write that overlaps a read is awaited if it has ended at most this long after the read.
const MAX_OVERLAP_TIME: Duration = Duration::from_secs(1);
/// Two partitions can await each other's overlapping writes, so that wait ends after this long without progress.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(3);

impl RequestReplay<'_> {
    /// Records the changes in `execution` that invalidate a key of a kind which the control has not written.
    pub(super) fn record_invalidations(&self, Execution { round, keys, .. }: &Execution) {
        let (context, activity) = (&self.engine.context, &keys[Side::Candidate as usize]);
        if !activity.has_changes() || context.slots.get().is_none() {
            return;
        }
        let targets = HashSet::from_iter(list_writes(&round.control.effects).map(|it| &it.target));
        let writes =
            list_writes(&round.candidate.effects).filter(|it| !targets.contains(&it.target));
        let names = HashSet::from_iter(writes.filter_map(|it| it.key.as_ref()));
        let written_tables = build_table_mask(round.control.list_rows().map(|row| &*row.table));
        for (key, change) in activity.list_changes().filter(|it| names.contains(&it.0.1.name)) {
            let tables = match (&change.old_state, &change.new_state) {
                (Some(old), Some(new)) if old.value == new.value => continue,
                // After a miss, a write is a fill unless the request has changed the key's source.
                (None, Some(_)) if written_tables == 0 => continue,
                (None, Some(_)) => written_tables,
                _ => TableMask::MAX,
            };
            let (start, end) = (self.subject.get_start(), self.subject.get_end());
            let invalidation = Invalidation { key_hash: hash_key(&key), start, end, tables };
            context.measurements.invalidations.index.lock().add_invalidation(invalidation);
            context.invalidations.add_invalidation(invalidation);
        }
    }

    /// Lists the keys that the candidate alone has and reads in `best`, if it has a regression there.
    pub(super) fn list_suspect_keys(&self, best: &Outcome) -> Vec<CachedKey> {
        let context = &self.engine.context;
        let mut cached = self.keys.list_cached_keys(&best.execution.keys);
        if context.slots.get().is_none()
            || !cached.is_empty()
                && context.comparator.count_regressions(&best.execution.round) == 0
        {
            cached.clear();
        }
        cached
    }

    /// Returns an execution without those of the `cached` keys that a request has invalidated elsewhere, if `best`
    /// differs because of them.
    pub(super) async fn apply_invalidations(
        &mut self,
        best: &Outcome,
        mut cached: Vec<CachedKey>,
    ) -> Result<Option<Execution>, ReplayError> {
        let (comparator, count) = (&self.engine.context.comparator, cached.len());
        let keys = self.keys.remove_keys(cached.iter().map(|it| it.key.clone()));
        let miss = self.execute_on_keys(&best.view, &keys).await?;
        if comparator.count_regressions(&miss.round)
            >= comparator.count_regressions(&best.execution.round)
        {
            return Ok(None);
        }
        let tables = build_table_mask(best.execution.reads.tables.iter().map(|table| &**table));
        self.wait_for_invalidations(&cached, tables).await?;
        cached.retain(|it| self.is_invalidated(it, tables));
        if cached.is_empty() {
            return Ok(None);
        }
        self.keys = self.keys.remove_keys(cached.iter().map(|it| it.key.clone()));
        Ok(Some(match cached.len() == count {
            true => miss,
            false => self.execute_on_keys(&best.view, &self.keys).await?,
        }))
    }

    fn is_invalidated(&self, cached: &CachedKey, tables: TableMask) -> bool {
        let index = self.engine.context.measurements.invalidations.index.lock();
        index.is_invalidated(cached, tables, self.subject.get_end())
    }

    /// Waits until one of `cached` is known to be invalidated, or all earlier requests of the run are known.
    async fn wait_for_invalidations(
        &self,
        cached: &[CachedKey],
        tables: TableMask,
    ) -> Result<(), ReplayError> {
        let (context, subject) = (&self.engine.context, self.subject);
        let (feed, start) = (&context.measurements.invalidations, subject.get_start());
        let is_found = || cached.iter().any(|it| self.is_invalidated(it, tables));
        let after = cached.iter().map(|it| it.written[0]).min();
        let Some((slots, after)) = context.slots.get().zip(after).filter(|_| !is_found()) else {
            return Ok(());
        };
        self.engine.wait_for_writes(subject, subject.phases.writing.wait_for_earlier(start)).await;
        let (mut progress, mut advanced_at, mut awaits_overlap) = (None, Instant::now(), false);
        loop {
            let through = feed.read_to_end(context, slots, after).await?;
            if progress.replace(through) != Some(through) {
                advanced_at = Instant::now();
            }
            if is_found() || through >= subject.get_end() + MAX_OVERLAP_TIME {
                break;
            } else if through >= start {
                awaits_overlap =
                    awaits_overlap || self.use_route(|it| it.overlap_checks.try_acquire());
                if !awaits_overlap || advanced_at.elapsed() >= OVERLAP_TIMEOUT {
                    break;
                }
            } else if advanced_at.elapsed() >= self.engine.get_writer_timeout() {
                feed.index.lock().record_loss(start);
                break;
            }
            context.invalidations.record_poll();
            sleep(POLL_INTERVAL).await;
        }
        let is_useful = is_found();
        if awaits_overlap || is_useful {
            self.use_route(|route| route.overlap_checks.record_attempt(is_useful));
        }
        Ok(())
    }

    /// A mismatch proves nothing if it needs a key that only the candidate reads, and whose last write is unknown.
    /// `has_gap` says that the session lacks a write.
    pub(super) async fn check_cached_keys(
        &self,
        rounds: &mut Reexecution,
        best: &Outcome,
        has_gap: bool,
    ) -> Result<(), ReplayError> {
        let (context, activities) = (&self.engine.context, &best.execution.keys);
        if rounds.get_verdict(&context.comparator) != VerdictKind::Mismatch
            || rounds.is_accepted(&context.comparator)
        {
            return Ok(());
        }
        let is_needed = async |keys: Vec<StoreKey>| {
            if keys.is_empty() {
                return Ok::<_, ReplayError>(false);
            }
            let other = self.execute_on_keys(&best.view, &self.keys.remove_keys(keys)).await?;
            Ok(rounds.is_changed_in(&context.comparator, &other.round))
        };
        let mut cached = self.keys.list_cached_keys(activities);
        cached.retain(|it| {
            has_gap || context.measurements.invalidations.index.lock().may_lack_invalidation(it)
        });
        let (common_keys, write_time) = self.keys.list_newly_read_keys(activities);
        if is_needed(cached.into_iter().map(|it| it.key).collect()).await?
            || self.has_states
                && !best.execution.reads.tables.is_empty()
                && is_needed(common_keys).await?
                && self.was_correct_at(best, write_time).await?
        {
            rounds.withhold_verdict(InconclusiveReason::State);
        }
        Ok(())
    }

    /// Whether the candidate has fewer regressions than in `best` on the rows of `time`, or else of the snapshot.
    /// Production's Redis may have had any write since, and this engine has only some of them.
    async fn was_correct_at(
        &self,
        best: &Outcome,
        time: Option<Timestamp>,
    ) -> Result<bool, ReplayError> {
        let (context, production) = (&self.engine.context, &self.engine.production);
        let Some(generation) = &production.generation else { return Ok(false) };
        let engine = match time {
            _ if time.unwrap_or(generation.timestamp) >= production.get_horizon() => self.engine,
            None if !production.source.is_private => {
                self.engine.get_engine(StateSource { is_fixed: true, ..production.source }).await?
            }
            // No state shows what the rows had then.
            _ => return Ok(context.slots.get() != Some(SlotRange::ALL)),
        };
        let branch = engine.production.describe_branch(time.unwrap_or(generation.timestamp));
        let input =
            PairInput { branches: [branch.clone(), branch], ..self.build_input(&best.view, 0) };
        let earlier =
            engine.pool.execute_on_spare_pair(&engine.production, AllowedHistory::Any, input);
        let counts = [&Box::pin(earlier).await?, &best.execution]
            .map(|it| context.comparator.count_regressions(&it.round));
        Ok(counts[0] < counts[1])
    }
}
