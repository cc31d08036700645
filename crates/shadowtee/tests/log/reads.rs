use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{CaptureKind, DropReason, Epoch, RunId, ShardId, SlotRange, Timestamp};
use shadowtee_log::{AppendHeader, Commit, CommitOutcome, LogError, PartitionId, TimeRange};
use shadowtee_rpc::{CallError, Role, Status};
use shadowtee_testing::wait_until_ok;
use shadowtee_verdict::{Verdict, VerdictKind};

use crate::cluster::{Cluster, create_client};
use crate::traffic::*;

#[tokio::test]
async fn reads_sessions_calls_and_exports_only_masked_data() {
    let mut cluster = Cluster::create("[storage]\nclosing_lag = '5s'", POLICY);
    cluster.edit_config(|text| format!("capture.context_free_routes = ['POST /token']\n{text}"));
    cluster.start().await;
    let tees = [cluster.start_host("agent-1").await, cluster.start_host("agent-2").await];
    (0..3).for_each(|_| copy_call(&tees[0], "/token", b""));
    (0..490).for_each(|number| copy_request(&tees[number as usize % 2], number, 2));

    let captures = assert_all_saved(&cluster, 490).await;
    assert_eq!(captures.len(), 3 + 490 * 3);
    let calls = cluster.log.get_ledger().await.unwrap().cluster.calls;
    assert_eq!((calls.copied, calls.saved), (983, 983));
    let through = captures.last().unwrap().header.timestamp;
    let range = TimeRange { through, ..TimeRange::ALL };
    let last = captures.last().unwrap().header;
    let CaptureKind::Inbound { session, call_slot } = last.kind else { panic!("{last:?}") };
    let history = cluster.log.get_session_captures(&[(last.slot, session)], range).await.unwrap();
    assert_eq!((history.records.len(), history.records[9].header), (10, last));
    let calls = cluster.log.get_calls(&[(call_slot, last.id)], range).await.unwrap().records;
    let kinds: Vec<_> = calls.iter().map(|call| call.header.kind).collect();
    assert_eq!(kinds, [CaptureKind::Call { parent: last.id }; 2]);
    for shard in cluster.log.get_slot_table().shards() {
        let calls = cluster.log.get_context_free_calls(shard, through, 2).await.unwrap();
        assert!(
            calls.iter().map(|call| call.header).eq(captures[1..3].iter().map(|call| call.header))
        );
    }

    let output = cluster.run(&["capture", "export", "--session", &session.to_string()]).await;
    let text = String::from_utf8(output.stdout).unwrap();
    let lines: Vec<serde_json::Value> = text.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!((lines.len(), &lines[9]["request"]["target"]), (10, &"/orders/489".into()));
    assert!(lines[0]["request"]["body"].as_str().unwrap().contains("customer_email"));
    let decoded = format!("{captures:?}").into_bytes();
    for bytes in read_files(cluster.path()).iter().chain([&decoded, &text.into_bytes()]) {
        assert!(memchr::memmem::find(bytes, PLANTED_EMAIL.as_bytes()).is_none());
    }
}

#[tokio::test]
async fn agents_adopt_the_dictionary_and_a_new_client_decodes_with_it() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '4s'").await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 10);
    let mut reader = cluster.log.create_merged_reader(TimeRange::ALL);
    let mut sizes = [None, None];
    wait_until_ok(async || {
        for record in reader.read_records().await.unwrap().unwrap() {
            sizes[usize::from(record.get_dictionary_id().is_some())] = Some(record.payload.len());
        }
        sizes[1].ok_or("no record uses a dictionary".into())
    })
    .await;
    assert!(sizes[1] < sizes[0], "{sizes:?}");
    cluster.log = create_client(&cluster.config, Role::Admin);
    assert_all_saved(&cluster, traffic.stop()).await;
}

/// Commits a match for each inbound capture of the partition in `range`.
pub async fn build_commit(cluster: &Cluster, partition: PartitionId, range: TimeRange) -> Commit {
    let mut commit = Commit {
        partition,
        epoch: Epoch(1),
        previous_cursor: range.after,
        cursor: range.through,
        verdicts: Vec::new(),
        attachments: Vec::new(),
        summary: Default::default(),
        drops: Default::default(),
    };
    let mut reader = cluster.log.create_reader(partition.slots, range);
    while !reader.is_finished() {
        for header in reader.read_chunk().await.unwrap().records.iter().map(|record| record.header)
        {
            let CaptureKind::Inbound { session, .. } = header.kind else { continue };
            let verdict = Verdict {
                capture_id: header.id,
                session,
                timestamp: header.timestamp,
                route: "POST /orders/{number}".into(),
                kind: VerdictKind::Match,
                differences: Vec::new(),
            };
            commit.summary.add(&verdict.clone().into());
            commit.verdicts.push(verdict);
        }
    }
    commit
}

#[tokio::test]
async fn a_run_balances_and_returns_each_verdict_once() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '4s'").await;
    let tee = cluster.start_host("agent-1").await;
    (0..300).for_each(|number| copy_request(&tee, number, 1));
    copy_undeclared_request(&tee);
    let ledger = cluster.wait_for_requests(301).await.cluster;
    assert_eq!(ledger.masking_drops["POST /{}/{}"].get(DropReason::UndeclaredRoute), 1);
    let mut captures = read_captures(&cluster).await;
    captures.retain(|capture| matches!(capture.header.kind, CaptureKind::Inbound { .. }));
    let [start, middle, end] = [99, 199, 299].map(|index| captures[index].header.timestamp);

    // The controller deletes no run that it does not know of, and never assigns this ID.
    let run = RunId(1000);
    let slot_ranges: Vec<_> = SlotRange::ALL.split(4).collect();
    assert!(cluster.log.open_run(run, start, None, 0).await.is_err());
    cluster.log.open_run(run, start, Some(end), 2).await.unwrap();
    let worker = create_client(&cluster.config, Role::Worker);
    for (after, through, expected_pending) in [(start, middle, 100), (middle, end, 0)] {
        for &slots in &slot_ranges {
            let partition = PartitionId { run, slots };
            let commit = build_commit(&cluster, partition, TimeRange { after, through }).await;
            for _ in 0..2 {
                assert_eq!(worker.commit(&commit).await.unwrap(), CommitOutcome::Committed);
            }
            let stale = Commit { epoch: Epoch(0), ..commit };
            assert_eq!(worker.commit(&stale).await.unwrap(), CommitOutcome::Fenced(Epoch(1)));
        }
        let ledger = cluster.wait_for_requests(301).await.runs[&run].clone();
        assert_eq!((ledger.saved, ledger.pending), (200, expected_pending));
    }
    assert_eq!(cluster.log.get_run_summary(run).await.unwrap().verdicts.matches, 200);
    let (mut ids, mut next_page) = (Vec::new(), Some(Default::default()));
    while let Some(token) = next_page {
        let page = cluster.log.read_verdicts(run, token).await.unwrap();
        ids.extend(page.verdicts.iter().map(|verdict| verdict.capture_id));
        next_page = page.next_page;
    }
    ids.sort();
    assert!(ids.into_iter().eq(captures[100..].iter().map(|capture| capture.header.id)));
    for (index, header) in captures.iter().map(|capture| capture.header).enumerate() {
        let verdicts = cluster.log.find_verdicts(run, &[header]).await.unwrap();
        let ids: Vec<_> = verdicts.iter().map(|verdict| verdict.capture_id).collect();
        assert_eq!(ids, Vec::from_iter((index >= 100).then_some(header.id)), "capture {index}");
    }
}

#[tokio::test]
async fn a_request_in_a_commit_without_verdicts_has_a_complete_outcome() {
    let mut cluster = start_cluster("").await;
    let tee = cluster.start_host("agent-1").await;
    copy_request(&tee, 0, 0);
    cluster.wait_for_requests(1).await;
    let header = read_captures(&cluster).await[0].header;
    let (run, through) = (RunId(1000), header.timestamp);
    let after = through - Duration::from_nanos(1);
    cluster.log.open_run(run, after, None, 2).await.unwrap();
    assert!(!cluster.log.find_outcomes(run, &[header]).await.unwrap().is_complete);

    let slots = SlotRange::ALL.split(4).find(|slots| slots.contains(header.slot)).unwrap();
    let range = TimeRange { after, through };
    let mut commit = build_commit(&cluster, PartitionId { run, slots }, range).await;
    (commit.verdicts, commit.summary) = Default::default();
    commit.drops.add(DropReason::RetentionExpired, 1);
    let worker = create_client(&cluster.config, Role::Worker);
    assert_eq!(worker.commit(&commit).await.unwrap(), CommitOutcome::Committed);
    let outcomes = cluster.log.find_outcomes(run, &[header]).await.unwrap();
    assert!(outcomes.is_complete && outcomes.verdicts.is_empty());
}

#[tokio::test]
async fn an_agent_cannot_read_or_manage_and_a_worker_cannot_append() {
    let cluster = start_cluster("").await;
    let [agent, worker] = [Role::Agent, Role::Worker]
        .map(|role| create_client(&cluster.config, role).with_timeout(Duration::from_secs(120)));
    let (shard, run) = (ShardId(0), RunId(1));
    let header = AppendHeader::default();
    assert!(agent.append(shard, header.clone(), Bytes::new()).await.is_ok());
    for error in [
        agent.create_merged_reader(TimeRange::ALL).read_records().await.err(),
        agent.get_session_captures(&[Default::default()], TimeRange::ALL).await.err(),
        agent.read_verdicts(run, Default::default()).await.err(),
        agent.get_run_summary(run).await.err(),
        agent.activate_fingerprint(Default::default(), 9).await.err(),
        worker.set_run_end(run, Timestamp(0)).await.err(),
        worker.append(shard, header, Bytes::new()).await.err(),
    ] {
        let is_denied = matches!(
            error,
            Some(LogError::Call { error: CallError::Status(Status::PermissionDenied(_)), .. })
        );
        assert!(is_denied, "{error:?}");
    }
}
