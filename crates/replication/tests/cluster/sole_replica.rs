//! A group's only voter either starts with every acknowledged entry, or refuses to start.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::flip_byte;
use crate::harness::{Cluster, get_member, wait_until};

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
