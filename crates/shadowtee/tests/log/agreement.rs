use shadowtee_capture::DropReason;
use shadowtee_masking::Key;
use shadowtee_testing::{allocate_address, assert_contains, wait_until_ok};

use crate::cluster::Cluster;
use crate::traffic::*;

/// Gives `agent` its own copy of the configuration, as `edit` changes it.
fn override_config(cluster: &mut Cluster, agent: &str, edit: impl Fn(String) -> String) {
    let path = cluster.path().join(format!("{agent}.toml"));
    let text = std::fs::read_to_string(cluster.path().join("shadowtee.toml")).unwrap();
    std::fs::write(&path, edit(text)).unwrap();
    cluster.config_overrides.insert(agent.into(), path);
}

#[tokio::test]
async fn a_report_lists_the_fields_that_the_policy_does_not_classify() {
    let settings = "[service.v2]\ncommand = ['true']\nport = 80\n[replay]\ncandidate = 'v2'";
    let mut cluster = start_cluster(settings).await;
    let tee = cluster.start_host("agent-1").await;
    let output = cluster.run(&["run", "start", "--control=v2"]).await;
    assert!(output.status.success(), "{output:?}");
    copy_request(&tee, 0, 0);
    let fields = wait_until_ok(async || {
        let output = cluster.run(&["report", "--json"]).await;
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let fields = report["unclassified_fields"].to_string();
        if fields == "[]" { Err(format!("{output:?}")) } else { Ok(fields) }
    })
    .await;
    assert_contains(&fields, "POST /orders/{number}: request.delivery_instructions");
    assert!(!fields.contains("path.number"), "{fields}");
}

#[tokio::test]
async fn captures_under_another_key_or_an_old_policy_are_refused_and_their_nodes_named() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '4s'").await;
    Key::generate().save(&cluster.path().join("other.key")).unwrap();
    override_config(&mut cluster, "agent-2", |text| {
        format!("masking.key_file = 'other.key'\n{text}")
    });
    let mut tees = Vec::new();
    for agent in ["agent-1", "agent-2", "agent-3"] {
        tees.push(cluster.start_host(agent).await);
    }
    // The third agent loses the controller, and so misses the policy change.
    let controller = cluster.config.controllers["controller-1"].address.clone();
    let unused_address = allocate_address().to_string();
    override_config(&mut cluster, "agent-3", |text| text.replace(&controller, &unused_address));
    cluster.stop("agent-3", rustix::process::Signal::KILL);
    cluster.spawn("agent-3");
    std::fs::write(
        cluster.path().join("policy.toml"),
        POLICY.replace("number']", "number', 'body.currency']"),
    )
    .unwrap();
    cluster.apply_settings().await;
    let active = cluster.get_status().await.fingerprint;
    cluster
        .wait_for_ledger(|ledger| {
            let mut producers = ledger.producers.values();
            producers.clone().all(|producer| producer.fingerprint.is_some())
                && producers.any(|producer| producer.fingerprint == active)
        })
        .await;

    (0..300).for_each(|number| copy_request(&tees[number as usize % 3], number, 0));
    for producer in cluster.wait_for_requests(300).await.producers.values() {
        let counts =
            (producer.ledger.saved, producer.ledger.dropped.get(DropReason::MaskingMismatch));
        assert_eq!(counts, if producer.node_name == "agent-1" { (100, 0) } else { (0, 100) });
    }
    let numbers = get_request_numbers(&read_captures(&cluster).await);
    assert!(numbers.into_iter().eq((0..300).step_by(3)));
    wait_until_ok(async || {
        let problems = cluster.get_status().await.problems;
        let is_named = |agent| {
            problems.iter().any(|problem| problem.contains(agent) && problem.contains("masking"))
        };
        let is_expected = ["agent-1", "agent-2", "agent-3"].map(is_named) == [false, true, true];
        is_expected.then_some(()).ok_or(format!("{problems:?}"))
    })
    .await;
}
