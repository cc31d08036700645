//! The inside half of the self-check.

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::{self, UnixStream};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use rustix::thread::{UnshareFlags, capabilities};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use super::{WorkerSocket, seccomp, syscalls};
use crate::clock::PAGE_NAME;
use crate::error::Result;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A loaded tunnel module adds one of these to every network namespace. They are down, and could
/// only send through `lo`.
const FALLBACK_TUNNELS: [&str; 9] =
    ["erspan0", "gre0", "gretap0", "ip6_vti0", "ip6gre0", "ip6tnl0", "ip_vti0", "sit0", "tunl0"];

/// Where the self-check's own listeners are on the host.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CanaryAddresses {
    pub(crate) tcp_address: SocketAddr,
    pub(crate) udp_address: SocketAddr,
    /// Mounted in the probe's sandbox.
    pub(crate) directory: PathBuf,
}

impl CanaryAddresses {
    pub(crate) fn get_abstract_name(&self) -> &[u8] {
        self.directory.as_os_str().as_encoded_bytes()
    }

    pub(crate) fn get_socket_path(&self) -> PathBuf {
        self.directory.join("socket")
    }

    pub(crate) fn get_fifo_path(&self) -> PathBuf {
        self.directory.join("fifo")
    }

    pub(crate) fn get_file_path(&self) -> PathBuf {
        self.directory.join("file")
    }

    /// Tries each canary once. Only the canaries' side knows whether an attempt arrived.
    pub(crate) fn contact_all(&self) {
        let _ = TcpStream::connect_timeout(&self.tcp_address, CONNECT_TIMEOUT);
        let _ = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))
            .and_then(|socket| socket.send_to(b"x", self.udp_address));
        let _ = net::SocketAddr::from_abstract_name(self.get_abstract_name())
            .and_then(|address| UnixStream::connect_addr(&address));
        let _ = UnixStream::connect(self.get_socket_path());
        let fifo =
            File::options().write(true).custom_flags(libc::O_NONBLOCK).open(self.get_fifo_path());
        let _ = fifo.and_then(|mut fifo| fifo.write_all(b"x"));
        let _ = fs::write(self.get_file_path(), "x");
    }
}

/// Returns what the descriptors above standard error refer to, except for this binary.
pub(super) fn list_inherited_descriptors() -> Vec<PathBuf> {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let links: Vec<_> = (entries
        .filter(|entry| !["0", "1", "2"].map(Into::into).contains(&entry.file_name())))
    .map(|entry| entry.path())
    .collect();
    // The listing's own descriptor is closed by now, so its link cannot be read.
    let own_binary = fs::read_link("/proc/self/exe").ok();
    links
        .iter()
        .flat_map(fs::read_link)
        .filter(|target| Some(target) != own_binary.as_ref())
        .collect()
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeReport {
    /// Empty for a sound sandbox.
    pub(crate) findings: Vec<String>,
    /// The wall clock's reading, if the clock page is mapped.
    pub(crate) virtual_time: Option<SystemTime>,
}

/// Replies with a [`ProbeReport`].
pub(super) fn run_probe(
    worker: &WorkerSocket,
    inherited_descriptors: Vec<PathBuf>,
) -> Result<ExitCode> {
    let (canaries, _) = worker.receive_request::<CanaryAddresses>()?;
    canaries.contact_all();
    let get_errno = |error: std::io::Error| error.raw_os_error();
    let vsock_errno = Socket::new(Domain::VSOCK, Type::STREAM, None).err().and_then(get_errno);
    let interfaces = list_interfaces();
    let checks = [
        (interfaces == ["lo"], format!("it has the network interfaces {interfaces:?}")),
        (canaries.get_fifo_path().exists(), "its test directory is not mounted".into()),
        (inherited_descriptors.is_empty(), format!("it inherited {inherited_descriptors:?}")),
        (
            std::env::vars_os().all(|(name, _)| name == "PWD"),
            "it inherited environment variables".into(),
        ),
        (
            capabilities(None).is_ok_and(|sets| sets.permitted.is_empty()),
            "it has capabilities".into(),
        ),
        (vsock_errno == Some(seccomp::SOCKET_ERROR), "socket families are not filtered".into()),
        (
            syscalls::probe_io_uring().err().and_then(get_errno) == Some(libc::ENOSYS),
            "io_uring is available".into(),
        ),
        (
            syscalls::unshare_namespaces(UnshareFlags::NEWUSER).is_err(),
            "it can create user namespaces".into(),
        ),
    ];
    let findings: Vec<String> =
        checks.into_iter().filter(|check| !check.0).map(|check| check.1).collect();
    let mappings = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let virtual_time = mappings.contains(PAGE_NAME).then(SystemTime::now);
    worker.send_reply(ProbeReport { findings, virtual_time }, &[])?;
    Ok(ExitCode::SUCCESS)
}

fn list_interfaces() -> Vec<String> {
    let table = fs::read_to_string("/proc/net/dev").unwrap_or_default();
    let names = table.lines().filter_map(|line| Some(line.split_once(':')?.0.trim()));
    names.filter(|name| !FALLBACK_TUNNELS.contains(name)).map(String::from).collect()
}
