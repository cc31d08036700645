use rustix::process::Signal;
use shadowtee_capture::{DropReason, Record, RunId, ShardId, SlotRange, Timestamp};
use shadowtee_log::{Ledger, PartitionId, TimeRange, sum_ledgers};
use shadowtee_rpc::Role;
use shadowtee_testing::{TIMEOUT, wait_until_ok};

use crate::cluster::{Cluster, LOG_NODES, create_client};
use crate::traffic::*;

#[tokio::test]
async fn retention_by_bytes_frees_every_replica_and_expires_pending_captures() {
    let settings = "shard_count = 1\n[storage]\nclosing_lag = '2s'\nretention_bytes = '2 MiB'";
    let mut cluster = start_cluster(settings).await;
    let partition = PartitionId { run: RunId(1000), slots: SlotRange::ALL };
    cluster.log.open_run(partition.run, Timestamp(0), None, 1).await.unwrap();
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 50);
    // About 8 MiB.
    cluster.wait_for_ledger(|ledger| ledger.cluster.saved > 25_000).await;
    let saved_count = cluster.wait_for_requests(traffic.stop()).await.cluster.saved;
    for name in LOG_NODES {
        wait_until_ok(async || {
            let files = read_files(&cluster.config.get_node_directory("log", name));
            let byte_count: usize = files.iter().map(Vec::len).sum();
            (byte_count < 3 << 20).then_some(()).ok_or(format!("{name} has {byte_count} bytes"))
        })
        .await;
    }

    let leader = cluster.get_leader(ShardId(0)).await;
    cluster.stop(&leader, Signal::KILL);
    wait_until_ok(async || {
        let retained_count = get_request_numbers(&read_captures(&cluster).await).len() as u64;
        let run = cluster.wait_for_ledger(|_| true).await.runs[&partition.run].clone();
        assert_eq!(run.saved, saved_count);
        assert!(
            run.pending > 1000 && run.dropped.get(DropReason::RetentionExpired) > 15_000,
            "{run:?}"
        );
        (run.pending == retained_count).then_some(()).ok_or(format!("{retained_count}: {run:?}"))
    })
    .await;
    let cursor = cluster.log.get_partition(partition).await.unwrap().unwrap().cursor;
    let chunk = cluster.log.create_reader(partition.slots, TimeRange::ALL).read_chunk().await;
    assert!(chunk.unwrap().purged_through >= Some(cursor) && cursor > Timestamp(0));
}

#[tokio::test]
async fn retention_by_age_empties_an_idle_log_and_keeps_the_totals() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '3s'\nretention_age = '4s'").await;
    let tee = cluster.start_host("agent-1").await;
    let sent_at = cluster.log.get_cluster_time().await.unwrap();
    (0..100).for_each(|number| copy_request(&tee, number, 0));
    let totals = cluster.wait_for_requests(100).await.cluster;
    assert!(totals.saved > 0);
    drop(tee);
    let saved_at = cluster.log.get_cluster_time().await.unwrap();
    for shard in cluster.log.get_slot_table().shards() {
        let health = wait_until_ok(async || {
            let health = cluster.log.get_shard_status(shard).await.unwrap().health;
            assert!(health.purged_through <= health.now - cluster.config.storage.retention_age);
            if health.purged_through > saved_at { Ok(health) } else { Err(format!("{health:?}")) }
        })
        .await;
        assert!(health.oldest.is_none() && health.purged_through > sent_at);
    }
    assert_eq!(read_captures(&cluster).await, []);
    wait_until_ok(async || {
        let shards = cluster.log.get_shard_statuses().await.unwrap();
        assert_eq!(sum_ledgers(&shards).cluster, totals);
        let is_retired = shards.iter().all(|status| status.producers.is_empty());
        is_retired.then_some(()).ok_or(format!("{shards:?}"))
    })
    .await;
}

#[tokio::test]
async fn a_full_disk_gives_counted_drops_and_loses_nothing_saved() {
    let mut cluster = Cluster::create("shard_count = 1", POLICY);
    // Two replicas get small disks, so the outcome does not depend on which of the three leads.
    for name in &LOG_NODES[1..] {
        let directory = cluster.config.get_node_directory("log", name);
        std::fs::create_dir_all(&directory).unwrap();
        let script = r#"mount -t tmpfs -o size=64m tmpfs "$0" && exec "$@""#;
        let wrapper = ["unshare", "--mount", "sh", "-c", script, directory.to_str().unwrap()];
        cluster.wrappers.insert(name.to_string(), wrapper.map(Into::into).into());
    }
    cluster.start().await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 10);
    traffic.save_more(&cluster, 300).await;

    let get_filler_path = |name: &&str| {
        let directory = cluster.config.get_node_directory("log", name);
        format!("/proc/{}/root{}/filler", cluster.get_process_id(name), directory.display())
    };
    let filler_paths: Vec<_> = LOG_NODES[1..].iter().map(get_filler_path).collect();
    filler_paths.iter().for_each(|path| std::fs::write(path, vec![1; 57 << 20]).unwrap());
    let is_full = |ledger: &Ledger| ledger.cluster.dropped.get(DropReason::LogFull) > 300;
    let saved_count = cluster.wait_for_ledger(is_full).await.cluster.saved;
    assert!(cluster.log.get_shard_status(ShardId(0)).await.unwrap().health.is_full);

    filler_paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    cluster.wait_for_ledger(|ledger| ledger.cluster.saved > saved_count + 300).await;
    let ledger = cluster.wait_for_requests(traffic.stop()).await.cluster;
    assert_eq!(ledger.dropped.total(), ledger.dropped.get(DropReason::LogFull), "{ledger:?}");
    let numbers = get_request_numbers(&read_captures(&cluster).await);
    assert_eq!(numbers.len() as u64, ledger.saved);
    assert!(numbers[..300].iter().copied().eq(0..300));
}

#[tokio::test]
async fn a_node_refuses_to_start_with_another_shard_count() {
    let mut cluster = start_cluster("shard_count = 2").await;
    cluster.stop("log-1", Signal::TERM);
    cluster.edit_config(|text| text.replace("shard_count = 2", "shard_count = 3"));
    let output = cluster.run(&["log", "--name", "log-1"]).await;
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("2 shards, but cluster.shard_count is 3"), "{message}");
    assert_eq!(output.status.code(), Some(2));
}

#[tokio::test]
async fn retention_purges_a_dictionary_after_its_last_record() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '2s'\nretention_age = '8s'").await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 20);
    let mut reader = cluster.log.create_merged_reader(TimeRange::ALL);
    let mut first_id = None;
    // The dictionary is renewed, and every record is decodable while it is retained.
    let last_use = wait_until_ok(async || {
        for record in reader.read_records().await.unwrap().unwrap() {
            cluster.log.create_decoder().unwrap().decode(&record).unwrap();
            first_id = first_id.or(record.get_dictionary_id());
            if record.get_dictionary_id().is_some_and(|id| Some(id) != first_id) {
                return Ok(record.header.timestamp);
            }
        }
        Err(format!("no dictionary after {first_id:?}"))
    })
    .await;
    traffic.stop();
    // The controller decodes captures for the UI.
    let controller = create_client(&cluster.config, Role::Controller);
    wait_until_ok(async || match controller.get_dictionary(first_id.unwrap()).await {
        Ok(None) => Ok(()),
        _ => Err("the dictionary is still stored".into()),
    })
    .await;
    let shards = cluster.log.get_shard_statuses().await.unwrap();
    assert!(shards.iter().all(|status| status.health.purged_through >= last_use));
}

#[tokio::test]
async fn a_tee_that_outlives_a_teardown_is_counted_from_zero() {
    let mut cluster = start_cluster("shard_count = 2").await;
    let tee = cluster.start_host("agent-1").await;
    for shard_count in [2, 3] {
        (0..100).for_each(|number| copy_request(&tee, number, 1));
        copy_undeclared_request(&tee);
        assert_eq!(cluster.wait_for_requests(101).await.cluster.saved, 100);
        for name in LOG_NODES.iter().chain(&["controller-1", "agent-1"]) {
            cluster.stop(name, Signal::KILL);
        }
        assert!(cluster.run(&["teardown", "--yes"]).await.status.success());
        cluster.edit_config(|text| {
            text.replace("shard_count = 2", &format!("shard_count = {shard_count}"))
        });
        cluster.reload_config();
        cluster.start().await;
        cluster.spawn("agent-1");
        cluster.wait_for_ledger(|ledger| !ledger.producers.is_empty()).await;
    }
    (0..100).for_each(|number| copy_request(&tee, number, 1));
    let ledger = cluster
        .wait_for_ledger(|ledger| ledger.cluster.calls.copied > 0 && ledger.cluster.saved == 100)
        .await;
    assert_eq!((ledger.cluster.copied, ledger.producers.len()), (100, 1));
    assert!(ledger.cluster.calls.copied <= 100 && ledger.cluster.masking_drops.is_empty());
}

#[tokio::test]
async fn a_client_with_too_few_shards_fails_and_names_the_setting() {
    let cluster = start_cluster("shard_count = 4").await;
    cluster.edit_config(|text| text.replace("shard_count = 4", ""));
    for arguments in [&["ledger"][..], &["capture", "export"]] {
        let output = cluster.run(arguments).await;
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "{output:?}");
        assert!(message.contains("shard_count is 2, but the log was created with 4"), "{message}");
    }
}

#[tokio::test]
async fn teardown_follows_a_linked_directory_and_keeps_the_files_of_other_programs() {
    let cluster = Cluster::create("", POLICY);
    let own_paths = [
        "disk/log-1/shard-0/segment",
        "disk/former/shard-count",
        "data/output/log.log-1.log",
        "data/snapshots/20270107T120000Z-0f3a/manifest.json",
    ];
    let other_paths =
        ["disk/nginx/access.log", "data/snapshots/nightly.dump", "data/output/job.log"];
    for path in own_paths.iter().chain(&other_paths).map(|path| cluster.path().join(path)) {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, "content").unwrap();
    }
    std::os::unix::fs::symlink("../disk", cluster.path().join("data/log")).unwrap();
    assert!(cluster.run(&["teardown", "--yes"]).await.status.success());
    let exists = |path| cluster.path().join(path).exists();
    assert_eq!((own_paths.map(exists), other_paths.map(exists)), ([false; 4], [true; 3]));
}

#[tokio::test]
async fn a_restored_log_saves_no_capture_whose_dictionary_it_lacks() {
    let mut cluster = start_cluster("shard_count = 2\n[storage]\nclosing_lag = '2s'").await;
    let run_while_stopped = |cluster: &mut Cluster, script: &str| {
        for name in LOG_NODES {
            cluster.stop(name, Signal::KILL);
        }
        let mut command = std::process::Command::new("sh");
        command.args(["-c", script]).current_dir(&cluster.config.cluster.data_directory);
        assert!(command.status().unwrap().success());
        LOG_NODES.iter().for_each(|name| cluster.spawn(name));
    };
    let tee = cluster.start_host("agent-1").await;
    run_while_stopped(&mut cluster, "cp -a log backup");
    let traffic = Traffic::start(&[tee], 10);
    let mut reader = cluster.log.with_timeout(TIMEOUT).create_merged_reader(TimeRange::ALL);
    wait_until_ok(async || {
        let records = reader.read_records().await.unwrap().unwrap();
        records.iter().find_map(Record::get_dictionary_id).ok_or("no dictionary is in use".into())
    })
    .await;
    run_while_stopped(&mut cluster, "rm -r log && mv backup log");
    cluster.reload_config();
    cluster.wait_for_ledger(|ledger| ledger.cluster.saved > 300).await;
    traffic.stop();
    // This decodes each one.
    assert!(read_captures(&cluster).await.len() > 300);
}
