//! Tells the runs of a periodic job from what a service does as it starts.

use std::rc::Rc;

use foldhash::HashSet;
use shadowtee_capture::Timestamp;
use shadowtee_diff::Effect;
use shadowtee_verdict::Side;

use crate::ReplayError;
use crate::context::RunContext;
use crate::engine::pair::ExecutorPair;
use crate::engine::production::ProductionState;
use crate::engine::timer_effects::{Shape, compute_shape};
use crate::engine::unowned::remove_equal_effects;
use crate::engine::window::WindowPlan;
use crate::routes::hash_rows;

fn collect_shapes(effects: &[Effect]) -> HashSet<Shape> {
    effects.iter().map(compute_shape).collect()
}

fn find_effect(effects: &[Effect], shape: Shape) -> Option<&Effect> {
    effects.iter().find(|effect| compute_shape(effect) == shape)
}

/// Whether two effects of one shape change the same stored rows, and insert equally many.
fn have_equal_targets(left: &Effect, right: &Effect) -> bool {
    let [left, right] = [left, right].map(|effect| {
        let rows = effect.as_rows().iter().zip(hash_rows(effect));
        let mut hashes =
            Vec::from_iter(rows.map(|(row, hash)| (!row.old_values.is_empty()).then_some(hash)));
        hashes.sort_unstable();
        hashes
    });
    left == right
}

/// A start takes real time, so the machine's load decides how often a job runs in it, and whether a second
/// start shows the job's random values. If the sides' `startups` differ, this observes the jobs of another
/// pair, learns those values, and removes the runs that only one side had of a job that both have.
pub(super) async fn remove_surplus_job_runs(
    context: &Rc<RunContext>,
    production: &ProductionState,
    startups: &mut [Vec<Effect>; 2],
    time: Timestamp,
) -> Result<(), ReplayError> {
    let mut unequal_effects = startups.clone();
    if !remove_equal_effects(context, &mut unequal_effects, time) {
        return Ok(());
    }
    let (pair, other_startups) = ExecutorPair::start(context, production, time).await?;
    let plan = WindowPlan::for_jobs(context.run.spec.replay.call_window);
    let jobs = pair.run_timers(time, plan).await?;
    let job_shapes = &collect_shapes(&jobs[0]) & &collect_shapes(&jobs[1]);

    let control = Side::Control as usize;
    for &shape in job_shapes.intersection(&collect_shapes(&unequal_effects[control])) {
        let first_run =
            find_effect(&other_startups[control], shape).or(find_effect(&jobs[control], shape));
        if let Some((left, right)) = find_effect(&startups[control], shape).zip(first_run) {
            context.comparator.learn_from_startups([left, right].map(std::slice::from_ref), time);
        }
    }
    remove_equal_effects(context, startups, time);
    let unequal_shapes = &collect_shapes(&startups[0]) & &collect_shapes(&startups[1]);
    let surplus_shapes = &job_shapes - &unequal_shapes;
    let is_run = |effect: &Effect| {
        let shape = compute_shape(effect);
        let has_shape = |run: &&Effect| compute_shape(run) == shape;
        let control_runs = other_startups[control].iter().chain(&jobs[control]);
        let control_runs = Vec::from_iter(control_runs.filter(has_shape));
        let candidate_runs = jobs[Side::Candidate as usize].iter().filter(has_shape);
        let runs = control_runs.iter().copied().chain(candidate_runs);
        let runs = runs.filter(|run| have_equal_targets(effect, run));
        surplus_shapes.contains(&shape)
            && context.comparator.is_run_of_job(effect, runs, &control_runs, time)
    };
    startups.iter_mut().for_each(|effects| effects.retain(|effect| !is_run(effect)));
    Ok(())
}
