//! Finds the numbers in a job's store writes that differ between the sides only because its schedule is random.

use futures::future::try_join;
use shadowtee_capture::Timestamp;
use shadowtee_diff::Effect;

use super::ExecutorPool;
use crate::ReplayError;
use crate::engine::jobs::JobProfile;
use crate::engine::pair::ExecutorPair;
use crate::engine::production::ProductionState;
use crate::engine::timer_effects::compute_shape;
use crate::engine::window::WindowPlan;

/// A job is observed this often at most, until each side has had [`MIN_RUN_COUNT`] runs and their numbers have differed.
const MAX_OBSERVATION_COUNT: usize = 8;
const MIN_RUN_COUNT: usize = 64;
/// A side with this many times the other's runs has another schedule, as with a job that is started twice.
const MAX_RUN_RATIO: f64 = 1.5;

impl ExecutorPool {
    /// Learns the counters of the job that has made `effect`, if that is a store write, and if the sides run that job a
    /// different but similar number of times. Each of `jobs` is measured once, on a new pair.
    pub async fn learn_run_counters(
        &self,
        (production, jobs): (&ProductionState, &JobProfile),
        effect: &Effect,
        time: Timestamp,
    ) -> Result<(), ReplayError> {
        let (Some(write), shape) = (effect.as_write(), compute_shape(effect)) else {
            return Ok(());
        };
        let mut measured_shapes = jobs.measured_shapes.lock().await;
        if measured_shapes.contains(&shape) {
            return Ok(());
        }
        let is_run = |other: &Effect| {
            compute_shape(other) == shape && other.as_write().is_some_and(|it| it.key == write.key)
        };
        let plan = WindowPlan::for_jobs(self.context.run.spec.replay.call_window);
        let (pair, _) = Box::pin(ExecutorPair::start(&self.context, production, time)).await?;
        let (mut first_runs, mut counts, mut have_counts_differed) = (None, [0, 0], false);
        for _ in 0..MAX_OBSERVATION_COUNT {
            let [candidate, control] =
                pair.executors.each_ref().map(|it| it.run_timers(time, plan));
            let mut runs: [_; 2] = try_join(candidate, control).await?.into();
            runs.iter_mut().for_each(|effects| effects.retain(is_run));
            have_counts_differed |= runs[0].len() != runs[1].len();
            counts = [0, 1].map(|side| counts[side] + runs[side].len());
            first_runs.get_or_insert(runs);
            if counts.contains(&0)
                || have_counts_differed && counts[0].min(counts[1]) >= MIN_RUN_COUNT
            {
                break;
            }
        }
        let ratio = counts[0].max(counts[1]) as f64 / counts[0].min(counts[1]) as f64;
        if let Some([candidate, control]) = &first_runs
            && have_counts_differed
            && ratio < MAX_RUN_RATIO
        {
            self.context.comparator.learn_run_counters([candidate, control], time);
        }
        measured_shapes.insert(shape);
        Ok(())
    }
}
