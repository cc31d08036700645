use std::collections::HashSet;
use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use regex::Regex;
use shadowtee_masking::{Key, Masker, Policy, split_words};

use crate::{create_earlier_maskers, create_masker, expand_template, tokenize};

fn extract_digits(text: &str) -> String {
    text.chars().filter(char::is_ascii_digit).collect()
}

fn is_luhn_valid(digits: &str) -> bool {
    const DOUBLED: [u32; 10] = [0, 2, 4, 6, 8, 1, 3, 5, 7, 9];
    let values = digits.chars().rev().map(|digit| digit.to_digit(10).unwrap()).enumerate();
    let sum: u32 = values
        .map(|(index, value)| if index % 2 == 1 { DOUBLED[value as usize] } else { value })
        .sum();
    sum.is_multiple_of(10)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 3000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn keeps_length_and_character_classes(text in "[^%{\\[]{0,40}") {
        // Such text is UTF-8 that was read as Latin-1.
        static MISDECODED: LazyLock<Regex> = LazyLock::new(|| Regex::new("[Â-ð][\\x80-¿Œ-™]").unwrap());
        prop_assume!(!MISDECODED.is_match(&text));
        let is_emoji = |symbol| {
            matches!(symbol, '\u{2600}'..='\u{28ff}' | '\u{1f1e6}'..='\u{1faff}' | '\u{e0020}'..='\u{e007e}')
        };
        let classify = |text: &str| -> Vec<_> {
            let describe = |symbol: char| match symbol.is_alphanumeric() {
                true => (None, symbol.len_utf8(), symbol.is_ascii_digit(), symbol.to_lowercase().ne([symbol])),
                false if is_emoji(symbol) => (None, symbol.len_utf8(), false, false),
                false => (Some(symbol), 0, false, false),
            };
            text.chars().map(describe).collect()
        };
        prop_assert_eq!(classify(&tokenize(&text)), classify(&text));
    }

    #[test]
    fn commutes_with_case_folding(text in "[a-zA-Z0-9éÉñÑłŁа-яА-Яα-ωΑ-Ρ @.]{1,30}") {
        prop_assert_eq!(tokenize(&text.to_lowercase()), tokenize(&text).to_lowercase());
    }

    #[test]
    fn masks_each_word_as_it_would_alone(text in "([a-zA-Z]{1,9}|[1-9][0-9]{0,8}|ann@example\\.test|\\+447700900[0-9]{3}|4111 1111 1111 1111|2024-02-29)((, | and )([a-z]{1,9}|[0-9]{1,4}\\.[0-9]{2}|\\(415\\) 555-2671)){0,5}") {
        let mut expected = text.clone();
        for range in split_words(&text) {
            expected.replace_range(range.clone(), &tokenize(&text[range]));
        }
        prop_assert_eq!(tokenize(&text), expected);
    }

    #[test]
    fn integers_fit_the_same_types(value in any::<i64>(), shift in 0..64_u32) {
        let value = value >> shift;
        let token: i64 = tokenize(&value.to_string()).parse().unwrap();
        let describe = |value: i64| {
            let fits = [i16::try_from(value).is_ok(), i32::try_from(value).is_ok(), u32::try_from(value).is_ok()];
            (fits, value.signum(), value.to_string().len(), value.unsigned_abs() < 1 << 53)
        };
        prop_assert_eq!(describe(token), describe(value));
    }

    #[test]
    fn equal_decimals_have_equal_tokens(whole in 0..200_u32, fraction in "[0-9]{1,6}") {
        let parse_token = |text: String| tokenize(&text).parse::<f64>().unwrap();
        let token = parse_token(format!("{whole}.{fraction}"));
        prop_assert_eq!(parse_token(format!("{whole}.{fraction}00")), token);
        prop_assert_eq!(parse_token(format!("{whole}.0")), parse_token(whole.to_string()));
        prop_assert_eq!((token < 90.0, token < 180.0), (whole < 90, whole < 180));
    }

    #[test]
    fn cards_keep_validity_brand_and_last_four(digits in "(4[0-9]{15}|5[1-5][0-9]{14}|37[0-9]{13}|6011[0-9]{12})") {
        let token = tokenize(&digits);
        prop_assert_ne!(&token, &digits);
        if is_luhn_valid(&digits) {
            prop_assert!(is_luhn_valid(&token));
            prop_assert_eq!((&token[..1], &token[token.len() - 4..]), (&digits[..1], &digits[digits.len() - 4..]));
        } else if token.starts_with('4') && token.len() == 16 {
            prop_assert!(!is_luhn_valid(&token));
        }
    }

    #[test]
    fn kept_identifiers_amounts_and_times_are_not_detected(
        text in "([0-9a-f]{8}-[0-9]{4}-4[0-9]{3}-[89][0-9]{3}-[0-9]{12}|[0-9a-f]{32}|[1-9][0-9]{0,12}|1[0-9]{15,18}|[+-]?[0-9]{1,7}\\.[0-9]{2}|[+-]?[0-9]{1,3}\\.[0-9]{5,16}|20[0-9]{2}-0[1-9]-[01][1-9][T ]0[0-9]:[0-5][0-9]:[0-5][0-9](\\.[0-9]{6})?(Z|\\+00|\\+05:30|-0800)|0[1-9][./-]0[1-9][./-]20[0-9]{2} 10:30|Thu, 07 Jan 2027 08:05:09 \\+0000|00-[0-9a-f]{32}-[0-9a-f]{15}a-01|ORD-2027-[0-9]{6}|000[0-9]{8}|Chrome/120\\.0\\.6099\\.109)",
    ) {
        thread_local!(static MASKER: Masker = create_masker(""));
        prop_assume!(!(text.starts_with('+') && extract_digits(&text).len() >= 8 && text.len() - text.find('.').unwrap() <= 4));
        prop_assert_eq!(MASKER.with(|masker| masker.scrub_text(&text)), text);
    }
}

#[test]
fn every_spelling_of_a_phone_or_card_number_has_the_same_digits() {
    for (national_number, spellings) in [
        (
            "7700900123",
            &[
                "+447700900123",
                "+44 7700 900123",
                "+44 (0)7700 900123",
                "07700 900123",
                "07700900123",
                "447700900123",
                "0044 7700 900123",
            ][..],
        ),
        (
            "4155552671",
            &[
                "+14155552671",
                "+1 (415) 555-2671",
                "(415) 555-2671",
                "415.555.2671",
                "14155552671",
                "1-415-555-2671",
            ],
        ),
        ("612345678", &["+33 6 12 34 56 78", "06 12 34 56 78", "0612345678"]),
        ("601234567", &["+48601234567", "48601234567", "+48 601 234 567", "0048601234567"]),
        ("912345678", &["+351912345678", "351912345678"]),
        ("91234567", &["+4791234567", "4791234567"]),
        ("15112345678", &["+4915112345678", "0151/12345678", "+49 151/12345678"]),
        ("4111111111111111", &["4111 1111 1111 1111", "4111-1111-1111-1111"]),
        ("378282246310005", &["3782 822463 10005"]),
        ("123456789", &["123-45-6789"]),
    ] {
        let expected = tokenize(national_number);
        assert_ne!(expected, national_number);
        for spelling in spellings {
            let digits = extract_digits(spelling);
            assert_eq!(
                extract_digits(&tokenize(spelling)),
                digits.replace(national_number, &expected),
                "{spelling}"
            );
        }
    }
}

#[test]
fn detectors_find_values_inside_kept_text() {
    let masker = create_masker("");
    for template in [
        "call «+44 7700 900123» 2 times, or «020 7946 0958» or («415) 555-2671».",
        "in 2024 «4111 1111 1111 1111» 12/25 and «5555555555554444»; «card4111111111111111»",
        "write to <«ann.o'lee+x@mail.example.test»>, «josé@example.test».",
        "to «gb82 west 1234 5698 7654 32», «DE89-3704-0044-0532-0130-00» or «de89370400440532013000»",
        "ring «0151/12345678» on 01/02/2027",
        "100%«4111111111111111»",
        "x-«eyJhbGciOiJIUzI1NiJ9.e30.c2ln» «AKIA0123456789ABCDEF»",
        "/next?to=«ann»%40«example».test&page=2",
        "key «sk_live_51Habcdefghijklmnop» and «GB82 WEST 1234 5698 7654 32» today",
        "Bearer «eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiJBbm4ifQ.c2ln» ok",
    ] {
        let (text, expected) = expand_template(template);
        assert_ne!(text, expected);
        assert_eq!(masker.scrub_text(&text), expected);
    }
}

/// With a quadratic detector, these inputs take hours.
#[test]
fn repeated_detector_prefixes_take_linear_time() {
    for unit in [
        "eyJ-", "AKIA-", "GB82,", "1.", "0 ", "+1 ", "a.", "a@", "4111 ", "pin: a ", "a://",
        "$2b$ a", "pin=\"", "bearer ",
    ] {
        let text = unit.repeat(200_000);
        assert!(split_words(&text).count() >= 10_000, "{unit}");
        assert_eq!(create_masker("").scrub_text(&text).len(), text.len(), "{unit}");
    }
}

#[test]
fn tokens_pass_ordinary_validators() {
    type Generate = fn(u64) -> String;
    let cases: [(&str, Generate); 8] = [
        (r"^\+447\d{9}$", |index| format!("+447700{:06}", index * 997 % 1_000_000)),
        (r"^\([2-9]\d\d\) [2-9]\d\d-\d{4}$", |index| {
            format!("(415) {}-{:04}", 200 + index % 800, index)
        }),
        (r"^[a-z]+\.[a-z0-9]+@[a-z]+\.com$", |index| format!("ann.lee{index}@example.com")),
        (r"^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$", |index| {
            format!("{:08x}-9a4d-4e6f-8b2a-1c3d5e7f9a0b", index * 2_000_003)
        }),
        (r"^[A-Z]{2}\d \d[A-Z]{2}$", |index| format!("EH{} {}PZ", index % 10, index / 10 % 10)),
        (r"^1985-(02-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(0[1-9]|[12]\d|3[01]))$", |index| {
            format!("1985-{:02}-{:02}", 1 + index % 12, 1 + index % 28)
        }),
        (r"^((25[0-5]|2[0-4]\d|1?\d?\d)(\.|$)){4}$", |index| format!("192.0.2.{}", index % 256)),
        (r"^https://\p{Cyrillic}+/\p{Han}+/\p{Hangul}+/\d+$", |index| {
            format!("https://иван/東京/서울/{index}")
        }),
    ];
    for (pattern, generate) in cases {
        let validator = Regex::new(pattern).unwrap();
        for value in (0..2000).map(generate) {
            assert!(validator.is_match(&tokenize(&value)), "{value} became {}", tokenize(&value));
        }
    }
    // An IBAN with wrong check digits would not be detected.
    let iban = tokenize("DE89370400440532013000");
    assert!(iban.starts_with("DE") && create_masker("").scrub_text(&iban) != iban, "{iban}");
}

#[test]
fn an_instant_has_one_token_in_every_notation() {
    let utc = tokenize("2027-03-01T12:30:15Z");
    assert_ne!(utc, "2027-03-01T12:30:15Z");
    assert_eq!(tokenize("2027-03-01 12:30:15+00")[..19].replace(' ', "T"), utc[..19]);
    assert_eq!(tokenize("2027-03-01T00:00:00Z"), format!("{}T00:00:00Z", tokenize("2027-03-01")));
    let parse_hour = |text: &str| text[11..13].parse::<u32>().unwrap();
    assert_eq!(parse_hour(&tokenize("2027-03-02T01:30:15+13:00")), (parse_hour(&utc) + 13) % 24);
}

#[test]
fn a_uuid_has_one_token_in_every_notation() {
    let uuid = "3f2b8c1e-9a4d-4e6f-8b2a-1c3d5e7f9a0b";
    assert_eq!(
        tokenize(&uuid.replace('-', "").to_uppercase()),
        tokenize(uuid).replace('-', "").to_uppercase()
    );
}

#[test]
fn short_values_stay_distinct() {
    let symbols = || ('a'..='z').chain('0'..='9').chain(['é', 'ß', 'Z']);
    let words = symbols().flat_map(|first| {
        symbols().flat_map(move |second| {
            symbols().map(move |third| String::from_iter([first, second, third]))
        })
    });
    let values: HashSet<_> = words.chain((0..100_000).map(|value| value.to_string())).collect();
    assert_eq!(
        values.iter().map(|value| tokenize(value)).collect::<HashSet<_>>().len(),
        values.len()
    );
}

fn assert_ten_million_stay_distinct(generate: fn(u64) -> String) {
    const VALUE_COUNT: u64 = 10_000_000;
    let hash_token = |index| xxhash_rust::xxh3::xxh3_64(tokenize(&generate(index)).as_bytes());
    let mut hashes: Vec<_> = (0..VALUE_COUNT).map(hash_token).collect();
    hashes.sort_unstable();
    hashes.dedup();
    assert_eq!(hashes.len() as u64, VALUE_COUNT);
}

#[test]
fn ten_million_phone_numbers_stay_distinct() {
    assert_ten_million_stay_distinct(|index| format!("+447{:09}", index * 7));
}

#[test]
fn ten_million_emails_stay_distinct() {
    assert_ten_million_stay_distinct(|index| format!("u{index}@x.test"));
}

#[test]
fn every_kind_of_token_depends_on_the_key() {
    let other = Masker::new(&Key::from_bytes([8; 32]), &Policy::default());
    for value in [
        "Margaret",
        "123456",
        "4111111111111111",
        "+447700900123",
        "1985-03-21",
        "192.0.2.1",
        "0.123456",
        "東京都",
    ] {
        assert_ne!(other.tokenize_text(value), tokenize(value));
    }
}

/// Stored captures and snapshots hold these tokens. If this fails, raise `ALGORITHM_VERSION`.
#[test]
fn tokens_are_stable_across_releases() {
    let text = "Ann Müller 東京 1234 4111111111111111 +447700900123 ann@example.test 1985-03-21 192.0.2.1 12.75";
    let expected = "Xiq Eînagc 蜸巠 7136 4895334489981111 +447700166970 xiq@rryvlxo.test 1985-06-17 164.175.22.132 69.52";
    for masker in create_earlier_maskers() {
        assert_eq!(masker.tokenize_text(text), expected);
    }
    assert_eq!(tokenize(text), expected.replace("06-17", "11-17"));
}

#[test]
fn an_opaque_value_keeps_a_constant_prefix_but_no_name() {
    let values = ["5feceb66ffc86f38d952786c6d696c79", "kT-z_a4Bc9x-Qw_e1R", "4111111111111111"];
    for value in values {
        for prefix in ["r:", "R:", "sess:", "token:"] {
            let expected = format!("{} {prefix}{}", tokenize("Bearer"), tokenize(value));
            assert_eq!(tokenize(&format!("Bearer {prefix}{value}")), expected);
        }
        for (word, separator) in [
            ("ann", "_"),
            ("lee", ":"),
            ("r", "_"),
            ("key", "_"),
            ("Sid", ":"),
            ("r", ": "),
            ("sess", " "),
        ] {
            let expected = [&tokenize(word), separator, &tokenize(value)].concat();
            assert_eq!(tokenize(&[word, separator, value].concat()), expected);
        }
    }
    assert_eq!(tokenize("r:Lee"), [tokenize("r"), tokenize("Lee")].join(":"));
    assert!(!tokenize("key_accountmanagement@example.test").starts_with("key"));
    assert_eq!(
        create_masker("").scrub_text("token:4111111111111111"),
        tokenize("token:4111111111111111")
    );
}

#[test]
fn a_cached_word_is_not_masked_as_a_constant_prefix() {
    let text = "r r r token token r:5feceb66ffc86f38d952786c6d696c79 token:5feceb66ffc86f38d952786c6d696c79";
    let mut masker = create_masker("");
    for index in 0..4 {
        let text = format!("{text} {index}");
        let exchange =
            crate::build_exchange("POST /", &[("content-type", "text/plain")], text.as_bytes());
        let masked =
            masker.mask_exchange(shadowtee_masking::Direction::Inbound, &exchange).unwrap();
        assert_eq!(masked.request.body, tokenize(&text).as_bytes());
    }
}

#[test]
fn emoji_are_tokenized_and_leave_the_tokens_around_them_alone() {
    for symbols in ["🤰💊🏥", "✡☪♿", "🇮🇱🇵🇸", "⠁⠝⠝"] {
        let token = tokenize(symbols);
        assert_eq!(token.len(), symbols.len());
        assert!(
            token.chars().zip(symbols.chars()).filter(|(left, right)| left == right).count() < 2
        );
        for (before, after) in [("Ann", "Lee"), ("1", ".5.5"), ("", "+447700900123")] {
            let expected = tokenize(&format!("{before}§{after}")).replace('§', &token);
            assert_eq!(tokenize(&format!("{before}{symbols}{after}")), expected);
        }
    }
    assert_eq!(create_masker("").scrub_text("paid 🎉"), "paid 🎉");
}

#[test]
fn the_key_reveals_words_numbers_and_times_but_no_means_of_contact() {
    let masker = create_masker("");
    let long_word = "Pneumonoultramicroscopicsilicovolcanoconiosis";
    for value in ["flat-rate", "GB", "7", "12345", "-20.50", "2027-01-31T12:30:05Z", long_word] {
        assert_eq!(masker.reveal_token(&tokenize(value)).as_deref(), Some(value));
    }
    for value in ["ann@example.test", "+44 7700 900123", "4000056655665556"] {
        assert_eq!(masker.reveal_token(&tokenize(value)), None);
    }
}

fn assert_distinct(values: impl Iterator<Item = String>) {
    let values: HashSet<_> = values.collect();
    let tokens: HashSet<_> = values.iter().map(|value| tokenize(value)).collect();
    assert_eq!(tokens.len(), values.len());
}

#[test]
fn integers_in_the_shape_of_a_time_or_a_date_stay_distinct() {
    let pairs = || (0..100).flat_map(|left| (0..100).map(move |right| (left, right)));
    for template in [
        "{0}:{1}",
        "12:{0}:{1}",
        "{0}:{1}:30",
        "b8:27:eb:a1:{0}:{1}",
        "10:11:{0}:{1}:14:15",
        "1985-{0}-{1}",
        "{0}/{1}/1985",
    ] {
        assert_distinct(pairs().map(|(left, right)| {
            template.replace("{0}", &format!("{left:02}")).replace("{1}", &format!("{right:02}"))
        }));
    }
    assert_distinct(
        (0..10_000).flat_map(|year| (10..40).map(move |day| format!("{year:04}-11-{day}"))),
    );
    assert_distinct((0..100_000_u64).map(|index| (46_000_000_000 + index * 39_989).to_string()));
}

#[test]
fn a_date_has_one_token_in_every_notation_and_is_never_its_own() {
    let masker = create_masker("");
    for year in [1984, 1985, 1999, 2027] {
        for date in (1..=366).filter_map(|day| time::Date::from_ordinal_date(year, day).ok()) {
            let (value, token) = (date.to_string(), tokenize(&date.to_string()));
            assert_ne!(token, value);
            assert_eq!(masker.reveal_token(&token).as_ref(), Some(&value));
            for template in ["D/M/Y", "M/D/Y", "D.M.Y", "D-M-Y", "Y/M/D"] {
                let spell = |iso: &str| {
                    template
                        .replace('Y', &iso[..4])
                        .replace('M', &iso[5..7])
                        .replace('D', &iso[8..])
                };
                assert_eq!(tokenize(&spell(&value)), spell(&token));
            }
        }
    }
    assert_eq!(tokenize("3/21/1985"), tokenize("03/21/1985").trim_start_matches('0'));
}

#[test]
fn a_birthday_without_a_year_is_tokenized_and_a_sentinel_is_not() {
    for value in ["0000-03-21", "0001-03-21", "0001-03-21T00:00:00Z"] {
        assert_ne!(tokenize(value), value);
    }
    for value in ["0001-01-01", "0001-01-01T00:00:00+01:00", "9999-12-31T23:59:59-08:00"] {
        assert_eq!(tokenize(value), value);
    }
}

#[test]
fn only_a_usual_last_label_of_an_email_address_is_kept() {
    for template in ["«ann»@«corp».«fairweather»", "«ann»@«corp».com", "«ann»@«corp».de"]
    {
        let (text, expected) = expand_template(template);
        assert_eq!([tokenize(&text), create_masker("").scrub_text(&text)], [&*expected; 2]);
    }
}

#[test]
fn utf8_that_was_read_as_latin1_has_the_token_of_its_original() {
    let read_as_latin1 = |text: &str| String::from_iter(text.bytes().map(char::from));
    for name in ["דוד כהן", "Ольга", "山田 花子", "Jörg", "🤰", "jörg@example.test"]
    {
        let token = tokenize(name);
        assert_eq!(tokenize(&read_as_latin1(name)), read_as_latin1(&token));
        let read_twice = |text: &str| read_as_latin1(&read_as_latin1(text));
        assert_eq!(tokenize(&read_twice(name)), read_twice(&token));
        let body = format!(r#"["é {}"]"#, read_as_latin1(name));
        let expected = format!(r#"["{} {}"]"#, tokenize("é"), read_as_latin1(&token));
        assert_eq!(crate::mask_body("", "application/json", &body), expected);
    }
    let read_as_windows =
        |text: &str| encoding_rs::WINDOWS_1252.decode(text.as_bytes()).0.into_owned();
    assert_eq!(tokenize(&read_as_windows("דוד")), read_as_windows(&tokenize("דוד")));
    assert_eq!(tokenize("„groß“"), format!("„{}“", tokenize("groß")));
}

#[test]
fn an_example_shows_the_token_of_a_card_that_only_the_snapshot_has() {
    let token = tokenize("4111 1111 1111 1111");
    for text in [&*token, "4111 1111 1111 1111"] {
        assert_eq!(create_masker("").scrub_new_text(text, &[b"/orders"]), token);
    }
}
