//! The cluster's certificate authority and one certificate for each role.
//!
//! A credentials directory holds `ca.pem` and, for each role, `ROLE.pem` with its certificate and
//! private key. A host needs `ca.pem` and the files of the roles that it runs.

use std::fs::{DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustls::crypto::ring::{self, cipher_suite};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Role;

const AUTHORITY_FILE_NAME: &str = "ca.pem";

/// Credentials could not be written or loaded.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// A file could not be read.
    #[error("cannot read {path}: {source}; copy it from the directory that `shadowtee init` wrote")]
    Read {
        /// The file.
        path: PathBuf,
        /// The underlying error.
        source: io::Error,
    },
    /// A file could not be created. Existing credentials are never overwritten.
    #[error("cannot create {path}: {source}")]
    Write {
        /// The file or directory.
        path: PathBuf,
        /// The underlying error.
        source: io::Error,
    },
    /// A file does not hold the expected certificate or key.
    #[error("invalid credentials in {path}: {reason}")]
    Invalid {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// Generating a key or a certificate failed.
    #[error("cannot generate credentials: {0}")]
    Generate(#[from] rcgen::Error),
}

/// Creates a certificate authority and writes a certificate for every role into `directory`.
/// The authority's private key is discarded, so nobody can issue another certificate.
pub fn write_credentials_directory(directory: &Path) -> Result<(), CredentialsError> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "shadowtee cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(parameters, generate_key()?)?;

    let result = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    result.map_err(|source| CredentialsError::Write { path: directory.into(), source })?;
    create_file(&directory.join(AUTHORITY_FILE_NAME), &authority.pem(), 0o644)?;
    for role in Role::ALL {
        let mut parameters = CertificateParams::new([get_server_name(role).to_str().into_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, format!("shadowtee {role}"));
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        let key = generate_key()?;
        let text = parameters.signed_by(&key, &authority)?.pem() + &key.serialize_pem();
        create_file(&get_role_path(directory, role), &text, 0o600)?;
    }
    Ok(())
}

/// P-256 has fast assembly in ring. A new leader shakes hands with every agent at once.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// One role's TLS identity and the authority that its peers must chain to.
#[derive(Clone)]
pub struct Credentials {
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: Arc<ServerConfig>,
}

impl Credentials {
    /// Reads `ca.pem` and `ROLE.pem` from `directory`.
    pub fn load(directory: &Path, role: Role) -> Result<Self, CredentialsError> {
        let roots = parse_file(&directory.join(AUTHORITY_FILE_NAME), |text| {
            let mut roots = RootCertStore::empty();
            // Two authorities are trusted while the nodes move from one to the other.
            for certificate in CertificateDer::pem_slice_iter(text) {
                roots.add(certificate?)?;
            }
            if roots.is_empty() {
                return Err("it has no certificate".into());
            }
            Ok(Arc::new(roots))
        })?;
        parse_file(&get_role_path(directory, role), |text| Self::parse_identity(text, role, roots))
    }

    fn parse_identity(text: &[u8], role: Role, roots: Arc<RootCertStore>) -> ParseResult<Self> {
        let certificate = CertificateDer::from_pem_slice(text)?;
        let key = PrivateKeyDer::from_pem_slice(text)?;
        if !has_role(&certificate, role) {
            return Err(format!("the certificate is not for the role {role}").into());
        }
        #[allow(deprecated, reason = "deprecated only for lacking post-quantum key exchange")]
        let mut provider = ring::default_provider();
        provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let versions = [&rustls::version::TLS13];
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions)?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        server_config.send_tls13_tickets = 0;
        let client_config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions)?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        Ok(Self { client_config: client_config.into(), server_config: server_config.into() })
    }
}

/// Returns the subject alternative name that marks a certificate as having `role`. It is never
/// resolved.
pub(crate) fn get_server_name(role: Role) -> ServerName<'static> {
    ServerName::try_from(format!("{role}.shadowtee.invalid")).expect("role names are DNS labels")
}

pub(crate) fn has_role(certificate: &CertificateDer, role: Role) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &get_server_name(role)))
        .is_ok()
}

type ParseResult<T> = Result<T, Box<dyn std::error::Error>>;

fn parse_file<T>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> ParseResult<T>,
) -> Result<T, CredentialsError> {
    let text = std::fs::read(path)
        .map_err(|source| CredentialsError::Read { path: path.into(), source })?;
    parse(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text))
        .map_err(|error| CredentialsError::Invalid { path: path.into(), reason: error.to_string() })
}

fn get_role_path(directory: &Path, role: Role) -> PathBuf {
    directory.join(format!("{role}.pem"))
}

fn create_file(path: &Path, text: &str, mode: u32) -> Result<(), CredentialsError> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(|source| CredentialsError::Write { path: path.into(), source })
}
