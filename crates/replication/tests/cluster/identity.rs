//! A replica enters only its own group, with its current directory.

use std::fs;
use std::time::Duration;

use shadowtee_replication::ReplicaPhase;

use crate::harness::{Cluster, get_member, wait_until};

/// Commits the first commands of three nodes, with an incarnation that no other test has.
async fn start_incarnation(cluster: &mut Cluster) {
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster.next_serial = (1 << 48) + (u64::from(rand::random::<u32>()) << 16);
    cluster.write_commands(10).await;
    for index in 0..3 {
        let is_recorded = || {
            let content = fs::read(cluster.get_group_directory(index).join("incarnation"));
            content.is_ok_and(|content| !content.is_empty())
        };
        wait_until("the incarnation is recorded", async || is_recorded().then_some(())).await;
        cluster.wait_until_active(index).await;
    }
}

fn copy_replica(cluster: &mut Cluster, index: usize, suffix: &'static str) {
    let paths = cluster.list_files(index, "");
    cluster.directory_suffix = suffix;
    let directory = cluster.get_group_directory(index);
    let _ = fs::remove_dir_all(&directory);
    fs::create_dir_all(&directory).unwrap();
    for path in paths {
        fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap();
    }
}

/// A replica whose marker is accepted leaves this phase at once.
async fn assert_keeps_consulting(cluster: &Cluster, index: usize) {
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.get_group(index).get_status().phase, ReplicaPhase::Consulting);
}

#[tokio::test]
async fn a_node_of_another_group_is_not_added() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.write_commands(10).await;
    cluster.options.initial_members = vec![get_member(1)];
    cluster.start_node(1).await;
    cluster.wait_until_active(1).await;
    let message = cluster.change_members(0..2).await.unwrap_err();
    assert!(
        message.contains("the leader and node-1 hold group of different clusters"),
        "{message}"
    );
    assert_eq!(cluster.get_group(0).get_status().members.len(), 1);
}

#[tokio::test]
async fn a_group_keeps_three_voters() {
    let cluster = Cluster::start(3, 3).await;
    let message = cluster.change_members(0..1).await.unwrap_err();
    assert!(message.starts_with("only 1 of 3 replicas would remain"), "{message}");
}

#[tokio::test]
async fn a_former_directory_does_not_vote() {
    let mut cluster = Cluster::new(3, 3);
    start_incarnation(&mut cluster).await;
    cluster.stop_node(0).await;
    copy_replica(&mut cluster, 0, "-moved");
    cluster.start_node(0).await;
    cluster.wait_until_active(0).await;
    cluster.stop_node(2).await;
    cluster.write_commands(10).await;
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;

    cluster.directory_suffix = "";
    cluster.start_node(0).await;
    cluster.start_node(2).await;
    assert_keeps_consulting(&cluster, 0).await;
    cluster.start_node(1).await;
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn a_replica_of_an_earlier_incarnation_does_not_join() {
    let mut cluster = Cluster::new(3, 3);
    start_incarnation(&mut cluster).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    cluster.directory_suffix = "-later";
    cluster.acknowledged.clear();
    start_incarnation(&mut cluster).await;
    cluster.stop_node(0).await;
    cluster.directory_suffix = "";
    copy_replica(&mut cluster, 0, "-later");
    cluster.start_node(0).await;
    cluster.write_commands(10).await;
    assert_keeps_consulting(&cluster, 0).await;
}

#[tokio::test]
async fn the_membership_of_another_group_removes_no_replica() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(10).await;
    cluster.assert_complete(0).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    let own_options = cluster.options.clone();
    cluster.options.initial_members = vec![get_member(3)];
    cluster.start_node(3).await;
    cluster.wait_until_active(3).await;

    cluster.options = own_options;
    cluster.options.other_nodes = vec![get_member(3)];
    cluster.options.should_trust_disk = true;
    cluster.start_node(0).await;
    cluster.wait_until_active(0).await;
    // A replica without a leader asks its peers every 3 s.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(cluster.get_group(0).get_status().phase, ReplicaPhase::Active);
}

#[tokio::test]
async fn a_disk_from_before_the_growth_does_not_lead_alone() {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.write_commands(10).await;
    cluster.stop_node(0).await;
    copy_replica(&mut cluster, 0, "-backup");
    cluster.directory_suffix = "";
    cluster.start_node(0).await;
    cluster.change_members(0..3).await.unwrap();
    cluster.write_commands(10).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }

    cluster.directory_suffix = "-backup";
    cluster.start_node(0).await;
    assert_keeps_consulting(&cluster, 0).await;
    cluster.directory_suffix = "";
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    cluster.write_commands(10).await;
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn two_groups_of_one_name_exchange_no_entries() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(100).await;
    cluster.assert_complete(0).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    let (all_members, own_commands) =
        (cluster.options.initial_members.clone(), std::mem::take(&mut cluster.acknowledged));
    (cluster.options.initial_members, cluster.directory_suffix) =
        (all_members[1..].to_vec(), "-empty");
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    cluster.write_commands(10).await;

    // Its marker vouches for it, so it campaigns at once, with the longer log.
    (cluster.options.initial_members, cluster.directory_suffix) = (all_members, "");
    cluster.start_node(0).await;
    for index in [1, 2] {
        cluster.stop_node(index).await;
    }
    (cluster.options.initial_members, cluster.directory_suffix) =
        ((1..3).map(get_member).collect(), "-empty");
    cluster.start_node(1).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.get_group(0).get_status().leadership.leader, None);
    assert!(cluster.get_group(1).get_status().log_end_index < own_commands.len() as u64);
}

/// H8 in `journal/open-bugs.md`. A moved directory has no marker, like any after a reboot.
#[tokio::test]
#[should_panic(expected = "the phase is Consulting")]
async fn a_rebooted_replica_needs_only_a_quorum() {
    let mut cluster = Cluster::new(3, 3);
    start_incarnation(&mut cluster).await;
    cluster.stop_node(2).await;
    cluster.stop_node(0).await;
    copy_replica(&mut cluster, 0, "-rebooted");
    cluster.start_node(0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let phase = cluster.get_group(0).get_status().phase;
    assert!(phase != ReplicaPhase::Consulting, "the phase is {phase:?}");
}
