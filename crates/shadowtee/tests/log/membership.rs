use rustix::process::Signal;
use serde_json::Value;
use shadowtee_testing::{allocate_address, wait_until_ok};

use crate::cluster::Cluster;
use crate::traffic::*;

pub async fn rebalance(cluster: &Cluster, drained_names: &[&str]) -> Result<Value, String> {
    let mut arguments = vec!["shard", "rebalance", "--json", "--timeout", "100s"];
    arguments.extend(drained_names.iter().flat_map(|name| ["--drain", name]));
    let output = cluster.run(&arguments).await;
    serde_json::from_slice(&output.stdout)
        .map_err(|_| String::from_utf8_lossy(&output.stderr).into())
}

#[tokio::test]
async fn log_nodes_are_added_replaced_and_removed_without_losing_a_copy() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '8s'").await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 5);
    traffic.save_more(&cluster, 300).await;
    let message = rebalance(&cluster, &["log-1"]).await.unwrap_err();
    assert!(message.contains("only 2 log nodes would remain for 3 replicas"), "{message}");

    let path = cluster.path().join("shadowtee.toml");
    let sections =
        ["log-4", "log-5"].map(|it| format!("log.{it}.address = '{}'\n", allocate_address()));
    std::fs::write(&path, sections.concat() + &std::fs::read_to_string(&path).unwrap()).unwrap();
    let message = rebalance(&cluster, &[]).await.unwrap_err();
    assert!(message.contains("the log node log-4 does not answer"), "{message}");

    // One old node is dead and one is alive. The agent never learns the new configuration.
    cluster.spawn("log-4");
    cluster.spawn("log-5");
    cluster.stop("log-1", Signal::KILL);
    let listing = wait_until_ok(async || rebalance(&cluster, &["log-1", "log-2"]).await).await;
    for name in ["log-3", "log-4", "log-5"] {
        let replicas = listing["replicas"][name].as_array().unwrap();
        assert_eq!(replicas.len(), usize::from(cluster.config.cluster.shard_count), "{listing}");
    }
    cluster.stop("log-2", Signal::KILL);
    traffic.save_more(&cluster, 300).await;
    assert_all_saved(&cluster, traffic.stop()).await;

    let output = cluster.run(&["shard", "list"]).await;
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("follower"), "{output:?}");
}

#[tokio::test]
async fn commands_refuse_a_new_shard_while_another_log_node_may_hold_its_captures() {
    let mut cluster = Cluster::create("shard_count = 1\n[storage]\nclosing_lag = '2s'", POLICY);
    let text = std::fs::read_to_string(cluster.path().join("shadowtee.toml")).unwrap();
    let lines = text.lines().filter(|it| !it.starts_with("log.") || it.starts_with("log.log-1"));
    let outdated_path = cluster.path().join("outdated.toml");
    std::fs::write(&outdated_path, Vec::from_iter(lines).join("\n")).unwrap();
    cluster.config_overrides.insert("log-1".into(), outdated_path);
    cluster.spawn("log-1");
    for command in [&["ledger"][..], &["capture", "export"]] {
        for (config_name, expected_status, expected_text) in [
            ("outdated.toml", 0, ""),
            ("shadowtee.toml", 2, "log node log-2, which may hold an earlier one"),
        ] {
            wait_until_ok(async || {
                let output = cluster.run(&[command, &["--config", config_name]].concat()).await;
                let is_expected = output.status.code() == Some(expected_status)
                    && String::from_utf8_lossy(&output.stderr).contains(expected_text);
                is_expected.then_some(()).ok_or(format!("{output:?}"))
            })
            .await;
        }
    }
}
