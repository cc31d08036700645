//! Encrypts the values of a service's `environment`, which a run stores in the controller.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce};

use crate::Key;
use crate::names::{is_common_name, is_dictionary_name, is_secret_name, is_state_phrase};
use crate::sensitivity::is_listed;
use crate::signature::encryption::create_key;
use crate::vocabulary::split_name_words;

/// Starts an encrypted value, and names its format version. Runs of earlier releases have none.
pub(crate) const PREFIX: &str = "shadowtee-encrypted-v1:";
/// A shorter value occurs in a service's output by chance.
const MIN_HIDDEN_LENGTH: usize = 8;
/// The same, for a variable that is named like a secret.
const MIN_NAMED_SECRET_LENGTH: usize = 4;
/// Last words of such variables, besides those of passwords.
const SECRET_WORDS: &str = "key pass pin pw pwd salt secret token";

impl Key {
    fn create_environment_key(&self) -> LessSafeKey {
        create_key(&self.derive_subkey("shadowtee environment cipher")).expect("it has 32 bytes")
    }

    /// Encrypts `bytes`, which may hold a value of an `environment`, with AES-256-GCM. The nonce is a keyed
    /// hash of them, so that equal inputs stay equal.
    pub fn encrypt_bytes(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let hash = blake3::keyed_hash(&self.derive_subkey("shadowtee environment nonce"), &bytes);
        let nonce: [u8; NONCE_LEN] = *hash.as_bytes().first_chunk().expect("it has 32 bytes");
        self.create_environment_key()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a value is shorter than 64 GiB");
        [&nonce[..], &bytes].concat()
    }

    /// Reverses [`Self::encrypt_bytes`]. Returns `None` if `bytes` are damaged or have another key.
    pub fn decrypt_bytes(&self, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let (nonce, sealed) = bytes.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        Some(
            self.create_environment_key().open_in_place(nonce, Aad::empty(), sealed).ok()?.to_vec(),
        )
    }

    /// Encrypts each value of `environment`, so that equal sections stay equal.
    pub fn encrypt_environment(&self, environment: &mut BTreeMap<String, String>) {
        for value in environment.values_mut() {
            let bytes = self.encrypt_bytes(std::mem::take(value).into_bytes());
            *value = format!("{PREFIX}{}", STANDARD.encode(bytes));
        }
    }

    /// Decrypts each encrypted value of `environment`. The error is the name of one that has another key.
    pub fn decrypt_environment(
        &self,
        environment: &mut BTreeMap<String, String>,
    ) -> Result<(), String> {
        let decrypt = |digits: &str| {
            String::from_utf8(self.decrypt_bytes(STANDARD.decode(digits).ok()?)?).ok()
        };
        for (name, value) in environment {
            if let Some(digits) = value.strip_prefix(PREFIX) {
                *value = decrypt(digits).ok_or_else(|| name.clone())?;
            }
        }
        Ok(())
    }
}

/// Returns `value`, and its spellings in JSON, a form, a URL, Base64 and hexadecimal.
fn list_spellings(value: &str) -> [String; 6] {
    let json = serde_json::Value::from(value).to_string();
    let form = String::from_iter(form_urlencoded::byte_serialize(value.as_bytes()));
    let (json, url) = (json[1..json.len() - 1].into(), form.replace('+', "%20"));
    [value.into(), json, form, url, STANDARD.encode(value), hex::encode(value)]
}

/// A word such as `postgres` or `client_id` also occurs in messages that are not about a value.
fn is_word(part: &str) -> bool {
    !part.contains(|symbol: char| symbol.is_ascii_digit())
        && (is_common_name(part)
            || (part.chars().all(char::is_alphabetic) && is_dictionary_name(part)))
}

/// Lists the longest prefix and the longest suffix of `part` that `output` has, as a log of a shortened
/// key does. Those of a URL, a path or a list name no secret.
fn list_fragments<'a>(part: &'a str, output: &str) -> Vec<&'a str> {
    if !part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-+".contains(&byte)) {
        return Vec::new();
    }
    let lengths = || MIN_HIDDEN_LENGTH..=part.len();
    let is_printed = |fragment: &&str| output.contains(fragment);
    let prefix = lengths().map(|length| &part[..length]).take_while(is_printed).last();
    let suffix = lengths().map(|length| &part[part.len() - length..]).take_while(is_printed).last();
    let fragments = prefix.into_iter().chain(suffix);
    fragments.filter(|fragment| !is_word(fragment.trim_matches(['_', '-']))).collect()
}

/// Lists `line`, and the parts that a service is likely to parse from it: the items of a list, the values
/// of its parameters or JSON members, and a URL's password and path segments.
fn list_parts(line: &str) -> impl Iterator<Item = &str> {
    let is_separator = |symbol: char| symbol.is_whitespace() || ",;&?\"'".contains(symbol);
    let parts = line.split(is_separator).flat_map(|item| {
        let user_info = item.split_once("://").and_then(|(_, rest)| rest.rsplit_once('@'));
        let password = user_info.and_then(|(user_info, _)| user_info.rsplit(':').next());
        let address = item.split_once("://").into_iter();
        let segments = address.flat_map(|(_, rest)| rest.split('/').skip(1));
        [Some(item), item.split_once('=').map(|(_, value)| value), password]
            .into_iter()
            .flatten()
            .chain(segments)
    });
    parts
        .filter(move |part| *part != line && part.len() >= MIN_HIDDEN_LENGTH && !is_word(part))
        .chain([line])
}

fn is_public(line: &str) -> bool {
    let address = line.split_once("://").map(|(_, rest)| rest.trim_end_matches('/'));
    address.is_some_and(|address| !address.contains(['@', '/', '?', '#', ';']))
        || line.parse::<std::net::SocketAddr>().is_ok()
        || (line.starts_with('/') && std::path::Path::new(line).exists())
}

/// Iterates over the lines of each value of `environment` and their parts, each with its variable's name.
fn list_lines(environment: &BTreeMap<String, String>) -> impl Iterator<Item = (&String, &str)> {
    let lines = environment
        .iter()
        .flat_map(|(name, value)| value.lines().flat_map(list_parts).map(move |line| (name, line)));
    let names_secret = |name: &str| {
        is_secret_name(name)
            || split_name_words(name).last().is_some_and(|word| is_listed(SECRET_WORDS, word))
    };
    lines.filter(move |(name, line)| {
        line.len() >= MIN_HIDDEN_LENGTH
            || (line.len() >= MIN_NAMED_SECRET_LENGTH
                && names_secret(name)
                && !is_state_phrase(line)
                && line.parse::<bool>().is_err())
    })
}

/// The values of services' environments that can be secrets, which a verdict must not have.
#[derive(Default)]
pub struct EnvironmentSecrets {
    /// Each spelling and its replacement, the longest first.
    replacements: Vec<(String, String)>,
}

impl EnvironmentSecrets {
    /// Collects the values of `environments` other than paths, addresses and the words that programs use.
    pub fn collect<'a>(
        environments: impl IntoIterator<Item = &'a BTreeMap<String, String>>,
    ) -> Self {
        let lines = environments.into_iter().flat_map(list_lines);
        let secrets = lines.filter(|(_, line)| !is_public(line) && !is_state_phrase(line));
        let mut replacements = Vec::from_iter(secrets.flat_map(|(name, line)| {
            list_spellings(line).map(|spelling| (spelling, format!("${{{name}}}")))
        }));
        replacements.sort_by(|left, right| right.0.len().cmp(&left.0.len()).then(left.cmp(right)));
        replacements.dedup_by(|left, right| left.0 == right.0);
        Self { replacements }
    }

    /// Returns `text` with `${NAME}` for each secret. A value that `masked_texts` have is stored anyway.
    pub(crate) fn hide_values<'t>(&self, text: &'t str, masked_texts: &[&[u8]]) -> Cow<'t, str> {
        let is_stored = |secret: &str| {
            masked_texts
                .iter()
                .any(|masked| memchr::memmem::find(masked, secret.as_bytes()).is_some())
        };
        self.replacements.iter().fold(text.into(), |text, (secret, replacement)| {
            match text.contains(secret) && !is_stored(secret) {
                true => text.replace(secret, replacement).into(),
                false => text,
            }
        })
    }
}

/// Returns a service's `output` with `${NAME}` for each value of its `environment`, and for each line
/// or part of one, and its start or end. A path of this host and an address stay, since they are no secrets.
pub fn hide_environment(output: &str, environment: &BTreeMap<String, String>) -> String {
    let lines = list_lines(environment);
    let mut secrets = Vec::new();
    for (name, line) in lines {
        secrets
            .extend(list_fragments(line, output).into_iter().map(|text| (name, text.to_owned())));
        if line.len() > output.len() {
            continue;
        }
        let spellings = list_spellings(line).into_iter();
        let printed = spellings.filter(|text| output.contains(text) && !is_public(line));
        secrets.extend(printed.map(|text| (name, text)));
    }
    secrets.sort_by_key(|(_, line)| std::cmp::Reverse(line.len()));
    secrets
        .iter()
        .fold(output.into(), |text, (name, line)| text.replace(line, &format!("${{{name}}}")))
}
