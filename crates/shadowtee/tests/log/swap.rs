//! Hosts that could swap unmasked data to disk.

use std::process::Command;

use rustix::process::Signal;
use shadowtee_capture::DropReason;
use shadowtee_testing::wait_until_ok;

use crate::cluster::Cluster;
use crate::gateway::{Connection, configure_gateways, start_gateway};
use crate::traffic::POLICY;

/// Returns a command prefix under which a process cannot lock memory, sees a swap device, and
/// has `swap_limit` as the `memory.swap.max` of its control group.
fn build_wrapper(swap_limit: &str) -> Vec<String> {
    let script = format!(
        "mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && echo {swap_limit} > memory.swap.max \
         && printf 'Filename\\n/swapfile\\n' > swaps && mount --bind swaps /proc/swaps && cd - >&2 \
         && exec prlimit --memlock=65536 \"$@\""
    );
    ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "sh"].map(Into::into).into()
}

#[tokio::test]
async fn a_tee_that_could_be_swapped_copies_nothing_until_that_is_allowed() {
    let mut cluster = Cluster::create(&configure_gateways().await, POLICY);
    cluster.wrappers.insert("gateway-1".into(), build_wrapper("max"));
    cluster.wrappers.insert("gateway-2".into(), build_wrapper("0"));
    cluster.start().await;
    cluster.spawn("agent-1");
    cluster.spawn("gateway-1");
    wait_until_ok(async || {
        let status = format!("{:?}", cluster.get_status().await);
        status.contains("could be swapped").then_some(()).ok_or(status)
    })
    .await;
    let mut connection = Connection::open(cluster.config.gateways["gateway-1"].listen).await;
    connection.send_request(1).await.unwrap();
    Connection::open(start_gateway(&mut cluster, 2).await).await.send_request(2).await.unwrap();
    let ledger = cluster.wait_for_requests(2).await.cluster;
    assert_eq!((ledger.saved, ledger.dropped.get(DropReason::NoLease)), (1, 1));

    cluster.edit_config(|text| format!("capture.allow_swap = true\n{text}"));
    cluster.apply_settings().await;
    wait_until_ok(async || {
        let status = cluster.get_status().await;
        let mut heartbeats = status.agents.iter().map(|agent| &agent.heartbeat);
        let is_copying = heartbeats.all(|found| found.tee_count == 1 && found.problems.is_empty());
        is_copying.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
    connection.send_request(3).await.unwrap();
    assert_eq!(cluster.wait_for_requests(3).await.cluster.saved, 2);
    assert!(cluster.stop("gateway-1", Signal::TERM).success());
}

#[tokio::test]
async fn a_command_that_could_swap_unmasked_data_does_not_start() {
    let cluster = Cluster::create("", POLICY);
    let wrapper = build_wrapper("max");
    let read_error = |arguments: &str| {
        let mut command = Command::new("timeout");
        command.arg("30").args(&wrapper).arg(&cluster.program).args(arguments.split(' '));
        let output = command.current_dir(cluster.path()).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{arguments}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    for arguments in [
        "agent --name agent-1",
        "snapshot create",
        "snapshot serve",
        "policy suggest --database",
        "policy check --live-socket sample.sock",
    ] {
        let error = read_error(arguments);
        assert!(error.contains("capture.allow_swap"), "{arguments}: {error}");
    }
    cluster.edit_config(|text| format!("capture.allow_swap = true\n{text}"));
    let error = read_error("policy suggest --database");
    assert!(error.contains("needs a [database] section"), "{error}");
}

#[tokio::test]
async fn swap_that_is_enabled_later_stops_a_tee_and_ends_an_agent() {
    let mut cluster = Cluster::create(&configure_gateways().await, POLICY);
    let swap_tables = ["gateway-1", "agent-1"].map(|name| {
        let path = cluster.path().join(format!("{name}.swaps"));
        std::fs::write(&path, "Filename\n").unwrap();
        let script = format!(
            "mount -t tmpfs none /sys/fs/cgroup && mount --bind {} /proc/swaps \
             && exec prlimit --memlock=65536 \"$@\"",
            path.display()
        );
        let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "sh"];
        cluster.wrappers.insert(name.into(), wrapper.map(Into::into).into());
        path
    });
    cluster.start().await;
    let mut connection = Connection::open(start_gateway(&mut cluster, 1).await).await;
    connection.send_request(1).await.unwrap();
    assert_eq!(cluster.wait_for_requests(1).await.cluster.saved, 1);

    std::fs::write(&swap_tables[0], "Filename\n/swapfile\n").unwrap();
    wait_until_ok(async || {
        let status = format!("{:?}", cluster.get_status().await);
        status.contains("could be swapped").then_some(()).ok_or(status)
    })
    .await;
    connection.send_request(2).await.unwrap();
    let ledger = cluster.wait_for_requests(2).await.cluster;
    assert_eq!((ledger.saved, ledger.dropped.get(DropReason::NoLease)), (1, 1));

    std::fs::write(&swap_tables[1], "Filename\n/swapfile\n").unwrap();
    assert_eq!(cluster.wait_for_exit("agent-1").code(), Some(2));
}
