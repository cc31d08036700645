//! The nftables rules that steer and count. They are not what confines: there is no interface to
//! leave by.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::process::{Command, Stdio};

use rustix::thread::{
    CapabilitySet, capabilities, configure_capability_in_ambient_set, set_capabilities,
};
use serde_json::Value;
use shadowtee_interceptor::{DECLARED_NETWORK, UNDECLARED_NETWORK};
use socket2::{Socket, Type};

use super::bubblewrap::create_memory_file;
use super::find_program;
use super::network::WORKER_MARK;
use crate::error::{Result, SetupContext};
use crate::network_plan::{INTERCEPTOR_PORT, Routes, Target};
use crate::refusals::RefusalCounters;

const MAX_RECORDED_DESTINATION_COUNT: usize = 4096;
const LOG_GROUP: u16 = 1;
/// The packets beyond this rate are counted, and not logged.
const LOGGED_PACKETS_PER_SECOND: u32 = 1000;
/// Enough for the IP header and the ports.
const LOGGED_PACKET_BYTES: u32 = 64;
/// The name, selector and key of each set, and the bytes of its packets' headers other than TCP's.
const TRAFFIC_SETS: [(&str, &str, &str, u64); 4] = [
    ("tcp4", "ip daddr 127.0.0.0/8 tcp", "tcp dport . tcp doff", 20),
    ("tcp6", "ip6 daddr ::1 tcp", "tcp dport . tcp doff", 40),
    ("udp4", "ip daddr 127.0.0.0/8 udp", "udp dport", 28),
    ("udp6", "ip6 daddr ::1 udp", "udp dport", 48),
];
const MODULE_FIX: &str = "Load the kernel modules nf_tables, nft_socket, nft_tproxy, nft_reject_inet, \
    nft_limit, nft_log, nft_objref, nfnetlink_log, nft_chain_nat and nft_nat";

pub(super) fn install_ruleset(
    routes: &Routes,
    counted_ports: &[u16],
    has_ipv6: bool,
) -> Result<()> {
    let pass_capability_to_children = || {
        let mut sets = capabilities(None)?;
        sets.inheritable = CapabilitySet::NET_ADMIN;
        set_capabilities(None, sets)?;
        configure_capability_in_ambient_set(CapabilitySet::NET_ADMIN, true)
    };
    pass_capability_to_children().describe("pass CAP_NET_ADMIN to nft")?;
    let ruleset = build_ruleset(routes, has_ipv6) + &build_traffic_table(counted_ports);
    let output = run_nft(&["--file", "-"], &ruleset)?;
    output.map(drop).describe_with_fix("install the sandbox's nftables rules", MODULE_FIX)
}

/// Returns a netlink socket that gets one message for each logged packet.
pub(super) fn open_packet_log() -> Result<OwnedFd> {
    let message_type = (libc::NFNL_SUBSYS_ULOG << 8 | libc::NFULNL_MSG_CONFIG) as u16;
    // `nlmsghdr`, `nfgenmsg`, and an attribute with the command.
    let request = [
        &28_u32.to_ne_bytes()[..],
        &message_type.to_ne_bytes(),
        &((libc::NLM_F_REQUEST | libc::NLM_F_ACK) as u16).to_ne_bytes(),
        &[0; 10],
        &LOG_GROUP.to_be_bytes(),
        &5_u16.to_ne_bytes(),
        &(libc::NFULA_CFG_CMD as u16).to_ne_bytes(),
        &[libc::NFULNL_CFG_CMD_BIND as u8, 0, 0, 0],
    ];
    let bind_group = || {
        let protocol = Some(libc::NETLINK_NETFILTER.into());
        let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, protocol)?;
        socket.send(&request.concat())?;
        // `nlmsghdr`, then the negated error number. The rest of the message is discarded.
        let mut reply = [0; 20];
        io::Read::read_exact(&mut socket, &mut reply)?;
        match i32::from_ne_bytes([reply[16], reply[17], reply[18], reply[19]]) {
            0 => Ok(socket.into()),
            status => Err(io::Error::from_raw_os_error(-status)),
        }
    };
    bind_group().describe_with_fix("subscribe to the refused packets", MODULE_FIX)
}

/// The outer error means that `nft` is missing.
fn run_nft(arguments: &[&str], input: &str) -> Result<io::Result<Vec<u8>>> {
    let mut command = Command::new(find_program("nft", "the package nftables")?);
    command.args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut run = || {
        // A memfd that this user owns, because nft reopens its input by path.
        let output = command.stdin(create_memory_file(input.as_bytes())?).output()?;
        if !output.status.success() {
            return Err(io::Error::other(
                String::from_utf8_lossy(&output.stderr).trim().to_owned(),
            ));
        }
        Ok(output.stdout)
    };
    Ok(run())
}

fn build_ruleset(routes: &Routes, has_ipv6: bool) -> String {
    let intercept_ipv4 = format!("tproxy ip to 127.0.0.1:{INTERCEPTOR_PORT} accept");
    let intercept_ipv6 = format!("tproxy ip6 to [::1]:{INTERCEPTOR_PORT} accept");
    let (mut declared_rules, mut nat_rules) = (String::new(), String::new());
    for (&address, &target) in routes.iter().filter(|(address, _)| has_ipv6 || address.is_ipv4()) {
        let family = if address.is_ipv4() { "ip" } else { "ip6" };
        let selector = format!("{family} daddr {} tcp dport {}", address.ip(), address.port());
        let _ = match target {
            Target::Interceptor if address.is_ipv4() => {
                writeln!(declared_rules, "{selector} {intercept_ipv4}")
            }
            Target::Interceptor => writeln!(declared_rules, "{selector} {intercept_ipv6}"),
            Target::Listener(listener) if listener == address => {
                writeln!(declared_rules, "{selector} accept")
            }
            Target::Listener(listener) => {
                writeln!(nat_rules, "{selector} dnat {family} to {listener}")
            }
        };
    }
    // NAT turns on connection tracking for every packet, so the chain exists only if it is needed.
    if !nat_rules.is_empty() {
        nat_rules =
            format!("chain forward_aliases {{\ntype nat hook output priority -100;\n{nat_rules}}}");
    }
    let set_options = format!("flags dynamic; size {MAX_RECORDED_DESTINATION_COUNT}; counter;");
    format!(
        "table inet egress {{
            set refused4 {{ type ipv4_addr . inet_proto . inet_service; {set_options} }}
            set refused6 {{ type ipv6_addr . inet_proto . inet_service; {set_options} }}
            counter unrecorded {{}}
            chain reject_packet {{
                limit rate {LOGGED_PACKETS_PER_SECOND}/second burst {LOGGED_PACKETS_PER_SECOND} packets log group {LOG_GROUP} snaplen {LOGGED_PACKET_BYTES} queue-threshold 1
                meta l4proto tcp reject with tcp reset
                reject
            }}
            chain classify {{
                meta mark {WORKER_MARK} accept
                {declared_rules}
                ip daddr 127.0.0.0/8 socket transparent 0 accept
                ip6 daddr ::1 socket transparent 0 accept
                ip daddr {{ {DECLARED_NETWORK}/16, {UNDECLARED_NETWORK}/16 }} meta l4proto tcp {intercept_ipv4}
                update @refused4 {{ ip daddr . meta l4proto . th dport }} goto reject_packet
                update @refused6 {{ ip6 daddr . meta l4proto . th dport }} goto reject_packet
                counter name unrecorded goto reject_packet
            }}
            chain prerouting {{
                type filter hook prerouting priority -150;
                tcp flags & (syn | ack) == syn goto classify
                meta l4proto udp goto classify
            }}
            {nat_rules}
        }}\n"
    )
}

/// Counts whole packets, by port and header length, so that the payload can be computed. The
/// destination has already been translated from the service's other addresses.
fn build_traffic_table(ports: &[u16]) -> String {
    if ports.is_empty() {
        return String::new();
    }
    let ports = ports.iter().map(u16::to_string).collect::<Vec<_>>().join(", ");
    let (mut sets, mut rules) = (String::new(), String::new());
    for (name, selector, key, _) in TRAFFIC_SETS {
        let _ =
            writeln!(sets, "set {name} {{ typeof {key}; flags dynamic; size 65535; counter; }}");
        let _ = writeln!(rules, "{selector} dport {{ {ports} }} update @{name} {{ {key} }}");
    }
    format!(
        "table inet traffic {{
            {sets}
            chain input {{
                type filter hook input priority 0;
                meta mark {WORKER_MARK} accept
                {rules}
            }}
        }}\n"
    )
}

fn list_table(name: &str) -> Result<Value> {
    let output = run_nft(&["--json", "list", "table", "inet", name], "")?;
    (output.and_then(|output| Ok(serde_json::from_slice(&output)?)))
        .describe(format_args!("read the counters of the table {name}"))
}

/// Returns the payload bytes by destination port.
pub(super) fn read_traffic() -> Result<BTreeMap<u16, u64>> {
    let (listing, mut totals) = (list_table("traffic")?, BTreeMap::new());
    for set in listing["nftables"].as_array().into_iter().flatten().map(|object| &object["set"]) {
        let Some((.., header_bytes)) = TRAFFIC_SETS.iter().find(|other| set["name"] == other.0)
        else {
            continue;
        };
        for element in set["elem"].as_array().into_iter().flatten() {
            let (port, payload_bytes) = parse_traffic_element(&element["elem"], *header_bytes)
                .ok_or_else(|| format!("unexpected element {element}"))
                .describe("read the traffic counters")?;
            *totals.entry(port).or_default() += payload_bytes;
        }
    }
    Ok(totals)
}

fn parse_traffic_element(element: &Value, fixed_header_bytes: u64) -> Option<(u16, u64)> {
    let (port, tcp_header_bytes) = match element["val"]["concat"].as_array().map(Vec::as_slice) {
        Some([port, word_count]) => (port, 4 * word_count.as_u64()?),
        _ => (&element["val"], 0),
    };
    let counter = &element["counter"];
    let header_bytes = counter["packets"].as_u64()? * (fixed_header_bytes + tcp_header_bytes);
    let payload_bytes = counter["bytes"].as_u64()?.saturating_sub(header_bytes);
    Some((port.as_u64()?.try_into().ok()?, payload_bytes))
}

pub(super) fn read_counters() -> Result<RefusalCounters> {
    let listing = list_table("egress")?;
    let mut counters = RefusalCounters::default();
    for object in listing["nftables"].as_array().into_iter().flatten() {
        counters.unrecorded_count += object["counter"]["packets"].as_u64().unwrap_or(0);
        for element in object["set"]["elem"].as_array().into_iter().flatten() {
            let (destination, count) = parse_element(&element["elem"])
                .ok_or_else(|| format!("unexpected element {element}"))
                .describe("read the refusal counters")?;
            counters.by_destination.insert(destination, count);
        }
    }
    Ok(counters)
}

fn parse_element(element: &Value) -> Option<((SocketAddr, bool), u64)> {
    let [host, protocol, port] = &element["val"]["concat"].as_array()?[..] else { return None };
    let address = SocketAddr::new(host.as_str()?.parse().ok()?, port.as_u64()?.try_into().ok()?);
    let is_udp = protocol == "udp" || protocol == libc::IPPROTO_UDP;
    Some(((address, is_udp), element["counter"]["packets"].as_u64()?))
}
