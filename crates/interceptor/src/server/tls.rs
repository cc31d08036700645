//! Terminates TLS with a certificate for whichever host the client names.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::CertificateAuthority;

const MAX_CACHED_CONFIG_COUNT: usize = 1024;

pub(super) struct TlsConfigs {
    authority: CertificateAuthority,
    configs_by_host: Mutex<HashMap<String, Arc<ServerConfig>>>,
}

impl TlsConfigs {
    pub(super) fn new(authority: CertificateAuthority) -> Self {
        Self { authority, configs_by_host: Mutex::default() }
    }

    /// Completes a handshake. The certificate is for `dialed_host` if the client sends no SNI.
    pub(super) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        dialed_host: &str,
    ) -> io::Result<TlsStream<S>> {
        let handshake = LazyConfigAcceptor::new(Default::default(), stream).await?;
        let config = self.get_config(handshake.client_hello().server_name().unwrap_or(dialed_host));
        handshake.into_stream(config.map_err(io::Error::other)?).await
    }

    fn get_config(
        &self,
        host: &str,
    ) -> Result<Arc<ServerConfig>, Box<dyn std::error::Error + Send + Sync>> {
        let mut configs_by_host = self.configs_by_host.lock();
        if let Some(config) = configs_by_host.get(host) {
            return Ok(config.clone());
        }
        let certificate = self.authority.issue_certificate(vec![host.into()])?;
        let chain = vec![CertificateDer::from_pem_slice(certificate.certificate_pem.as_bytes())?];
        let key = PrivateKeyDer::from_pem_slice(certificate.key_pem.as_bytes())?;
        #[allow(deprecated, reason = "post-quantum key exchange is irrelevant on loopback")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        // Writing a ticket fails if the client has sent its call and closed, which would hide the call.
        config.send_tls13_tickets = 0;
        config.alpn_protocols = [&b"h2"[..], b"http/1.1", b"http/1.0"].map(Vec::from).into();
        if configs_by_host.len() >= MAX_CACHED_CONFIG_COUNT {
            configs_by_host.clear();
        }
        Ok(configs_by_host.entry(host.into()).or_insert(Arc::new(config)).clone())
    }
}
