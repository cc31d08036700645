//! Masks the credentials in the string literals of SQL.
//!
//! The detectors see one word at a time. A name before it, as in `password = $1`, is code.

use shadowtee_masking::Masker;

/// A shorter word is no API key and no JWT.
const MIN_CREDENTIAL_LENGTH: usize = 20;

/// Returns `sql` with a token for each long word after a single quote that the detectors recognize.
pub(crate) fn mask_credentials(masker: &Masker, sql: &str) -> String {
    let is_separator = |symbol: char| !symbol.is_ascii_alphanumeric() && !"._-".contains(symbol);
    // A comment or a dollar-quoted string can have a lone quote, so all that follows the first one counts.
    let (code, rest) = sql.split_at(sql.find('\'').unwrap_or(sql.len()));
    let mut output = String::from(code);
    for part in rest.split_inclusive(is_separator) {
        let (word, separator) = part.split_at(part.trim_end_matches(is_separator).len());
        // A number can be a bound, and a word in lower case a name.
        if word.len() >= MIN_CREDENTIAL_LENGTH && word.bytes().any(|byte| byte.is_ascii_uppercase())
        {
            output += &masker.scrub_text(word);
        } else {
            output += word;
        }
        output += separator;
    }
    output
}
