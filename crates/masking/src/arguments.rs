//! Encrypts the arguments of a service's commands that can be secrets, as its `environment` is encrypted.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use crate::Key;
use crate::environment::PREFIX;
use crate::names::{is_common_name, is_plain_name};

/// The length of a port number.
const MAX_PUBLIC_DIGIT_COUNT: usize = 5;

/// Whether `argument` is a path, an address or the name of an option, or has only a few digits, as in
/// `v2`, and words that programs use.
fn is_public(argument: &str) -> bool {
    let is_name_symbol = |symbol: char| symbol.is_ascii_lowercase() || symbol == '-';
    if let Some(option) = argument.strip_prefix("--") {
        let (name, value) = option.split_once('=').unwrap_or((option, ""));
        return name.chars().all(is_name_symbol) && !value.starts_with("--") && is_public(value);
    }
    let is_public_word = |word: &str| {
        word.strip_prefix('v').unwrap_or(word).bytes().all(|byte| byte.is_ascii_digit())
            || (word.bytes().all(|byte| byte.is_ascii_lowercase()) && is_common_name(word))
    };
    let has_few_digits =
        argument.bytes().filter(u8::is_ascii_digit).count() <= MAX_PUBLIC_DIGIT_COUNT;
    let address =
        argument.split_once("://").map_or(argument, |(_, rest)| rest.trim_end_matches('/'));
    let is_address = address.parse::<SocketAddr>().is_ok() || address.parse::<IpAddr>().is_ok();
    (argument.starts_with('/')
        && (Path::new(argument).exists() || argument.split(['/', '.']).all(is_plain_name)))
        || ((has_few_digits || is_address)
            && argument.split(['-', '_', '.', ':', '/', '=']).all(is_public_word))
}

/// Lists the arguments of `command` that can be secrets, each with its index. The program is none.
pub fn list_secret_arguments(command: &[String]) -> Vec<(usize, &String)> {
    command.iter().enumerate().skip(1).filter(|(_, argument)| !is_public(argument)).collect()
}

impl Key {
    /// Encrypts each of the [`list_secret_arguments`] of `command`.
    pub fn encrypt_arguments(&self, command: &mut [String]) {
        let arguments = list_secret_arguments(command).into_iter();
        let mut values =
            arguments.map(|(index, argument)| (index.to_string(), argument.clone())).collect();
        self.encrypt_environment(&mut values);
        replace_arguments(command, values);
    }

    /// Decrypts each encrypted argument of `command`. Returns `None` if one has another key.
    pub fn decrypt_arguments(&self, command: &mut [String]) -> Option<()> {
        let arguments = command.iter().enumerate();
        let mut values =
            arguments.map(|(index, argument)| (index.to_string(), argument.clone())).collect();
        self.decrypt_environment(&mut values).ok()?;
        replace_arguments(command, values);
        Some(())
    }
}

/// The key of each of `values` is an index in `command`.
fn replace_arguments(command: &mut [String], mut values: BTreeMap<String, String>) {
    for (index, argument) in command.iter_mut().enumerate() {
        if let Some(value) = values.remove(&index.to_string()) {
            *argument = value;
        }
    }
}

/// Returns `command` with `***` for each encrypted argument.
pub fn hide_encrypted_arguments(command: &[String]) -> Vec<String> {
    let hide = |argument: &String| {
        if argument.starts_with(PREFIX) { "***".into() } else { argument.clone() }
    };
    command.iter().map(hide).collect()
}
