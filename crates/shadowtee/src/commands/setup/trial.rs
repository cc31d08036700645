//! Replays sampled requests against the control under variants of a draft, and repairs the draft.
//!
//! Each variant has its own masked snapshot, which is taken after the sample. So a request that cannot be
//! repeated, such as a second payment, fails under every variant. Each request is a session of its own, unless
//! more of them succeed after the earlier ones with their cookies, as they do if a login must be repeated.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use shadowtee_audit::{PolicyDraft, link_sessions};
use shadowtee_capture::{
    Capture, CaptureId, CaptureKind, RawCapture, RawOrigin, SessionHash, Timestamp,
};
use shadowtee_cluster::{ActivePolicy, Generation, Run, RunSpec, RunState};
use shadowtee_config::Config;
use shadowtee_database::SnapshotStore;
use shadowtee_logging::print_diagnostic;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_replay::{ExperimentRunner, InputChanges};
use shadowtee_rpc::{Role, Transport};
use shadowtee_sandbox::SandboxSpec;
use shadowtee_snapshot::{Progress, SnapshotBuilder};
use shadowtee_verdict::{Verdict, VerdictKind};

use crate::commands::calibrate::{ExperimentDirectory, find_needed_changes};
use crate::commands::run::build_control_spec;

const REQUESTS_PER_ROUTE: usize = 2;
const MAX_REQUEST_COUNT: usize = 60;
/// Each variant copies the database.
const MAX_DATABASE_SIZE: ByteSize = ByteSize::gib(1);
const SIZE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What the control achieves for a request. A match also has production's status.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Success {
    Status,
    Match,
}

type Successes = BTreeSet<(CaptureId, Success)>;

fn has_status(verdict: &Verdict) -> bool {
    verdict.kind == VerdictKind::Match || verdict.differences.iter().all(|it| it.field != "status")
}

fn list_successes(verdicts: &[Verdict]) -> Successes {
    let successes = verdicts.iter().flat_map(|verdict| {
        let is_match = verdict.kind == VerdictKind::Match;
        let results = [(Success::Status, has_status(verdict)), (Success::Match, is_match)];
        results.into_iter().filter(|result| result.1).map(|result| (verdict.capture_id, result.0))
    });
    successes.collect()
}

/// Selects the newest requests of each route, whose rows have changed least since. The first of every route
/// precede the second of any.
fn select_requests(captures: &[Capture]) -> BTreeSet<CaptureId> {
    let mut counts = BTreeMap::<_, usize>::new();
    let is_inbound =
        |capture: &&Capture| matches!(capture.header.kind, CaptureKind::Inbound { .. });
    let mut ranked = Vec::from_iter(captures.iter().rev().filter(is_inbound).map(|capture| {
        let count = counts.entry((&capture.exchange.request.method, &capture.route)).or_default();
        *count += 1;
        (*count, capture.header.id)
    }));
    ranked.retain(|&(rank, _)| rank <= REQUESTS_PER_ROUTE);
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().take(MAX_REQUEST_COUNT).map(|(_, id)| id).collect()
}

struct Trial<'a> {
    node: (&'a Config, &'a Path, &'a Transport),
    key: Key,
    spec: RunSpec,
    /// In the order of their timestamps.
    captures: Vec<(RawCapture, Timestamp)>,
    replay_count: Cell<usize>,
}

impl Trial<'_> {
    /// Masks production's stores into `directory`, as if they had been read at `timestamp`.
    async fn create_generation(
        &self,
        masker: &Masker,
        directory: &Path,
        timestamp: Timestamp,
    ) -> anyhow::Result<Option<Generation>> {
        let mut config = self.node.0.clone();
        config.cluster.data_directory = directory.into();
        let Some(database) = config.database.clone() else { return Ok(None) };
        let fingerprint = masker.fingerprint();
        let builder = SnapshotBuilder {
            config: database,
            masker: masker.clone(),
            store: SnapshotStore::new(&config),
            clock: Arc::new(move || Box::pin(std::future::ready(Ok(timestamp)))),
            fingerprint_reader: Arc::new(move || Box::pin(std::future::ready(Some(fingerprint)))),
            helper_program: SandboxSpec::default().helper_program,
            progress: Progress::default(),
        };
        let wait_for_excess = async {
            while builder.progress.get_report().total_table_bytes <= MAX_DATABASE_SIZE.as_u64() {
                tokio::time::sleep(SIZE_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            snapshot = Box::pin(builder.create_snapshot()) => Ok(Some(snapshot?.to_generation(None))),
            () = wait_for_excess => bail!("production's tables exceed {MAX_DATABASE_SIZE}"),
        }
    }

    /// Returns the verdicts of `requests` under the policy `text`, or without them those of a selection.
    async fn replay(
        &self,
        text: &str,
        requests: Option<BTreeSet<CaptureId>>,
    ) -> anyhow::Result<Vec<Verdict>> {
        self.replay_count.update(|count| count + 1);
        print_diagnostic!("Trial {} of the draft on the control", self.replay_count.get());
        let mut masker = Masker::new(&self.key, &Policy::parse(text)?);
        let directory = ExperimentDirectory::create(self.node.0)?;
        let start = self.captures[0].1 - Duration::from_secs(3600);
        let generation = self.create_generation(&masker, directory.path(), start);
        let generation = directory.limit_size(generation).await?;
        let policy =
            ActivePolicy { text: masker.policy().text().into(), fingerprint: masker.fingerprint() };
        let run = Run {
            id: Default::default(),
            spec: self.spec.clone(),
            policy,
            start,
            end: None,
            is_live: false,
            accepted_rules: Vec::new(),
            acceptances: Vec::new(),
            withdrawn_routes: Default::default(),
            state: RunState::Running,
            partitions: Vec::new(),
        };
        // `policy check` reports an exchange that cannot be masked.
        let masked =
            self.captures.iter().filter_map(|(raw, time)| masker.mask_capture(raw, *time).ok());
        let records = masked.map(|capture| capture.into_record()).collect();
        let paths = directory.get_runner_paths();
        let runner = ExperimentRunner::from_records(self.node, run, generation, records, paths);
        let requests = match requests {
            Some(requests) => requests,
            None => select_requests(&runner.list_captures()?),
        };
        let is_selected = |id| requests.contains(&id);
        let experiment = runner.run_experiment(is_selected, InputChanges::default(), Vec::new());
        let comparisons = directory.limit_size(async { Ok(experiment.await?) }).await?;
        Ok(comparisons.into_iter().map(|comparison| comparison.verdict).collect())
    }

    /// Returns the verdicts of a selection under the policy `text`. It joins the requests that share cookies
    /// into sessions, also for later replays, if more of them then get production's status.
    async fn choose_sessions(&mut self, text: &str) -> anyhow::Result<Vec<Verdict>> {
        self.set_sessions(&BTreeMap::new());
        let verdicts = self.replay(text, None).await?;
        let captures = self.captures.iter().map(|(capture, _)| capture);
        let requests =
            Vec::from_iter(captures.filter(|it| matches!(it.origin, RawOrigin::Inbound { .. })));
        let first_indexes = link_sessions(requests.iter().map(|request| &request.exchange));
        let links = requests.iter().zip(first_indexes);
        let mut first_ids =
            BTreeMap::from_iter(links.map(|(request, index)| (request.id, requests[index].id)));
        first_ids.retain(|id, first_id| id != first_id);
        if verdicts.iter().all(|it| has_status(it) || !first_ids.contains_key(&it.capture_id)) {
            return Ok(verdicts);
        }
        self.set_sessions(&first_ids);
        let linked_verdicts = self.replay(text, None).await?;
        let count_statuses =
            |verdicts: &[Verdict]| verdicts.iter().filter(|it| has_status(it)).count();
        if count_statuses(&linked_verdicts) > count_statuses(&verdicts) {
            return Ok(linked_verdicts);
        }
        self.set_sessions(&BTreeMap::new());
        Ok(verdicts)
    }

    /// Puts each request into the session of the request that `first_ids` has for it, or else into its own.
    fn set_sessions(&mut self, first_ids: &BTreeMap<CaptureId, CaptureId>) {
        for (capture, _) in &mut self.captures {
            if let RawOrigin::Inbound { session, .. } = &mut capture.origin {
                let first_id = first_ids.get(&capture.id).unwrap_or(&capture.id);
                *session = SessionHash::from_key(&first_id.0);
            }
        }
    }

    /// Returns what `expected` has of the successes with the decisions at `kept_indexes` kept.
    async fn test_variant(
        &self,
        draft: &PolicyDraft,
        kept_indexes: &[usize],
        expected: &Successes,
    ) -> anyhow::Result<Successes> {
        let requests = expected.iter().map(|&(id, _)| id).collect();
        let verdicts = self.replay(&draft.render_variant(kept_indexes), Some(requests)).await?;
        Ok(expected & &list_successes(&verdicts))
    }
}

/// Gives each of `captures` its time on the wall clock. The last one is of `ended_at`.
fn prepare_captures(
    mut captures: Vec<RawCapture>,
    ended_at: SystemTime,
) -> anyhow::Result<Vec<(RawCapture, Timestamp)>> {
    captures.sort_by_key(|capture| capture.responded_at.0);
    let last_nanoseconds = captures.last().context("the sample is empty")?.responded_at.0;
    let end = Timestamp(0) + ended_at.duration_since(SystemTime::UNIX_EPOCH)?;
    let prepare = |capture: RawCapture| {
        let age = Duration::from_nanos(last_nanoseconds - capture.responded_at.0);
        (capture, end - age)
    };
    Ok(captures.into_iter().map(prepare).collect())
}

/// The result of a trial.
pub struct TrialReport {
    /// The sentences that describe it.
    pub notes: Vec<String>,
    /// Whether at least half of the tried requests get production's status.
    pub is_usable: bool,
}

/// Describes the earliest of the `failed` requests, whose failure often causes the others.
fn describe_first_failure(
    captures: &[(RawCapture, Timestamp)],
    failed: &[&Verdict],
) -> Option<String> {
    let find_verdict = |id| failed.iter().find(|verdict| verdict.capture_id == id);
    let verdict = captures.iter().find_map(|(capture, _)| find_verdict(capture.id))?;
    let difference = verdict.differences.iter().find(|difference| difference.field == "status")?;
    let [production, control] = [&difference.production, &difference.control]
        .map(|it| it.as_deref().unwrap_or("no response"));
    Some(format!(
        "The first that fails is {}: production gave {production}, and the control {control}",
        verdict.route
    ))
}

/// Tries `draft` on `captures`, whose sample ended at `ended_at`, and repairs the decisions that the control
/// needs. After an error, `draft` is unchanged.
pub async fn repair_draft(
    (config, config_path): (&Config, &Path),
    (captures, ended_at): (Vec<RawCapture>, SystemTime),
    draft: &mut PolicyDraft,
    keeps_unknown: bool,
) -> anyhow::Result<TrialReport> {
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref())?;
    let mut trial = Trial {
        node: (config, config_path, &transport),
        key: Key::load(&config.masking.key_file)?,
        spec: build_control_spec(config).await?,
        captures: prepare_captures(captures, ended_at)?,
        replay_count: Cell::new(0),
    };
    let verdicts = trial.choose_sessions(&draft.render()).await?;
    let all = verdicts
        .iter()
        .flat_map(|it| [Success::Status, Success::Match].map(|kind| (it.capture_id, kind)));
    let mut failures = &Successes::from_iter(all) - &list_successes(&verdicts);
    let candidates = draft.list_masked_decisions();
    let mut needed = Vec::new();
    if !failures.is_empty() && !candidates.is_empty() {
        let gained = trial.test_variant(draft, &candidates, &failures).await?;
        let test_changes = async |indexes: Vec<usize>, expected: &Successes| {
            let kept_indexes = Vec::from_iter(indexes.into_iter().map(|index| candidates[index]));
            trial.test_variant(draft, &kept_indexes, expected).await
        };
        needed = find_needed_changes(candidates.len(), gained, 1, test_changes).await?;
    }

    let (mut notes, mut unrepaired) = (Vec::new(), Successes::new());
    for (index, gained) in needed {
        let request_count = BTreeSet::from_iter(gained.iter().map(|(id, _)| id)).len();
        let (name, is_kept) = draft.repair_decision(candidates[index], keeps_unknown);
        let result = if is_kept { "is kept" } else { "stays masked until you keep it" };
        notes.push(format!(
            "The decision `{name}` {result}: {request_count} of the tried requests need it"
        ));
        failures = &failures - &gained;
        unrepaired.extend(gained.into_iter().filter(|_| !is_kept));
    }
    failures.extend(unrepaired);
    let has_failed = |verdict: &&Verdict| failures.contains(&(verdict.capture_id, Success::Status));
    let failed = Vec::from_iter(verdicts.iter().filter(has_failed));
    let (total_count, failed_count) = (verdicts.len(), failed.len());
    notes.insert(
        0,
        format!(
            "The control gives production's status to {} of {total_count} tried requests",
            total_count - failed_count
        ),
    );
    notes.extend(describe_first_failure(&trial.captures, &failed));
    notes.extend(BTreeSet::from_iter(failed.iter().map(|verdict| {
        format!(
            "{} gets another status, because of masking or because it cannot be repeated",
            verdict.route
        )
    })));
    Ok(TrialReport { notes, is_usable: failed_count * 2 <= total_count })
}
