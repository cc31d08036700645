//! The agent's socket.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;

use rustix::io::Errno;
use rustix::net;

use crate::counter_file::create_counter_directory;
use crate::{TeeReader, handshake};

const BACKLOG: i32 = 128;
/// A tee may run as another user of the agent's group.
const SOCKET_MODE: u32 = 0o660;

/// Accepts the tees of one host.
pub struct TeeListener {
    socket: OwnedFd,
    /// Connections whose message has not arrived.
    pending: Vec<OwnedFd>,
    /// Connections of unusable tees. They stay open, so that those tees do not reconnect.
    refused: Vec<OwnedFd>,
}

impl TeeListener {
    /// Listens at `path`, creating its directory and replacing the socket of a dead agent.
    ///
    /// Fails with `AddrInUse` if another agent listens there.
    pub fn bind(path: &Path) -> io::Result<Self> {
        if let Some(directory) = path.parent() {
            fs::create_dir_all(directory)?;
        }
        let is_socket = fs::metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket());
        let is_refused = |error: io::Error| error.kind() == ErrorKind::ConnectionRefused;
        if is_socket && handshake::connect(path).is_err_and(is_refused) {
            fs::remove_file(path)?;
        }
        let socket = handshake::create_socket()?;
        handshake::with_address(path, |address| net::bind(&socket, address))?;
        fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
        net::listen(&socket, BACKLOG)?;
        if let Err(error) = create_counter_directory(path) {
            tracing::warn!(%error, "cannot create the directory for the tees' counter files");
        }
        Ok(Self { socket, pending: Vec::new(), refused: Vec::new() })
    }

    /// Returns a reader for a tee that has connected, if there is one.
    ///
    /// A tee of another layout version is logged and skipped. A tee connects again, with the same
    /// segment, when its reader is dropped or the agent restarts.
    pub fn accept(&mut self) -> io::Result<Option<TeeReader>> {
        while self.pending.len() < BACKLOG as usize {
            match net::accept_with(&self.socket, handshake::SOCKET_FLAGS) {
                Ok(connection) => self.pending.push(connection),
                Err(Errno::AGAIN | Errno::INTR | Errno::CONNABORTED) => break,
                Err(error) => return Err(error.into()),
            }
        }
        self.refused.retain(|connection| !handshake::is_closed(connection));
        for index in (0..self.pending.len()).rev() {
            let result = handshake::receive_segment(&self.pending[index]);
            if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                continue;
            }
            let connection = self.pending.swap_remove(index);
            match result {
                Ok((segment, name)) => return Ok(Some(TeeReader::new(connection, segment, name))),
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
                Err(error) => {
                    tracing::error!(%error, "refused a tee; its requests are not copied");
                    self.refused.push(connection);
                }
            }
        }
        Ok(None)
    }
}
