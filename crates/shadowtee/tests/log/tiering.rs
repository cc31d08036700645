//! The second storage tier, in the replicas' directories and in a real S3-compatible server.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use object_store::ObjectStoreExt;
use rustix::process::Signal;
use shadowtee_capture::{Capture, CaptureKind, DropReason, RunId, ShardId, SlotRange, Timestamp};
use shadowtee_log::{CommitOutcome, PartitionId, ShardStatus, TimeRange};
use shadowtee_rpc::Role;
use shadowtee_testing::{TIMEOUT, allocate_address, assert_contains, wait_until_ok};
use shadowtee_verdict::Verdict;

use crate::cluster::{Cluster, LOG_NODES, create_client};
use crate::object_server::ObjectServer;
use crate::reads::build_commit;
use crate::traffic::*;

const SHARD: ShardId = ShardId(0);
/// Segments of 1 MiB let the Raft log shrink. No capture of a slow machine is late.
const SETTINGS: &str = "shard_count = 1\n[storage]\nclosing_lag = '2s'\ntier_after = '1s'\n\
                        retention_bytes = '16 MiB'\n";

async fn wait_for_shard(
    cluster: &Cluster,
    condition: impl Fn(&ShardStatus) -> bool,
) -> ShardStatus {
    wait_until_ok(async || {
        let status = cluster.log.get_shard_status(SHARD).await.map_err(|it| it.to_string())?;
        let description = format!("{:?} {:?}", status.health, status.tier);
        condition(&status).then_some(status).ok_or(description)
    })
    .await
}

/// Waits until everything that is saved or committed by now is in objects.
async fn wait_until_tiered(cluster: &Cluster) -> ShardStatus {
    let status = wait_for_shard(cluster, |_| true).await;
    let now = status.health.now + Duration::from_secs(1);
    wait_for_shard(cluster, |status| status.tier.through > now).await
}

async fn wait_for_problem(cluster: &Cluster, text: &str) -> ShardStatus {
    wait_for_shard(cluster, |status| status.tier.problems.concat().contains(text)).await
}

async fn restart_node(cluster: &mut Cluster, name: &str) {
    cluster.stop(name, Signal::KILL);
    cluster.spawn(name);
}

async fn restart_log(cluster: &mut Cluster, old_setting: &str, new_setting: &str) {
    cluster.edit_config(|text| text.replace(old_setting, new_setting));
    for name in LOG_NODES {
        cluster.stop(name, Signal::KILL);
    }
    LOG_NODES.iter().for_each(|name| cluster.spawn(name));
}

fn get_object_directory(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.config.get_node_directory("log", name).join("shard-0-objects")
}

fn read_copies(cluster: &Cluster, name: &str) -> BTreeMap<String, Vec<u8>> {
    let files =
        std::fs::read_dir(get_object_directory(cluster, name)).into_iter().flatten().flatten();
    let read = |file: std::fs::DirEntry| {
        Some((file.file_name().into_string().ok()?, std::fs::read(file.path()).ok()?))
    };
    files.filter_map(read).filter(|(name, _)| name.ends_with(".object")).collect()
}

/// Returns the copies on `name` of the objects that start before `end`.
fn read_copies_before(cluster: &Cluster, name: &str, end: Timestamp) -> BTreeMap<String, Vec<u8>> {
    let mut copies = read_copies(cluster, name);
    copies.split_off(&format!("{:020}", end.0));
    copies
}

/// Opens a run of two partitions, and commits a verdict for each capture through `cursor`.
async fn replay_through(cluster: &Cluster, run: RunId, cursor: Timestamp) {
    let (log, worker) =
        (cluster.log.with_timeout(TIMEOUT), create_client(&cluster.config, Role::Worker));
    log.open_run(run, Timestamp(0), None, 2).await.unwrap();
    for slots in SlotRange::ALL.split(2) {
        let partition = PartitionId { run, slots };
        let after = log.get_partition(partition).await.unwrap().unwrap().cursor;
        let commit = build_commit(cluster, partition, TimeRange { after, through: cursor }).await;
        assert_eq!(
            worker.with_timeout(TIMEOUT).commit(&commit).await.unwrap(),
            CommitOutcome::Committed
        );
    }
}

async fn read_verdicts(cluster: &Cluster, run: RunId) -> Vec<Verdict> {
    let (mut verdicts, mut next_page) = (Vec::new(), Some(Default::default()));
    while let Some(token) = next_page {
        let page = cluster.log.with_timeout(TIMEOUT).read_verdicts(run, token).await.unwrap();
        verdicts.extend(page.verdicts);
        next_page = page.next_page;
    }
    verdicts.sort_by_key(|verdict| verdict.timestamp);
    verdicts
}

/// Checks each kind of lookup against `captures`, and that `run` has a verdict for each request.
async fn assert_lookups_agree(cluster: &Cluster, captures: &[Capture], run: RunId) {
    let log = cluster.log.with_timeout(TIMEOUT);
    let select = |is_match: &dyn Fn(CaptureKind) -> bool| -> Vec<_> {
        captures
            .iter()
            .map(|capture| capture.header)
            .filter(|header| is_match(header.kind))
            .collect()
    };
    let list_headers = |records: Vec<shadowtee_capture::Record>| {
        Vec::from_iter(records.iter().map(|it| it.header))
    };
    let requests = select(&|kind| matches!(kind, CaptureKind::Inbound { .. }));
    let range = TimeRange { through: captures.last().unwrap().header.timestamp, ..TimeRange::ALL };
    for request in [requests[0], requests[requests.len() - 1]] {
        let CaptureKind::Inbound { session, call_slot } = request.kind else { unreachable!() };
        let history = log.get_session_captures(&[(request.slot, session)], range).await.unwrap();
        let expected = select(&|kind| kind == request.kind);
        assert_eq!(list_headers(history.records), expected);
        assert_eq!(log.find_verdicts(run, &expected).await.unwrap().len(), expected.len());
        let calls = log.get_calls(&[(call_slot, request.id)], range).await.unwrap().records;
        assert_eq!(
            list_headers(calls),
            select(&|kind| kind == CaptureKind::Call { parent: request.id })
        );
    }
    let calls = log.get_context_free_calls(SHARD, range.through, 3).await.unwrap();
    assert_eq!(list_headers(calls), select(&|kind| kind == CaptureKind::ContextFreeCall)[1..]);
    let verdicts = read_verdicts(cluster, run).await;
    assert!(verdicts.iter().map(|it| it.capture_id).eq(requests.iter().map(|it| it.id)));
    let ledger = cluster.wait_for_ledger(|_| true).await.runs[&run].clone();
    assert_eq!((ledger.saved, ledger.pending), (requests.len() as u64, 0));
}

#[tokio::test]
async fn every_read_has_the_same_result_in_each_tier_and_across_both() {
    let mut cluster = Cluster::create(&SETTINGS.replace("'1s'", "'1h'"), POLICY);
    cluster.edit_config(|text| format!("capture.context_free_routes = ['POST /token']\n{text}"));
    cluster.start().await;
    let (tee, run) = (cluster.start_host("agent-1").await, RunId(1000));
    let mut captures = Vec::new();
    for (numbers, old_setting, new_setting) in [(0..2500, "'1h'", "'1s'"), (2500..3000, "", "")] {
        (0..2).for_each(|_| copy_call(&tee, "/token", b""));
        numbers.clone().for_each(|number| copy_request(&tee, number, 1));
        let previous_captures =
            std::mem::replace(&mut captures, assert_all_saved(&cluster, numbers.end).await);
        assert!(captures.starts_with(&previous_captures));
        replay_through(&cluster, run, captures.last().unwrap().header.timestamp).await;
        if old_setting != new_setting {
            restart_log(&mut cluster, old_setting, new_setting).await;
            wait_until_tiered(&cluster).await;
            restart_log(&mut cluster, new_setting, old_setting).await;
        }
    }
    let status = wait_for_shard(&cluster, |_| true).await;
    assert!(status.tier.through < captures.last().unwrap().header.timestamp);
    assert_eq!(status.health.oldest, Some(captures[0].header.timestamp));
    assert_lookups_agree(&cluster, &captures, run).await;

    restart_log(&mut cluster, "'1h'", "'1s'").await;
    wait_until_tiered(&cluster).await;
    for name in LOG_NODES {
        wait_until_ok(async || {
            let files = read_files(&cluster.config.get_node_directory("log", name).join("shard-0"));
            let byte_count: usize = files.iter().map(Vec::len).sum();
            (byte_count < 1400 << 10).then_some(()).ok_or(format!("{name} has {byte_count} bytes"))
        })
        .await;
    }
    assert!(read_captures(&cluster).await == captures);
    assert_lookups_agree(&cluster, &captures, run).await;
}

#[tokio::test]
async fn every_replica_has_each_object_through_kills_damage_and_replacement() {
    let mut cluster = start_cluster(SETTINGS).await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 2);
    wait_until_tiered(&cluster).await;

    // The Raft log keeps its captures while a replica cannot take a copy.
    let leader = cluster.get_leader(SHARD).await;
    cluster.stop(&leader, Signal::KILL);
    let stalled = wait_for_problem(&cluster, &format!("{leader} has not confirmed")).await;
    let later = stalled.health.now + Duration::from_secs(2);
    assert_eq!(
        wait_for_shard(&cluster, |it| it.health.now > later).await.tier.through,
        stalled.tier.through
    );

    // It returns with an empty disk, and another replica's copies are corrupt or truncated.
    std::fs::remove_dir_all(cluster.config.get_node_directory("log", &leader)).unwrap();
    let damaged_name = cluster.get_leader(SHARD).await;
    let intact = read_copies_before(&cluster, &damaged_name, stalled.tier.through);
    for (index, (name, bytes)) in intact.iter().enumerate() {
        let mut bytes = bytes.clone();
        if index % 2 == 0 {
            bytes[0] ^= 1
        } else {
            bytes.truncate(bytes.len() / 2)
        }
        std::fs::write(get_object_directory(&cluster, &damaged_name).join(name), bytes).unwrap();
    }
    let captures = assert_all_saved(&cluster, traffic.stop()).await;
    cluster.spawn(&leader);
    let through = wait_until_tiered(&cluster).await.tier.through;
    let wait_for_copies = async |cluster: &Cluster, names: &[&str]| {
        wait_until_ok(async || {
            let mut copies = names.iter().map(|name| read_copies_before(cluster, name, through));
            let first = copies.next().unwrap();
            let is_intact = intact.iter().all(|(name, bytes)| first.get(name) == Some(bytes));
            (is_intact && copies.all(|other| other == first))
                .then_some(first)
                .ok_or("the copies differ".into())
        })
        .await
    };
    let copies = wait_for_copies(&cluster, &LOG_NODES).await;

    // A replacement cannot become a voter while it lacks an object.
    let new_names = ["log-4", "log-5", "log-6"];
    let sections = new_names.map(|name| format!("log.{name}.address = '{}'\n", allocate_address()));
    cluster.edit_config(|text| sections.concat() + &text);
    cluster.reload_config();
    let obstacle = get_object_directory(&cluster, "log-4").join(copies.keys().next().unwrap());
    std::fs::create_dir_all(&obstacle).unwrap();
    new_names.iter().for_each(|name| cluster.spawn(name));
    let rebalance = async |cluster: &Cluster, timeout| {
        let mut arguments = vec!["shard", "rebalance", "--timeout", timeout];
        arguments.extend(LOG_NODES.iter().flat_map(|name| ["--drain", name]));
        let output = cluster.run(&arguments).await;
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    wait_until_ok(async || {
        let message = rebalance(&cluster, "0s").await.expect_err("log-4 lacks an object");
        let has_others = read_copies_before(&cluster, "log-4", through).len() + 1 == copies.len();
        (has_others && message.contains("entries left to copy")).then_some(()).ok_or(message)
    })
    .await;
    std::fs::remove_dir(obstacle).unwrap();
    wait_until_ok(async || rebalance(&cluster, "100s").await).await;
    assert!(new_names.iter().all(|name| read_copies_before(&cluster, name, through) == copies));
    for name in LOG_NODES {
        wait_until_ok(async || {
            read_copies(&cluster, name).is_empty().then_some(()).ok_or(name.into())
        })
        .await;
        cluster.stop(name, Signal::KILL);
    }
    assert!(read_captures(&cluster).await == captures);
}

#[tokio::test]
async fn retention_by_bytes_counts_both_tiers_and_expires_pending_captures() {
    let mut cluster = start_cluster(&SETTINGS.replace("16 MiB", "4 MiB")).await;
    let (tee, run) = (cluster.start_host("agent-1").await, RunId(1000));
    (0..500).for_each(|number| copy_request(&tee, number, 0));
    let captures = assert_all_saved(&cluster, 500).await;
    wait_until_tiered(&cluster).await;
    replay_through(&cluster, run, captures[199].header.timestamp).await;
    let traffic = Traffic::start(&[tee], 20);
    wait_for_shard(&cluster, |it| it.health.purged_through > captures[499].header.timestamp).await;
    let request_count = 500 + traffic.stop();
    let saved_count = cluster.wait_for_requests(request_count).await.cluster.saved;
    let status = wait_until_tiered(&cluster).await;
    assert!((1..4 << 20).contains(&status.tier.stored_bytes), "{:?}", status.tier);
    wait_until_ok(async || {
        let retained_count = read_captures(&cluster).await.len() as u64;
        let ledger = cluster.wait_for_ledger(|_| true).await.runs[&run].clone();
        assert_eq!((ledger.saved, ledger.compared), (saved_count, 200));
        assert!(ledger.dropped.get(DropReason::RetentionExpired) >= 300, "{ledger:?}");
        let purged_through = status.health.purged_through;
        let is_deleted = LOG_NODES
            .iter()
            .all(|name| read_copies_before(&cluster, name, purged_through).is_empty());
        (is_deleted && ledger.pending == retained_count).then_some(()).ok_or(format!("{ledger:?}"))
    })
    .await;
}

#[tokio::test]
async fn an_object_with_different_damage_on_each_replica_is_repaired() {
    let mut cluster = start_cluster(SETTINGS).await;
    let tee = cluster.start_host("agent-1").await;
    (0..500).for_each(|number| copy_request(&tee, number, 0));
    assert_all_saved(&cluster, 500).await;
    let through = wait_until_tiered(&cluster).await.tier.through;
    LOG_NODES.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let copies = read_copies_before(&cluster, LOG_NODES[0], through);
    let (file_name, bytes) = copies.into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let paths = LOG_NODES.map(|name| get_object_directory(&cluster, name).join(&file_name));
    // The first block, the footer, and the footer's length.
    for (path, offset) in paths.iter().zip([0, bytes.len() - 5, bytes.len() - 1]) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1;
        std::fs::write(path, damaged).unwrap();
    }
    LOG_NODES.iter().for_each(|name| cluster.spawn(name));
    wait_until_ok(async || {
        let is_repaired = paths.iter().all(|path| std::fs::read(path).unwrap() == bytes);
        is_repaired.then_some(()).ok_or("a copy is damaged".into())
    })
    .await;
}

#[tokio::test]
async fn objects_that_are_damaged_on_every_replica_expire_and_the_ledger_balances() {
    let mut cluster = start_cluster(SETTINGS).await;
    let (tee, run) = (cluster.start_host("agent-1").await, RunId(1000));
    (0..500).for_each(|number| copy_request(&tee, number, 0));
    let captures = assert_all_saved(&cluster, 500).await;
    let through = wait_until_tiered(&cluster).await.tier.through;
    cluster.log.open_run(run, Timestamp(0), None, 2).await.unwrap();
    let (mut commits, cursor) = (Vec::new(), captures[199].header.timestamp);
    for slots in SlotRange::ALL.split(2) {
        let range = TimeRange { through: cursor, ..TimeRange::ALL };
        commits.push(build_commit(&cluster, PartitionId { run, slots }, range).await);
    }

    // The third replica is down, so the leader cannot know yet that its copies are lost too.
    cluster.stop(LOG_NODES[2], Signal::KILL);
    cluster.stop(LOG_NODES[0], Signal::KILL);
    for (index, name) in LOG_NODES.iter().enumerate() {
        for (file_name, bytes) in read_copies_before(&cluster, name, through) {
            let path = get_object_directory(&cluster, name).join(file_name);
            match index {
                0 => std::fs::remove_file(path).unwrap(),
                1 => std::fs::write(path, "").unwrap(),
                _ => std::fs::write(path, vec![0; bytes.len()]).unwrap(),
            }
        }
    }
    cluster.edit_config(|text| text.replace("tier_after", "retention_age = '3s'\ntier_after"));
    // Two replicas that restart together would wait for the third.
    cluster.spawn(LOG_NODES[0]);
    cluster.log.with_timeout(TIMEOUT).get_shard_statuses().await.unwrap();
    cluster.stop(LOG_NODES[1], Signal::KILL);
    cluster.spawn(LOG_NODES[1]);
    let worker = create_client(&cluster.config, Role::Worker).with_timeout(TIMEOUT);
    for commit in &commits {
        assert_eq!(worker.commit(commit).await.unwrap(), CommitOutcome::Committed);
    }
    let now = wait_for_problem(&cluster, "no replica has an intact copy").await.health.now;
    let status = wait_for_shard(&cluster, |it| it.health.now > now + Duration::from_secs(3)).await;
    assert!(status.health.purged_through < captures[0].header.timestamp);

    cluster.spawn(LOG_NODES[2]);
    wait_for_shard(&cluster, |status| status.health.purged_through >= through).await;
    let ledger = cluster.wait_for_ledger(|_| true).await.runs[&run].clone();
    assert_eq!((ledger.compared, ledger.pending), (200, 0));
    // An object that contains the cursor is estimated as a whole.
    assert!((500..750).contains(&ledger.saved), "{ledger:?}");
    assert_eq!(ledger.dropped.get(DropReason::RetentionExpired), ledger.saved - 200);
}

#[tokio::test]
async fn a_run_covers_the_objects_of_a_shard_and_of_its_child() {
    let mut cluster = start_cluster(SETTINGS).await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 2);
    wait_until_tiered(&cluster).await;
    assert!(cluster.run(&["shard", "split", "--shard-count", "2"]).await.status.success());
    traffic.save_more(&cluster, 400).await;
    let request_count = traffic.stop();
    let end = assert_all_saved(&cluster, request_count).await.last().unwrap().header.timestamp;
    wait_until_ok(async || {
        let shards = cluster.log.get_shard_statuses().await.map_err(|it| it.to_string())?;
        let tiers: Vec<_> = shards.into_iter().map(|status| status.tier).collect();
        let is_tiered = tiers.len() == 2 && tiers.iter().all(|tier| tier.through >= end);
        is_tiered.then_some(()).ok_or(format!("{tiers:?}"))
    })
    .await;
    assert_all_saved(&cluster, request_count).await;
    let run = RunId(1000);
    cluster.log.open_run(run, Timestamp(0), Some(end), 2).await.unwrap();
    cluster.wait_for_ledger(|ledger| ledger.runs[&run].pending == request_count).await;
}

async fn start_with_server() -> (Cluster, ObjectServer) {
    let mut server = ObjectServer::create();
    let mut cluster = Cluster::create(&format!("{SETTINGS}{}", server.format_section()), POLICY);
    tokio::join!(cluster.start(), server.start());
    (cluster, server)
}

#[tokio::test]
async fn an_outage_of_the_object_store_costs_only_local_disk() {
    let (mut cluster, mut server) = start_with_server().await;
    let (tee, run) = (cluster.start_host("agent-1").await, RunId(1000));
    let traffic = Traffic::start(&[tee], 2);
    traffic.save_more(&cluster, 100).await;
    wait_until_tiered(&cluster).await;
    replay_through(&cluster, run, wait_for_shard(&cluster, |_| true).await.health.closed).await;

    // The leader is killed while its upload hangs, and then the store while the next one does.
    server.signal(Signal::STOP);
    for _ in 0..2 {
        wait_for_shard(&cluster, |it| it.tier.through + Duration::from_secs(6) < it.health.now)
            .await;
        let leader = cluster.get_leader(SHARD).await;
        restart_node(&mut cluster, &leader).await;
        traffic.save_more(&cluster, 200).await;
    }
    server.kill();
    let stalled = wait_for_problem(&cluster, "tiering fails").await;
    wait_until_ok(async || {
        let problems = cluster.get_status().await.problems.join("\n");
        problems.contains("shard 0: captures stay").then_some(()).ok_or(problems)
    })
    .await;
    let request_count = traffic.stop();
    let ledger = cluster.wait_for_requests(request_count).await;
    assert_eq!(ledger.cluster.saved, request_count);
    let recent = TimeRange { after: stalled.tier.through, through: stalled.health.closed };
    let chunk =
        cluster.log.with_timeout(TIMEOUT).create_reader(SlotRange::ALL, recent).read_chunk().await;
    assert!(!chunk.unwrap().records.is_empty());
    assert_eq!(wait_for_shard(&cluster, |_| true).await.tier.through, stalled.tier.through);

    server.start().await;
    wait_until_tiered(&cluster).await;
    wait_for_shard(&cluster, |status| status.tier.problems.is_empty()).await;
    let captures = assert_all_saved(&cluster, request_count).await;
    assert!(LOG_NODES.iter().all(|name| read_copies(&cluster, name).is_empty()));

    // A run that has passed its tiered captures keeps an exact ledger without the store.
    let (end, later_run) = (captures.last().unwrap().header.timestamp, RunId(1001));
    replay_through(&cluster, run, end).await;
    cluster.log.set_run_end(run, end).await.unwrap();
    wait_until_tiered(&cluster).await;
    wait_until_tiered(&cluster).await;
    assert_eq!(read_verdicts(&cluster, run).await.len() as u64, request_count);
    cluster.log.open_run(later_run, Timestamp(0), Some(end), 1).await.unwrap();
    let first_object = server.list_objects().await.remove(0);
    server.signal(Signal::STOP);
    restart_log(&mut cluster, "tier_after", "retention_age = '3s'\ntier_after").await;
    let status = wait_for_problem(&cluster, "run 1001 has an estimated ledger").await;
    assert!(!status.tier.problems.concat().contains("run 1000"), "{:?}", status.tier);
    let runs = cluster.wait_for_requests(request_count).await.runs;
    let ledger = runs[&run].clone();
    assert_eq!((ledger.saved, ledger.compared, ledger.pending), (request_count, request_count, 0));
    assert_eq!(runs[&later_run].pending, request_count);

    // Retention goes on without the store, and its deletions are repeated after the outage.
    cluster.log.delete_run(later_run).await.unwrap();
    wait_for_shard(&cluster, |status| status.health.oldest.is_none()).await;
    restart_log(&mut cluster, "", "").await;
    server.signal(Signal::CONT);
    wait_until_ok(async || {
        let objects = server.list_objects().await;
        let is_deleted =
            objects.iter().all(|it| it.size < 200 && it.location != first_object.location);
        is_deleted.then_some(()).ok_or(format!("{objects:?}"))
    })
    .await;
    assert_eq!(cluster.wait_for_ledger(|_| true).await.runs[&run], ledger);
}

#[tokio::test]
async fn a_replica_that_is_down_to_its_reserve_does_not_stop_tiering() {
    let mut cluster = Cluster::create(SETTINGS, POLICY);
    let directory = cluster.config.get_node_directory("log", "log-3");
    std::fs::create_dir_all(&directory).unwrap();
    let script =
        r#"mount -t tmpfs -o size=64m tmpfs "$0" && fallocate -l 57M "$0/filler" && exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", script, directory.to_str().unwrap()];
    cluster.wrappers.insert("log-3".into(), wrapper.map(Into::into).into());
    cluster.start().await;
    let tee = cluster.start_host("agent-1").await;
    (0..100).for_each(|number| copy_request(&tee, number, 0));
    let captures = assert_all_saved(&cluster, 100).await;
    wait_until_tiered(&cluster).await;
    assert!(read_captures(&cluster).await == captures);
}

#[tokio::test]
async fn a_corrupt_object_is_reported_and_never_served_and_teardown_deletes_the_objects() {
    let (mut cluster, mut server) = start_with_server().await;
    let tee = cluster.start_host("agent-1").await;
    (0..500).for_each(|number| copy_request(&tee, number, 0));
    let captures = assert_all_saved(&cluster, 500).await;
    wait_until_tiered(&cluster).await;
    let path = server.list_objects().await.into_iter().max_by_key(|it| it.size).unwrap().location;
    let intact = server.client.get(&path).await.unwrap().bytes().await.unwrap();
    let mut corrupt = intact.to_vec();
    corrupt[intact.len() / 2] ^= 1;
    server.client.put(&path, corrupt.into()).await.unwrap();
    // The nodes may have cached the object.
    restart_log(&mut cluster, "", "").await;
    let expected = format!("object {} is corrupt", path.filename().unwrap());
    let mut reader = cluster
        .log
        .with_timeout(Duration::from_secs(1))
        .create_reader(SlotRange::ALL, TimeRange::ALL);
    let mut read_count = 0;
    wait_until_ok(async || match reader.read_chunk().await {
        Err(error) => error.to_string().contains(&expected).then_some(()).ok_or(error.to_string()),
        Ok(chunk) => {
            read_count += chunk.records.len();
            assert!(read_count < 500, "the corrupt object was served or skipped");
            Err("no read has failed".into())
        }
    })
    .await;
    wait_for_problem(&cluster, &expected).await;
    server.client.put(&path, intact.into()).await.unwrap();
    assert!(read_captures(&cluster).await == captures);

    for name in LOG_NODES.iter().chain(&["controller-1", "agent-1"]) {
        cluster.stop(name, Signal::KILL);
    }
    let other_path = path.as_ref().replace("/shard-0/", "/shard-1/").into();
    server.client.put(&other_path, vec![1].into()).await.unwrap();
    let object_count = server.list_objects().await.len();
    // The stopped nodes may have moved to a copy of this directory.
    let output = cluster.run(&["teardown", "--yes"]).await;
    assert_contains(&String::from_utf8_lossy(&output.stderr), "Pass --object-store");
    assert!(!output.status.success() && server.list_objects().await.len() == object_count);
    assert!(cluster.config.get_node_directory("log", "log-1").exists());

    // One host of several must not delete what the others still need.
    let config = std::fs::read_to_string(cluster.path().join("shadowtee.toml")).unwrap();
    let host_config = config.replace("[cluster]\n", "[cluster]\ndata_directory = 'host'\n");
    std::fs::write(cluster.path().join("host.toml"), host_config).unwrap();
    std::fs::create_dir_all(cluster.path().join("host/log")).unwrap();
    let node_directory = cluster.config.get_node_directory("log", "log-1");
    std::fs::rename(node_directory, cluster.path().join("host/log/log-1")).unwrap();
    let output = cluster.run(&["teardown", "--config", "host.toml", "--yes"]).await;
    assert_contains(&String::from_utf8_lossy(&output.stderr), "--object-store");
    assert!(output.status.success() && server.list_objects().await.len() == object_count);

    // A host whose configuration omits the other members, and that has no replica of shard 1.
    let node_directory = cluster.path().join("alone/log/log-2");
    std::fs::create_dir_all(&node_directory).unwrap();
    let prefix_path = cluster.config.get_node_directory("log", "log-2").join("shard-0.prefix");
    std::fs::copy(prefix_path, node_directory.join("shard-0.prefix")).unwrap();
    let text = std::fs::read_to_string(cluster.path().join("host.toml")).unwrap();
    let lines = text.lines().filter(|it| !it.starts_with("log.") || it.starts_with("log.log-2"));
    let text = Vec::from_iter(lines).join("\n").replace("'host'", "'alone'");
    std::fs::write(cluster.path().join("alone.toml"), text).unwrap();
    let output = cluster.run(&["teardown", "--config", "alone.toml", "--object-store"]).await;
    assert_contains(&String::from_utf8_lossy(&output.stdout), "/shard-1");
    let output = cluster.run(&["teardown", "--config", "alone.toml", "--yes"]).await;
    assert!(output.status.success() && server.list_objects().await.len() == object_count);

    assert!(cluster.run(&["teardown", "--object-store"]).await.status.success());
    assert_eq!(server.list_objects().await.len(), object_count);
    server.kill();
    let output = cluster.run(&["teardown", "--object-store", "--yes"]).await;
    assert_contains(&String::from_utf8_lossy(&output.stderr), "nothing is removed");
    server.start().await;
    let output = cluster.run(&["teardown", "--object-store", "--yes"]).await;
    assert_contains(&String::from_utf8_lossy(&output.stdout), "s3://captures/shadow/checkout/log-");
    assert_eq!(server.list_objects().await, []);
}
