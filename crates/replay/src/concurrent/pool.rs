//! Pairs the unowned effects of the two sides, and names the contenders for those that stay unpaired.
//!
//! Nothing here decides whose an effect is. Every contender is executed again alone, and an effect
//! that none of them turns out to have is reported as uncompared. The pool reads no clock.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_capture::Timestamp;
use shadowtee_diff::Effect;
use shadowtee_verdict::{RunSummary, Side, UncomparedKind};

use super::contention::{ContendedEffect, Contention, EffectState};
use super::no_op_removals::NoOpRemovals;
use super::paired_transactions::PairedTransactions;
use super::windows::{Contender, Search, Windows};
use crate::background::hash_value;
use crate::instance::UnownedEffect;
use crate::instance::store::redis::WRITE_OPERATION;
use crate::routes::{Routes, hash_rows, list_targets};
use crate::values::Values;

/// An effect waits this long for its counterpart before it gets contenders.
const PAIRING_DELAY: Duration = Duration::from_millis(250);
/// The two sides run a periodic job at most this far apart.
const MAX_JOB_OFFSET: Duration = Duration::from_secs(2);
/// The same on an overloaded host, where one side starts much later.
const MAX_START_OFFSET: Duration = Duration::from_secs(15);
/// How many effects of the other side are tried as the counterpart of a new one.
const MAX_ATTEMPT_COUNT: usize = 96;
/// How many of an effect's rows are looked for among those of its contenders.
const MAX_ROW_COUNT: usize = 16;
/// How many effects of a side wait for a second attempt at pairing.
const MAX_EXPIRED_COUNT: usize = 1 << 14;

struct PendingEffect {
    unowned: UnownedEffect,
    /// A hash of what an equal effect has in common with it.
    shape: u64,
    /// Present once it has contenders.
    contended: Option<Rc<ContendedEffect>>,
}

impl PendingEffect {
    /// Returns until when it waits for the other side's first, if it is an unexplained removal of nothing.
    fn get_removal_deadline(&self) -> Option<Instant> {
        let is_waiting = self.unowned.effect.as_write().is_some_and(|write| write.is_no_op)
            && self.contended.as_ref().is_none_or(|contended| !contended.is_explained.get());
        is_waiting.then(|| self.unowned.interval.end + MAX_START_OFFSET)
    }
}

/// Compares the candidate's effect with the control's. Returns `None` if they differ.
pub(super) type PairEffects<'a> = dyn FnMut([&UnownedEffect; 2]) -> Option<EffectState> + 'a;

pub(crate) struct EffectPool {
    call_window: Duration,
    summary: Rc<RefCell<RunSummary>>,
    pub(super) windows: Windows,
    no_op_removals: NoOpRemovals,
    paired_transactions: PairedTransactions,
    /// Indexed by side, oldest first.
    pending: [VecDeque<PendingEffect>; 2],
    /// The unpaired effects that preceded those, for as long as a contender has no verdict.
    expired: [VecDeque<PendingEffect>; 2],
    /// The effects that need contenders although they are paired.
    paired_with_other_columns: Vec<PendingEffect>,
    /// Each unpaired effect that the summary may yet get, with the oldest request that was open then.
    unreported: Vec<(Weak<ContendedEffect>, Timestamp)>,
    /// When the last request was settled.
    pub(super) ended_at: Option<Instant>,
}

/// Returns how the summary counts `effect` if no request has it, or `None` for a refusal.
pub(super) fn get_uncompared_kind(effect: &Effect) -> Option<UncomparedKind> {
    match effect {
        Effect::Call(_) => Some(UncomparedKind::UnownedCall),
        Effect::Refusal(_) => None,
        Effect::Transaction(_) => Some(UncomparedKind::UnownedRows),
        Effect::Write(_) => Some(UncomparedKind::UnownedWrite),
    }
}

fn hash_shape(unowned: &UnownedEffect) -> u64 {
    let recording = unowned.recording.as_ref().map(|recording| recording.header.id);
    hash_value((list_targets(&unowned.effect), recording))
}

impl EffectPool {
    pub fn new(call_window: Duration, summary: Rc<RefCell<RunSummary>>) -> Self {
        let (windows, pending, expired, paired_with_other_columns, unreported) = Default::default();
        Self {
            call_window,
            summary,
            windows,
            no_op_removals: NoOpRemovals::default(),
            paired_transactions: PairedTransactions::default(),
            pending,
            expired,
            paired_with_other_columns,
            unreported,
            ended_at: None,
        }
    }

    /// Adds an effect of `side`, or removes its counterpart.
    pub fn add_effect(
        &mut self,
        side: Side,
        unowned: UnownedEffect,
        pair_effects: &mut PairEffects,
    ) {
        self.no_op_removals.add_effect(side, &unowned.effect, false);
        let shape = hash_shape(&unowned);
        let others = &mut self.pending[usize::from(side == Side::Candidate)];
        // The sides commit in nearly the same order, so the oldest that is not overdue comes first.
        let overdue_count = others.partition_point(|other| other.contended.is_some());
        let indexes = (overdue_count..others.len()).chain((0..overdue_count).rev());
        let found = (indexes.filter(|&index| others[index].shape == shape).take(MAX_ATTEMPT_COUNT))
            .find_map(|index| {
                let other = &others[index].unowned;
                let sides =
                    if side == Side::Candidate { [&unowned, other] } else { [other, &unowned] };
                Some((index, pair_effects(sides)?))
            });
        let effect = PendingEffect { unowned, shape, contended: None };
        let Some((index, state)) = found else {
            return self.pending[side as usize].push_back(effect);
        };
        let mut other = others.remove(index).expect("the index is that of a pending effect");
        let contended = other.contended.take();
        let [candidate, control] =
            if side == Side::Candidate { [effect, other] } else { [other, effect] };
        self.paired_transactions.add_effect(shape, control.unowned);
        match contended {
            Some(contended) => ContendedEffect::set_paired([Some(&contended), None], state),
            None if state == EffectState::PairedWithOtherColumns => {
                self.paired_with_other_columns.push(candidate);
            }
            None => {}
        }
    }

    /// Pairs the expired effects again. Call it when more noise is known, since the first ones of a run
    /// differ in values that nothing has measured yet.
    pub fn retry_pairing(&mut self, pair_effects: &mut PairEffects) {
        let [candidates, controls] = &mut self.expired;
        candidates.retain(|candidate| {
            let others =
                controls.iter().enumerate().filter(|(_, other)| other.shape == candidate.shape);
            let found = others.take(MAX_ATTEMPT_COUNT).find_map(|(index, other)| {
                Some((index, pair_effects([&candidate.unowned, &other.unowned])?))
            });
            let Some((index, state)) = found else { return true };
            let control = controls.remove(index).and_then(|control| control.contended);
            ContendedEffect::set_paired([candidate.contended.as_ref(), control.as_ref()], state);
            false
        });
    }

    /// Gives contenders to the effects that are overdue at `now`, and forgets those that can no longer
    /// be paired. `timestamp` is the replay's position.
    pub fn assign_contenders(&mut self, now: Instant, timestamp: Timestamp, routes: &Routes) {
        // The counterpart may be the effect of a request that the other side has not answered yet.
        let oldest_sent_at = self.windows.get_oldest_in_flight().unwrap_or(now);
        let is_overdue = |effect: &PendingEffect| {
            let (ended_at, age) =
                (effect.unowned.interval.end, now.duration_since(effect.unowned.interval.end));
            age >= PAIRING_DELAY && (ended_at < oldest_sent_at || age >= self.call_window / 2)
        };
        let mut effects = Vec::new();
        for (&side, pending) in Side::ALL.iter().zip(&mut self.pending) {
            let is_expired = |effect: &mut PendingEffect| {
                effect.contended.is_some() && effect.unowned.interval.end + self.call_window < now
            };
            let expired = &mut self.expired[side as usize];
            expired.extend(std::iter::from_fn(|| pending.pop_front_if(is_expired)));
            expired.drain(..expired.len().saturating_sub(MAX_EXPIRED_COUNT));
            expired.retain(|effect| {
                effect.contended.as_ref().is_some_and(|shared| Rc::strong_count(shared) > 1)
                    || effect.get_removal_deadline() > Some(now)
            });
            let waiting = pending.iter_mut().skip_while(|effect| effect.contended.is_some());
            effects.extend(
                waiting
                    .take_while(|effect| is_overdue(effect))
                    .map(|effect| (side, EffectState::Unpaired, effect)),
            );
        }
        let mut paired = std::mem::take(&mut self.paired_with_other_columns);
        effects.extend(
            paired
                .iter_mut()
                .map(|effect| (Side::Candidate, EffectState::PairedWithOtherColumns, effect)),
        );
        let searches =
            Vec::from_iter(effects.iter().map(|(_, _, PendingEffect { unowned, .. })| {
                let mut values = Values::default();
                values.add_effect(&unowned.effect);
                Search {
                    interval: unowned.interval.clone(),
                    values,
                    written_values: Values::from_written(&unowned.effect),
                    targets: hash_value(list_targets(&unowned.effect)),
                    is_background: routes.background_jobs.has_effect(&unowned.effect),
                }
            }));
        let lists = self.windows.find_contenders(&searches, routes);
        let oldest_open = lists.first().and_then(|_| self.windows.find_oldest_timestamp());
        for ((side, state, effect), mut contenders) in effects.into_iter().zip(lists) {
            contenders.retain(|_| !effect.unowned.has_closed_owner);
            let active = contenders.iter().filter(|contender| contender.lateness.is_zero());
            let active_routes =
                BTreeSet::from_iter(active.map(|found| (found.route, found.is_linked)));
            let is_crash = effect.unowned.effect.is_crash();
            let contended = Rc::new(ContendedEffect {
                side,
                kind: get_uncompared_kind(&effect.unowned.effect),
                targets: list_targets(&effect.unowned.effect),
                rows: hash_rows(&effect.unowned.effect).take(MAX_ROW_COUNT).collect(),
                changes: match effect.unowned.effect.as_rows() {
                    rows if rows.len() <= MAX_ROW_COUNT => rows.to_vec(),
                    _ => Vec::new(),
                },
                writer_count: Cell::new(0),
                paired_neighbors: self
                    .paired_transactions
                    .list_neighbors(effect.shape, effect.unowned.interval.start),
                state: Cell::new(state),
                // The control's failure says nothing about the candidate.
                is_explained: Cell::new(is_crash && side == Side::Control),
                opposite: RefCell::default(),
                is_folded: (effect.unowned.effect.as_write())
                    .is_some_and(|write| write.operation == WRITE_OPERATION),
                is_crash,
                active_routes: active_routes.into_iter().collect(),
                summary: self.summary.clone(),
                timestamp,
            });
            self.unreported.extend(oldest_open.map(|oldest| (Rc::downgrade(&contended), oldest)));
            for Contender { id, lateness, max_delay, is_linked, is_write, .. } in contenders {
                let contention = Contention {
                    effect: contended.clone(),
                    lateness,
                    max_delay,
                    is_linked,
                    is_write,
                };
                self.windows.add_contention(id, contention);
            }
            self.no_op_removals.add_effect(side, &effect.unowned.effect, true);
            effect.contended = Some(contended);
        }
        self.excuse_unreported_effects();
        self.assign_opposites();
    }

    /// Keeps shared removals and what follows `ended_at` from being reported as uncompared. Their
    /// contenders are still executed again.
    fn excuse_unreported_effects(&self) {
        for PendingEffect { unowned, contended, .. } in
            self.pending.iter().chain(&self.expired).flatten()
        {
            if let Some(contended) = contended.as_ref().filter(|it| !it.is_explained.get())
                && (self.no_op_removals.is_shared(contended.side, &unowned.effect)
                    || contended.is_excusable()
                        && self.ended_at.is_some_and(|end| end < unowned.interval.end))
            {
                contended.is_explained.set(true);
            }
        }
    }

    /// Gives each surplus effect one of the other side on the same targets, if there is one.
    fn assign_opposites(&self) {
        let [candidates, controls] = self.pending.each_ref().map(|pending| {
            let effects = pending.iter().map_while(|effect| effect.contended.as_ref());
            effects.filter(|effect| effect.is_surplus())
        });
        let mut controls_by_targets = HashMap::<_, VecDeque<_>>::default();
        for control in controls {
            controls_by_targets.entry(&control.targets).or_default().push_back(control);
        }
        for candidate in candidates {
            let controls = controls_by_targets.get_mut(&candidate.targets);
            if let Some(control) = controls.and_then(VecDeque::pop_front) {
                ContendedEffect::set_opposites([candidate, control]);
            }
        }
    }

    /// Returns the oldest request that may have made an effect which the summary may yet get. If that
    /// request were committed first, a failover would lose the effect.
    pub fn find_oldest_possible_owner(&mut self) -> Option<Timestamp> {
        self.unreported.retain(|(effect, _)| {
            effect.upgrade().is_some_and(|effect| {
                effect.state.get() == EffectState::Unpaired && !effect.is_explained.get()
            })
        });
        self.unreported.iter().map(|entry| entry.1).min()
    }

    /// Whether a request that was answered at `answered_at` can become no further effect's contender.
    /// After a pause, an old effect has only just been read, and has no contenders yet.
    pub fn is_window_complete(&self, answered_at: Instant, now: Instant) -> bool {
        let end = answered_at + self.call_window;
        let is_assigned = |pending: &VecDeque<PendingEffect>| {
            let waiting = pending.get(pending.partition_point(|effect| effect.contended.is_some()));
            waiting.is_none_or(|effect| effect.unowned.interval.start > end)
        };
        end + PAIRING_DELAY <= now && self.pending.iter().all(is_assigned)
    }

    /// Records that the last request was settled at `ended_at`, so that later effects are only counterparts.
    /// Returns until when the other side's job may still make that of an unexplained effect.
    pub fn end_requests(&mut self, ended_at: Instant) -> Option<Instant> {
        self.ended_at = Some(ended_at);
        let is_open = |effect: &&PendingEffect| {
            effect.contended.as_ref().is_none_or(|contended| !contended.is_explained.get())
        };
        let times = self.pending.iter().flatten().filter(is_open).map(|it| it.unowned.interval.end);
        let effects = self.pending.iter().chain(&self.expired).flatten();
        let deadlines = times.map(|time| time + self.call_window.min(MAX_JOB_OFFSET));
        deadlines.chain(effects.filter_map(PendingEffect::get_removal_deadline)).max()
    }

    /// Reports the effects that are still unpaired, when no request is open any more.
    pub fn flush(&mut self, now: Instant, timestamp: Timestamp) {
        let now = now + PAIRING_DELAY + self.call_window;
        self.assign_contenders(now, timestamp, &Routes::default());
        (self.pending, self.expired) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Request, SessionId};
    use shadowtee_diff::{CallAnswer, ObservedCall};

    use super::*;

    const CALL_WINDOW: Duration = Duration::from_secs(5);

    /// Returns a pool in which a request has made one call on each side that did not pair, and the
    /// request's contentions after its call window.
    fn create_unpaired_calls() -> (EffectPool, Vec<Contention>) {
        let (mut pool, start) = (EffectPool::new(CALL_WINDOW, Rc::default()), Instant::now());
        let window = pool.windows.open_window(
            1,
            SessionId::default(),
            Timestamp(7)..Timestamp(7),
            true,
            start,
        );
        for &side in Side::ALL {
            let call = ObservedCall { request: Request::default(), answer: CallAnswer::Unanswered };
            let unowned = UnownedEffect::new(Effect::Call(call), start..start);
            pool.add_effect(side, unowned, &mut |_| None);
        }
        pool.windows.record_answer(window, start, Values::default());
        for elapsed in [PAIRING_DELAY * 16, CALL_WINDOW * 2] {
            pool.assign_contenders(start + elapsed, Timestamp(0), &Routes::default());
        }
        let contentions = pool.windows.close_window(window);
        (pool, contentions)
    }

    fn count_suspicions(contentions: &[Contention]) -> usize {
        contentions.iter().filter(|found| found.is_plausible(1, &Routes::default())).count()
    }

    fn is_summary_empty(mut pool: EffectPool) -> bool {
        pool.flush(Instant::now(), Timestamp(0));
        pool.summary.take() == RunSummary::default()
    }

    #[test]
    fn an_effect_that_no_contender_explains_is_reported() {
        let (pool, contentions) = create_unpaired_calls();
        assert_eq!(count_suspicions(&contentions), 2);
        drop(contentions);
        assert!(!is_summary_empty(pool));
    }

    #[test]
    fn a_removal_that_found_nothing_is_reported_only_if_the_other_side_makes_none_like_it() {
        let (candidate, control) = (Side::Candidate, Side::Control);
        for (removals, is_no_op, is_reported) in [
            (&[(candidate, "a"), (control, "b"), (candidate, "a")][..], true, false),
            (&[(candidate, "a"), (control, "a"), (candidate, "a")], true, false),
            (&[(candidate, "a"), (control, "a"), (candidate, "b")], true, true),
            (&[(candidate, "a"), (control, "b")], false, true),
        ] {
            let (mut pool, start) = (EffectPool::new(CALL_WINDOW, Rc::default()), Instant::now());
            for &(side, key) in removals {
                let (key, crash) = (Some(key.into()), shadowtee_diff::StoreWrite::from_crash());
                let effect =
                    Effect::Write(shadowtee_diff::StoreWrite { key, is_no_op, ..crash }.into());
                let unowned = UnownedEffect::new(effect, start..start);
                pool.add_effect(side, unowned, &mut |[left, right]| {
                    (left.effect.as_write() == right.effect.as_write())
                        .then_some(EffectState::Paired)
                });
            }
            assert_eq!(!is_summary_empty(pool), is_reported, "{removals:?}");
        }
    }

    #[test]
    fn a_removal_of_nothing_waits_for_a_side_that_started_later() {
        let (mut pool, start) = (EffectPool::new(CALL_WINDOW, Rc::default()), Instant::now());
        for (side, time) in [(Side::Candidate, start), (Side::Control, start + CALL_WINDOW * 2)] {
            let write = shadowtee_diff::StoreWrite {
                is_no_op: true,
                ..shadowtee_diff::StoreWrite::from_crash()
            };
            let (effect, interval) = (Effect::Write(write.into()), time..time);
            pool.add_effect(side, UnownedEffect::new(effect, interval), &mut |_| None);
            for elapsed in [PAIRING_DELAY * 12, CALL_WINDOW * 2] {
                pool.assign_contenders(time + elapsed, Timestamp(0), &Routes::default());
            }
        }
        assert!(is_summary_empty(pool));
    }

    #[test]
    fn no_open_request_contends_for_the_call_of_a_closed_one() {
        let (mut pool, start) = (EffectPool::new(CALL_WINDOW, Rc::default()), Instant::now());
        let window = pool.windows.open_window(
            1,
            SessionId::default(),
            Timestamp(7)..Timestamp(7),
            true,
            start,
        );
        let call = ObservedCall { request: Request::default(), answer: CallAnswer::Unanswered };
        let mut unowned = UnownedEffect::new(Effect::Call(call), start..start);
        unowned.has_closed_owner = true;
        pool.add_effect(Side::Candidate, unowned, &mut |_| None);
        pool.assign_contenders(start + CALL_WINDOW, Timestamp(0), &Routes::default());
        assert!(pool.windows.close_window(window).is_empty());
        assert!(!is_summary_empty(pool));
    }

    #[test]
    fn an_effect_after_the_last_verdict_is_only_a_counterpart() {
        let (mut pool, end) = (EffectPool::new(CALL_WINDOW, Rc::default()), Instant::now());
        let add_call = |pool: &mut EffectPool, side, time| {
            let call = ObservedCall { request: Request::default(), answer: CallAnswer::Unanswered };
            let unowned = UnownedEffect::new(Effect::Call(call), time..time);
            pool.add_effect(side, unowned, &mut |_| Some(EffectState::Paired));
        };
        add_call(&mut pool, Side::Candidate, end);
        let deadline = pool.end_requests(end).unwrap();
        assert_eq!(deadline, end + MAX_JOB_OFFSET);
        (0..2).for_each(|_| add_call(&mut pool, Side::Control, deadline));
        pool.flush(deadline, Timestamp(0));
        assert_eq!(pool.summary.take(), RunSummary::default());
    }

    #[test]
    fn the_cursor_waits_until_an_unpaired_effect_is_reported() {
        let (mut pool, contentions) = create_unpaired_calls();
        assert_eq!(pool.find_oldest_possible_owner(), Some(Timestamp(7)));
        drop(contentions);
        pool.assign_contenders(Instant::now() + CALL_WINDOW * 3, Timestamp(0), &Routes::default());
        assert_eq!(pool.find_oldest_possible_owner(), None);
        assert_ne!(pool.summary.take(), RunSummary::default());
    }

    #[test]
    fn an_effect_is_surplus_unless_the_other_side_has_an_unpaired_one_on_its_targets() {
        let (mut pool, start) = (EffectPool::new(CALL_WINDOW, Rc::default()), Instant::now());
        let window = pool.windows.open_window(
            1,
            SessionId::default(),
            Timestamp(7)..Timestamp(7),
            true,
            start,
        );
        let add_call = |pool: &mut EffectPool, side, state| {
            let call = ObservedCall { request: Request::default(), answer: CallAnswer::Unanswered };
            let (effect, interval) = (Effect::Call(call), start..start);
            pool.add_effect(side, UnownedEffect::new(effect, interval), &mut |_| state);
        };
        for side in [Side::Candidate, Side::Candidate, Side::Control] {
            add_call(&mut pool, side, None);
        }
        pool.assign_contenders(start + CALL_WINDOW, Timestamp(0), &Routes::default());
        let contentions = pool.windows.close_window(window);
        let count_surplus = || contentions.iter().filter(|found| found.effect.is_surplus()).count();
        assert_eq!(count_surplus(), 1);
        add_call(&mut pool, Side::Candidate, Some(EffectState::Paired));
        assert_eq!(count_surplus(), 2);
    }

    #[test]
    fn a_request_stays_open_for_an_effect_that_is_read_after_a_pause() {
        let (mut pool, start) = (EffectPool::new(CALL_WINDOW, Rc::default()), Instant::now());
        let (window, resumed_at) = (
            pool.windows.open_window(
                1,
                SessionId::default(),
                Timestamp(7)..Timestamp(7),
                true,
                start,
            ),
            start + CALL_WINDOW * 2,
        );
        pool.windows.record_answer(window, start, Values::default());
        let effect = Effect::Refusal("pay.test:443".into());
        let unowned = UnownedEffect::new(effect, start..resumed_at);
        pool.add_effect(Side::Candidate, unowned, &mut |_| None);
        for (now, is_complete) in [(resumed_at, false), (resumed_at + PAIRING_DELAY, true)] {
            pool.assign_contenders(now, Timestamp(0), &Routes::default());
            assert_eq!(pool.is_window_complete(start, now), is_complete);
        }
        assert_eq!(pool.windows.close_window(window).len(), 1);
    }

    #[test]
    fn effects_pair_after_their_call_window_once_their_noise_is_known() {
        let (mut pool, contentions) = create_unpaired_calls();
        pool.retry_pairing(&mut |_| Some(EffectState::Paired));
        assert_eq!(count_suspicions(&contentions), 0);
        drop(contentions);
        assert!(is_summary_empty(pool));
    }
}
