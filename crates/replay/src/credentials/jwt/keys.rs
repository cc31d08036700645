//! The keys that sign replayed JSON Web Tokens. They exist only in memory and in the sandboxes.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::rand::SystemRandom;
use ring::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RsaEncoding, RsaKeyPair};
use ring::{hmac, rsa::PublicKeyComponents};
use rsa::pkcs8::{EncodePrivateKey, EncodePublicKey, LineEnding};
use serde_json::{Value, json};

use crate::credentials::{SECRET_BYTES, generate_secret};

const RSA_BIT_COUNT: usize = 2048;
const RSA_ALGORITHMS: [(&str, &dyn RsaEncoding); 6] = [
    ("RS256", &signature::RSA_PKCS1_SHA256),
    ("RS384", &signature::RSA_PKCS1_SHA384),
    ("RS512", &signature::RSA_PKCS1_SHA512),
    ("PS256", &signature::RSA_PSS_SHA256),
    ("PS384", &signature::RSA_PSS_SHA384),
    ("PS512", &signature::RSA_PSS_SHA512),
];

/// Key generation failed.
#[derive(Debug, thiserror::Error)]
#[error("cannot generate the JWT signing keys: {0}")]
pub struct KeyGenerationError(String);

fn to_error(cause: impl std::fmt::Display) -> KeyGenerationError {
    KeyGenerationError(cause.to_string())
}

/// One key for each family of algorithms, so that a token keeps the algorithm it had.
pub(crate) struct SigningKeys {
    /// The HMAC secret. Its text is the key.
    pub secret: String,
    pub rsa_public_key_pem: String,
    rsa: RsaKeyPair,
    ecdsa: EcdsaKeyPair,
    ed25519: Ed25519KeyPair,
}

impl SigningKeys {
    pub fn generate() -> Result<Self, KeyGenerationError> {
        let random = SystemRandom::new();
        let rsa_key =
            rsa::PrivateKey::new(&mut getrandom::SysRng, RSA_BIT_COUNT).map_err(to_error)?;
        let rsa_der = rsa_key.to_pkcs8_der().map_err(to_error)?;
        let ecdsa_algorithm = &signature::ECDSA_P256_SHA256_FIXED_SIGNING;
        let ecdsa_der = EcdsaKeyPair::generate_pkcs8(ecdsa_algorithm, &random).map_err(to_error)?;
        let rsa_public_key_pem = rsa_key.to_public_key().to_public_key_pem(LineEnding::LF);
        Ok(Self {
            secret: generate_secret(),
            rsa_public_key_pem: rsa_public_key_pem.map_err(to_error)?,
            rsa: RsaKeyPair::from_pkcs8(rsa_der.as_bytes()).map_err(to_error)?,
            ecdsa: EcdsaKeyPair::from_pkcs8(ecdsa_algorithm, ecdsa_der.as_ref(), &random)
                .map_err(to_error)?,
            ed25519: Ed25519KeyPair::from_seed_unchecked(&rand::random::<[u8; SECRET_BYTES]>())
                .map_err(to_error)?,
        })
    }

    /// Returns `None` if `algorithm` is not supported.
    pub fn sign(&self, algorithm: &str, message: &[u8]) -> Option<Vec<u8>> {
        Some(match algorithm {
            _ if algorithm.starts_with("HS") => sign_hmac(&self.secret, algorithm, message)?,
            "ES256" => self.ecdsa.sign(&SystemRandom::new(), message).ok()?.as_ref().into(),
            "EdDSA" => self.ed25519.sign(message).as_ref().into(),
            _ => {
                let (_, encoding) = RSA_ALGORITHMS.iter().find(|entry| entry.0 == algorithm)?;
                let mut signature = vec![0; self.rsa.public().modulus_len()];
                self.rsa.sign(*encoding, &SystemRandom::new(), message, &mut signature).ok()?;
                signature
            }
        })
    }

    /// Returns the public keys as a JSON Web Key Set, one entry per algorithm.
    pub fn build_key_set(&self) -> Value {
        let encode = |bytes: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(bytes);
        let rsa = PublicKeyComponents::<Vec<u8>>::from(self.rsa.public());
        let rsa_key = json!({ "kty": "RSA", "n": encode(&rsa.n), "e": encode(&rsa.e) });
        // An uncompressed point is the byte 4, then both coordinates.
        let (x, y) = self.ecdsa.public_key().as_ref()[1..].split_at(32);
        let ecdsa_key = json!({ "kty": "EC", "crv": "P-256", "x": encode(x), "y": encode(y) });
        let x = self.ed25519.public_key().as_ref();
        let ed25519_key = json!({ "kty": "OKP", "crv": "Ed25519", "x": encode(x) });
        let keys = (RSA_ALGORITHMS.iter().map(|entry| (entry.0, rsa_key.clone())))
            .chain([("ES256", ecdsa_key), ("EdDSA", ed25519_key)])
            .map(|(algorithm, mut key)| {
                key["alg"] = algorithm.into();
                key["kid"] = format_key_id(algorithm).into();
                key["use"] = "sig".into();
                key
            });
        json!({ "keys": Vec::from_iter(keys) })
    }
}

/// Returns `None` if `algorithm` is no HMAC.
pub(super) fn sign_hmac(
    secret: impl AsRef<[u8]>,
    algorithm: &str,
    message: &[u8],
) -> Option<Vec<u8>> {
    let algorithm = match algorithm {
        "HS256" => hmac::HMAC_SHA256,
        "HS384" => hmac::HMAC_SHA384,
        "HS512" => hmac::HMAC_SHA512,
        _ => return None,
    };
    Some(hmac::sign(&hmac::Key::new(algorithm, secret.as_ref()), message).as_ref().into())
}

pub(super) fn format_key_id(algorithm: &str) -> String {
    format!("shadowtee-{algorithm}")
}
