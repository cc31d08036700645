//! Host names. A subdomain can name a customer, so its unknown words are tokenized.

use std::net::{Ipv4Addr, Ipv6Addr};

use crate::error::Result;
use crate::policy::KnownNames;
use crate::token::split_plain_words;
use crate::vocabulary::{NEUTRAL, PROTOCOL};
use crate::walker::Walker;

/// Labels under a country code that are not a registered domain, as in `shop.co.uk`.
const SECOND_LEVEL_LABELS: &[&str] = &["ac", "co", "com", "edu", "gov", "ne", "net", "or", "org"];
/// A longer number can be a customer's.
const MAX_KEPT_DIGIT_COUNT: usize = 3;

impl Walker<'_> {
    /// Appends `[USER@]HOST[:PORT]`. The user information, and any text after the port, is tokenized.
    pub(crate) fn write_authority(&mut self, authority: &str, output: &mut String) -> Result<()> {
        let (user, address) = authority.split_at(authority.rfind('@').map_or(0, |index| index + 1));
        self.write_text(user, false, output)?;
        let (padding, address) =
            address.split_at(address.len() - address.trim_start_matches([' ', '"']).len());
        output.push_str(padding);
        let host = match_host(address);
        let (address, rest) = address.split_at(host.len() + match_port(&address[host.len()..]));
        let names = &self.policy.0.names;
        let (subdomains, domain) = address.split_at(find_kept_suffix(names, host));
        for (word, _, separator) in split_plain_words(subdomains) {
            let is_kept = is_infrastructure_word(word) || names.has_path_word(word);
            self.write_text(word, is_kept, output)?;
            output.push_str(separator);
        }
        self.write_text(domain, true, output)?;
        self.write_text(rest, false, output)
    }
}

/// Returns the name or the address that starts `text`.
fn match_host(text: &str) -> &str {
    let literal = text.strip_prefix('[').and_then(|rest| rest.split_once(']'));
    let length = match literal {
        Some((address, _)) if address.parse::<Ipv6Addr>().is_ok() => address.len() + 2,
        _ => text
            .find(|it: char| !it.is_alphanumeric() && !".-_*".contains(it))
            .unwrap_or(text.len()),
    };
    &text[..length]
}

/// Returns the length of the colon and the port that start `text`, or 0.
fn match_port(text: &str) -> usize {
    let word =
        text.strip_prefix(':').and_then(|it| it.split(|it: char| !it.is_alphanumeric()).next());
    word.filter(|word| word.parse::<u16>().is_ok()).map_or(0, |port| port.len() + 1)
}

/// Returns the index at which the labels of `host` that are always kept start.
fn find_kept_suffix(names: &KnownNames, host: &str) -> usize {
    if host.starts_with('[') || host.parse::<Ipv4Addr>().is_ok() {
        return 0;
    }
    let host = host.trim_end_matches('.');
    if let Some(index) = names.find_known_domain(host) {
        return index;
    }
    let mut label_starts = host.rmatch_indices('.').map(|(index, _)| index + 1);
    let label_count = match host.rsplit('.').take(2).collect::<Vec<_>>()[..] {
        [_] if names.has_host_list => return host.len(),
        _ if names.has_host_list => 1,
        [country, label] if country.len() == 2 && SECOND_LEVEL_LABELS.contains(&label) => 3,
        _ => 2,
    };
    label_starts.nth(label_count - 1).unwrap_or(0)
}

/// Whether `word` is like `www`, `eu`, `2` or `api2`.
fn is_infrastructure_word(word: &str) -> bool {
    let letters = word.trim_end_matches(|symbol: char| symbol.is_ascii_digit());
    word.is_ascii()
        && word.len() - letters.len() <= MAX_KEPT_DIGIT_COUNT
        && (letters.len() <= 2 || PROTOCOL.contains(letters) || NEUTRAL.contains(letters))
}
