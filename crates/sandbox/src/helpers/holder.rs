//! The process that creates a sandbox's user and network namespaces. It is the only one with
//! `CAP_NET_ADMIN` over them, and reads nothing that a sandboxed process writes.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::process::ExitCode;

use rustix::thread::UnshareFlags;
use serde::{Deserialize, Serialize};

use super::{WorkerSocket, network, privileges, ruleset, syscalls};
use crate::error::{Result, SetupContext};
use crate::get_sandbox_user;
use crate::network_plan::Routes;

const USER_NAMESPACE_FIX: &str = "The sandbox needs unprivileged user namespaces: set the sysctls \
    user.max_user_namespaces and user.max_net_namespaces above 0 and kernel.unprivileged_userns_clone \
    to 1; on Ubuntu 24.04 or later, give the shadowtee binary an AppArmor profile with `userns,`; in \
    a container, use a seccomp profile that allows unshare and mount";

/// A request after the first one, which is [`Routes`] and the ports whose traffic is counted.
#[derive(Serialize, Deserialize)]
pub(crate) enum HolderRequest {
    /// Replies with unconnected, non-blocking TCP sockets.
    CreateSockets { is_ipv6: bool },
    /// Replies with `RefusalCounters`.
    ReadCounters,
    /// Replies with the payload bytes that sandboxed processes have sent to each counted port.
    ReadTraffic,
}

pub(super) fn run_holder(worker: &WorkerSocket) -> Result<ExitCode> {
    let ((routes, counted_ports), _) = worker.receive_request::<(Routes, Vec<u16>)>()?;
    let descriptors = create_namespaces(worker, &routes, &counted_ports)
        .map_err(|error| worker.send_error(error))?;
    worker.send_reply((), &descriptors)?;
    // If the interceptor dies, its listeners must close.
    drop(descriptors);
    while let Ok((request, _)) = worker.receive_request() {
        let result = match request {
            HolderRequest::CreateSockets { is_ipv6 } => network::create_client_sockets(is_ipv6)
                .and_then(|sockets| worker.send_reply((), &sockets)),
            HolderRequest::ReadCounters => {
                ruleset::read_counters().and_then(|counters| worker.send_reply(counters, &[]))
            }
            HolderRequest::ReadTraffic => {
                ruleset::read_traffic().and_then(|traffic| worker.send_reply(traffic, &[]))
            }
        };
        if let Err(error) = result {
            worker.send_error(error);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns the user namespace, the network namespace and the interceptor's sockets.
fn create_namespaces(
    worker: &WorkerSocket,
    routes: &Routes,
    counted_ports: &[u16],
) -> Result<Vec<OwnedFd>> {
    let user = get_sandbox_user();
    privileges::drop_root()?;
    privileges::reclaim_proc_files()?;
    syscalls::unshare_namespaces(UnshareFlags::NEWUSER | UnshareFlags::NEWNET)
        .and_then(|()| fs::write("/proc/self/setgroups", "deny"))
        .and_then(|()| fs::write("/proc/self/uid_map", format!("{0} {0} 1", user.uid)))
        .and_then(|()| fs::write("/proc/self/gid_map", format!("{0} {0} 1", user.gid)))
        .describe_with_fix("create a user and a network namespace", USER_NAMESPACE_FIX)?;
    privileges::bind_to_worker(worker)?;
    let has_ipv6 = network::configure_loopback(routes)?;
    ruleset::install_ruleset(routes, counted_ports, has_ipv6)?;
    let mut descriptors = Vec::new();
    for path in ["/proc/self/ns/user", "/proc/self/ns/net"] {
        descriptors.push(File::open(path).describe(format_args!("open {path}"))?.into());
    }
    descriptors.push(ruleset::open_packet_log()?);
    descriptors.extend(network::create_interceptor_sockets(has_ipv6)?);
    Ok(descriptors)
}
