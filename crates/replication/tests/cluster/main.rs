//! Groups on real sockets and files. `tests/simulation` covers random faults.

mod harness;
#[path = "../support/history.rs"]
mod history;
mod identity;
mod sole_replica;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shadowtee_replication::{
    ExternalStorage, MAX_COMMAND_BYTES, Node, ProposeError, ReadError, ReplicaPhase, admin,
};
use shadowtee_rpc::{CallError, LeaderClient, Role, Status};
use shadowtee_testing::wait_until_ok;

use crate::harness::{Cluster, get_member, wait_until};
use crate::history::{LARGE_STATE_SERIAL, build_command};

const CHILD_VARIABLE: &str = "SHADOWTEE_TEST_PANIC";

fn flip_byte(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 0x40;
    fs::write(path, bytes).unwrap();
}

fn corrupt_command(segment_path: &Path, serial: u64) {
    // The kind of the record precedes its payload.
    let pattern = [&[1], &build_command(serial)[..]].concat();
    let offset =
        fs::read(segment_path).unwrap().windows(pattern.len()).position(|it| it == pattern);
    flip_byte(segment_path, offset.unwrap() + 1);
}

/// Asserts that the replica has not joined the group after more than the time that this takes.
async fn assert_consulting(cluster: &Cluster, index: usize) {
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.get_group(index).get_status().phase, ReplicaPhase::Consulting);
}

#[tokio::test]
async fn replicates_and_redirects_to_the_leader() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(300).await;
    for index in 0..3 {
        cluster.assert_complete(index).await;
    }
    wait_until("a follower names the leader", async || {
        let leader_index = cluster.wait_for_leader().await;
        cluster.get_group(leader_index).wait_for_read_barrier().await.ok()?;
        let result = cluster.get_group((leader_index + 1) % 3).wait_for_read_barrier().await;
        (result == Err(ProposeError::NotLeader { leader: Some(get_member(leader_index)) }))
            .then_some(())
    })
    .await;
    let length = MAX_COMMAND_BYTES + 1;
    let result = cluster.get_group(0).propose(vec![0; length].into()).await;
    assert_eq!(result, Err(ProposeError::TooLarge { length }));
}

#[tokio::test]
async fn single_node_recovers_from_a_torn_tail_and_a_corrupt_checkpoint_copy() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.write_commands(300).await;
    wait_until("a checkpoint exists", async || cluster.list_files(0, "checkpoint-b").pop()).await;
    cluster.stop_node(0).await;
    let path = cluster.list_files(0, ".open").pop().unwrap();
    fs::write(&path, [fs::read(&path).unwrap(), vec![7; 100]].concat()).unwrap();
    flip_byte(&cluster.list_files(0, "checkpoint-a")[0], 20);
    cluster.start_node(0).await;
    cluster.write_commands(20).await;
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn single_node_refuses_to_discard_entries_after_a_corrupt_one() {
    let mut cluster = Cluster::new(1, 1);
    cluster.options.checkpoint_interval_bytes = u64::MAX;
    cluster.start_node(0).await;
    cluster.write_commands(200).await;
    cluster.stop_node(0).await;
    flip_byte(&cluster.list_files(0, ".segment")[0], 5000);
    let message = cluster.try_start_node(0).await.unwrap_err().to_string();
    assert!(message.contains("there is no other replica"), "{message}");
}

#[tokio::test]
async fn second_process_cannot_open_the_directory() {
    let cluster = Cluster::start(1, 1).await;
    let directory = cluster.get_group_directory(0);
    let result =
        Node::open("node-0", directory.parent().unwrap(), &cluster.create_transport(Role::Log));
    assert!(result.err().unwrap().to_string().contains("another process is using it"));
}

#[tokio::test]
async fn process_restart_needs_only_a_quorum() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(50).await;
    cluster.stop_node(2).await;
    cluster.stop_node(1).await;
    cluster.start_node(1).await;
    cluster.write_commands(50).await;
    cluster.assert_complete(1).await;
}

/// Commits entries on nodes 0 and 1 only, stops node 0, and restarts node 1 after `damage_disk`.
/// Nodes 1 and 2 are then a quorum that lacks those entries.
async fn assert_rejoins_safely(damage_disk: impl FnOnce(&Cluster, &Path)) {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(100).await;
    cluster.assert_complete(1).await;
    cluster.stop_node(1).await;
    let backup = tempfile::tempdir().unwrap();
    for path in cluster.list_files(1, "") {
        fs::copy(&path, backup.path().join(path.file_name().unwrap())).unwrap();
    }
    cluster.start_node(1).await;
    cluster.stop_node(2).await;
    cluster.write_commands(300).await;
    cluster.stop_node(0).await;
    cluster.stop_node(1).await;
    damage_disk(&cluster, backup.path());

    cluster.start_node(1).await;
    cluster.start_node(2).await;
    // Longer than an election, which must not succeed.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.get_group(1).get_status().phase, ReplicaPhase::Consulting);
    assert!(!cluster.get_group(2).get_status().leadership.is_leader);

    cluster.start_node(0).await;
    cluster.write_commands(10).await;
    for index in [1, 2] {
        cluster.assert_complete(index).await;
        cluster.wait_until_active(index).await;
        assert_eq!(cluster.get_group(index).get_status().first_index, 0);
    }
    cluster.stop_node(0).await;
    cluster.write_commands(10).await;
    cluster.assert_complete(1).await;
}

#[tokio::test]
async fn empty_disk_rejoins_safely() {
    assert_rejoins_safely(|cluster, _| fs::remove_dir_all(cluster.get_group_directory(1)).unwrap())
        .await;
}

#[tokio::test]
async fn old_disk_rejoins_safely() {
    assert_rejoins_safely(|cluster, backup| {
        fs::remove_dir_all(cluster.get_group_directory(1)).unwrap();
        fs::rename(backup, cluster.get_group_directory(1)).unwrap();
    })
    .await;
}

#[tokio::test]
async fn corrupt_vote_and_tail_rejoin_safely() {
    assert_rejoins_safely(|cluster, _| {
        flip_byte(&cluster.list_files(1, ".open")[0], 12);
        flip_byte(&cluster.list_files(1, "vote")[0], 12);
    })
    .await;
}

#[tokio::test]
async fn corrupt_and_deleted_segments_are_repaired_from_a_peer() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(400).await;
    cluster.assert_complete(0).await;
    let paths = cluster.list_files(0, ".segment")[..3].to_vec();
    let read_files = || paths.iter().map(|path| fs::read(path).ok()).collect::<Vec<_>>();
    let expected_contents = read_files();
    flip_byte(&paths[0], 4000);
    fs::remove_file(&paths[1]).unwrap();
    fs::File::options().write(true).open(&paths[2]).unwrap().set_len(9000).unwrap();
    let is_repaired = async || (read_files() == expected_contents).then_some(());
    wait_until("the scrubber has found and repaired all three", is_repaired).await;
    cluster.assert_complete(0).await;
    assert!(cluster.get_group(0).get_status().corruption_count >= 3);
}

#[tokio::test]
async fn a_corrupt_entry_on_every_replica_loses_nothing() {
    for segment_bytes in [1 << 20, 16 << 10] {
        let mut cluster = Cluster::new(3, 3);
        cluster.options.checkpoint_interval_bytes = u64::MAX;
        cluster.options.segment_bytes = segment_bytes;
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        cluster.write_commands(200).await;
        for index in 0..3 {
            cluster.assert_complete(index).await;
        }
        for index in 0..3 {
            cluster.stop_node(index).await;
            let path = &cluster.list_files(index, "")[0];
            flip_byte(path, 2000 * (index + 1));
            flip_byte(path, 2000 * index + 9000);
        }
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        let expected = cluster.acknowledged.clone();
        let group = cluster.get_group(cluster.wait_for_leader().await);
        assert!(group.read_state(|history| expected.keys().all(|it| history.0.contains_key(it))));
        cluster.write_commands(10).await;
        for index in 0..3 {
            cluster.assert_complete(index).await;
        }
    }
}

#[tokio::test]
async fn an_entry_that_is_corrupt_on_every_replica_costs_no_later_one() {
    let mut cluster = Cluster::new(3, 3);
    (cluster.options.checkpoint_interval_bytes, cluster.options.segment_bytes) =
        (u64::MAX, 1 << 20);
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster.write_commands(100).await;
    let (&lost_index, &lost_serial) = cluster.acknowledged.iter().nth(50).unwrap();
    for index in 0..3 {
        cluster.assert_complete(index).await;
    }
    for index in 0..3 {
        cluster.stop_node(index).await;
        corrupt_command(&cluster.list_files(index, ".open")[0], lost_serial);
        // This file is never synced, so a power loss can remove it.
        _ = fs::remove_file(cluster.get_group_directory(index).join("committed"));
    }
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    assert_consulting(&cluster, 0).await;

    cluster.stop_node(0).await;
    cluster.options.should_trust_disk = true;
    cluster.start_node(0).await;
    cluster.write_commands(10).await;
    cluster.acknowledged.remove(&lost_index);
    for index in 0..3 {
        let group = cluster.get_group(index);
        let has_every_command =
            || group.read_state(|it| cluster.acknowledged.keys().all(|key| it.0.contains_key(key)));
        wait_until("the commands are applied", async || has_every_command().then_some(())).await;
        let entries = group.read_entries(lost_index..lost_index + 1, 0).await.unwrap();
        assert!(entries[0].command.is_empty());
    }
}

#[tokio::test]
async fn a_last_entry_that_is_corrupt_on_every_replica_is_not_replaced() {
    let mut cluster = Cluster::new(3, 3);
    (cluster.options.checkpoint_interval_bytes, cluster.options.segment_bytes) =
        (u64::MAX, 1 << 20);
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster.write_commands(1).await;
    let serial = *cluster.acknowledged.last_key_value().unwrap().1;
    let pattern = [&[1], &build_command(serial)[..]].concat();
    for index in 0..3 {
        cluster.assert_complete(index).await;
    }
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    for index in 0..3 {
        // This also removes the empty entries of later elections.
        let path = &cluster.list_files(index, ".open")[0];
        let bytes = fs::read(path).unwrap();
        let offset = bytes.windows(pattern.len()).position(|it| it == pattern).unwrap();
        fs::write(path, &bytes[..=offset]).unwrap();
        cluster.start_node(index).await;
    }
    assert_consulting(&cluster, 0).await;
    // The first recovery has cut the segments, and the second must still notice the loss.
    for index in 0..3 {
        cluster.stop_node(index).await;
        cluster.start_node(index).await;
    }
    assert_consulting(&cluster, 0).await;

    cluster.stop_node(0).await;
    cluster.options.should_trust_disk = true;
    cluster.start_node(0).await;
    cluster.acknowledged.pop_last();
    cluster.write_commands(10).await;
    for index in 0..3 {
        cluster.assert_complete(index).await;
    }
}

#[tokio::test]
async fn two_restarted_replicas_wait_for_the_third() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(10).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    for index in 0..2 {
        cluster.start_node(index).await;
    }
    assert_consulting(&cluster, 0).await;
    cluster.start_node(2).await;
    cluster.write_commands(10).await;
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn a_peer_that_has_not_applied_an_entry_does_not_deny_it() {
    let mut cluster = Cluster::new(3, 3);
    (cluster.options.checkpoint_interval_bytes, cluster.options.cache_bytes) = (u64::MAX, 0);
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster.write_commands(100).await;
    let (&entry_index, &serial) = cluster.acknowledged.iter().nth(10).unwrap();
    for index in 0..3 {
        cluster.assert_complete(index).await;
    }
    cluster.stop_node(1).await;
    cluster.stop_node(2).await;
    corrupt_command(&cluster.list_files(0, ".segment")[0], serial);
    // Each read that both peers answer before they have a leader is a chance to deny the entry.
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    let entries = loop {
        match cluster.get_group(0).read_entries(entry_index..entry_index + 1, 0).await {
            Ok(entries) => break entries,
            Err(error) => assert_eq!(error, ReadError::Unavailable { index: entry_index }),
        }
    };
    assert_eq!(entries[0].command, build_command(serial));
}

#[tokio::test]
async fn an_empty_replica_receives_a_state_that_exceeds_one_request() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.stop_node(2).await;
    cluster.next_serial = LARGE_STATE_SERIAL - 500;
    cluster.write_commands(200).await;
    let command = build_command(LARGE_STATE_SERIAL);
    let entry_index = wait_until("the command is committed", async || {
        cluster.get_group(cluster.wait_for_leader().await).propose(command.clone()).await.ok()
    })
    .await;
    for index in 0..2 {
        let group = cluster.get_group(index);
        wait_until("the entries are purged", async || {
            group.purge_before(u64::MAX);
            (group.get_status().first_index > entry_index).then_some(())
        })
        .await;
    }
    cluster.start_node(2).await;
    let has_command = || cluster.get_group(2).read_state(|it| it.0.contains_key(&entry_index));
    wait_until("the snapshot is installed", async || has_command().then_some(())).await;
    cluster.assert_complete(2).await;
}

#[tokio::test]
async fn an_unused_group_forms_with_a_majority() {
    let mut cluster = Cluster::new(3, 3);
    for index in 0..2 {
        cluster.start_node(index).await;
        cluster.get_group(index).declare_unused();
    }
    cluster.write_commands(10).await;
    cluster.start_node(2).await;
    cluster.assert_complete(2).await;
}

#[tokio::test]
async fn allocated_space_is_not_free_for_commands() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(10).await;
    let leader = cluster.get_group(cluster.wait_for_leader().await).clone();
    wait_until("the space is measured", async || {
        (!leader.can_store_command(1 << 60)).then_some(())
    })
    .await;
    let allocation = leader.allocate_space(1 << 60);
    assert!(!leader.can_store_command(1));
    wait_until("it hands over", async || (!leader.get_status().leadership.is_leader).then_some(()))
        .await;
    drop(allocation);
    wait_until("the space is free", async || (!leader.get_status().is_disk_full).then_some(()))
        .await;
}

#[tokio::test]
async fn a_purge_reaches_the_open_segment() {
    let mut cluster = Cluster::new(1, 1);
    cluster.options.segment_bytes = 1 << 20;
    cluster.start_node(0).await;
    cluster.write_commands(20).await;
    cluster.get_group(0).purge_before(u64::MAX);
    let is_empty = || cluster.get_group(0).get_status().stored_bytes == 0;
    wait_until("the segment is deleted", async || is_empty().then_some(())).await;
    cluster.stop_node(0).await;
    cluster.start_node(0).await;
    cluster.write_commands(10).await;
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn a_removed_replica_deletes_its_open_segment_and_can_be_added_again() {
    let mut cluster = Cluster::new(3, 4);
    cluster.options.segment_bytes = 1 << 20;
    for index in 0..4 {
        cluster.start_node(index).await;
    }
    cluster.write_commands(100).await;
    cluster.assert_complete(0).await;
    cluster.change_members(1..4).await.unwrap();
    let is_empty = || cluster.get_group(0).get_status().stored_bytes < 1000;
    wait_until("the segment is deleted", async || is_empty().then_some(())).await;
    cluster.change_members(0..4).await.unwrap();
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn a_replica_that_was_down_at_its_removal_deletes_its_entries() {
    let mut cluster = Cluster::new(3, 4);
    (cluster.options.checkpoint_interval_bytes, cluster.options.segment_bytes) = (1 << 30, 1 << 20);
    for index in 0..4 {
        cluster.start_node(index).await;
    }
    cluster.write_commands(100).await;
    cluster.assert_complete(0).await;
    cluster.stop_node(0).await;
    cluster.change_members(1..4).await.unwrap();
    cluster.start_node(0).await;
    let is_empty = || cluster.get_group(0).get_status().stored_bytes < 1000;
    wait_until("the segment is deleted", async || is_empty().then_some(())).await;
    cluster.change_members(0..4).await.unwrap();
    cluster.assert_complete(0).await;
}

#[tokio::test]
async fn a_leader_that_accepts_no_connections_hands_over() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(10).await;
    let old_index = cluster.wait_for_leader().await;
    cluster.stop_server(old_index).await;
    let has_changed = async || (cluster.wait_for_leader().await != old_index).then_some(());
    wait_until("another node leads", has_changed).await;
}

#[tokio::test]
async fn purge_frees_whole_segments_and_survives_a_restart() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.write_commands(600).await;
    for index in 0..3 {
        cluster.assert_complete(index).await;
        let group = cluster.get_group(index);
        assert_eq!(group.get_status().first_index, 0, "a checkpoint purged entries");
        // A replica applies entries before its own disk has them, so its size may still grow.
        let first_index = wait_until_ok(async || {
            let first_index = group.find_retention_index(60_000);
            group.purge_before(first_index + 1);
            let status = group.get_status();
            let is_purged = first_index > 0
                && status.first_index == first_index
                && status.stored_bytes <= 60_000;
            is_purged.then_some(first_index).ok_or(format!("{first_index} {status:?}"))
        })
        .await;
        cluster.stop_node(index).await;
        cluster.start_node(index).await;
        cluster.assert_complete(index).await;
        let result = cluster.get_group(index).read_entries(1..u64::MAX, 1).await;
        assert_eq!(result, Err(ReadError::Purged { first_index }));
    }
    cluster.stop_node(2).await;
    fs::remove_dir_all(cluster.get_group_directory(2)).unwrap();
    cluster.start_node(2).await;
    cluster.assert_complete(2).await;
    let get_first_index = |index| cluster.get_group(index).get_status().first_index;
    assert_eq!(get_first_index(2), get_first_index(0).min(get_first_index(1)));
}

#[tokio::test]
async fn all_members_are_replaced_under_load() {
    let mut cluster = Cluster::start(3, 6).await;
    cluster.write_commands(300).await;
    let addresses = (0..6).map(|index| get_member(index).address);
    let request = ("group".to_owned(), (3..6).map(get_member).collect());
    let timeout = Duration::from_secs(120);

    let agent =
        LeaderClient::new(&cluster.create_transport(Role::Agent), Role::Log, addresses.clone());
    let result = agent.call(admin::CHANGE_MEMBERS, &request, timeout).await;
    assert!(matches!(result, Err(CallError::Status(Status::PermissionDenied(_)))));

    let admin = LeaderClient::new(&cluster.create_transport(Role::Admin), Role::Log, addresses);
    let change = tokio::spawn(async move {
        while admin.call(admin::CHANGE_MEMBERS, &request, timeout).await.unwrap().is_some() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    while !change.is_finished() {
        cluster.write_commands(10).await;
    }
    change.await.unwrap();
    for index in 0..3 {
        wait_until("the removed replica has deleted its segments", async || {
            let status = cluster.get_group(index).get_status();
            (status.phase == ReplicaPhase::Idle
                && status.stored_bytes < 2 * cluster.options.segment_bytes)
                .then_some(())
        })
        .await;
        cluster.stop_node(index).await;
    }
    cluster.write_commands(10).await;
    for index in 3..6 {
        cluster.assert_complete(index).await;
        assert_eq!(cluster.get_group(index).get_status().first_index, 0);
        assert_eq!(cluster.get_group(index).get_status().members.len(), 3);
    }
}

#[tokio::test]
async fn changed_initial_members_do_not_form_a_second_group() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.write_commands(10).await;
    cluster.options.other_nodes = vec![get_member(0)];
    cluster.options.initial_members = vec![get_member(1)];
    cluster.start_node(1).await;
    cluster.wait_until_active(1).await;
    assert_eq!(cluster.get_group(1).get_status().phase, ReplicaPhase::Idle);

    // Not even if the real member disappears from the configuration.
    cluster.stop_node(1).await;
    cluster.options.other_nodes.clear();
    cluster.start_node(1).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.get_group(1).get_status().phase, ReplicaPhase::Consulting);
}

#[tokio::test]
async fn leadership_returns_to_the_preferred_leader() {
    let mut cluster = Cluster::new(3, 3);
    cluster.options.preferred_leader = Some(get_member(2).name);
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    for index in 0..3 {
        cluster.wait_until_active(index).await;
    }
    cluster.stop_node(2).await;
    cluster.write_commands(10).await;
    cluster.start_node(2).await;
    wait_until("node 2 leads", async || (cluster.wait_for_leader().await == 2).then_some(())).await;
}

struct MissingFiles;

impl ExternalStorage for MissingFiles {
    fn count_missing_entries(&self) -> u64 {
        1
    }

    fn get_stored_bytes(&self) -> u64 {
        0
    }
}

#[tokio::test]
async fn preferred_leader_leads_only_while_it_has_every_entry() {
    let mut cluster = Cluster::new(3, 3);
    cluster.options.preferred_leader = Some(get_member(2).name);
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    let is_leader = async || cluster.wait_for_leader().await == 2;
    wait_until("node 2 leads", async || is_leader().await.then_some(())).await;
    let storage = Arc::new(MissingFiles);
    cluster.get_group(2).set_external_storage(Arc::downgrade(&storage) as _);
    wait_until("another node leads", async || (!is_leader().await).then_some(())).await;
    drop(storage);
    wait_until("node 2 leads again", async || is_leader().await.then_some(())).await;
}

#[tokio::test]
async fn corrupt_entry_that_the_peers_have_purged_is_given_up() {
    let mut cluster = Cluster::new(3, 3);
    for (index, segment_bytes) in [48 << 10, 8 << 10, 8 << 10].into_iter().enumerate() {
        cluster.options.segment_bytes = segment_bytes;
        cluster.start_node(index).await;
    }
    cluster.write_commands(1000).await;
    for index in [0, 1, 2] {
        cluster.assert_complete(index).await;
    }
    for group in [1, 2].map(|index| cluster.get_group(index)) {
        group.purge_before(100);
        wait_until("the peer has purged", async || {
            (group.get_status().first_index > 0).then_some(())
        })
        .await;
    }
    flip_byte(&cluster.list_files(0, ".segment")[0], 12);
    let get_first_index = || cluster.get_group(0).get_status().first_index;
    wait_until("the entry is given up", async || (get_first_index() > 0).then_some(())).await;
    cluster.assert_complete(0).await;
    assert!(get_first_index() <= 100);
}

#[tokio::test]
async fn panic_in_a_raft_task_aborts_the_process() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let mut cluster = Cluster::start(1, 1).await;
        cluster.write_commands(10).await;
        // `History` panics on a command that it did not build.
        return wait_until("the process aborts", async || {
            cluster.get_group(0).propose("invalid".into()).await.ok().map(drop)
        })
        .await;
    }
    assert_child_aborts("panic_in_a_raft_task_aborts_the_process");
}

#[tokio::test]
async fn panic_in_a_task_of_the_replica_aborts_the_process() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        // The supervisor logs each change of the leadership.
        tracing_subscriber::fmt()
            .with_env_filter("shadowtee_replication::supervisor=info")
            .with_writer(|| -> std::io::Sink { panic!("injected") })
            .init();
        let mut cluster = Cluster::new(1, 1);
        cluster.start_node(0).await;
        return tokio::time::sleep(shadowtee_testing::TIMEOUT).await;
    }
    assert_child_aborts("panic_in_a_task_of_the_replica_aborts_the_process");
}

/// Runs the test `test_name` in a process that has `CHILD_VARIABLE`.
fn assert_child_aborts(test_name: &str) {
    let directory = tempfile::tempdir().unwrap();
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", test_name])
        .env(CHILD_VARIABLE, "1")
        .env("TMPDIR", directory.path())
        .current_dir(directory.path())
        .output()
        .unwrap();
    let signal = std::os::unix::process::ExitStatusExt::signal(&output.status);
    assert_eq!(signal, Some(rustix::process::Signal::ABORT.as_raw()), "{output:?}");
}

#[tokio::test]
async fn applied_entries_leave_a_cache_that_is_not_full_and_stay_readable() {
    let mut cluster = Cluster::new(1, 1);
    cluster.options.cache_bytes = usize::MAX;
    cluster.start_node(0).await;
    cluster.write_commands(100).await;
    let is_empty = || cluster.get_group(0).get_status().cached_bytes == 0;
    wait_until("the cache is empty", async || is_empty().then_some(())).await;
    cluster.assert_complete(0).await;
}
