//! A single controller that has lost its disk, or was restored, beside an intact log.

use std::process::Command;

use rustix::process::Signal;
use shadowtee_capture::Timestamp;
use shadowtee_testing::{assert_contains, run_expecting, wait_until_ok};

use crate::cluster::Cluster;
use crate::traffic::*;

const SETTINGS: &str = "shard_count = 1\n[storage]\nclosing_lag = '1s'\n\
                        [replay]\ncandidate = 'v2'\n[service.v2]\ncommand = ['true']\nport = 8080";

/// Runs the shell `script` in the data directory while the controller is down.
fn change_disk(cluster: &mut Cluster, script: &str) {
    cluster.stop("controller-1", Signal::TERM);
    let directory = &cluster.config.cluster.data_directory;
    run_expecting(0, Command::new("sh").args(["-c", script]).current_dir(directory));
    cluster.spawn("controller-1");
}

/// Returns the ID of a new run from `start` until now, or the reason why there is none.
async fn start_run(cluster: &Cluster, start: Timestamp) -> Result<u64, String> {
    let end = cluster.log.get_cluster_time().await.unwrap().to_string();
    let start = start.to_string();
    let arguments = ["run", "start", "--control=v2", "--json", "--from", &start, "--to", &end];
    let output = cluster.run(&arguments).await;
    let run = serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap_or_default();
    run["id"].as_u64().ok_or_else(|| String::from_utf8_lossy(&output.stderr).into())
}

#[tokio::test]
async fn an_empty_controller_replays_saved_ranges_and_reuses_no_run_id() {
    let mut cluster = start_cluster(SETTINGS).await;
    assert_eq!(start_run(&cluster, Timestamp(0)).await, Ok(1));
    cluster.wait_for_ledger(|ledger| !ledger.runs.is_empty()).await;
    assert!(cluster.run(&["run", "delete", "1"]).await.status.success());
    cluster.wait_for_ledger(|ledger| ledger.runs.is_empty()).await;
    change_disk(&mut cluster, "rm -r controller");
    cluster.apply_settings().await;
    assert_eq!(start_run(&cluster, Timestamp(0)).await, Ok(2));
}

#[tokio::test]
async fn a_restored_controller_mixes_no_fingerprints_and_activates_its_own_again() {
    let mut cluster = start_cluster(SETTINGS).await;
    let get_fingerprint = async |cluster: &Cluster| {
        cluster.log.get_shard_statuses().await.unwrap()[0].active_fingerprint.unwrap().fingerprint
    };
    let (first_fingerprint, path) =
        (get_fingerprint(&cluster).await, cluster.path().join("policy.toml"));
    copy_request(&cluster.start_host("agent-1").await, 0, 1);
    assert_eq!(cluster.wait_for_requests(1).await.cluster.saved, 1);
    change_disk(&mut cluster, "cp -a controller backup");
    let policy = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("{policy}\n[inbound.'GET /added']\nkeep = ['response.id']"))
        .unwrap();
    cluster.apply_settings().await;
    change_disk(&mut cluster, "rm -r controller && mv backup controller");
    std::fs::write(&path, policy).unwrap();
    cluster.apply_settings().await;
    assert_eq!(get_fingerprint(&cluster).await, first_fingerprint);
    assert_contains(&start_run(&cluster, Timestamp(0)).await.unwrap_err(), "cannot mix tokens");
}

#[tokio::test]
async fn an_agent_keeps_a_later_policy_than_the_controllers_until_the_next_apply() {
    let mut cluster = start_cluster(SETTINGS).await;
    let path = cluster.path().join("policy.toml");
    let policy = std::fs::read_to_string(&path).unwrap();
    let wait_for_agent = async |cluster: &Cluster, expected| {
        wait_until_ok(async || {
            let status = cluster.get_status().await;
            let heartbeat = &status.agents.first().ok_or("no agent")?.heartbeat;
            let is_current = heartbeat.settings_version == status.settings_version;
            (is_current && heartbeat.fingerprint == expected)
                .then_some(status.problems.join("\n"))
                .ok_or(format!("{heartbeat:?}"))
        })
        .await
    };
    let first_fingerprint = cluster.get_status().await.fingerprint;
    change_disk(&mut cluster, "cp -a controller backup");
    cluster.spawn("agent-1");
    std::fs::write(&path, format!("{policy}\n[inbound.'GET /added']\nkeep = ['response.id']"))
        .unwrap();
    cluster.apply_settings().await;
    let second_fingerprint = cluster.get_status().await.fingerprint;
    wait_for_agent(&cluster, second_fingerprint).await;
    change_disk(&mut cluster, "rm -r controller && mv backup controller");
    assert_contains(&wait_for_agent(&cluster, second_fingerprint).await, "controllers have lost");
    std::fs::write(&path, policy).unwrap();
    cluster.apply_settings().await;
    assert!(!wait_for_agent(&cluster, first_fingerprint).await.contains("controllers have lost"));
}

#[tokio::test]
async fn a_restored_controller_takes_the_kill_switch_from_an_agent() {
    let mut cluster = start_cluster(SETTINGS).await;
    let cache_path = cluster.config.get_node_directory("agent", "agent-1").join("settings.json");
    let wait_for_cache = async |pointer: &str, expected: serde_json::Value| {
        wait_until_ok(async || {
            let json = std::fs::read_to_string(&cache_path).unwrap_or_default();
            let cache: serde_json::Value = serde_json::from_str(&json).unwrap_or_default();
            (cache.pointer(pointer) == Some(&expected)).then_some(()).ok_or(json)
        })
        .await;
    };
    let apply = async |cluster: &Cluster, option: &str| {
        assert!(cluster.run(&["apply", option]).await.status.success());
    };
    change_disk(&mut cluster, "cp -a controller backup");
    cluster.spawn("agent-1");
    for should_restart_agent in [false, true] {
        cluster.apply_settings().await;
        apply(&cluster, "--sample-ratio=0.5").await;
        apply(&cluster, "--disable").await;
        wait_for_cache("/capture/enabled", false.into()).await;
        if should_restart_agent {
            cluster.stop("agent-1", Signal::KILL);
        }
        change_disk(&mut cluster, "rm -r controller && cp -a backup controller");
        if should_restart_agent {
            cluster.spawn("agent-1");
        }
        wait_for_cache("/capture/sample_ratio", 1.0.into()).await;
        cluster.apply_settings().await;
        assert!(!cluster.get_status().await.is_capture_enabled);
        apply(&cluster, "--enable").await;
        wait_for_cache("/capture/enabled", true.into()).await;
    }
}

#[tokio::test]
async fn a_restored_controller_keeps_the_kill_switch_without_an_agent() {
    let mut cluster = start_cluster(SETTINGS).await;
    change_disk(&mut cluster, "cp -a controller backup");
    cluster.apply_settings().await;
    assert!(cluster.run(&["apply", "--disable"]).await.status.success());
    change_disk(&mut cluster, "rm -r controller && mv backup controller");
    cluster.apply_settings().await;
    assert!(!cluster.get_status().await.is_capture_enabled, "copying is enabled");

    assert!(cluster.run(&["apply", "--enable"]).await.status.success());
    change_disk(&mut cluster, "rm -r controller");
    cluster.apply_settings().await;
    assert!(cluster.get_status().await.is_capture_enabled, "the log has kept the kill switch");
}
