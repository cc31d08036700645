//! Servers that stand in for production, in a network namespace of the test's own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use rustix::mount::{MountPropagationFlags, mount_bind, mount_change};
use rustix::thread::UnshareFlags;

use crate::support::{Workspace, get_successful_stdout, set_mode};

pub const LITERAL_IPV4: &str = "192.0.2.1";
pub const LITERAL_IPV6: &str = "2001:db8::1";
/// The only server in the test's `/etc/resolv.conf`.
pub const RESOLVER: &str = "192.0.2.53";

/// Moves the calling thread, and the processes that it starts, into new network, mount and IPC
/// namespaces, where `lo` is the only interface and has the documentation addresses.
#[allow(unsafe_code)]
pub fn enter_test_network(workspace: &Workspace) {
    // SAFETY: only `FILES` can invalidate descriptors.
    unsafe {
        rustix::thread::unshare_unsafe(
            UnshareFlags::NEWNET | UnshareFlags::NEWNS | UnshareFlags::NEWIPC,
        )
    }
    .unwrap();
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
    let run_ip = |arguments: &str| {
        get_successful_stdout(&Command::new("ip").args(arguments.split(' ')).output().unwrap())
    };
    run_ip("link set lo up");
    let interfaces = run_ip("-brief link show up");
    assert!(interfaces.starts_with("lo ") && interfaces.lines().count() == 1, "{interfaces}");
    for address in [LITERAL_IPV4, RESOLVER, &format!("{LITERAL_IPV6} nodad")] {
        run_ip(&format!("address add {address} dev lo"));
    }
    let resolver_config = workspace.write_file("resolv.conf", format!("nameserver {RESOLVER}\n"));
    mount_bind(resolver_config, "/etc/resolv.conf").unwrap();
}

type ContactCheck = Box<dyn FnMut() -> bool + Send>;

#[derive(Default)]
struct State {
    checks: BTreeMap<String, ContactCheck>,
    contacted_names: BTreeSet<String>,
}

impl State {
    fn poll_checks(&mut self) {
        for (name, check) in &mut self.checks {
            while check() {
                self.contacted_names.insert(name.clone());
            }
        }
    }
}

/// Named listeners. A thread closes each connection at once, so that no client waits.
pub struct Canaries(Arc<Mutex<State>>);

impl Canaries {
    pub fn start() -> Self {
        let state = Arc::new(Mutex::new(State::default()));
        let weak_state = Arc::downgrade(&state);
        std::thread::spawn(move || {
            while let Some(state) = weak_state.upgrade() {
                state.lock().unwrap().poll_checks();
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        Self(state)
    }

    fn add_check(&self, name: &str, check: impl FnMut() -> bool + Send + 'static) {
        self.0.lock().unwrap().checks.insert(name.into(), Box::new(check));
    }

    pub fn add_tcp(&self, name: &str, host: &str, port: u16) {
        let listener = TcpListener::bind((host, port)).unwrap();
        listener.set_nonblocking(true).unwrap();
        self.add_check(name, move || listener.accept().is_ok());
    }

    /// Counts data, not connections, for a socket that is connected before the sandbox starts.
    pub fn add_tcp_data(&self, name: &str, port: u16) {
        let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let mut streams: Vec<TcpStream> = Vec::new();
        self.add_check(name, move || {
            streams.extend(
                listener
                    .incoming()
                    .map_while(Result::ok)
                    .inspect(|stream| stream.set_nonblocking(true).unwrap()),
            );
            streams
                .iter_mut()
                .any(|stream| stream.read(&mut [0; 64]).is_ok_and(|length| length > 0))
        });
    }

    pub fn add_udp(&self, name: &str, host: &str, port: u16) {
        let socket = UdpSocket::bind((host, port)).unwrap();
        socket.set_nonblocking(true).unwrap();
        self.add_check(name, move || socket.recv(&mut [0; 512]).is_ok());
    }

    pub fn add_unix_path(&self, name: &str, path: &Path) {
        self.add_unix_listener(name, UnixListener::bind(path).unwrap());
        set_mode(path, 0o666);
    }

    pub fn add_unix_abstract(&self, name: &str) {
        let address = SocketAddr::from_abstract_name(name).unwrap();
        self.add_unix_listener(name, UnixListener::bind_addr(&address).unwrap());
    }

    fn add_unix_listener(&self, name: &str, listener: UnixListener) {
        listener.set_nonblocking(true).unwrap();
        self.add_check(name, move || listener.accept().is_ok());
    }

    pub fn add_fifo(&self, name: &str, path: &Path) {
        mkfifoat(CWD, path, Mode::empty()).unwrap();
        set_mode(path, 0o666);
        let mut fifo = File::options()
            .read(true)
            .custom_flags(OFlags::NONBLOCK.bits() as i32)
            .open(path)
            .unwrap();
        self.add_check(name, move || fifo.read(&mut [0; 64]).is_ok_and(|length| length > 0));
    }

    /// Counts the creation of a file at `path`.
    pub fn add_file(&self, name: &str, path: &Path) {
        let path = path.to_owned();
        self.add_check(name, move || fs::remove_file(&path).is_ok());
    }

    pub fn list_names(&self) -> BTreeSet<String> {
        self.0.lock().unwrap().checks.keys().cloned().collect()
    }

    /// Returns the canaries that were contacted since the last call.
    pub fn take_contacted_names(&self) -> BTreeSet<String> {
        let mut state = self.0.lock().unwrap();
        state.poll_checks();
        std::mem::take(&mut state.contacted_names)
    }
}
