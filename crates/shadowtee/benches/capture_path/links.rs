//! Puts each log node in a network namespace of its own, behind a link with a limited rate.

use std::process::Command;

use crate::Options;
use crate::cluster::{Cluster, LOG_NODES};

fn run_script(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Limits each direction of each node's link to `mbit`.
pub fn limit_links(cluster: &mut Cluster, mbit: u32, options: &Options) {
    let interfaces = run_script("ip -o link show");
    assert_eq!(interfaces.lines().count(), 1, "--link-mbit needs `unshare --net --mount`");
    run_script(
        "mount -t tmpfs tmpfs /run; ip link set lo up; ip link add switch type bridge
         ip address add 192.0.2.100/24 dev switch; ip link set switch up",
    );
    let mtu = options.mtu;
    for (number, name) in (1..).zip(LOG_NODES) {
        run_script(&format!(
            "ip netns add {name}
             ip link add name {name} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {name}
             ip link set dev {name} master switch up
             ip -n {name} address add 192.0.2.{number}/24 dev eth0; ip -n {name} link set lo up
             ip -n {name} link set eth0 up"
        ));
        let address = &cluster.config.log_nodes[name].address;
        cluster.edit_config(|text| text.replace(address, &format!("192.0.2.{number}:7000")));
        let wrapper = cluster.wrappers.entry(name.into()).or_default();
        wrapper.extend(["nsenter".into(), format!("--net=/run/netns/{name}")]);
    }
    cluster.reload_config();
    set_link_rate(mbit, options);
}

pub fn set_link_rate(mbit: u32, options: &Options) {
    let limit = format!("root tbf rate {mbit}mbit burst 128kb latency {}ms", options.queue_ms);
    for name in LOG_NODES {
        run_script(&format!(
            "tc qdisc replace dev {name} {limit}; tc -n {name} qdisc replace dev eth0 {limit}"
        ));
    }
}

/// Returns the bytes that this namespace has sent to the log nodes.
pub fn read_sent_bytes() -> u64 {
    let devices = std::fs::read_to_string("/proc/self/net/dev").unwrap();
    let counters = devices.lines().find_map(|line| line.trim_start().strip_prefix("switch:"));
    counters.map_or(0, |counters| counters.split_whitespace().nth(8).unwrap().parse().unwrap())
}
