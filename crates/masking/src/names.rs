//! Judges a key by its text: whether it names a sensitive field, and whether it is itself data.

use heck::ToSnakeCase;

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
/// Words that make a field and everything below it personal, even if its name ends in `id`.
const SENSITIVE_WORDS: &str = "birth birthday device diagnosis dob ethnicity gender health iban \
    income licence license medical national passport religion salary secret session sex sid ssn \
    token vat";
/// Words that are too common for [`NameClass::Personal`], but rule out advice to keep a field.
const DOUBTFUL_WORDS: &str = "account address authorization card city comment cvc email firstname \
    ip lastname lat latitude lng login lon longitude message mobile name note notes otp password \
    phone postal postcode street surname text username zip";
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

fn has_listed_word(list: &str, name: &str) -> bool {
    name.to_snake_case().split('_').any(|word| list.split(' ').any(|listed| listed == word))
}

/// Whether any word of `name` makes the field personal, whatever its type and its other words.
pub fn is_sensitive_name(name: &str) -> bool {
    has_listed_word(SENSITIVE_WORDS, name)
}

/// Whether a field with `name` may be personal, so that no tool should propose to keep it.
pub fn may_be_personal(name: &str) -> bool {
    classify_name(name) != NameClass::Ordinary
        || is_sensitive_name(name)
        || has_listed_word(DOUBTFUL_WORDS, name)
}

/// Whether `key` is more likely a value than the name of a field: it has inner white space, as a
/// name or an address does, or the digits of a phone number or date, or it is encoded text.
pub fn is_data_like(key: &str) -> bool {
    let key = key.trim();
    key.contains(char::is_whitespace)
        || key.bytes().filter(u8::is_ascii_digit).count() >= MIN_DATA_DIGIT_COUNT
        || decode_word(key).is_some()
}
