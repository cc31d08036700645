//! Checks one pair of requests. Both sides get the same trials, so a version that is its own control is blamed
//! only if a fair coin shows one side 24 times in a row.

use std::cell::Cell;

use shadowtee_capture::Outcome;
use shadowtee_diff::{ExcusedFields, MIN_REPLAYED_LATENCY, Production, RaceAnalysis, Trial};
use shadowtee_verdict::{Race, Side};

use super::planner::Plan;
use super::sample::RaceSample;
use super::schedule::{MAX_STEP_COUNT, Schedule, list_offsets};
use super::start::StartState;
use super::trial::{TrialInput, TrialResult};
use crate::ReplayError;
use crate::engine::Engine;
use crate::engine::pair::ExecutorPair;
use crate::engine::pool::AllowedHistory;
use crate::engine::spares::SpareLease;
use crate::engine::window::WindowPlan;
use crate::profile::attribute_to;
use crate::routes::hash_value;
use crate::subject::Subject;

/// Each of the two confirmations needs this many overlaps in which only the candidate equals neither order.
const MIN_ANOMALY_COUNT: usize = 12;
/// A confirmation is abandoned once it has had more overlaps than this for each anomaly, and for one more. For
/// simultaneous overlaps, it is multiplied by their number in the check.
const MAX_OVERLAPS_PER_ANOMALY: usize = 5;
/// The control gets this many further offsets, because its steps may come at other times.
const MAX_CONTROL_OFFSET_COUNT: usize = 48;

/// Each race has the index of its request.
type Races = Vec<(usize, Race)>;

pub(super) enum CheckResult {
    Checked(Races),
    /// The state was not available, or the control lacked production's statuses.
    Skipped,
}

pub(super) struct RaceCheck<'a> {
    engine: &'a Engine,
    /// The request after which the check became due.
    subject: &'a Subject,
    plan: &'a Plan<RaceSample>,
    input: TrialInput<'a>,
    trial_count: &'a Cell<u64>,
}

fn list_statuses(outcomes: [&Outcome; 2]) -> [Option<u16>; 2] {
    outcomes.map(|outcome| outcome.response().map(|it| it.status))
}

/// Returns the trials of each side, from those of both sides in each order.
fn group_by_side(orders: [[TrialResult; 2]; 2]) -> [[Trial; 2]; 2] {
    let [[candidate, control], [other_candidate, other_control]] = orders;
    [[candidate, other_candidate], [control, other_control]].map(|side| side.map(|it| it.trial))
}

/// Whether both requests take one lock in Redis on the control, and the candidate's commands there differ.
fn has_changed_locking([candidate, control]: &[TrialResult; 2]) -> bool {
    let mut stores = candidate.redis_sequences.iter().zip(&control.redis_sequences);
    stores.any(|(candidate, control)| {
        control.has_repeated_lock && candidate.name_hash != control.name_hash
    })
}

impl<'a> RaceCheck<'a> {
    /// Each of its trials increments `trial_count`.
    pub fn new(
        (engine, subject): (&'a Engine, &'a Subject),
        plan: &'a Plan<RaceSample>,
        StartState { branches, keys, time }: StartState<'a>,
        trial_count: &'a Cell<u64>,
    ) -> Self {
        let samples = plan.samples.each_ref().map(|sample| &**sample);
        let [older, newer] = samples.map(|sample| &sample.input);
        let productions = [0, 1].map(|index| {
            let calls = [index, 1 - index].map(|index| &samples[index].production.calls[..]);
            let mut calls = calls.concat();
            // A faster answer would not hold its request.
            calls.iter_mut().for_each(|call| call.latency = call.latency.max(MIN_REPLAYED_LATENCY));
            Production { capture: samples[index].production.capture.clone(), calls }
        });
        let window = WindowPlan {
            exact_time: older.window.exact_time.max(newer.window.exact_time),
            is_quiet: older.window.is_quiet && newer.window.is_quiet,
            ..newer.window
        };
        Self {
            engine,
            subject,
            plan,
            trial_count,
            input: TrialInput { samples, productions, branches, keys, time, window },
        }
    }

    /// Adds to `excused` the fields in which no race of these routes can be the candidate's own.
    pub async fn run(&self, excused: &mut ExcusedFields) -> Result<CheckResult, ReplayError> {
        let mut unpreempted = None;
        let result = self.try_schedules(excused, &mut unpreempted).await;
        // A held message can fail both sides, which must not hide a race on another schedule.
        if let Some(fields) = unpreempted {
            *excused = fields;
        }
        result
    }

    /// Sets `unpreempted` to the value of `excused` before the first preemption.
    async fn try_schedules(
        &self,
        excused: &mut ExcusedFields,
        unpreempted: &mut Option<ExcusedFields>,
    ) -> Result<CheckResult, ReplayError> {
        let mut analysis = RaceAnalysis {
            comparator: &self.engine.context.comparator,
            productions: self.input.productions.each_ref(),
            excused,
        };
        let lease = self.lease_pair(AllowedHistory::Any).await?;
        let first_order = self.run_trial(&lease.pair, Schedule::Serial(0)).await?;
        if !self.is_start_usable(&lease.pair, &first_order).await? {
            return Ok(CheckResult::Skipped);
        }
        let [offsets, control_offsets] =
            first_order.each_ref().map(|it| list_offsets(&it.step_times));
        let mut schedules = self.list_schedules(&offsets);
        if has_changed_locking(&first_order) {
            schedules.extend(Schedule::list_preemptions());
        }
        let (first_order, mut skipped_schedule) =
            (&first_order[Side::Candidate as usize].trial, None);
        for schedule in schedules {
            if skipped_schedule == Some(schedule) {
                continue;
            }
            if matches!(schedule, Schedule::Preempted(_)) {
                unpreempted.get_or_insert_with(|| analysis.excused.clone());
            }
            self.start_proxies(&lease.pair, schedule).await?;
            let [overlapped, _] = self.run_trial(&lease.pair, schedule).await?;
            if matches!(schedule, Schedule::Preempted(_)) && !overlapped.was_preempted {
                break;
            }
            if analysis.are_equal(first_order, &overlapped.trial) {
                continue;
            }
            let [second_order, _] = self.run_trial(&lease.pair, Schedule::Serial(1)).await?;
            if analysis.are_equal(&second_order.trial, &overlapped.trial) {
                continue;
            }
            if self
                .confirm(&lease.pair, schedule, &control_offsets, &mut analysis)
                .await?
                .is_empty()
            {
                // Each further simultaneous overlap could cost another confirmation.
                skipped_schedule = Some(schedule).filter(|&it| it == Schedule::Simultaneous);
                continue;
            }
            // A race may have corrupted what the candidate remembers.
            lease.pair.restart_services();
            drop(lease);
            let lease = self.lease_pair(AllowedHistory::Empty).await?;
            let races = self.confirm(&lease.pair, schedule, &[], &mut analysis).await?;
            lease.pair.restart_services();
            return Ok(CheckResult::Checked(races));
        }
        Ok(CheckResult::Checked(Vec::new()))
    }

    /// Whether the control has production's statuses in `first_order`, or in each request that it gets first.
    async fn is_start_usable(
        &self,
        pair: &ExecutorPair,
        first_order: &[TrialResult; 2],
    ) -> Result<bool, ReplayError> {
        let productions = self.input.productions.each_ref();
        let expected = list_statuses(productions.map(|it| &it.capture.exchange.outcome));
        let list_control_statuses = |sides: &[TrialResult; 2]| {
            list_statuses(sides[Side::Control as usize].trial.outcomes.each_ref())
        };
        let [first, second] = list_control_statuses(first_order);
        Ok(first_order.iter().all(|it| it.has_state)
            && ([[first, second], [second, first]].contains(&expected)
                || first == expected[0]
                    && list_control_statuses(&self.run_trial(pair, Schedule::Serial(1)).await?)[1]
                        == expected[1]))
    }

    async fn lease_pair(&self, allowed: AllowedHistory) -> Result<SpareLease<'a>, ReplayError> {
        let Engine { pool, production, .. } = self.engine;
        Box::pin(pool.lease_spare_pair(production, allowed, self.subject)).await
    }

    /// Restarts the services of `pair` behind their proxies, if `schedule` needs those and they are not yet.
    async fn start_proxies(
        &self,
        pair: &ExecutorPair,
        schedule: Schedule,
    ) -> Result<(), ReplayError> {
        let Schedule::Preempted(_) = schedule else { return Ok(()) };
        let mut is_new = false;
        for instance in pair.executors.iter().map(|executor| &executor.instance) {
            for store in instance.stores.list_redis_stores() {
                is_new |= store.start_proxy().await.map_err(|it| instance.to_store_error(it))?;
            }
        }
        if is_new {
            pair.restart_services();
            // A new connection's first messages are no commands of the request.
            self.run_trial(pair, Schedule::Serial(1)).await?;
        }
        Ok(())
    }

    /// Returns the result of each side.
    async fn run_trial(
        &self,
        pair: &ExecutorPair,
        schedule: Schedule,
    ) -> Result<[TrialResult; 2], ReplayError> {
        let run = |side: Side| {
            let executor = &pair.executors[side as usize];
            attribute_to("trial", self.input.run_trial(&self.engine.context, executor, schedule))
        };
        // Each side has to finish its trial, also if the other one needs a fallback.
        let (candidate, control) = futures::join!(run(Side::Candidate), run(Side::Control));
        self.trial_count.update(|count| count + 1);
        tracing::trace!("checked {schedule:?} for a race");
        Ok([candidate?, control?])
    }

    /// Later checks of a class try other schedules. `offsets` are the candidate's.
    fn list_schedules(&self, offsets: &[i64]) -> Vec<Schedule> {
        let ([left, right], check_index) = (self.plan.get_routes(), self.plan.check_index);
        let draw_offset = |seed: u32| {
            let hash = hash_value((self.input.productions[1].capture.header.id, seed));
            Some(Schedule::Offset(offsets[hash.checked_rem(offsets.len() as u64)? as usize]))
        };
        let schedules = match check_index {
            _ if offsets.is_empty() => [Some(Schedule::Simultaneous), None],
            _ if left != right => [draw_offset(0), draw_offset(1)],
            _ if check_index.is_multiple_of(2) => {
                [Some(Schedule::LOCKSTEP), Some(Schedule::Simultaneous)]
            }
            _ => [Some(Schedule::LOCKSTEP), draw_offset(0)],
        };
        let repetitions =
            (1..self.plan.count_simultaneous_trials()).map(|_| Schedule::Simultaneous);
        schedules.into_iter().flatten().chain(repetitions).collect()
    }

    /// Returns the candidate's races on `schedule`, if it repeats them and no trial of the control excuses them.
    async fn confirm(
        &self,
        pair: &ExecutorPair,
        schedule: Schedule,
        control_offsets: &[i64],
        analysis: &mut RaceAnalysis<'_>,
    ) -> Result<Races, ReplayError> {
        use Schedule::Serial;
        self.start_proxies(pair, schedule).await?;
        // A process's first requests fill its caches.
        self.run_trial(pair, Serial(1)).await?;
        let orders =
            [self.run_trial(pair, Serial(0)).await?, self.run_trial(pair, Serial(1)).await?];
        let serial = group_by_side(orders);
        let [candidate_orders, control_orders] = &serial;
        // What a process remembers must not pass for a race, so each kind of trial follows each kind once.
        let prefix = [schedule, Serial(0), Serial(0), schedule, Serial(1), Serial(1), Serial(0)];
        let (mut anomalies, mut overlap_count) = (Vec::<Trial>::new(), 0);
        let overlaps_per_anomaly = match schedule {
            Schedule::Simultaneous => {
                MAX_OVERLAPS_PER_ANOMALY * self.plan.count_simultaneous_trials()
            }
            _ => MAX_OVERLAPS_PER_ANOMALY,
        };
        for next in prefix.into_iter().chain(std::iter::repeat(schedule)) {
            let [candidate, control] = self.run_trial(pair, next).await?;
            if !candidate.has_state || !control.has_state {
                return Ok(Vec::new());
            } else if let Serial(index) = next {
                analysis.excuse_variations(&candidate_orders[index], &candidate.trial);
                analysis.excuse_variations(&control_orders[index], &control.trial);
                continue;
            }
            let has_control_anomaly = analysis.excuse_anomalies(control_orders, &control.trial);
            anomalies.push(candidate.trial);
            anomalies.retain(|trial| !analysis.list_races(candidate_orders, trial).is_empty());
            overlap_count += 1;
            if anomalies.len() >= MIN_ANOMALY_COUNT {
                break;
            } else if overlap_count >= (anomalies.len() + 1) * overlaps_per_anomaly
                || (has_control_anomaly && anomalies.is_empty())
            {
                return Ok(Vec::new());
            }
        }
        let mut offsets = control_offsets.to_vec();
        let own_offset = if let Schedule::Offset(offset) = schedule { offset } else { 0 };
        offsets.sort_by_key(|offset| offset.abs_diff(own_offset));
        for offset in offsets.into_iter().take(MAX_CONTROL_OFFSET_COUNT) {
            let [_, control] = self.run_trial(pair, Schedule::Offset(offset)).await?;
            analysis.excuse_anomalies(control_orders, &control.trial);
        }
        // The control may have the same race at any other message.
        for passed_count in (1..).take_while(|_| matches!(schedule, Schedule::Preempted(_))) {
            let [_, control] = self.run_trial(pair, Schedule::Preempted(passed_count)).await?;
            if !control.was_preempted {
                break;
            } else if passed_count == MAX_STEP_COUNT {
                return Ok(Vec::new());
            }
            analysis.excuse_anomalies(control_orders, &control.trial);
        }
        let races = anomalies.iter().map(|trial| analysis.list_races(candidate_orders, trial));
        let mut races = Vec::from_iter(races.filter(|races| !races.is_empty()));
        Ok(if races.len() < MIN_ANOMALY_COUNT { Vec::new() } else { races.swap_remove(0) })
    }
}
