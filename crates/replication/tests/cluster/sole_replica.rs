//! A group's only voter either starts with every acknowledged entry, or refuses to start.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, get_member, wait_until};
use crate::history::build_command;
use crate::{MissingFiles, flip_byte};

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn read_files(cluster: &Cluster) -> Files {
    let paths = cluster.list_files(0, "").into_iter();
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn restore_files(cluster: &Cluster, files: &Files) {
    cluster.list_files(0, "").iter().for_each(|path| fs::remove_file(path).unwrap());
    files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
}

fn truncate_file(path: &Path, length: usize) {
    fs::File::options().write(true).open(path).unwrap().set_len(length as u64).unwrap();
}

async fn create_stopped_cluster() -> Cluster {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.write_commands(300).await;
    wait_until("a checkpoint exists", async || cluster.list_files(0, "checkpoint-b").pop()).await;
    cluster.write_commands(10).await;
    cluster.stop_node(0).await;
    cluster
}

async fn assert_start_is_refused(cluster: &mut Cluster, damage: &str) {
    let files = read_files(cluster);
    let Err(error) = cluster.try_start_node(0).await else { panic!("started after {damage}") };
    assert!(error.to_string().contains("there is no other replica"), "{damage}: {error}");
    assert!(read_files(cluster) == files, "the refused start after {damage} changed a file");
}

#[tokio::test]
async fn damage_to_any_segment_is_refused() {
    let mut cluster = create_stopped_cluster().await;
    let (files, mut random) = (read_files(&cluster), StdRng::seed_from_u64(1));
    for path in [".segment", ".open"].map(|suffix| cluster.list_files(0, suffix)).concat() {
        let length = files[&path].len();
        let mut offsets = vec![8, length - 1];
        offsets.extend((0..4).map(|_| random.random_range(8..length)));
        for offset in offsets {
            flip_byte(&path, offset);
            assert_start_is_refused(&mut cluster, &format!("a flip at {offset} of {path:?}")).await;
            restore_files(&cluster, &files);
            truncate_file(&path, offset);
            assert_start_is_refused(&mut cluster, &format!("a cut at {offset} of {path:?}")).await;
            restore_files(&cluster, &files);
        }
        fs::remove_file(&path).unwrap();
        assert_start_is_refused(&mut cluster, &format!("the removal of {path:?}")).await;
        restore_files(&cluster, &files);
    }
    cluster.start_node(0).await;
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn damage_to_another_file_loses_nothing() {
    let mut cluster = create_stopped_cluster().await;
    for name in ["vote", "first-index", "acknowledged-end", "checkpoint-a", "checkpoint-b"] {
        let path = cluster.get_group_directory(0).join(name);
        for damage_file in [flip_byte, truncate_file] {
            let content = fs::read(&path).unwrap();
            damage_file(&path, 12);
            cluster.start_node(0).await;
            cluster.write_commands(10).await;
            cluster.assert_complete(0).await;
            cluster.stop_node(0).await;
            if name.starts_with("checkpoint") {
                fs::write(&path, content).unwrap();
            }
        }
    }
}

#[tokio::test]
async fn loss_is_refused_before_configured_members_join_and_accepted_with_trust() {
    let mut cluster = create_stopped_cluster().await;
    let path = cluster.list_files(0, ".open").pop().unwrap();
    flip_byte(&path, fs::read(&path).unwrap().len() - 1);
    cluster.options.initial_members = (0..3).map(get_member).collect();
    assert_start_is_refused(&mut cluster, "a flip in the last entry").await;

    cluster.options.initial_members.truncate(1);
    cluster.acknowledged.pop_last();
    for should_trust_disk in [true, false] {
        cluster.options.should_trust_disk = should_trust_disk;
        cluster.start_node(0).await;
        cluster.write_commands(10).await;
        cluster.assert_complete(0).await;
        cluster.stop_node(0).await;
    }
}

#[tokio::test]
async fn the_loss_of_all_files_is_refused() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.write_commands(10).await;
    let path = cluster.get_group_directory(0).with_file_name("groups.formed").join("group");
    wait_until("the formation is recorded", async || path.exists().then_some(())).await;
    cluster.stop_node(0).await;
    restore_files(&cluster, &Files::new());
    assert_start_is_refused(&mut cluster, "the removal of all files").await;
    cluster.options.should_trust_disk = true;
    cluster.acknowledged.clear();
    cluster.start_node(0).await;
    cluster.write_commands(10).await;
}

#[tokio::test]
async fn trust_gives_up_only_the_corrupt_entry_before_the_checkpoint() {
    let mut cluster = create_stopped_cluster().await;
    // The first checkpoint can be as early as entry 51, which precedes the second segment.
    flip_byte(&cluster.list_files(0, ".segment")[0], 5000);
    for should_trust_disk in [true, false] {
        cluster.options.should_trust_disk = should_trust_disk;
        cluster.start_node(0).await;
        cluster.write_commands(10).await;
        let group = cluster.get_group(0);
        let is_repaired = || group.get_status().missing_entry_count == 0;
        wait_until("the segment is rewritten", async || is_repaired().then_some(())).await;
        let mut lost_count = 0;
        for (&index, &serial) in &cluster.acknowledged {
            let command = group.read_entries(index..index + 1, 0).await.unwrap().remove(0).command;
            assert!(command.is_empty() || command == build_command(serial));
            lost_count += u32::from(command.is_empty());
        }
        assert_eq!(lost_count, 1);
        cluster.stop_node(0).await;
    }
}

#[tokio::test]
async fn a_learner_beside_the_only_voter_restarts_without_its_segments() {
    let mut cluster = Cluster::start(1, 2).await;
    cluster.write_commands(100).await;
    // Node 1 stays a learner while it reports a missing entry.
    let storage = Arc::new(MissingFiles);
    cluster.get_group(1).set_external_storage(Arc::downgrade(&storage) as _);
    let members = [get_member(0), get_member(1)];
    wait_until("node 1 is a learner", async || {
        cluster.get_group(0).change_members(&members).await.unwrap_err();
        (cluster.get_group(0).get_status().members.len() == 2).then_some(())
    })
    .await;
    drop(storage);
    cluster.assert_complete(1).await;
    cluster.stop_node(1).await;
    fs::remove_file(&cluster.list_files(1, "")[0]).unwrap();
    cluster.start_node(1).await;
    cluster.write_commands(10).await;
    cluster.assert_complete(1).await;
}

#[tokio::test]
async fn the_only_voter_waits_for_an_unconfigured_founder_only_with_an_empty_disk() {
    let mut cluster = Cluster::start(1, 2).await;
    cluster.write_commands(10).await;
    cluster.change_members(1..2).await.unwrap();
    cluster.stop_node(0).await;
    cluster.write_commands(10).await;
    cluster.stop_node(1).await;
    cluster.options.unconfigured_names = vec![get_member(0).name];
    // Without its vote, the replica consults its peers as it does after a reboot.
    fs::remove_file(cluster.get_group_directory(1).join("vote")).unwrap();
    cluster.start_node(1).await;
    cluster.wait_until_active(1).await;
    cluster.write_commands(10).await;
    cluster.assert_complete(1).await;

    cluster.stop_node(1).await;
    cluster.directory_suffix = "-empty";
    cluster.options.initial_members.append(&mut cluster.options.other_nodes);
    cluster.start_node(1).await;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert_eq!(cluster.get_group(1).get_status().phase, crate::ReplicaPhase::Consulting);
}
