//! The replicated files that hold snapshots and change logs, while log nodes fail.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use rustix::process::Signal;
use shadowtee_log::{FILE_BLOCK_BYTES, FileClient, FileError};
use shadowtee_rpc::Role;
use shadowtee_testing::{allocate_address, wait_until_ok};
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, LOG_NODES, create_client};
use crate::membership::rebalance;
use crate::object_server::ObjectServer;
use crate::traffic::start_cluster;

const NAME: &str = "1.changes";
const BLOCK_BYTES: usize = FILE_BLOCK_BYTES as usize;
/// Two whole blocks and a part of the third.
const FILE_BYTES: usize = 2 * BLOCK_BYTES + 1000;

/// Returns bytes that differ at every offset.
fn create_content(length: usize) -> Bytes {
    (0_u32..).flat_map(u32::to_be_bytes).take(length).collect()
}

/// Extends the file `name` from `start` to the end of `content`.
async fn write_file(client: &FileClient, name: &str, content: Bytes, mut start: usize) {
    while start < content.len() {
        let index = start / BLOCK_BYTES;
        let end = content.len().min((index + 1) * BLOCK_BYTES);
        let block = content.slice(index * BLOCK_BYTES..end);
        wait_until_ok(async || {
            let write = client.write_block(name, index as u64, block.clone(), start % BLOCK_BYTES);
            write.await.map_err(|error| error.to_string())
        })
        .await;
        start = end;
    }
}

/// Reads the sealed file `name` as a new worker would.
async fn assert_content(cluster: &Cluster, name: &str, expected: &[u8]) {
    let (client, mut content) =
        (FileClient::new(&create_client(&cluster.config, Role::Worker)), vec![]);
    loop {
        let read = async || match client.read_chunk(name, content.len() as u64, 3 << 20).await {
            Err(FileError::Unavailable(cause)) => Err(cause),
            result => Ok(result.unwrap()),
        };
        let chunk = wait_until_ok(read).await;
        content.extend_from_slice(&chunk.bytes);
        if chunk.bytes.is_empty() {
            assert!(chunk.state.is_sealed);
            return assert!(content == expected, "{} of {} bytes", content.len(), expected.len());
        }
    }
}

async fn create_file(cluster: &Cluster, name: &str) -> Bytes {
    let (client, content) = (FileClient::new(&cluster.log), create_content(FILE_BYTES));
    write_file(&client, name, content.clone(), 0).await;
    client.seal_file(name, FILE_BYTES as u64).await.unwrap();
    content
}

fn list_blocks(cluster: &Cluster, node: &str) -> Vec<PathBuf> {
    let directory = cluster.config.get_node_directory("log", node).join("files").join(NAME);
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some()).collect()
}

async fn wait_for_block_count(cluster: &Cluster, nodes: &[&str], expected_count: usize) {
    wait_until_ok(async || {
        let blocks = Vec::from_iter(nodes.iter().map(|node| list_blocks(cluster, node)));
        let is_expected = blocks.iter().all(|paths| paths.len() == expected_count);
        is_expected.then_some(()).ok_or(format!("{blocks:?}"))
    })
    .await;
}

async fn wait_until_ready(cluster: &Cluster, node: &str) {
    wait_until_ok(async || {
        let output = cluster.run(&["ready", "log", "--name", node]).await;
        output.status.success().then_some(()).ok_or(format!("{output:?}"))
    })
    .await;
}

async fn replace_each_disk(cluster: &mut Cluster) {
    for node in LOG_NODES {
        wait_until_ready(cluster, node).await;
    }
    for node in LOG_NODES {
        cluster.stop(node, Signal::KILL);
        fs::remove_dir_all(cluster.config.get_node_directory("log", node)).unwrap();
        cluster.spawn(node);
        wait_until_ready(cluster, node).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_bytes_survive_the_loss_of_each_disk_in_turn() {
    let mut cluster = start_cluster("").await;
    let (client, content) = (FileClient::new(&cluster.log), create_content(16 * BLOCK_BYTES));
    let (stop, mut length) = (CancellationToken::new(), 2 * BLOCK_BYTES - 50_000);
    write_file(&client, NAME, content.slice(..length), 0).await;
    let append = async {
        while !stop.is_cancelled() {
            let end = content.len().min(length + 9_973);
            write_file(&client, NAME, content.slice(..end), length).await;
            length = end;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let inject_faults = async {
        let _stop_guard = stop.drop_guard_ref();
        replace_each_disk(&mut cluster).await;
    };
    tokio::join!(append, inject_faults);

    cluster.signal("log-1", Signal::STOP);
    client.seal_file(NAME, length as u64).await.unwrap();
    assert_content(&cluster, NAME, &content[..length]).await;
    let result = client.write_block(NAME, 99, "late".into(), 0).await;
    assert_eq!(result, Err(FileError::Closed(NAME.into())));
    cluster.stop("log-1", Signal::KILL);
    cluster.stop("log-2", Signal::KILL);
    let result = client.write_block("2.changes", 0, "minority".into(), 0).await;
    assert!(matches!(result, Err(FileError::Unavailable(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_blocks_are_repaired_and_a_returning_replica_deletes_its_copy() {
    let mut cluster = start_cluster("").await;
    let content = create_file(&cluster, NAME).await;
    wait_for_block_count(&cluster, &LOG_NODES, 3).await;
    let paths = [list_blocks(&cluster, "log-1"), list_blocks(&cluster, "log-2")].concat();
    let originals = Vec::from_iter(paths.iter().map(|path| fs::read(path).ok()));
    for (path, original) in paths.iter().zip(&originals) {
        let mut damaged = original.clone().unwrap();
        damaged[100] ^= 1;
        fs::write(path, damaged).unwrap();
    }
    assert_content(&cluster, NAME, &content).await;
    wait_until_ok(async || {
        let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).ok()));
        (contents == originals).then_some(()).ok_or("a block is not repaired".into())
    })
    .await;

    let worker = FileClient::new(&create_client(&cluster.config, Role::Worker));
    assert!(worker.delete_file(NAME).await.unwrap_err().to_string().contains("permission denied"));
    wait_until_ready(&cluster, "log-3").await;
    cluster.stop("log-3", Signal::KILL);
    let client = FileClient::new(&cluster.log);
    wait_until_ok(async || client.delete_file(NAME).await.map_err(|it| it.to_string())).await;
    cluster.spawn("log-3");
    wait_for_block_count(&cluster, &LOG_NODES, 0).await;
    assert_eq!(worker.read_chunk(NAME, 0, 1).await.unwrap_err(), FileError::Missing(NAME.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_proves_that_a_file_is_missing() {
    let mut cluster = start_cluster("").await;
    let client = FileClient::new(&cluster.log);
    // A replica that has copied a block from one peer has polled the other one too.
    create_file(&cluster, NAME).await;
    wait_for_block_count(&cluster, &LOG_NODES, 3).await;
    for node in ["log-1", "log-2"] {
        fs::remove_file(&list_blocks(&cluster, node)[0]).unwrap();
        wait_for_block_count(&cluster, &[node], 3).await;
    }
    cluster.stop("log-3", Signal::KILL);
    let check_absence = async || match client.read_chunk("2.changes", 0, 1).await {
        Err(FileError::Missing(_)) => Ok(()),
        result => Err(format!("{result:?}")),
    };
    wait_until_ok(check_absence).await;

    // A restart on the same disk loses no file.
    cluster.stop("log-2", Signal::KILL);
    cluster.spawn("log-2");
    wait_until_ok(check_absence).await;

    cluster.stop("log-2", Signal::KILL);
    fs::remove_dir_all(cluster.config.get_node_directory("log", "log-2").join("files")).unwrap();
    cluster.spawn("log-2");
    wait_for_block_count(&cluster, &["log-2"], 3).await;
    assert!(check_absence().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn files_move_with_the_first_shard_to_other_nodes() {
    let mut cluster = start_cluster("").await;
    let (content, new_nodes) = (create_file(&cluster, NAME).await, ["log-4", "log-5", "log-6"]);
    let sections = new_nodes.map(|it| format!("log.{it}.address = '{}'\n", allocate_address()));
    cluster.edit_config(|text| sections.concat() + &text);
    cluster.reload_config();
    new_nodes.iter().for_each(|node| cluster.spawn(node));
    wait_until_ok(async || rebalance(&cluster, &LOG_NODES).await).await;
    assert_eq!(new_nodes.map(|node| list_blocks(&cluster, node).len()), [3; 3]);
    wait_for_block_count(&cluster, &LOG_NODES, 0).await;
    LOG_NODES.iter().for_each(|node| _ = cluster.stop(node, Signal::KILL));
    assert_content(&cluster, NAME, &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_blocks_move_to_the_object_store_until_deletion_or_teardown() {
    let mut server = ObjectServer::create();
    let mut cluster = start_cluster(&server.format_section()).await;
    let content = create_file(&cluster, NAME).await;
    wait_until_ok(async || {
        let problems = cluster.get_status().await.problems.join("\n");
        problems.contains("cannot update the snapshots in").then_some(()).ok_or(problems)
    })
    .await;
    assert_content(&cluster, NAME, &content).await;

    server.start().await;
    let wait_for_object_count = async |expected_count| {
        wait_until_ok(async || {
            let objects = server.list_objects().await;
            (objects.len() == expected_count).then_some(()).ok_or(format!("{objects:?}"))
        })
        .await;
    };
    create_file(&cluster, "2.snapshot").await;
    wait_for_object_count(4).await;
    wait_for_block_count(&cluster, &LOG_NODES, 1).await;
    replace_each_disk(&mut cluster).await;
    assert_content(&cluster, NAME, &content).await;

    FileClient::new(&cluster.log).delete_file(NAME).await.unwrap();
    wait_for_object_count(2).await;
    LOG_NODES.iter().chain(&["controller-1"]).for_each(|it| _ = cluster.stop(it, Signal::KILL));
    let output = cluster.run(&["teardown", "--yes", "--object-store"]).await;
    assert!(output.status.success(), "{output:?}");
    assert_eq!((server.list_objects().await, list_blocks(&cluster, "log-1")), (vec![], vec![]));
}
