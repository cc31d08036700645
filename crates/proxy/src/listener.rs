//! The listening socket, and its handover to the next process.
//!
//! A successor receives the socket itself, so the accept queue is never closed. With
//! `SO_REUSEPORT`, the connections queued on the old socket would be reset.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixListener, UnixStream};
use std::time::Duration;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg, sockopt,
};
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
const HANDOVER_VERSION: u8 = 1;

pub(crate) struct Listeners {
    pub tcp: TcpListener,
    /// Where a successor asks for both listeners.
    pub handover: Option<UnixListener>,
    /// The connection to the process that handed over both listeners.
    pub predecessor: Option<UnixStream>,
}

/// A process that keeps serving until it is dismissed.
pub(crate) struct Predecessor(tokio::net::UnixStream);

fn get_handover_address(address: SocketAddr) -> io::Result<unix::SocketAddr> {
    unix::SocketAddr::from_abstract_name(format!("shadowtee-proxy/{address}"))
}

/// An abstract socket has no file permissions, so each side checks the other.
fn check_peer(stream: impl AsFd) -> io::Result<()> {
    if sockopt::socket_peercred(stream)?.uid == rustix::process::geteuid() {
        Ok(())
    } else {
        Err(io::Error::new(ErrorKind::PermissionDenied, "the other proxy runs as another user"))
    }
}

impl Listeners {
    /// Takes the socket from a running proxy if `replace` is set, or from systemd, or binds it.
    pub fn open(address: SocketAddr, replace: bool) -> io::Result<Self> {
        if replace {
            match UnixStream::connect_addr(&get_handover_address(address)?) {
                Ok(stream) => return Self::take_over(stream),
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {}
                Err(error) => return Err(error),
            }
        }
        let socket = match listenfd::ListenFd::from_env().take_tcp_listener(0)? {
            Some(activated) => activated.into(),
            None => bind_socket(address)?,
        };
        // Accepted sockets inherit both. Keep-alive probes find clients that vanished.
        socket.set_tcp_nodelay(true)?;
        socket.set_keepalive(true)?;
        socket.set_nonblocking(true)?;
        let tcp = TcpListener::from(socket);
        let handover = UnixListener::bind_addr(&get_handover_address(tcp.local_addr()?)?)
            .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
            .inspect_err(|error| tracing::warn!(%error, "--replace cannot replace this process"));
        Ok(Self { tcp, handover: handover.ok(), predecessor: None })
    }

    fn take_over(stream: UnixStream) -> io::Result<Self> {
        check_peer(&stream)?;
        stream.set_read_timeout(Some(HANDOVER_TIMEOUT))?;
        let mut version = [0];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(
            &stream,
            &mut [IoSliceMut::new(&mut version)],
            &mut control,
            RecvFlags::CMSG_CLOEXEC,
        )?;
        let files: Vec<OwnedFd> = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(files)) => files.collect(),
            _ => Vec::new(),
        };
        let (Ok([tcp, handover]), [HANDOVER_VERSION]) = (<[_; 2]>::try_from(files), version) else {
            return Err(io::Error::other("the running proxy did not hand over its listener"));
        };
        Ok(Self { tcp: tcp.into(), handover: Some(handover.into()), predecessor: Some(stream) })
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}

impl Predecessor {
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        tokio::net::UnixStream::from_std(stream).map(Self)
    }

    /// Completes when the process has stopped accepting on its own.
    pub async fn wait_for_exit(&mut self) {
        let _ = self.0.read_u8().await;
    }

    /// Tells the process to stop accepting and to drain.
    pub async fn dismiss(mut self) {
        let _ = self.0.write_u8(HANDOVER_VERSION).await;
    }
}

/// Completes when a successor has taken over. One that fails to start changes nothing.
pub(crate) async fn wait_for_successor(handover: &tokio::net::UnixListener, tcp: BorrowedFd<'_>) {
    loop {
        let hand_over = async {
            let (mut stream, _) = handover.accept().await?;
            check_peer(&stream)?;
            let files = [tcp, handover.as_fd()];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&files));
            sendmsg(
                &stream,
                &[IoSlice::new(&[HANDOVER_VERSION])],
                &mut control,
                SendFlags::NOSIGNAL,
            )?;
            stream.read_u8().await
        };
        match hand_over.await {
            Ok(_) => return,
            Err(error) => tracing::warn!(%error, "a handover failed; still serving"),
        }
        tokio::time::sleep(crate::server::RETRY_INTERVAL).await;
    }
}
