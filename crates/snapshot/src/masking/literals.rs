//! Masks the credentials and email addresses in the string literals of SQL.
//!
//! The detectors see one word at a time. A name before it, as in `password = $1`, is code.

use std::sync::LazyLock;

use regex::Regex;
use shadowtee_database::SqlContext;
use shadowtee_masking::{Masker, REDACTED_TEXT};
use tokio_postgres::Client;

use crate::error::Result;

/// A shorter word is no API key and no JWT.
const MIN_CREDENTIAL_LENGTH: usize = 20;
/// The password of a libpq connection string, as `dblink` takes one, and that of a URL. The first group is
/// what precedes it. A value that starts with `%` or `$` is a placeholder.
static PASSWORD_PATTERNS: LazyLock<[Regex; 3]> = LazyLock::new(|| {
    [
        r"(\b(?:dbname|host|hostaddr)=[^\s']*(?: +\w+=[^\s']*)* +password=(?:'')?)[^\s'%$][^\s']*()",
        r"(\bpassword=(?:'')?)[^\s'%$][^\s']*((?:'')?(?: +\w+=[^\s']*)* +(?:dbname|host|hostaddr)=)",
        r"(://[^\s':/@]*:)[^\s'%$/@][^\s'/@]*(@)",
    ]
    .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
});

pub(crate) struct LiteralMasker<'a> {
    masker: &'a Masker,
    /// The roles that are named like email addresses. A snapshot has them under the same names.
    role_names: Vec<String>,
}

impl<'a> LiteralMasker<'a> {
    /// `client` is a session in production.
    pub(crate) async fn create(client: &Client, masker: &'a Masker) -> Result<Self> {
        let query = "SELECT ARRAY(SELECT rolname::text FROM pg_roles WHERE rolname LIKE '%@%')";
        let row = client.query_one(query, &[]).await.describe_sql("list production's roles")?;
        Ok(Self { masker, role_names: row.get(0) })
    }

    /// Returns `sql` with a token for each email address and each long word after a single quote that
    /// the detectors recognize, and without the passwords of connection strings.
    pub(crate) fn mask_sql(&self, sql: &str) -> String {
        // A comment or a dollar-quoted string can have a lone quote, so all that follows the first one counts.
        let (code, rest) = sql.split_at(sql.find('\'').unwrap_or(sql.len()));
        let rest = PASSWORD_PATTERNS.iter().fold(rest.to_owned(), |text, pattern| {
            pattern.replace_all(&text, format!("${{1}}{REDACTED_TEXT}${{2}}")).into_owned()
        });
        let mask_credential = |word: &str| {
            // A number can be a bound, and a word in lower case a name.
            let has_capital = word.bytes().any(|byte| byte.is_ascii_uppercase());
            match word.len() >= MIN_CREDENTIAL_LENGTH && has_capital {
                true => self.masker.scrub_text(word),
                false => word.into(),
            }
        };
        let mask_word = |word: &str| match self.is_email_address(word) {
            true => self.masker.scrub_text(word),
            false => replace_words(word, "._-", mask_credential),
        };
        code.to_owned() + &replace_words(&rest, "._-+@%$\\", mask_word)
    }

    /// The operators in `document@@search.query` and `total-@line.amount` form no address. Nor does a word
    /// with a format specifier, a wildcard or an escape, as in `%s@example.test`.
    fn is_email_address(&self, word: &str) -> bool {
        word.split_once('@').is_some_and(|(local_part, domain)| {
            !local_part.contains(['%', '$', '\\'])
                && local_part.ends_with(char::is_alphanumeric)
                && domain.starts_with(char::is_alphanumeric)
        }) && !self.role_names.iter().any(|name| name == word)
    }
}

/// Applies `replace` to each run of ASCII letters, digits and `punctuation` in `text`.
fn replace_words(text: &str, punctuation: &str, replace: impl Fn(&str) -> String) -> String {
    let is_separator =
        |symbol: char| !symbol.is_ascii_alphanumeric() && !punctuation.contains(symbol);
    let mut output = String::with_capacity(text.len());
    for part in text.split_inclusive(is_separator) {
        let (word, separator) = part.split_at(part.trim_end_matches(is_separator).len());
        output.extend([&replace(word), separator]);
    }
    output
}

#[cfg(test)]
mod tests {
    use shadowtee_masking::{Key, Policy};

    use super::*;

    #[test]
    fn the_password_of_a_connection_string_is_redacted() {
        let masker = Masker::new(&Key::from_bytes([1; 32]), &Policy::default());
        let masker = LiteralMasker { masker: &masker, role_names: Vec::new() };
        for sql in [
            "SELECT dblink('host=db user=app password=hunter2', 'SELECT 1')",
            "SELECT dblink('password=hunter2 user=app dbname=shop', 'SELECT 1')",
            "SELECT dblink('dbname=shop password=''hunter2''', 'SELECT 1')",
            "SELECT dblink('postgres://app:hunter2@db/shop', 'SELECT 1')",
        ] {
            assert_eq!(masker.mask_sql(sql), sql.replace("hunter2", REDACTED_TEXT));
        }
        for sql in [
            "EXECUTE 'UPDATE users SET password=new_password WHERE host=$1'",
            "SELECT format('host=db password=%s', secret), 'host=db password=' || secret",
            "SELECT 'host=db password=''' || secret || '''', 'https://api.test:8443/a'",
        ] {
            assert_eq!(masker.mask_sql(sql), sql);
        }
    }

    #[test]
    fn a_format_specifier_a_wildcard_and_an_escape_before_a_domain_stay() {
        let masker = Masker::new(&Key::from_bytes([1; 32]), &Policy::default());
        let sql = r"SELECT 'order-%s@a.test', '%1$s@a.test', '%+test@a.test', E'\nhelp@a.test'";
        assert_eq!(LiteralMasker { masker: &masker, role_names: Vec::new() }.mask_sql(sql), sql);
    }
}
