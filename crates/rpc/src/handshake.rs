//! Opens a connection: both sides exchange a plaintext greeting, then negotiate TLS if they have
//! credentials. The greeting exists so that a mismatch gets a clear error; with credentials, the
//! role that it claims is checked against the certificate.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::credentials::{get_server_name, has_role};
use crate::{Credentials, Role, Stream};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

const MAGIC: [u8; 4] = *b"STRP";
/// Rises with each release that changes a message or a replicated format. Processes with different
/// versions refuse each other, so no other code needs to know the release of a peer.
const PROTOCOL_VERSION: u16 = 3;

/// rustls reads 4 KiB at a time; this buffer under it keeps the system calls large.
const READ_BUFFER_BYTES: usize = 128 << 10;
const TLS_WRITE_BUFFER_BYTES: usize = 256 << 10;

/// A process's role and the proof of it.
#[derive(Clone)]
pub(crate) struct Identity {
    pub role: Role,
    pub credentials: Option<Credentials>,
}

impl Identity {
    /// Performs the client's side. Fails unless the server has `expected_role`.
    pub async fn connect(
        &self,
        stream: Box<dyn Stream>,
        expected_role: Role,
    ) -> io::Result<Box<dyn Stream>> {
        let mut stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let role = self.exchange_greetings(&mut stream).await?;
        if role != expected_role {
            return fail(format!("the peer has the role {role}, expected {expected_role}"));
        }
        let Some(credentials) = &self.credentials else { return Ok(Box::new(stream)) };
        let connector = TlsConnector::from(credentials.client_config.clone());
        let mut stream = connector.connect(get_server_name(role), stream).await?;
        stream.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES));
        Ok(Box::new(stream))
    }

    /// Performs the server's side and returns the client's role.
    pub async fn accept(&self, stream: Box<dyn Stream>) -> io::Result<(Box<dyn Stream>, Role)> {
        let mut stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let role = self.exchange_greetings(&mut stream).await?;
        let Some(credentials) = &self.credentials else { return Ok((Box::new(stream), role)) };
        let mut stream =
            TlsAcceptor::from(credentials.server_config.clone()).accept(stream).await?;
        let session = stream.get_mut().1;
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        if !certificate.is_some_and(|certificate| has_role(certificate, role)) {
            return fail(format!("the peer claims the role {role}, which its certificate lacks"));
        }
        session.set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES));
        Ok((Box::new(stream), role))
    }

    async fn exchange_greetings(&self, stream: &mut impl Stream) -> io::Result<Role> {
        let uses_tls = self.credentials.is_some();
        let fields = [self.role as u8, uses_tls.into()];
        stream.write_all(&[&MAGIC[..], &PROTOCOL_VERSION.to_le_bytes(), &fields].concat()).await?;
        let mut greeting = [0; 8];
        stream.read_exact(&mut greeting).await?;
        let [magic @ .., version_low, version_high, role_code, tls_flag] = greeting;
        let version = u16::from_le_bytes([version_low, version_high]);
        if magic != MAGIC {
            fail("the peer is not a shadowtee node".into())
        } else if version != PROTOCOL_VERSION {
            fail(format!(
                "the peer runs another release (protocol version {version}, expected {PROTOCOL_VERSION}); \
                 all nodes except gateways and recorders must run the same one"
            ))
        } else if (tls_flag != 0) != uses_tls {
            let side = if uses_tls { "this process" } else { "the peer" };
            fail(format!(
                "only {side} has credentials; set cluster.credentials_directory on both sides"
            ))
        } else {
            let role = Role::ALL.get(usize::from(role_code));
            role.map_or_else(|| fail(format!("unknown role code {role_code}")), |role| Ok(*role))
        }
    }
}

fn fail<T>(message: String) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}
