//! TLS toward clients and upstreams, and the certificates with which a forward proxy reads HTTPS.

use std::collections::HashMap;
use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use rcgen::{
    CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair,
    SigningKey,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use shadowtee_config::{KeyPairFiles, ProxyConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::error::StartError;
use crate::server::Mode;
use crate::socket::{Socket, Transport};

const HTTP1_PROTOCOL: &[u8] = b"http/1.1";
const HTTP10_PROTOCOL: &[u8] = b"http/1.0";
const HTTP2_PROTOCOL: &[u8] = b"h2";
const MAX_ISSUED_COUNT: usize = 1024;

type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

pub(crate) struct Tls {
    /// For the listener.
    pub acceptor: Option<TlsAcceptor>,
    pub authority: Option<CertificateAuthority>,
    /// For HTTP/1.1 and for HTTP/2. Absent if no upstream can use TLS.
    connectors: Option<[TlsConnector; 2]>,
}

pub(crate) struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    chain: Vec<CertificateDer<'static>>,
    leaf_key: KeyPair,
    issued: Mutex<HashMap<String, TlsAcceptor>>,
}

fn blame_file<E: Display>(path: &Path) -> impl Fn(E) -> StartError {
    move |error| StartError::Tls { path: path.into(), reason: error.to_string() }
}

/// Returns the content of a PEM file without a byte order mark.
fn read_pem(path: &Path) -> Result<String, StartError> {
    let text = std::fs::read_to_string(path).map_err(blame_file(path))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, StartError> {
    let pem = read_pem(path)?;
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    Some(certificates.map_err(blame_file(path))?)
        .filter(|certificates| !certificates.is_empty())
        .ok_or_else(|| blame_file(path)("it holds no PEM certificate"))
}

fn load_identity(files: &KeyPairFiles) -> Result<Identity, StartError> {
    let key = PrivateKeyDer::from_pem_slice(read_pem(&files.key_file)?.as_bytes());
    Ok((load_certificates(&files.certificate_file)?, key.map_err(blame_file(&files.key_file))?))
}

#[allow(deprecated, reason = "deprecated only for lacking post-quantum key exchange")]
fn build_provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn build_acceptor((chain, key): Identity) -> Result<TlsAcceptor, rustls::Error> {
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = [HTTP2_PROTOCOL, HTTP1_PROTOCOL, HTTP10_PROTOCOL].map(Vec::from).into();
    Ok(Arc::new(config).into())
}

fn build_connectors(config: &ProxyConfig) -> Result<[TlsConnector; 2], StartError> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    if let Some(path) = &config.upstream_ca_file {
        for certificate in load_certificates(path)? {
            roots.add(certificate).map_err(blame_file(path))?;
        }
    }
    let builder = ClientConfig::builder_with_provider(build_provider())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default protocol versions")
        .with_root_certificates(roots);
    let client_config = match &config.upstream_identity {
        None => builder.with_no_client_auth(),
        Some(files) => {
            let (chain, key) = load_identity(files)?;
            builder.with_client_auth_cert(chain, key).map_err(blame_file(&files.key_file))?
        }
    };
    Ok([HTTP1_PROTOCOL, HTTP2_PROTOCOL].map(|protocol| {
        let mut client_config = client_config.clone();
        client_config.alpn_protocols = vec![protocol.into()];
        Arc::new(client_config).into()
    }))
}

impl Tls {
    pub fn load(config: &ProxyConfig, mode: &Mode) -> Result<Self, StartError> {
        let load_acceptor = |files: &KeyPairFiles| {
            build_acceptor(load_identity(files)?).map_err(blame_file(&files.key_file))
        };
        let (has_tls_upstream, authority_files) = match mode {
            Mode::Gateway { upstream, .. } | Mode::Recorder(upstream) => {
                (upstream.origin.scheme == shadowtee_capture::Scheme::Https, None)
            }
            Mode::ForwardRecorder(forward) => (true, forward.certificate_authority.as_ref()),
        };
        Ok(Self {
            acceptor: config.tls.as_ref().map(load_acceptor).transpose()?,
            authority: authority_files.map(CertificateAuthority::load).transpose()?,
            connectors: has_tls_upstream.then(|| build_connectors(config)).transpose()?,
        })
    }

    /// Verifies that the upstream's certificate is valid for `host`.
    pub async fn connect(
        &self,
        host: &str,
        stream: TcpStream,
        is_http2: bool,
    ) -> io::Result<Socket> {
        let connectors = self.connectors.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let stream = connectors[usize::from(is_http2)].connect(name, stream).await?;
        if is_http2 && stream.get_ref().1.alpn_protocol() != Some(HTTP2_PROTOCOL) {
            let message = "the upstream does not offer HTTP/2";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Socket::new(TlsStream::from(stream)))
    }
}

/// Returns the socket, and whether ALPN selected HTTP/2.
pub(crate) async fn accept_tls(
    acceptor: &TlsAcceptor,
    transport: impl Transport + 'static,
) -> io::Result<(Socket, bool)> {
    let handshake =
        tokio::time::timeout(crate::worker::HANDSHAKE_TIMEOUT, acceptor.accept(transport));
    let stream = handshake.await??;
    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(HTTP2_PROTOCOL);
    Ok((Socket::new(TlsStream::from(stream)), is_http2))
}

fn split_der_sequence(der: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    Ok(yasna::parse_der(der, |reader| reader.collect_sequence_of(|reader| reader.read_der()))?)
}

fn join_der_sequence(elements: &[Vec<u8>]) -> Vec<u8> {
    yasna::construct_der(|writer| {
        writer.write_sequence(|writer| {
            elements.iter().for_each(|element| writer.next().write_der(element))
        });
    })
}

impl CertificateAuthority {
    fn load(files: &KeyPairFiles) -> Result<Self, StartError> {
        let (chain, key) = load_identity(files)?;
        // Fails if the key is not the certificate's.
        build_acceptor((chain.clone(), key.clone_key())).map_err(blame_file(&files.key_file))?;
        let key = KeyPair::try_from(&key).map_err(blame_file(&files.key_file))?;
        Ok(Self {
            issuer: Issuer::from_ca_cert_der(&chain[0], key)
                .map_err(blame_file(&files.certificate_file))?,
            chain,
            leaf_key: KeyPair::generate().map_err(blame_file(&files.key_file))?,
            issued: Mutex::default(),
        })
    }

    /// Signs `leaf` again with the CA's exact subject as its issuer. rcgen keeps one value for each
    /// attribute type, so it garbles a name such as `DC=test, DC=shop`.
    fn correct_issuer_name(&self, leaf: &[u8]) -> io::Result<CertificateDer<'static>> {
        let parse = |der| x509_parser::parse_x509_certificate(der).map_err(io::Error::other);
        let (garbled_name, name) = (parse(leaf)?.1, parse(&self.chain[0])?.1);
        let mut parts = split_der_sequence(leaf)?;
        let mut fields = split_der_sequence(&parts[0])?;
        let issuer = fields.iter_mut().find(|field| *field == garbled_name.issuer().as_raw());
        *issuer.ok_or(io::ErrorKind::InvalidData)? = name.subject().as_raw().into();
        parts[0] = join_der_sequence(&fields);
        let signature = self.issuer.key().sign(&parts[0]).map_err(io::Error::other)?;
        parts[2] = yasna::construct_der(|writer| {
            writer.write_bitvec_bytes(&signature, signature.len() * 8)
        });
        Ok(join_der_sequence(&parts).into())
    }

    /// Returns an acceptor with a certificate for `host`.
    pub fn get_acceptor(&self, host: &str) -> io::Result<TlsAcceptor> {
        let mut issued = self.issued.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(acceptor) = issued.get(host) {
            return Ok(acceptor.clone());
        }
        let mut parameters = CertificateParams::new([host.into()]).map_err(io::Error::other)?;
        parameters.distinguished_name = DistinguishedName::new();
        parameters.distinguished_name.push(DnType::CommonName, "shadowtee recorder leaf");
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.use_authority_key_identifier_extension = true;
        // Some clients reject two certificates with one issuer and serial number.
        parameters.serial_number = Some(rand::random::<u64>().into());
        let leaf = parameters.signed_by(&self.leaf_key, &self.issuer).map_err(io::Error::other)?;
        let leaf = self.correct_issuer_name(leaf.der())?;
        let chain = [leaf].into_iter().chain(self.chain.iter().cloned()).collect();
        let key = PrivateKeyDer::Pkcs8(self.leaf_key.serialize_der().into());
        let acceptor = build_acceptor((chain, key)).map_err(io::Error::other)?;
        if issued.len() == MAX_ISSUED_COUNT {
            issued.clear();
        }
        issued.insert(host.into(), acceptor.clone());
        Ok(acceptor)
    }
}
