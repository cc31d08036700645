//! Judges a key by its text: whether it names a sensitive field, and whether it is itself data.

use crate::detect::decode_word;
use crate::letter_model::is_likelier_random;
use crate::sensitivity::{MAX_WORD_COUNT, split_compound};
use crate::token::is_hex_word;
use crate::vocabulary::{
    ENGLISH, IDENTITY, NEUTRAL, PEOPLE, PERSONAL, PROTOCOL, SPECIAL_CATEGORY, STATES, TECHNICAL,
    split_name_words,
};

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
/// Fields that hold their parent's value, as in a `StringValue` or a `Struct` of Protocol Buffers.
const WRAPPER_KEYS: &[&str] = &["value", "string_value", "number_value"];
/// Fields of a form that asks for a password more than once. Other fields below such a name, as in
/// `changePassword.user`, are not secrets.
const REPETITION_KEYS: &[&str] =
    &["first", "second", "confirm", "confirmation", "repeat", "current", "new", "old"];
/// Common words that also end the names of hosts and files.
const DOMAIN_AND_FILE_SUFFIXES: &[&str] = &[
    "app", "blog", "cloud", "com", "css", "dev", "email", "html", "internal", "json", "link",
    "local", "log", "net", "online", "org", "page", "shop", "site", "store", "test", "xml", "zip",
];
/// A dictionary lacks most words that these form, such as `unreported`.
const PREFIXES: &[&str] = &["", "auto", "multi", "non", "over", "pre", "re", "sub", "un"];
const MAX_NAME_LENGTH: usize = 64;
/// A longer run of letters of one case is not a word.
const MAX_WORD_LENGTH: usize = 24;
/// A shorter run of letters and digits can be random or a name, with no way to tell.
const MIN_RANDOM_LENGTH: usize = 8;
/// A shorter run can be a few abbreviations.
const MIN_UNPRONOUNCEABLE_LENGTH: usize = 10;
/// A shorter word is more often an abbreviation than a person's name.
const MIN_PROPER_NAME_LENGTH: usize = 4;
/// Only this many bytes at the end of a name are examined.
const MAX_ENDING_LENGTH: usize = 32;
/// A phone number, a date or a national ID has at least this many digits.
const MIN_DATA_DIGIT_COUNT: usize = 7;

/// What a field's name says about its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NameClass {
    #[default]
    Ordinary,
    /// Personal data or a credential.
    Personal,
    /// A password or a card security code.
    Secret,
}

/// Classifies `name` by its last words, in any of the usual casing conventions. A number after
/// them, as in `password2`, does not count.
pub fn classify_name(name: &str) -> NameClass {
    let name = name.trim_end_matches(|symbol: char| symbol.is_ascii_digit());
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

/// Returns the class that the field `key` takes from its parent, whose class is `parent_class`.
pub fn inherit_name_class(parent_class: NameClass, key: &str) -> NameClass {
    let is_any = |keys: &[&str]| keys.iter().any(|other| other.eq_ignore_ascii_case(key));
    match parent_class {
        NameClass::Secret if is_any(REPETITION_KEYS) => parent_class,
        _ if is_any(WRAPPER_KEYS) => parent_class,
        _ => NameClass::Ordinary,
    }
}

/// Whether `name` is that of a password or a card security code.
pub fn is_secret_name(name: &str) -> bool {
    classify_name(name) == NameClass::Secret
}

/// Whether any word of `name` is about health, beliefs, origin, sexuality or the like.
pub fn is_special_category(name: &str) -> bool {
    split_name_words(name).any(|word| SPECIAL_CATEGORY.contains(word))
}

/// Whether the last word of `name` is one for a person, as in `created_by_user` or `owners`.
pub fn names_people(name: &str) -> bool {
    split_name_words(name).last().is_some_and(|word| PEOPLE.contains(word))
}

/// Whether an object called `name` is likely to be keyed by people, as `users` or `totalByOwner` is.
pub fn is_keyed_by_people(name: &str) -> bool {
    let mut last_words = ["", ""];
    split_name_words(name).for_each(|word| last_words = [last_words[1], word]);
    let [qualifier, noun] = last_words;
    let is_any = |word: &str, list: &[&str]| list.iter().any(|it| it.eq_ignore_ascii_case(word));
    match is_any(qualifier, &["by", "per"]) {
        true => PEOPLE.contains(noun) || is_any(noun, &["login", "name", "nickname"]),
        false if is_any(noun, &["map"]) => PEOPLE.contains(qualifier),
        false => PEOPLE.contains(noun) && (noun.ends_with(['s', 'S']) || is_any(noun, &["people"])),
    }
}

fn is_common_word(word: &str) -> bool {
    [&NEUTRAL, &PERSONAL, &IDENTITY, &PROTOCOL].iter().any(|list| list.contains(word))
}

/// Whether `name` is plain and has only words that programs use, such as `error_message`.
pub fn is_common_name(name: &str) -> bool {
    let mut words = split_name_words(name).peekable();
    words.peek().is_some()
        && words.all(|word| is_common_word(word) || (word.len() == 1 && word.is_ascii()))
        && is_plain_name(name)
}

/// Whether each word of `text` is one that programs use or that describes a record's state, as in
/// `is_paid` or `out_for_delivery`. Any other word can be a fact about a person.
pub fn has_only_state_words(text: &str) -> bool {
    let is_known = |word: &str| {
        word.len() == 1 || is_common_word(word) || STATES.contains(word) || PEOPLE.contains(word)
    };
    split_name_words(text).all(|word| {
        is_known(word)
            || split_compound(word, MAX_WORD_COUNT).is_some_and(|it| it.into_iter().all(is_known))
    })
}

/// Whether each word of `name` is short or in a dictionary without proper names, unlike `margaret`.
pub fn is_dictionary_name(name: &str) -> bool {
    split_name_words(name).all(|word| {
        word.len() < MIN_PROPER_NAME_LENGTH
            || split_compound(word, MAX_WORD_COUNT).is_some()
            || PREFIXES.iter().any(|prefix| {
                word.split_at_checked(prefix.len()).is_some_and(|(start, stem)| {
                    start.eq_ignore_ascii_case(prefix)
                        && [&STATES, &TECHNICAL, &ENGLISH].iter().any(|list| list.contains(stem))
                })
            })
    })
}

/// Whether `text` is like `all` or `in progress`. `Bill Long` and `14 high street` also have only words that
/// programs use, so several words must be in lower case, and none may name personal data.
pub fn is_state_phrase(text: &str) -> bool {
    let may_be_personal = || {
        text.contains(char::is_uppercase) || split_name_words(text).any(|it| PERSONAL.contains(it))
    };
    text.bytes().all(|byte| byte.is_ascii() && !byte.is_ascii_digit())
        && has_only_state_words(text)
        && (split_name_words(text).nth(1).is_none() || !may_be_personal())
}

/// Whether `text` is like `in progress`, `given_family` or `USD`, and unlike a name, a sentence or a code.
pub fn is_dictionary_label(text: &str) -> bool {
    has_dictionary_words(text)
        && (!text.trim().contains(char::is_whitespace) || is_state_phrase(text))
}

/// Whether `text` has either words that programs use and at most three digits, or uncapitalized dictionary
/// words without white space and digits.
pub fn has_dictionary_words(text: &str) -> bool {
    const MAX_DIGIT_COUNT: usize = 3;
    let count_words =
        |is_counted: fn(&str) -> bool| split_name_words(text).filter(|it| is_counted(it)).count();
    let is_capitalized = text.starts_with(char::is_uppercase) && text.contains(char::is_lowercase);
    // No dictionary is consulted for a short word, and `ann.lee` has two.
    let is_abbreviation =
        |word: &str| word.len() < MIN_PROPER_NAME_LENGTH && !has_only_state_words(word);
    text.is_ascii()
        && text.len() <= MAX_NAME_LENGTH
        && text.bytes().filter(u8::is_ascii_digit).count() <= MAX_DIGIT_COUNT
        && count_words(|word| word.len() == 1) <= 1
        && (has_only_state_words(text)
            || (!is_capitalized
                && !text.contains(|symbol: char| symbol.is_whitespace() || symbol.is_numeric())
                && count_words(is_abbreviation) <= 1
                && is_dictionary_name(text)))
}

/// Whether the plain `key` can be a person's name, as `margaret_lee` and `user_margaret` can and
/// `klarna_fee` cannot.
pub fn may_be_proper_name(key: &str) -> bool {
    let mut words = split_name_words(key).skip_while(|word| PEOPLE.contains(word));
    !words.any(|word| word.len() > 1 && is_common_word(word)) && !is_dictionary_name(key)
}

/// Whether the ASCII `identifier` has a word that is neither random nor in a dictionary.
pub fn has_proper_name(identifier: &str) -> bool {
    let mut runs = identifier.split(|symbol: char| !symbol.is_alphanumeric());
    runs.any(|run| !is_hex_word(run) && !is_random(run) && !is_dictionary_name(run))
}

/// Whether `key` is like an identifier in a program. Any other key is more likely a value: a name,
/// an address, a file name, a number or a credential.
pub fn is_plain_name(key: &str) -> bool {
    let name = key.trim().trim_start_matches(['@', '$', '#', '.', ':', '_']);
    // A filter's name can end with its operator.
    let name = name.trim_end_matches(['<', '>', '!']);
    let is_qualifier = |symbol: char| ".:/".contains(symbol);
    // `prénom` is a field, and `Müller` or `山田` is a person.
    let allows_accents = name.starts_with(char::is_lowercase);
    let is_member = |symbol: char| match symbol {
        '\u{c0}'..='\u{17f}' => allows_accents && symbol.is_alphabetic(),
        _ => symbol.is_ascii_alphanumeric() || "_-$".contains(symbol) || is_qualifier(symbol),
    };
    name.len() <= MAX_NAME_LENGTH
        && name.chars().all(is_member)
        && name.bytes().filter(u8::is_ascii_digit).count() < MIN_DATA_DIGIT_COUNT
        && name.rsplit_once(is_qualifier).is_none_or(|(_, last)| ends_like_a_field(name, last))
        && !name.split(|symbol: char| !symbol.is_alphanumeric()).any(is_random)
        && decode_word(name).is_none()
}

/// Whether the qualified `name`, whose last part is `last`, is like `user.city` and not `ann.lee`.
fn ends_like_a_field(name: &str, last: &str) -> bool {
    // In `items.0`, the index belongs to the word before it.
    let word = split_name_words(last).last().or_else(|| split_name_words(name).last());
    let is_known = |word: &str| word.len() == 1 || is_common_word(word);
    // One unknown word is a namespace, as in `@odata.context`, unless the name is like a host's.
    let is_host_or_file = DOMAIN_AND_FILE_SUFFIXES.iter().any(|it| it.eq_ignore_ascii_case(last));
    let unknown_count = split_name_words(name).filter(|word| !is_known(word)).count();
    word.is_some_and(is_known) && unknown_count <= usize::from(!is_host_or_file)
}

/// Whether less than 60% of the letters and digits of `run` are in words, or it has an unknown word
/// and mixes cases or digits as random text does.
fn is_random(run: &str) -> bool {
    if run.len() < MIN_RANDOM_LENGTH || !run.is_ascii() {
        return false;
    }
    let is_vowel = |letter: char| "aeiouy".contains(letter.to_ascii_lowercase());
    let is_pronounceable = |word: &str| {
        word.len() >= 4
            && word.matches(is_vowel).count() * 4 >= word.len()
            && word.split(is_vowel).all(|consonants| consonants.len() <= 4)
    };
    let words = || split_name_words(run);
    let is_word = |word: &&str| (word.len() > 1 && is_common_word(word)) || is_pronounceable(word);
    let word_length: usize = words().filter(is_word).map(str::len).sum();
    let number_count = run.split(char::is_alphabetic).filter(|digits| !digits.is_empty()).count();
    let has_few_words = words().count() + number_count >= 4 && word_length * 5 < run.len() * 3;
    let classes = [u8::is_ascii_lowercase, u8::is_ascii_uppercase, u8::is_ascii_digit];
    let is_mixed =
        classes.iter().filter(|is_member| run.as_bytes().iter().any(is_member)).count() > 1;
    words().any(|word| word.len() > MAX_WORD_LENGTH)
        || (has_few_words && run.len() >= MIN_UNPRONOUNCEABLE_LENGTH)
        || (is_mixed && is_likelier_random(run) && !words().all(is_common_word))
}
