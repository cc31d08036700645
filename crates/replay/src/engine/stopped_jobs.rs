//! Notices a job that keeps running on the control of one pair, and no longer on its candidate, as after a thread's
//! exception. No spare pair repeats that, since its processes have not had the cause.

use foldhash::{HashMap, HashSet};
use shadowtee_capture::CaptureId;
use shadowtee_diff::Effect;
use shadowtee_verdict::Side;

use super::executor::SideResult;
use super::jobs::{JobProfile, MIN_UNEQUAL_COUNT};
use super::pair::ExecutorPair;
use super::timer_effects::{Shape, compute_shape};
use super::window::JOB_WINDOW_COUNT;
use crate::ReplayError;
use crate::profile::attribute_to;

/// What may have been a job's in one execution.
#[derive(Default)]
pub(super) struct JobRuns {
    /// Those of all its effects, since a job of the control may be a request's work on the candidate.
    candidate_shapes: HashSet<Shape>,
    control_effects: HashMap<Shape, Effect>,
}

impl JobRuns {
    pub fn add_effects(&mut self, [candidate, control]: &[SideResult; 2]) {
        for effect in control.list_timer_effects() {
            let get_effect = || control.observation.effects[effect.index].clone();
            self.control_effects.entry(effect.shape).or_insert_with(get_effect);
        }
        self.candidate_shapes.extend(candidate.observation.effects.iter().map(compute_shape));
    }
}

#[derive(Default)]
struct Absence {
    /// In how many executions the control has run the job since the candidate last did.
    count: u32,
    /// The largest `count` after which the candidate has run it again. It shows what phase and chance explain.
    max_ended_count: u32,
    /// Whether the candidate has also omitted it in as many windows as an observation of jobs has.
    has_waited: bool,
}

impl Absence {
    fn is_unexplained(&self) -> bool {
        self.count >= MIN_UNEQUAL_COUNT + 2 * self.max_ended_count
    }
}

/// By the shapes of the known jobs.
#[derive(Default)]
pub(super) struct JobAbsences(HashMap<Shape, Absence>);

impl JobAbsences {
    fn count_absence(&mut self, shape: Shape) {
        self.0.entry(shape).or_default().count += 1;
    }

    fn end_absences(&mut self, shapes: &HashSet<Shape>) {
        for (_, absence) in self.0.iter_mut().filter(|it| shapes.contains(it.0)) {
            let max_ended_count = absence.max_ended_count.max(absence.count);
            *absence = Absence { max_ended_count, ..Absence::default() };
        }
    }

    fn list_unexplained_shapes(&self, runs: &JobRuns, has_waited: bool) -> Vec<Shape> {
        let absences = self.0.iter().filter(|it| runs.control_effects.contains_key(it.0));
        let absences =
            absences.filter(|(_, it)| it.is_unexplained() && it.has_waited == has_waited);
        absences.map(|(&shape, _)| shape).collect()
    }
}

impl ExecutorPair {
    /// Returns the control's effects of the jobs that the candidate has stopped. `runs` are from earlier in the
    /// execution of the request `id`, which has the results `sides`.
    pub async fn find_absent_jobs(
        &self,
        (id, jobs): (CaptureId, &JobProfile),
        mut runs: JobRuns,
        sides: &mut [SideResult; 2],
    ) -> Result<Vec<Effect>, ReplayError> {
        runs.add_effects(sides);
        runs.control_effects.retain(|&shape, _| jobs.is_equal_job(shape));
        if sides.iter().any(|side| side.observation.has_failed()) {
            return Ok(Vec::new());
        }
        let list_awaited_shapes = |runs: &JobRuns| {
            self.job_absences.borrow_mut().end_absences(&runs.candidate_shapes);
            self.job_absences.borrow().list_unexplained_shapes(runs, false)
        };
        for &shape in runs.control_effects.keys().filter(|it| !runs.candidate_shapes.contains(it)) {
            self.job_absences.borrow_mut().count_absence(shape);
        }
        // The candidate's schedule may only be in another phase. Both sides wait, so that their clocks stay equal.
        for _ in 0..JOB_WINDOW_COUNT {
            if list_awaited_shapes(&runs).is_empty() {
                break;
            }
            for (executor, side) in self.executors.iter().zip(&mut *sides) {
                let extension = Box::pin(executor.extend_window(id, side));
                let mut effects = attribute_to("absent_jobs", extension).await?;
                let mut shapes =
                    HashSet::from_iter(side.observation.effects.iter().map(compute_shape));
                if executor.instance.side == Side::Candidate {
                    runs.candidate_shapes.extend(effects.iter().map(compute_shape));
                }
                // A known job has merely run once more.
                effects.retain(|effect| {
                    let shape = compute_shape(effect);
                    !jobs.has_shape(shape) && shapes.insert(shape)
                });
                side.observation.effects.extend(effects);
            }
        }
        let awaited_shapes = list_awaited_shapes(&runs);
        let mut absences = self.job_absences.borrow_mut();
        for shape in awaited_shapes {
            absences.0.entry(shape).or_default().has_waited = true;
        }
        let shapes = absences.list_unexplained_shapes(&runs, true).into_iter();
        Ok(shapes.filter_map(|shape| runs.control_effects.remove(&shape)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absence_that_has_ended_explains_one_of_twice_its_length() {
        let mut absences = JobAbsences::default();
        let mut count_until_unexplained = || {
            let count = (1..).find(|_| {
                absences.count_absence(7);
                absences.0[&7].is_unexplained()
            });
            absences.end_absences(&HashSet::from_iter([7]));
            count.unwrap()
        };
        assert_eq!([(); 3].map(|_| count_until_unexplained()), [3, 9, 21]);
    }
}
