//! Runs the interceptor's server on the sockets that the worker passes in.

use std::io;
use std::os::fd::OwnedFd;
use std::process::ExitCode;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shadowtee_interceptor::server::{Sockets, serve};
use tokio::net::unix::pipe;
use tokio::net::{TcpListener, UdpSocket};

use super::{WorkerSocket, build_runtime};
use crate::error::{Result, SetupContext};

/// Bounds the number of connections, and so the memory of their buffers.
const MAX_OPEN_FILE_COUNT: u64 = 16_384;

pub(super) fn run_interceptor(worker: &WorkerSocket) -> Result<ExitCode> {
    let (settings, descriptors) = worker.receive_request()?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = Some(maximum.unwrap_or(u64::MAX).min(MAX_OPEN_FILE_COUNT));
    setrlimit(Resource::Nofile, Rlimit { current, maximum })
        .describe("set the limit on open files")?;
    build_runtime()?.block_on(async {
        let sockets =
            register_sockets(descriptors).describe("register the interceptor's sockets")?;
        worker.send_reply((), &[])?;
        tokio::select! {
            result = serve(settings, sockets) => match result.describe("serve the sandbox's calls")? {},
            result = answer_heartbeats(worker) => result,
        }
    })
}

async fn answer_heartbeats(worker: &WorkerSocket) -> Result<ExitCode> {
    // Used only to poll: the socket stays blocking, and has one heartbeat at a time.
    let socket = (worker.0.try_clone())
        .and_then(|socket| pipe::Receiver::from_owned_fd_unchecked(socket.into()))
        .describe("poll the control socket")?;
    loop {
        socket.readable().await.describe("poll the control socket")?;
        // Reporting `WouldBlock` clears the readiness.
        let _ = socket.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
        worker.receive_request::<()>()?;
        worker.send_reply((), &[])?;
    }
}

fn register_sockets(descriptors: Vec<OwnedFd>) -> io::Result<Sockets> {
    for descriptor in &descriptors {
        rustix::io::ioctl_fionbio(descriptor, true)?;
    }
    let mut descriptors = descriptors.into_iter();
    let mut take_descriptor = || descriptors.next().ok_or(io::ErrorKind::NotFound);
    Ok(Sockets {
        worker: take_descriptor()?.into(),
        packet_log: pipe::Receiver::from_owned_fd_unchecked(take_descriptor()?)?,
        dns_socket: UdpSocket::from_std(take_descriptor()?.into())?,
        dns_listener: TcpListener::from_std(take_descriptor()?.into())?,
        call_listeners: descriptors
            .map(|listener| TcpListener::from_std(listener.into()))
            .collect::<io::Result<_>>()?,
    })
}
