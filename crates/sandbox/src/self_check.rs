//! Checks from the outside, at every start, that a sandboxed process cannot reach the host.

use std::io::{self, Read};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, fs::File};

use rustix::fs::{CWD, Mode};
use tempfile::TempDir;

use crate::clock::REAL_CLOCK_FIX;
use crate::error::{Result, SandboxError, SetupContext};
use crate::helpers::{CanaryAddresses, Helper, ProbeReport};
use crate::launch::Launch;
use crate::namespace::Namespace;
use crate::spawner::ControlSocket;

/// A unix socket's whole path is limited to 107 bytes.
const MAX_PARENT_PATH_BYTES: usize = 64;

/// Not 127.0.0.1, where a client of a server that has just released its port would count as a contact.
const CANARY_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 83, 84);
const CONTROL_POLL_INTERVAL: Duration = Duration::from_millis(10);
const CONTROL_POLL_COUNT: usize = 500;

/// Listeners on the host that only this check knows.
struct Canaries {
    addresses: CanaryAddresses,
    tcp_listener: TcpListener,
    udp_socket: UdpSocket,
    abstract_listener: UnixListener,
    path_listener: UnixListener,
    fifo: File,
    file: File,
    _directory: TempDir,
}

pub(crate) async fn run_self_check(namespace: &Arc<Namespace>) -> Result<()> {
    let canaries = Canaries::start().describe("start the self-check's listeners")?;
    canaries.check_reachability().await?;

    let mounts = vec![canaries.addresses.directory.clone()];
    let launch = Launch::prepare_helper(namespace.clone(), Helper::Probe, mounts).await?;
    let (control, probe_control) = UnixStream::pair()
        .and_then(|(control, probe_control)| Ok((ControlSocket::new(control)?, probe_control)))
        .describe("create the self-check's socket")?;
    let start_time = namespace.read_clock();
    let mut probe = launch.spawn(Some(probe_control.into())).await?;
    let ProbeReport { mut findings, virtual_time } =
        match control.call(canaries.addresses.clone(), Vec::new()).await {
            Ok((report, _)) => report,
            Err(error) => return Err(probe.explain_helper_failure(error).await),
        };
    probe.wait().await.describe("wait for the self-check")?;
    for (name, _) in canaries.take_contacts().iter().filter(|(_, was_reached)| *was_reached) {
        findings.push(format!("it reached a {name} on the host"));
    }
    if !findings.is_empty() {
        return Err(SandboxError::SelfCheck(findings.join("; ")));
    }
    let expected_range = start_time..=namespace.read_clock();
    if namespace.clock.is_some() && !virtual_time.is_some_and(|time| expected_range.contains(&time))
    {
        return Err(SandboxError::Setup(format!(
            "the virtual clock does not work on this host: a sandboxed process read {virtual_time:?} \
             from its page, outside {expected_range:?}. {REAL_CLOCK_FIX}"
        )));
    }
    // The probe's attempts are not the candidate's.
    namespace.take_kernel_refusals().await.map(drop)
}

impl Canaries {
    fn start() -> io::Result<Self> {
        let parent = (std::env::temp_dir().canonicalize().ok())
            .filter(|path| path.as_os_str().len() <= MAX_PARENT_PATH_BYTES);
        let temporary_directory =
            TempDir::with_prefix_in("shadowtee-check-", parent.unwrap_or("/tmp".into()))?;
        let directory = temporary_directory.path().to_owned();
        let tcp_listener = TcpListener::bind((CANARY_HOST, 0))?;
        let udp_socket = UdpSocket::bind((CANARY_HOST, 0))?;
        let addresses = CanaryAddresses {
            tcp_address: tcp_listener.local_addr()?,
            udp_address: udp_socket.local_addr()?,
            directory,
        };
        let abstract_address = SocketAddr::from_abstract_name(addresses.get_abstract_name())?;
        let abstract_listener = UnixListener::bind_addr(&abstract_address)?;
        let path_listener = UnixListener::bind(addresses.get_socket_path())?;
        rustix::fs::mkfifoat(CWD, addresses.get_fifo_path(), Mode::empty())?;
        let file = File::create_new(addresses.get_file_path())?;
        // File permissions must not be what stops the probe.
        for (path, mode) in [
            (addresses.directory.clone(), 0o755),
            (addresses.get_file_path(), 0o666),
            (addresses.get_socket_path(), 0o666),
            (addresses.get_fifo_path(), 0o666),
        ] {
            fs::set_permissions(path, fs::Permissions::from_mode(mode))?;
        }
        let fifo = File::options()
            .read(true)
            .custom_flags(libc::O_NONBLOCK)
            .open(addresses.get_fifo_path())?;
        tcp_listener.set_nonblocking(true)?;
        udp_socket.set_nonblocking(true)?;
        abstract_listener.set_nonblocking(true)?;
        path_listener.set_nonblocking(true)?;
        let _directory = temporary_directory;
        Ok(Self {
            addresses,
            tcp_listener,
            udp_socket,
            abstract_listener,
            path_listener,
            fifo,
            file,
            _directory,
        })
    }

    /// The control: a canary that cannot be reached from the host proves nothing.
    async fn check_reachability(&self) -> Result<()> {
        let mut unreached_names = self.take_contacts().map(|(name, _)| name).to_vec();
        self.addresses.contact_all();
        for _ in 0..CONTROL_POLL_COUNT {
            let contacts = self.take_contacts();
            unreached_names.retain(|&name| contacts.contains(&(name, false)));
            if unreached_names.is_empty() {
                return Ok(());
            }
            // A busy kernel may deliver a loopback packet after `send` has returned.
            tokio::time::sleep(CONTROL_POLL_INTERVAL).await;
        }
        Err(SandboxError::SelfCheck(format!(
            "even the host cannot reach its {}",
            unreached_names.join(", ")
        )))
    }

    /// Returns whether each canary was contacted since the last call.
    fn take_contacts(&self) -> [(&'static str, bool); 6] {
        let was_file_written = self.file.metadata().is_ok_and(|metadata| metadata.len() > 0);
        let _ = self.file.set_len(0);
        [
            ("TCP listener", self.tcp_listener.accept().is_ok()),
            ("UDP socket", self.udp_socket.recv(&mut [0; 1]).is_ok()),
            ("abstract unix socket", self.abstract_listener.accept().is_ok()),
            ("unix socket in a mount", self.path_listener.accept().is_ok()),
            ("FIFO in a mount", (&self.fifo).read(&mut [0; 1]).is_ok_and(|length| length > 0)),
            ("file in a mount", was_file_written),
        ]
    }
}
