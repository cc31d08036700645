//! Creates a test file from sessions of a run.
//!
//! The sessions are executed by the run's candidate until they lack no other session's writes, by the control with the
//! masking key, and by the control on the finished file alone.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use shadowtee_capture::{Capture, CaptureId, SessionId, Timestamp};
use shadowtee_cluster::{Generation, Run};
use shadowtee_config::{Config, WorkerConfig};
use shadowtee_database::{ExtractSelection, SnapshotExtract};
use shadowtee_diff::Production;
use shadowtee_rpc::Transport;
use shadowtee_verdict::{InconclusiveReason, VerdictKind};

use super::format::MAX_FILE_BYTES;
use super::replay::{Pass, TableReads};
use super::tokens::{TokenRecorder, TokenTable};
use super::writers::fetch_writer_sessions;
use super::{Origin, StoredRequest, TestFile, TestFileError, Traffic, replay_test_file};
use crate::context::RunContext;
use crate::debug::{fetch_sessions, load_shared_recordings};
use crate::engine::{RequestResult, SharedRead};
use crate::intake::RecordedRequest;
use crate::{Host, ReplayError};

/// How often writers are added. Their own sessions can read what further ones have written.
const MAX_WRITER_DEPTH: usize = 3;

/// What [`export_sessions`] exports.
pub struct ExportRequest {
    /// Gives the services, the settings and the policy.
    pub run: Run,
    /// The catalog of snapshots.
    pub generations: Vec<Generation>,
    /// Each session, and the timestamp of its last exported request.
    pub sessions: Vec<(SessionId, Timestamp)>,
    /// The tables to export besides those that the sessions read, or `None` for all.
    pub extra_tables: Option<BTreeSet<String>>,
    /// A table that is larger on disk is omitted.
    pub max_table_bytes: u64,
}

/// The result of [`export_sessions`].
pub struct Export {
    /// The control has replayed it.
    pub file: TestFile,
    /// How many of its requests are mismatches of the run's candidate.
    pub mismatch_count: usize,
    /// How many sessions were added because they have written what the selected ones read.
    pub writer_count: usize,
    /// The tables that a request read and the file cannot have. Each session ends before its first such request.
    pub unexportable_tables: BTreeSet<String>,
}

fn has_verdict(result: &RequestResult, kind: VerdictKind) -> bool {
    result.as_ref().is_ok_and(|compared| compared.comparison.verdict.kind == kind)
}

/// Exports the sessions that are on the generation of the earliest. `directory` receives the overlays.
pub async fn export_sessions(
    (config, config_path, transport): (&Config, &Path, &Transport),
    request: ExportRequest,
    directory: &Path,
) -> Result<Export, TestFileError> {
    let (run, buffer_bytes) = (&request.run, WorkerConfig::default().buffer_bytes);
    let host =
        Arc::new(Host::open(config, config_path, transport, directory.join("run"), buffer_bytes)?);
    let context = RunContext::create(host.clone(), run.clone(), "export", false)?;
    let log = context.get_log();
    let (generation, mut sessions) =
        fetch_sessions(&log, run, &request.generations, &request.sessions).await?;
    let mut traffic = decode_traffic(&context, &sessions).await?;
    if traffic.sessions.is_empty() {
        let message =
            format!("the log has no request of these sessions in the range of run {}", run.id);
        return Err(TestFileError::Refused(message));
    }

    // This copy has the decrypted environments.
    let mut control_run = context.run.clone();
    control_run.spec.candidate = context.get_service(shadowtee_verdict::Side::Control).clone();
    let create_pass = |run: &Run, text_filter| Pass {
        host: host.clone(),
        run: run.clone(),
        generation: generation.as_ref(),
        text_filter,
    };
    let (mut reads, mut mismatches) = (BTreeMap::<CaptureId, TableReads>::new(), BTreeSet::new());
    let selected_count = sessions.len();
    for depth in 0.. {
        let mut unreproduced = BTreeSet::new();
        let handle_result = |id, result, table_reads| {
            let kind = VerdictKind::Inconclusive(InconclusiveReason::NotReproduced);
            unreproduced.extend(has_verdict(&result, kind).then_some(id));
            mismatches.extend(has_verdict(&result, VerdictKind::Mismatch).then_some(id));
            reads.entry(id).or_default().merge(table_reads);
        };
        create_pass(&context.run, None).execute(&traffic, handle_result).await?;
        let readers =
            traffic.iter_requests().filter(|it| unreproduced.contains(&it.capture.header.id));
        let readers = Vec::from_iter(readers.map(|StoredRequest { capture, calls, .. }| {
            let production = Production { capture: capture.clone(), calls: calls.clone() };
            SharedRead::new(&production, reads[&capture.header.id].names.clone())
        }));
        if depth == MAX_WRITER_DEPTH
            || !request.add_writers(&context, generation.as_ref(), &readers, &mut sessions).await?
        {
            break;
        }
        mismatches.clear();
        traffic = decode_traffic(&context, &sessions).await?;
    }
    // The candidate is not trusted, and must not choose the texts whose tokens a file reveals.
    let (recorder, mut tokens) = (TokenRecorder::default(), TokenTable::default());
    let handle_result = |id, result, table_reads| {
        let entries = recorder.take_entries();
        if has_verdict(&result, VerdictKind::Match) && !entries.is_empty() {
            tokens.add_entries(entries, traffic.iter_related_captures(id));
        }
        reads.entry(id).or_default().merge(table_reads);
    };
    create_pass(&control_run, Some(recorder.create_filter()))
        .execute(&traffic, handle_result)
        .await?;

    let mut extract = None;
    if let (Some(generation), Some(database)) = (&generation, &run.spec.database) {
        let through = traffic.find_end() + run.spec.replay.call_window;
        let (selection, path) = (request.select_tables(&reads, through), directory.join("extract"));
        let created =
            host.snapshots.create_extract(generation, database, &selection, &path).await?;
        request.check_extra_tables(&created)?;
        extract = Some(created);
    }
    let unexportable_tables =
        traffic.truncate_sessions(|id| reads[&id].list_missing(extract.as_ref()));
    if traffic.sessions.is_empty() {
        return Err(describe_unexportable(&unexportable_tables));
    }
    let ids = traffic.iter_requests().map(|it| it.capture.header.id);
    let mismatch_count = ids.filter(|id| mismatches.contains(id)).count();
    let (origin, unverifiable_requests) = (Origin::new(run), BTreeSet::new());
    let mut file = TestFile { origin, traffic, extract, tokens, unverifiable_requests };
    let check_directory = directory.join("check");
    file.find_unverifiable_requests((config, config_path), control_run, &check_directory).await?;
    Ok(Export {
        file,
        mismatch_count,
        writer_count: sessions.len() - selected_count,
        unexportable_tables,
    })
}

fn describe_unexportable(tables: &BTreeSet<String>) -> TestFileError {
    TestFileError::Refused(format!(
        "the services may read {}, which the file would lack: name each with --table, and raise --max-table-size \
         above its size; a materialized view needs --all-tables",
        Vec::from_iter(tables.iter().cloned()).join(", ")
    ))
}

/// Decodes `sessions`, and the calls that any of their requests can use.
async fn decode_traffic(
    context: &RunContext,
    sessions: &[Vec<RecordedRequest>],
) -> Result<Traffic, ReplayError> {
    let mut requests = sessions.concat();
    requests.sort_by_key(RecordedRequest::timestamp);
    load_shared_recordings(context, &context.get_log(), &requests).await?;
    let mut shared_calls = Vec::from_iter(context.context_free_recordings.borrow().iter().cloned());
    let mut uncorrelated = context.uncorrelated_recordings.borrow_mut();
    while let Some(record) = uncorrelated.dequeue_record(Timestamp::MAX) {
        shared_calls.extend(context.decode_record(&record));
    }
    shared_calls.sort_by_key(|call| call.header.timestamp);
    let decode_request = |request: &RecordedRequest| {
        let production = context.decode_request(request)?;
        let (capture, calls) = (production.capture, production.calls);
        Ok::<_, ReplayError>(StoredRequest {
            capture,
            calls,
            purged_through: request.purged_through,
        })
    };
    let sessions = sessions.iter().map(|requests| requests.iter().map(decode_request).collect());
    Ok(Traffic { sessions: sessions.collect::<Result<_, _>>()?, shared_calls })
}

impl ExportRequest {
    /// Adds to `sessions` the writers of `reads` that are on `generation`. Returns whether any request is new.
    async fn add_writers(
        &self,
        context: &RunContext,
        generation: Option<&Generation>,
        reads: &[SharedRead],
        sessions: &mut Vec<Vec<RecordedRequest>>,
    ) -> Result<bool, ReplayError> {
        let (log, old_count) = (context.get_log(), sessions.iter().flatten().count());
        let time = generation.map_or(self.run.start, |it| it.timestamp.max(self.run.start));
        for writer in fetch_writer_sessions(context, reads, time).await? {
            let (own_generation, fetched) =
                fetch_sessions(&log, &self.run, &self.generations, &[writer]).await?;
            for requests in fetched.into_iter().filter(|_| own_generation.as_ref() == generation) {
                let first_id = requests[0].record.header.id;
                match sessions.iter_mut().find(|it| it[0].record.header.id == first_id) {
                    Some(known) if known.len() < requests.len() => *known = requests,
                    Some(_) => {}
                    None => sessions.push(requests),
                }
            }
        }
        sessions.sort_by_key(|requests| requests[0].timestamp());
        Ok(sessions.iter().flatten().count() > old_count)
    }

    fn select_tables(
        &self,
        reads: &BTreeMap<CaptureId, TableReads>,
        through: Timestamp,
    ) -> ExtractSelection {
        // Even a migration that changes nothing reads the table of its history.
        let mut services = self.run.spec.control.iter().chain([&self.run.spec.candidate]);
        let are_reads_known = services.all(|it| it.config.migration_command.is_empty())
            && reads.values().all(|it| !it.is_unknown);
        let mut tables = self.extra_tables.clone().filter(|_| are_reads_known);
        if let Some(names) = &mut tables {
            names.extend(reads.values().flat_map(|it| it.names.iter().cloned()));
        }
        let (max_table_bytes, max_total_bytes) = (self.max_table_bytes, MAX_FILE_BYTES);
        ExtractSelection { tables, max_table_bytes, max_total_bytes, through }
    }

    fn check_extra_tables(&self, extract: &SnapshotExtract) -> Result<(), TestFileError> {
        let mut names = self.extra_tables.iter().flatten();
        let Some(name) = names.find(|name| !extract.complete_tables.contains(*name)) else {
            return Ok(());
        };
        Err(TestFileError::Refused(match extract.omitted_tables.contains_key(name) {
            true => format!("the table {name} exceeds --max-table-size, or is a materialized view"),
            false => format!("the snapshot has no table {name}; name it as SCHEMA.TABLE"),
        }))
    }
}

impl Origin {
    fn new(run: &Run) -> Self {
        let clusters = run.spec.egress.kafka_clusters.iter();
        Self {
            run: run.id,
            start: run.start,
            policy: run.policy.clone(),
            acceptances: run.acceptances.clone(),
            withdrawn_routes: run.withdrawn_routes.clone(),
            kafka_topics: clusters.map(|(name, it)| (name.clone(), it.topics.clone())).collect(),
        }
    }
}

impl Traffic {
    /// Iterates over the captures of the request `id`, and the shared calls.
    fn iter_related_captures(&self, id: CaptureId) -> impl Iterator<Item = &Capture> {
        let requests = self.iter_requests().filter(move |it| it.capture.header.id == id);
        requests.flat_map(|it| it.calls.iter().chain([&it.capture])).chain(&self.shared_calls)
    }

    /// Ends each session before its first request that has a missing table, and returns those tables.
    fn truncate_sessions(
        &mut self,
        list_missing: impl Fn(CaptureId) -> Vec<String>,
    ) -> BTreeSet<String> {
        let mut tables = BTreeSet::new();
        self.sessions.retain_mut(|requests| {
            let missing =
                Vec::from_iter(requests.iter().map(|it| list_missing(it.capture.header.id)));
            requests.truncate(missing.iter().take_while(|names| names.is_empty()).count());
            tables.extend(missing.into_iter().flatten());
            !requests.is_empty()
        });
        tables
    }
}

impl TestFile {
    /// Replays the file as a developer would, with the control of `control_run` on both sides.
    async fn find_unverifiable_requests(
        &mut self,
        config: (&Config, &Path),
        control_run: Run,
        directory: &Path,
    ) -> Result<(), TestFileError> {
        let results = replay_test_file(config, self, control_run.spec, directory).await?;
        if !results.missing_tables.is_empty() {
            return Err(describe_unexportable(&results.missing_tables));
        }
        let outcomes = results.outcomes.iter();
        let others = outcomes
            .filter(|it| !it.result.as_ref().is_ok_and(|it| it.verdict.kind == VerdictKind::Match));
        self.unverifiable_requests = others.map(|outcome| outcome.id).collect();
        if self.unverifiable_count() == self.count_requests() {
            let message = "the control reproduces none of these requests: see `shadowtee replay --session ID`";
            return Err(TestFileError::Refused(message.into()));
        }
        Ok(())
    }
}
