//! Judges a key by its text: whether it names a sensitive field, and whether it is itself data.

use crate::detect::decode_word;

/// Endings of names of secrets, in lower case and without punctuation.
const SECRET_SUFFIXES: &[&str] = &[
    "password",
    "passwd",
    "passphrase",
    "passwordhash",
    "passworddigest",
    "passwordconfirm",
    "passwordconfirmation",
    "privatekey",
    "cvc",
    "cvv",
    "cvc2",
    "cvv2",
    "securitycode",
];
/// Last words of names of credentials and personal data, in lower case and without punctuation.
const PERSONAL_WORDS: &[&str] = &[
    "accountnumber",
    "address",
    "addresses",
    "apikey",
    "authorization",
    "birthdate",
    "birthday",
    "cardnumber",
    "dateofbirth",
    "dob",
    "email",
    "emails",
    "familyname",
    "fax",
    "firstname",
    "fullname",
    "givenname",
    "iban",
    "lastname",
    "mobile",
    "mobilenumber",
    "msisdn",
    "nationalid",
    "otp",
    "passport",
    "passportnumber",
    "phone",
    "phonenumber",
    "phones",
    "pin",
    "postalcode",
    "postcode",
    "pwd",
    "secret",
    "secretkey",
    "session",
    "sessionid",
    "ssn",
    "street",
    "surname",
    "taxid",
    "tel",
    "telephone",
    "token",
    "username",
    "zip",
    "zipcode",
];
/// Only this many bytes at the end of a name are examined.
const MAX_ENDING_LENGTH: usize = 32;
/// A phone number, a date or a national ID has at least this many digits.
const MIN_DATA_DIGIT_COUNT: usize = 7;

/// What a field's name says about its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameClass {
    Ordinary,
    /// Personal data or a credential.
    Personal,
    /// A password or a card security code.
    Secret,
}

/// Classifies `name` by its last words, in any of the usual casing conventions.
pub fn classify_name(name: &str) -> NameClass {
    let bytes = &name.as_bytes()[name.len().saturating_sub(MAX_ENDING_LENGTH)..];
    let (mut buffer, mut start) = ([0; MAX_ENDING_LENGTH], MAX_ENDING_LENGTH);
    let mut class = NameClass::Ordinary;
    for (index, byte) in bytes.iter().enumerate().rev() {
        if !byte.is_ascii_alphanumeric() {
            continue;
        }
        start -= 1;
        buffer[start] = byte.to_ascii_lowercase();
        let starts_word = bytes[..index].last().is_none_or(|previous| {
            !previous.is_ascii_alphabetic()
                || (previous.is_ascii_lowercase() && byte.is_ascii_uppercase())
        });
        if starts_word && PERSONAL_WORDS.iter().any(|word| *word.as_bytes() == buffer[start..]) {
            class = NameClass::Personal;
        }
    }
    let is_secret = SECRET_SUFFIXES.iter().any(|suffix| buffer.ends_with(suffix.as_bytes()));
    if is_secret { NameClass::Secret } else { class }
}

/// Whether `name` is that of a password or a card security code.
pub fn is_secret_name(name: &str) -> bool {
    classify_name(name) == NameClass::Secret
}

/// Whether `key` is more likely a value than the name of a field: it has inner white space, as a
/// name or an address does, or the digits of a phone number or date, or it is encoded text.
pub fn is_data_like(key: &str) -> bool {
    let key = key.trim();
    key.contains(char::is_whitespace)
        || key.bytes().filter(u8::is_ascii_digit).count() >= MIN_DATA_DIGIT_COUNT
        || decode_word(key).is_some()
}
