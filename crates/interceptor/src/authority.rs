//! The certificate authority that a sandbox's processes trust.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use serde::{Deserialize, Serialize};

/// A root that is generated for one or more sandboxes. Its key exists only in memory.
#[derive(Clone, Serialize, Deserialize)]
pub struct CertificateAuthority {
    certificate_pem: String,
    certificate_der: Vec<u8>,
    key_pem: String,
}

impl std::fmt::Debug for CertificateAuthority {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CertificateAuthority").finish_non_exhaustive()
    }
}

/// A server's certificate and private key.
#[derive(Clone)]
pub struct ServerCertificate {
    /// The certificate.
    pub certificate_pem: String,
    /// The private key, as PKCS #8.
    pub key_pem: String,
}

impl CertificateAuthority {
    /// Generates a key and a self-signed certificate.
    pub fn generate() -> Result<Self, rcgen::Error> {
        let key = KeyPair::generate()?;
        let certificate = build_root_parameters().self_signed(&key)?;
        Ok(Self {
            certificate_pem: certificate.pem(),
            certificate_der: certificate.der().to_vec(),
            key_pem: key.serialize_pem(),
        })
    }

    /// The root certificate as PEM.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// The root certificate as DER.
    pub fn certificate_der(&self) -> &[u8] {
        &self.certificate_der
    }

    /// Issues a certificate for `hosts`, which are hostnames or IP addresses.
    pub fn issue_certificate(&self, hosts: Vec<String>) -> Result<ServerCertificate, rcgen::Error> {
        let mut parameters = build_parameters("shadowtee sandbox server");
        parameters.subject_alt_names = CertificateParams::new(hosts)?.subject_alt_names;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Python 3.13 verifies strictly and rejects a certificate without this extension.
        parameters.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(build_root_parameters(), KeyPair::from_pem(&self.key_pem)?);
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &issuer)?;
        Ok(ServerCertificate { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }
}

fn build_root_parameters() -> CertificateParams {
    let mut parameters = build_parameters("shadowtee sandbox CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// The validity covers every time that a sandbox's virtual clock can show.
fn build_parameters(common_name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = date_time_ymd(1970, 1, 1);
    parameters.not_after = date_time_ymd(2262, 1, 1);
    parameters
}
