//! Hashes of the redacted password. One in a masked column lets logins succeed, and one that a sandboxed
//! service writes can be verified.

use std::num::NonZeroU32;

use argon2::password_hash::{PasswordHash, PasswordHasher, SaltString};
use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD, STANDARD};
use ring::pbkdf2;

use crate::REDACTED_TEXT;

/// Django hashes a password again if its salt is shorter than this one.
const SALT: &str = "shadowteeshadowteesalt";
const BCRYPT_BASE64: GeneralPurpose = GeneralPurpose::new(&base64::alphabet::BCRYPT, NO_PAD);
const BCRYPT_SALT_LENGTH: usize = 22;
/// Bounds on the parameters of a sampled hash, so that hashing takes seconds at most.
const MAX_BCRYPT_COST: u32 = 16;
const MAX_ITERATION_COUNT: u32 = 10_000_000;
const MAX_MEMORY_KIB: u32 = 1 << 20;
const MAX_PASS_COUNT: u32 = 64;

/// Returns a salt of at most `sampled_length` bytes, so that the hash fits the column.
fn get_salt(sampled_length: usize) -> &'static str {
    const MIN_SALT_LENGTH: usize = 8;
    SALT.get(..sampled_length).filter(|salt| salt.len() >= MIN_SALT_LENGTH).unwrap_or(SALT)
}

/// Returns the hash of [`REDACTED_TEXT`] with the algorithm and parameters of `sampled_hash`. A
/// service rewrites a hash with other parameters at each login. Nothing else of the sample is used.
pub fn hash_redacted_password(sampled_hash: &str) -> Option<String> {
    compute_hash(sampled_hash, false)
}

/// Whether `hash` has a known algorithm, and is that of [`REDACTED_TEXT`]. It takes as long as a login.
pub fn is_redacted_password_hash(hash: &str) -> bool {
    compute_hash(hash, true).is_some_and(|expected| expected == hash)
}

/// Hashes [`REDACTED_TEXT`] with the parameters of `sampled_hash`, and with its salt if `keeps_salt`.
fn compute_hash(sampled_hash: &str, keeps_salt: bool) -> Option<String> {
    let password = REDACTED_TEXT.as_bytes();
    match Vec::from_iter(sampled_hash.split('$'))[..] {
        [prefix @ ("" | "{bcrypt}"), version @ ("2a" | "2b" | "2y"), cost, salt_and_digest] => {
            let cost = cost.parse().ok().filter(|cost| *cost <= MAX_BCRYPT_COST)?;
            let salt = match keeps_salt {
                true => BCRYPT_BASE64.decode(salt_and_digest.get(..BCRYPT_SALT_LENGTH)?).ok()?,
                false => SALT.into(),
            };
            let hash = bcrypt::hash_with_salt(password, cost, *salt.first_chunk()?);
            Some(format!("{prefix}${version}{}", &hash.ok()?.to_string()["$2y".len()..]))
        }
        [prefix @ ("" | "argon2"), "argon2i" | "argon2id", ..] => {
            let sampled = PasswordHash::new(&sampled_hash[prefix.len()..]).ok()?;
            let parameters = argon2::Params::try_from(&sampled).ok().filter(|parameters| {
                parameters.m_cost() <= MAX_MEMORY_KIB && parameters.t_cost() <= MAX_PASS_COUNT
            })?;
            let (algorithm, version) = (Some(sampled.algorithm), sampled.version);
            let own_salt =
                SaltString::encode_b64(get_salt(sampled.salt?.len() * 3 / 4).as_bytes()).ok()?;
            let salt = if keeps_salt { sampled.salt? } else { own_salt.as_salt() };
            let hash = argon2::Argon2::default()
                .hash_password_customized(password, algorithm, version, parameters, salt)
                .ok()?;
            // Libraries list the parameters in different orders.
            let is_equal = keeps_salt && hash.hash == sampled.hash;
            Some(if is_equal { sampled_hash.into() } else { format!("{prefix}{hash}") })
        }
        // Django
        ["pbkdf2_sha256", count, sampled_salt, _] => {
            let salt = if keeps_salt { sampled_salt } else { SALT };
            let digest = STANDARD.encode(derive_pbkdf2(count, salt)?);
            Some(format!("pbkdf2_sha256${count}${salt}${digest}"))
        }
        // Werkzeug
        [method, sampled_salt, _] => {
            let salt = if keeps_salt { sampled_salt } else { get_salt(sampled_salt.len()) };
            let digest = match Vec::from_iter(method.split(':'))[..] {
                ["pbkdf2", "sha256", count] => derive_pbkdf2(count, salt)?.to_vec(),
                ["scrypt", cost, "8", "1"] => {
                    let cost: u32 = cost.parse().ok().filter(|cost| *cost <= MAX_MEMORY_KIB)?;
                    let parameters = scrypt::Params::new(cost.checked_ilog2()? as u8, 8, 1, 64);
                    let mut digest = vec![0; 64];
                    scrypt::scrypt(password, salt.as_bytes(), &parameters.ok()?, &mut digest)
                        .ok()?;
                    digest
                }
                _ => return None,
            };
            Some(format!("{method}${salt}${}", hex::encode(digest)))
        }
        _ => None,
    }
}

fn derive_pbkdf2(iteration_count: &str, salt: &str) -> Option<[u8; 32]> {
    let count: NonZeroU32 = iteration_count.parse().ok()?;
    let mut digest = [0; 32];
    (count.get() <= MAX_ITERATION_COUNT).then(|| {
        let (salt, password) = (salt.as_bytes(), REDACTED_TEXT.as_bytes());
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, count, salt, password, &mut digest);
        digest
    })
}

#[cfg(test)]
mod tests {
    use argon2::PasswordVerifier;

    use super::*;

    #[test]
    fn only_a_hash_of_the_redacted_password_verifies() {
        let salt = SaltString::encode_b64(b"another salt").unwrap();
        let argon2 = argon2::Argon2::from(argon2::Params::new(64, 1, 1, None).unwrap());
        for (password, expected) in [(REDACTED_TEXT, true), ("other", false)] {
            let hashes = [
                bcrypt::hash_with_salt(password, 4, [7; 16]).unwrap().to_string(),
                argon2.hash_password(password.as_bytes(), &salt).unwrap().to_string(),
            ];
            assert_eq!(hashes.map(|hash| is_redacted_password_hash(&hash)), [expected; 2]);
        }
        for sampled in ["pbkdf2_sha256$10$salt$00", "scrypt:16:8:1$salt$00"] {
            let hash = hash_redacted_password(sampled).unwrap();
            assert!(is_redacted_password_hash(&hash), "{hash}");
            assert!(!is_redacted_password_hash(&hash.replace(SALT, "salt")), "{hash}");
        }
    }

    #[test]
    fn the_hash_has_the_samples_parameters_and_verifies() {
        let hash = hash_redacted_password("$2a$04$digest").unwrap();
        assert!(hash.starts_with("$2a$04$") && bcrypt::verify(REDACTED_TEXT, &hash).unwrap());
        let prefix = "$argon2id$v=19$m=64,t=1,p=1$";
        let sampled = format!("argon2{prefix}c2FsdHNhbHQ${}", "A".repeat(43));
        let hash = hash_redacted_password(&sampled).unwrap().split_off("argon2".len());
        assert!(hash.starts_with(prefix), "{hash}");
        let parsed = PasswordHash::new(&hash).unwrap();
        argon2::Argon2::default().verify_password(REDACTED_TEXT.as_bytes(), &parsed).unwrap();
        // The digests start as those of Python's hashlib do.
        for (method, digest) in
            [("scrypt:16:8:1", "6f7c69549b3cf1bb"), ("pbkdf2:sha256:10", "a03778b9b2c9d80a")]
        {
            let hash = hash_redacted_password(&format!("{method}$salt$00")).unwrap();
            assert!(hash.starts_with(&format!("{method}${SALT}${digest}")), "{hash}");
        }
        let werkzeug_hash = format!("pbkdf2:sha256:10${}${}", "s".repeat(16), "0".repeat(64));
        for sampled in [sampled, werkzeug_hash] {
            assert_eq!(hash_redacted_password(&sampled).unwrap().len(), sampled.len(), "{sampled}");
        }
        for text in ["$5 or $10", "$2b$31$digest", "pbkdf2_sha256$0$salt$digest"] {
            assert_eq!(hash_redacted_password(text), None);
        }
    }
}
