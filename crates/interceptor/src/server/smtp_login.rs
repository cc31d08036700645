//! Reduces the responses of an SMTP `AUTH` exchange to a hash of its user and secret. It does no I/O.

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use md5::Md5;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const CRAM_CHALLENGE: &str = "<1.1@shadowtee>";

/// Returns the challenges of `mechanism`, which is in upper case, or `None` if that is not offered.
pub(super) fn list_challenges(mechanism: &str) -> Option<Vec<String>> {
    let challenges: &[&str] = match mechanism {
        "PLAIN" | "XOAUTH2" | "OAUTHBEARER" => &[""],
        "LOGIN" => &["Username:", "Password:"],
        "CRAM-MD5" => &[CRAM_CHALLENGE],
        _ => return None,
    };
    Some(challenges.iter().map(|challenge| BASE64_STANDARD.encode(challenge)).collect())
}

/// Returns what CRAM-MD5 sends in place of `secret` (RFC 2195). Every mechanism's secret is reduced to that.
fn compute_digest(secret: &str) -> String {
    let mac = Hmac::<Md5>::new_from_slice(secret.as_bytes()).expect("a key can have any length");
    let digest = mac.chain_update(CRAM_CHALLENGE).finalize().into_bytes();
    format!("{:032x}", u128::from_be_bytes(digest.into()))
}

/// `responses` are in Base64, one for each of the challenges of `mechanism`.
pub(super) fn hash_credential(mechanism: &str, responses: &[String]) -> u64 {
    let decode =
        |response: &String| BASE64_STANDARD.decode(response).unwrap_or(response.clone().into());
    let bytes = Vec::from_iter(responses.iter().map(decode)).join(&0);
    let text = String::from_utf8_lossy(&bytes);
    let find_value = |prefixes: [&str; 2]| {
        let mut fields = text.split(['\x01', ',']);
        fields.find_map(|field| prefixes.iter().find_map(|prefix| field.strip_prefix(prefix)))
    };
    let (user, digest) = match mechanism {
        "CRAM-MD5" => text.rsplit_once(' ').map(|(user, digest)| (user, digest.into())),
        "XOAUTH2" | "OAUTHBEARER" => find_value(["auth=Bearer ", "auth=bearer "])
            .map(|token| (find_value(["user=", "a="]).unwrap_or_default(), compute_digest(token))),
        // PLAIN can begin with an identity to act as, which is usually empty or the user's own.
        _ => text.rsplit_once('\0').map(|(identities, secret)| match identities.split_once('\0') {
            Some((identity, user)) if identity.is_empty() || identity == user => {
                (user, compute_digest(secret))
            }
            _ => (identities, compute_digest(secret)),
        }),
    }
    .unwrap_or((&text, String::new()));
    xxh3_64_with_seed(digest.as_bytes(), xxh3_64(user.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_texts(mechanism: &str, texts: &[&str]) -> u64 {
        hash_credential(
            mechanism,
            &Vec::from_iter(texts.iter().map(|it| BASE64_STANDARD.encode(it))),
        )
    }

    #[test]
    fn a_credential_depends_on_its_user_and_secret_and_not_on_its_mechanism() {
        let expected = hash_texts("PLAIN", &["\0shop\0secret"]);
        let cram_response = format!("shop {}", compute_digest("secret"));
        for (mechanism, texts, is_equal) in [
            ("PLAIN", &["shop\0shop\0secret"][..], true),
            ("LOGIN", &["shop", "secret"], true),
            ("CRAM-MD5", &[&cram_response], true),
            ("XOAUTH2", &["user=shop\x01auth=Bearer secret\x01\x01"], true),
            ("OAUTHBEARER", &["n,a=shop,\x01port=587\x01auth=Bearer secret\x01\x01"], true),
            ("PLAIN", &["admin\0shop\0secret"], false),
            ("LOGIN", &["shop", "other"], false),
            ("LOGIN", &["other", "secret"], false),
            ("XOAUTH2", &["user=shop\x01auth=Bearer other\x01\x01"], false),
        ] {
            assert_eq!(hash_texts(mechanism, texts) == expected, is_equal, "{mechanism} {texts:?}");
        }
    }
}
