//! libpq's `sslmode`, `sslrootcert`, `sslcert` and `sslkey`.

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use shadowtee_database::replication::Socket;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The length and code of the `SSLRequest` message.
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];
const SYSTEM_ROOTS: &str = "system";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Mode {
    Disable,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

const MODE_NAMES: [(&str, Mode); 6] = [
    ("disable", Mode::Disable),
    ("prefer", Mode::Prefer),
    ("allow", Mode::Prefer),
    ("require", Mode::Require),
    ("verify-ca", Mode::VerifyCa),
    ("verify-full", Mode::VerifyFull),
];

#[derive(Clone, Default)]
pub(super) struct TlsOptions {
    mode: Option<Mode>,
    root_file: Option<String>,
    certificate_file: Option<String>,
    key_file: Option<String>,
}

impl TlsOptions {
    /// Returns false if `name` is not a TLS parameter.
    pub(super) fn set_parameter(&mut self, name: &str, value: &str) -> Result<bool, String> {
        match name {
            "sslmode" => {
                let entry = MODE_NAMES.iter().find(|entry| entry.0 == value);
                let entry = entry.ok_or_else(|| format!("has the unknown sslmode {value:?}"))?;
                self.mode = Some(entry.1);
            }
            "sslrootcert" => self.root_file = Some(value.into()),
            "sslcert" => self.certificate_file = Some(value.into()),
            "sslkey" => self.key_file = Some(value.into()),
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// As in libpq, the system's roots make `verify-full` the default, and the only valid mode.
    pub(super) fn validate(&self) -> Result<(), String> {
        match self.has_system_roots() && self.get_mode() != Mode::VerifyFull {
            true => Err("has sslrootcert=system, which needs sslmode=verify-full".into()),
            false => Ok(()),
        }
    }

    fn has_system_roots(&self) -> bool {
        self.root_file.as_deref() == Some(SYSTEM_ROOTS)
    }

    fn get_mode(&self) -> Mode {
        self.mode.unwrap_or(if self.has_system_roots() { Mode::VerifyFull } else { Mode::Prefer })
    }

    pub(super) async fn negotiate(
        &self,
        mut stream: TcpStream,
        host: &str,
    ) -> io::Result<Box<dyn Socket>> {
        if self.get_mode() == Mode::Disable {
            return Ok(Box::new(stream));
        }
        let config = self.create_client_config()?;
        stream.write_all(&TLS_REQUEST).await?;
        match stream.read_u8().await? {
            b'S' => {
                let server_name =
                    ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
                let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
                Ok(Box::new(connector.connect(server_name, stream).await?))
            }
            b'N' if self.get_mode() == Mode::Prefer => Ok(Box::new(stream)),
            _ => Err(io::Error::other("the server does not offer TLS, which sslmode requires")),
        }
    }

    fn create_client_config(&self) -> io::Result<ClientConfig> {
        #[allow(deprecated, reason = "deprecated only for lacking post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = Verifier {
            roots: self.load_roots()?,
            checks_name: self.get_mode() == Mode::VerifyFull,
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let (Some(certificate_file), Some(key_file)) = (&self.certificate_file, &self.key_file)
        else {
            return Ok(builder.with_no_client_auth());
        };
        let key = PrivateKeyDer::from_pem_file(key_file)
            .map_err(|error| describe_file(key_file, error))?;
        builder
            .with_client_auth_cert(load_certificates(certificate_file)?, key)
            .map_err(io::Error::other)
    }

    /// As in libpq, a root file turns verification on, whatever the mode.
    fn load_roots(&self) -> io::Result<Option<RootCertStore>> {
        let certificates = match self.root_file.as_deref() {
            None if self.get_mode() < Mode::VerifyCa => return Ok(None),
            None => return Err(io::Error::other("this sslmode needs the parameter sslrootcert")),
            Some(SYSTEM_ROOTS) => rustls_native_certs::load_native_certs().certs,
            Some(path) => load_certificates(path)?,
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        Ok(Some(roots))
    }
}

fn load_certificates(path: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| describe_file(path, error))
}

fn describe_file(path: &str, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("cannot read {path}: {error}"))
}

#[derive(Debug)]
struct Verifier {
    /// Without roots, any certificate is accepted.
    roots: Option<RootCertStore>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Some(roots) = &self.roots {
            let (certificate, algorithms) =
                (ParsedCertificate::try_from(end_entity)?, self.algorithms.all);
            verify_server_cert_signed_by_trust_anchor(
                &certificate,
                roots,
                intermediates,
                now,
                algorithms,
            )?;
            if self.checks_name {
                verify_server_name(&certificate, server_name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
