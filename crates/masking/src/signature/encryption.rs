//! The encrypted cookies of Rails: `CIPHERTEXT--NONCE--TAG` in base64, under AES-256-GCM.
//!
//! Such a cookie is stored as a signed one with the plaintext as its payload, `PAYLOAD--SIGNATURE`.

use std::path::PathBuf;
use std::sync::OnceLock;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use zeroize::Zeroizing;

use super::encoding::{Encoding, decode_base64};
use crate::MaskError;
use crate::error::Result;

const SEPARATOR: &str = "--";

/// Production's keys. They are read at the first cookie, so only an agent needs the file.
#[derive(Debug)]
pub struct DecryptionKeys {
    path: PathBuf,
    keys: OnceLock<Vec<LessSafeKey>>,
}

/// Returns the key that consists of the first 32 of `bytes`.
pub fn create_key(bytes: &[u8]) -> Option<LessSafeKey> {
    let key = UnboundKey::new(&AES_256_GCM, bytes.get(..AES_256_GCM.key_len())?);
    key.ok().map(LessSafeKey::new)
}

impl DecryptionKeys {
    pub fn new(path: PathBuf) -> Self {
        Self { path, keys: OnceLock::new() }
    }

    fn load_keys(&self) -> Result<&[LessSafeKey]> {
        if let Some(keys) = self.keys.get() {
            return Ok(keys);
        }
        let to_error = |cause: &dyn std::fmt::Display| {
            MaskError::undecodable(format!("decryption_key_file {:?}: {cause}", self.path))
        };
        let text = Zeroizing::new(std::fs::read_to_string(&self.path).map_err(|it| to_error(&it))?);
        let parse_key = |line: &str| {
            let bytes = Zeroizing::new(hex::decode(line).ok()?);
            create_key(&bytes).filter(|_| bytes.len() == AES_256_GCM.key_len())
        };
        let keys: Option<Vec<_>> = text.split_ascii_whitespace().map(parse_key).collect();
        let keys = keys.filter(|keys| !keys.is_empty());
        let keys = keys.ok_or_else(|| to_error(&"each line must have 64 hexadecimal digits"))?;
        Ok(self.keys.get_or_init(|| keys))
    }

    /// Returns the cookie `value` as a signed one, or `None` if no key decrypts it.
    pub fn decrypt_cookie(&self, value: &str) -> Result<Option<String>> {
        Ok(self.load_keys()?.iter().find_map(|key| {
            let (plaintext, tag) = decrypt_cookie(key, value)?;
            Some([&plaintext, SEPARATOR, tag].concat())
        }))
    }
}

/// Returns the plaintext and the tag of the cookie `value`, both in base64.
fn decrypt_cookie<'v>(key: &LessSafeKey, value: &'v str) -> Option<(String, &'v str)> {
    let (ciphertext, rest) = value.split_once(SEPARATOR)?;
    let (nonce, tag) = rest.split_once(SEPARATOR)?;
    let nonce = Nonce::try_assume_unique_for_key(&decode_base64(nonce)?).ok()?;
    let mut bytes = [decode_base64(ciphertext)?, decode_base64(tag)?].concat();
    let plaintext = key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?;
    Some((Encoding::Base64.encode(plaintext), tag))
}

/// Returns the cookie whose plaintext is the base64 `payload`. Its tag is wrong unless `is_valid`.
pub fn encrypt_cookie(key: &LessSafeKey, payload: &str, is_valid: bool) -> Option<String> {
    let mut bytes = decode_base64(payload)?;
    // Both sides get the same cookie, and different plaintexts still get different nonces.
    let nonce = *digest(&SHA256, &bytes).as_ref().first_chunk::<NONCE_LEN>()?;
    let tag = key.seal_in_place_separate_tag(
        Nonce::assume_unique_for_key(nonce),
        Aad::empty(),
        &mut bytes,
    );
    let mut tag = tag.ok()?.as_ref().to_vec();
    tag[0] ^= u8::from(!is_valid);
    Some([&bytes, &nonce[..], &tag].map(|part| Encoding::Base64.encode(part)).join(SEPARATOR))
}
