//! Cuts the active snapshot node's generations when they are due.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Context;
use shadowtee_capture::Fingerprint;
use shadowtee_config::DatabaseConfig;
use shadowtee_database::SnapshotUploader;
use shadowtee_snapshot::{
    CutReason, Generator, LossDetector, Progress, ScheduleInput, find_cut_reason,
    remove_withdrawn_segments,
};

use super::create::{
    check_log_fingerprint, get_database_config, register_snapshot, wait_for_replacement,
};
use super::heartbeat::ProblemKind;
use super::retention::remove_expired_generations;
use super::serve::{MAX_RETRY_INTERVAL, POLL_INTERVAL, Term};
use super::unlisted::remove_withdrawn_snapshots;

/// Keeps the followers of `generator` current meanwhile.
pub(super) async fn run_scheduler(
    term: &Term<'_>,
    generator: &mut Generator,
    config: &DatabaseConfig,
) -> Infallible {
    let mut scheduler = Scheduler {
        term,
        lacks_change_log: generator.has_diverged().then_some(true),
        generator,
        failed_cut: None,
        lacks_builder: false,
        swept_fingerprint: None,
        reloaded_at: None,
        schema_cut_at: None,
        loss_detector: LossDetector::new(term.store.clone(), config.clone()),
    };
    let problems = &term.heartbeats.problems;
    problems.set_problem(ProblemKind::Scheduling, None);
    loop {
        let problem = scheduler.run_step().await.err().map(|error| format!("{error:#}"));
        // A failed cut stays the problem while its retry waits.
        if problem.is_some() || scheduler.failed_cut.is_none() {
            problems.set_problem(ProblemKind::Scheduling, problem);
        }
    }
}

struct FailedCut {
    fingerprint: Fingerprint,
    retry_at: Instant,
}

struct Scheduler<'a> {
    term: &'a Term<'a>,
    generator: &'a mut Generator,
    /// Whether no generation has the follower's change log, after a start or a failed cut. It is
    /// unknown until the first step has listed the generations.
    lacks_change_log: Option<bool>,
    failed_cut: Option<FailedCut>,
    /// Whether the last cut could not start, as with an old key.
    lacks_builder: bool,
    /// The active fingerprint when the segments of withdrawn ones were last deleted.
    swept_fingerprint: Option<Fingerprint>,
    /// When the last cut that a divergence caused has ended.
    reloaded_at: Option<Instant>,
    /// The same for a change of the schema.
    schema_cut_at: Option<Instant>,
    loss_detector: LossDetector,
}

impl Scheduler<'_> {
    async fn run_step(&mut self) -> anyhow::Result<()> {
        let admin = self.term.admin;
        let read_cluster = async {
            tokio::time::sleep(POLL_INTERVAL).await;
            let (status, generations) = tokio::try_join!(
                admin.controller.get_status(),
                admin.controller.list_generations()
            )?;
            remove_expired_generations(admin, &status, &generations).await;
            if let Some(fingerprint) = status.fingerprint {
                check_log_fingerprint(&admin.log, fingerprint).await?;
            }
            anyhow::Ok((status, generations))
        };
        let (status, generations) = self.generator.follow_during(read_cluster).await?;
        if let Some(fingerprint) = status.fingerprint {
            self.generator.discard_if_replaced(fingerprint).await;
            self.remove_withdrawn_segments(fingerprint).await;
        }
        let config = &get_database_config(admin)?.snapshot;
        let is_requested = self.term.store.is_cut_requested();
        // A new key or policy may have removed the cause.
        let is_resting = self.failed_cut.as_ref().is_some_and(|cut| {
            Instant::now() < cut.retry_at
                && status.fingerprint.is_none_or(|it| it == cut.fingerprint)
        });
        self.report_problems(status.is_capture_enabled);
        // The previous process can have stopped between a cut and its registration.
        let lacks_change_log = *(self.lacks_change_log)
            .get_or_insert_with(|| self.generator.is_missing_from(&generations))
            || self.generator.has_unlisted_follower(&generations);
        // An upgrade disables capturing, and enables it once `status` has no problem.
        let is_paused = !status.is_capture_enabled && !self.generator.has_diverged_at_start();
        if !is_requested && (is_paused || is_resting) {
            return Ok(());
        }
        Box::pin(self.generator.check_preconditions()).await;
        let workers = status.workers.iter().filter(|worker| worker.is_alive);
        let fingerprint = status.fingerprint.context("no policy is active")?;
        let newest = generations.iter().rfind(|generation| generation.fingerprint == fingerprint);
        let input = ScheduleInput {
            now: status
                .shards
                .iter()
                .flatten()
                .map(|shard| shard.now)
                .max()
                .context("no shard has a leader")?,
            fingerprint,
            generations: &generations,
            partitions: workers.flat_map(|worker| &worker.heartbeat.partitions).collect(),
            has_diverged: self.generator.has_diverged()
                || newest.is_some_and(|newest| self.generator.is_superseded_by(newest.timestamp)),
            has_new_schema: self.generator.has_new_schema(),
            has_incompatible_schema: self.generator.has_incompatible_schema(),
            last_schema_cut_age: self.schema_cut_at.map(|instant| instant.elapsed()),
            last_reload_age: self.reloaded_at.map(|instant| instant.elapsed()),
            is_requested: is_requested || lacks_change_log,
            lost_generation: newest
                .filter(|newest| self.loss_detector.is_lost(newest))
                .map(|newest| newest.id),
        };
        self.failed_cut = None;
        let Some(reason) = find_cut_reason(config, &input) else { return Ok(()) };
        tracing::info!("cutting a generation, because {reason}");
        self.term.has_started_cut.set(true);
        let progress = Progress::default();
        let result = self.cut_generation(&progress).await;
        let max_delay = if progress.has_read_rows() { Duration::MAX } else { MAX_RETRY_INTERVAL };
        let retry_at = Instant::now() + config.get_min_interval().min(max_delay);
        self.failed_cut = result.is_err().then_some(FailedCut { fingerprint, retry_at });
        self.lacks_change_log = Some(
            (lacks_change_log || input.has_diverged || input.has_new_schema) && result.is_err(),
        );
        match reason {
            CutReason::Divergence => self.reloaded_at = Some(Instant::now()),
            CutReason::Schema => self.schema_cut_at = Some(Instant::now()),
            _ => {}
        }
        self.report_problems(status.is_capture_enabled);
        if is_requested {
            self.term
                .store
                .answer_cut_request(result.as_ref().err().map(|error| format!("{error:#}")))?;
        }
        result.context("cannot cut a generation")
    }

    fn report_problems(&self, is_capture_enabled: bool) {
        let problems = &self.term.heartbeats.problems;
        let remedy = match is_capture_enabled || self.generator.has_diverged_at_start() {
            true => "",
            false => ". Run `snapshot create` before `apply --enable`",
        };
        let problem = self.generator.describe_divergence().map(|cause| {
            format!(
                "the change log has ended, so requests lack production's state until the next \
                 generation: {cause}{remedy}"
            )
        });
        let problem = problem.or_else(|| {
            let cause = self.generator.describe_missing_follower()?;
            Some(format!(
                "generations have no change log, so requests lack production's state: {cause}"
            ))
        });
        problems.set_problem(ProblemKind::Divergence, problem);
        let problem = self.generator.describe_stall().map(|cause| {
            format!("the change log waits for production's changes, and production retains its WAL: {cause}")
        });
        self.term.heartbeats.set_blocked(problem.is_some() || self.lacks_builder);
        problems.set_problem(ProblemKind::Stall, problem);
        if !self.generator.has_unverified_follower() {
            problems.set_problem(ProblemKind::Upgrade, None);
        }
    }

    async fn cut_generation(&mut self, progress: &Progress) -> anyhow::Result<()> {
        let snapshot = loop {
            let result = self.term.create_builder().await;
            self.lacks_builder = result.is_err();
            let mut builder = result?;
            builder.progress = progress.clone();
            let fingerprint = builder.masker.fingerprint();
            let replacement = wait_for_replacement(self.term.admin, fingerprint);
            self.generator.replace_builder(builder).await;
            self.remove_withdrawn_segments(fingerprint).await;
            tokio::select! {
                result = Box::pin(self.generator.create_snapshot()) => break result?,
                fingerprint = replacement => self.generator.discard_if_replaced(fingerprint).await,
            }
            tracing::info!("starting the generation again, because the key or policy has changed");
        };
        let generation = self
            .generator
            .follow_during(register_snapshot(self.term.admin, &self.term.store, &snapshot))
            .await?;
        tracing::info!("generation {} is {}", generation.id, snapshot.name());
        Ok(())
    }

    /// Deletes what cuts have left under a fingerprint that is withdrawn: the change log of any node, and the
    /// snapshots of this one. The next step repeats a failed attempt.
    async fn remove_withdrawn_segments(&mut self, active: Fingerprint) {
        if self.swept_fingerprint == Some(active) {
            return;
        }
        let Term { admin, store, .. } = self.term;
        let remove = Box::pin(async {
            let generations = admin.controller.list_generations().await?;
            let uploader = SnapshotUploader::new(&admin.log);
            remove_withdrawn_snapshots(store, &uploader, &generations, active).await?;
            anyhow::Ok(remove_withdrawn_segments(store, &uploader, &generations, active).await?)
        });
        let result = self.generator.follow_during(remove).await;
        let result = result.inspect_err(|error| {
            tracing::debug!("cannot delete the change log of a withdrawn policy yet: {error:#}");
        });
        self.swept_fingerprint = result.ok().map(|()| active);
    }
}
