//! Finds the secret behind a token or a password hash that a sandboxed service has issued.

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use foldhash::HashMap;
use parking_lot::Mutex;
use shadowtee_config::ServiceConfig;
use shadowtee_masking::is_redacted_password_hash;
use shadowtee_masking::jwt::find_jwts;

use super::jwt::verify_token;

/// The rounds of a request are compared repeatedly, and a password hash is slow by design.
const MAX_CACHED_HASH_COUNT: usize = 1024;
const MAX_HASH_LENGTH: usize = 256;

pub(crate) struct KnownSecrets {
    /// Each key that a service may sign with, and the index of its environment variable.
    keys: Vec<(Vec<u8>, usize)>,
    verified_hashes: Mutex<HashMap<String, bool>>,
}

impl KnownSecrets {
    /// Any variable of `services` can be a key, as text, in hexadecimal or in base64. A variable is one secret
    /// although each service has its own value for it.
    pub fn new(services: &[ServiceConfig]) -> Self {
        let (mut keys, mut indexes) = (Vec::new(), HashMap::default());
        for (name, value) in services.iter().flat_map(ServiceConfig::iter_environments).flatten() {
            let next_index = indexes.len();
            let index = *indexes.entry(name).or_insert(next_index);
            let forms = [
                Some(value.clone().into_bytes()),
                hex::decode(value).ok(),
                BASE64_STANDARD
                    .decode(value)
                    .or_else(|_| BASE64_URL_SAFE_NO_PAD.decode(value))
                    .ok(),
            ];
            keys.extend(forms.into_iter().flatten().map(|key| (key, index)));
        }
        Self { keys, verified_hashes: Mutex::default() }
    }

    /// Returns the index of the variable that signed `text`, if that is a JSON Web Token, or 0 for a hash of
    /// the redacted password.
    pub fn find_secret(&self, text: &str) -> Option<usize> {
        if find_jwts(text).next() == Some(0..text.len()) {
            return self.keys.iter().find(|(key, _)| verify_token(key, text)).map(|entry| entry.1);
        }
        (text.len() <= MAX_HASH_LENGTH && self.verify_hash(text)).then_some(0)
    }

    fn verify_hash(&self, hash: &str) -> bool {
        let mut results = self.verified_hashes.lock();
        if results.len() >= MAX_CACHED_HASH_COUNT {
            results.clear();
        }
        *results.entry(hash.into()).or_insert_with(|| is_redacted_password_hash(hash))
    }
}

#[cfg(test)]
mod tests {
    use ring::hmac;

    use super::*;

    #[test]
    fn a_token_names_the_variable_that_signed_it() {
        let build_service = |access_key: &str| ServiceConfig {
            environment: [("ACCESS", access_key), ("REFRESH", "0102ff")]
                .map(|(name, value)| (name.into(), value.into()))
                .into(),
            ..ServiceConfig::default()
        };
        let secrets = KnownSecrets::new(&["first", "second"].map(build_service));
        let parts = [r#"{"alg":"HS256"}"#, r#"{"sub":"1"}"#];
        let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
        let indexes = [&b"first"[..], b"second", &[1, 2, 255], b"other"].map(|key| {
            let signature = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message.as_bytes());
            secrets.find_secret(&format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature)))
        });
        assert_eq!(indexes, [Some(0), Some(0), Some(1), None]);
    }
}
