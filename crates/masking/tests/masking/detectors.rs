//! What is masked although a rule keeps it, or although it is a key.

use std::io::Read;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use flate2::Compression;
use flate2::read::{DeflateEncoder, GzEncoder, ZlibEncoder};
use shadowtee_masking::{Action, ColumnType};

use crate::{assert_body, create_masker, expand_template, mask_body, mask_request, tokenize};

const JSON: &str = "application/json";

#[track_caller]
fn assert_scrubbed(template: &str) {
    let (text, expected) = expand_template(template);
    assert_ne!(text, expected);
    assert_eq!(create_masker("").scrub_text(&text), expected);
}

#[test]
fn finds_values_by_their_context() {
    for template in [
        "call me back on «4155552671», order 4155552672",
        "Tel. «555 2671» or SSN «123456789»",
        "/next?first_name=«Margaret»&page=2&userPhone=«5552671»&hotel=Ritz",
        "login failed: password=«hunter2» user_id=7",
        "<label>Password:</label><input name=p> <td>Surname:</td><td>«Lee»</td>",
        r#"got {"last_name": "«van der Berg»", "pin":«4821», "address":{"id": 7"#,
        r#"body="{\"dob\":\"«21/03/1985»\"}""#,
        "token: «a8f3c2» but invalid token: expired",
        "sent Bearer «dGhpc2lzYXRva2Vu.x_9» upstream",
        "postgres://«app:hunter2»@db/orders",
        "hash $2b$«12$R9hcIPz0giURNNX3kh2OPST9» stored",
        "-----BEGIN RSA PRIVATE KEY-----\n«MIIEowIBAAKCAQEA7+IBAA\nKCAQ»\n-----END RSA PRIVATE KEY----- ok",
    ] {
        assert_scrubbed(template);
    }
}

#[test]
fn finds_cards_phones_and_accounts_in_unusual_notations() {
    for template in [
        "«4111  1111  1111  1111»",
        "«4111\u{a0}1111\u{a0}1111\u{a0}1111»",
        "«4111 - 1111 - 1111 - 1111»",
        "«4111_1111_1111_1111»",
        "«4111 111111 111111»",
        "(«415) 5552671» or «415 555-2671» or «123 45 6789»",
        "«+44\u{2013}7700\u{2013}900123»",
        "«QA58DOHB00001234567890ABCDEFG»",
        "«sk-proj-abcdefghijklmnop»",
    ] {
        assert_scrubbed(template);
    }
    // Not even the key holder can recover a card, whatever surrounds it.
    let token = tokenize("4111111111111111");
    assert_eq!(tokenize("4111_1111_1111_1111").replace('_', ""), token);
    assert!(tokenize("card4111111111111111x").contains(&token));
}

#[test]
fn finds_values_behind_encodings() {
    for value in ["ann@x.test", r#"{"after":"+44 7700 900123"}"#, "4111111111111111"] {
        assert_scrubbed(&format!("cursor «{}»", STANDARD_NO_PAD.encode(value)));
    }
    assert_scrubbed(&format!("«{}»", hex::encode("joan@example.test")));
    assert_scrubbed("«ann»%40«example».test%20%FF");
    let masker = create_masker("");
    for (text, value) in [
        ("ann&#64;example&#x2e;test", "ann@example.test"),
        (r"ann\u0040example.test", "ann@example.test"),
        (r"\u002B447700900123", "+447700900123"),
    ] {
        assert_eq!(masker.scrub_text(text), tokenize(value));
    }
}

#[test]
fn finds_values_in_a_kept_cookie_that_is_compressed_or_serialized() {
    let encode_all = |content: &[u8]| {
        let level = Compression::default();
        let encoders: [Box<dyn Read>; 5] = [
            Box::new(ZlibEncoder::new(content, level)),
            Box::new(GzEncoder::new(content, level)),
            Box::new(DeflateEncoder::new(content, level)),
            Box::new(zstd::stream::read::Encoder::new(content, 1).unwrap()),
            Box::new(b"\x80\x04\xfb\xff\xfe".chain(content)),
        ];
        encoders.map(|mut encoder| {
            let mut bytes = Vec::new();
            encoder.read_to_end(&mut bytes).unwrap();
            bytes
        })
    };
    let mask_cookie = |value: &str| {
        let headers = [("cookie", &*format!("state={value}"))];
        let masked =
            mask_request("shared.keep = ['cookie.state']", "GET /", &headers, b"").unwrap();
        str::from_utf8(&masked.headers.get("cookie").unwrap()["state=".len()..]).unwrap().to_owned()
    };
    for bytes in encode_all(br#"{"cart":[1,2,3],"contact":"margaret@example.test"}"#) {
        for value in [STANDARD_NO_PAD.encode(&bytes), URL_SAFE_NO_PAD.encode(&bytes)] {
            assert_eq!(mask_cookie(&format!(".{value}.Z3x")), format!(".{}.Z3x", tokenize(&value)));
        }
    }
    for bytes in encode_all(br#"{"cart":[1,2,3],"theme":"dark","page":"checkout"}"#) {
        let value = URL_SAFE_NO_PAD.encode(bytes);
        assert_eq!(mask_cookie(&value), value);
    }
    // What expands too far to examine is not kept.
    let value = URL_SAFE_NO_PAD.encode(&encode_all(&vec![b' '; 1 << 20])[0]);
    assert_eq!(mask_cookie(&value), tokenize(&value));
}

#[test]
fn leaves_ordinary_text_alone() {
    let masker = create_masker("");
    for text in [
        r#"Bearer realm="shop", error_description="expired""#,
        "Mozilla/5.0 (iPhone; CPU iPhone OS 19_2 like Mac OS X) Mobile/15E148 Safari/604.1",
        "Mozilla/5.0 (Linux; Android 14) Chrome/120.0.6099.109 Mobile Safari/537.36",
        "max-age=31536000; includeSubDomains",
        "password: required. Invalid address: missing",
        "https://shop.test:8443/a?page=2&b=&#65; costs $5",
        "eyJwYWdlIjoyfQ ch_3Nk2aB2eZvKYlo2C1g5Xw8Zq 2027/01/07 10 11 12",
        "call 2 times about order 4155552671",
    ] {
        assert_eq!(masker.scrub_text(text), text);
    }
}

#[test]
fn a_wildcard_does_not_keep_a_field_that_is_named_like_sensitive_data() {
    let policy =
        "shared.keep = ['body.user.*', 'body.user.postcode', 'header.*']\ntable.users.keep = ['*']";
    assert_body(
        policy,
        JSON,
        r#"{"user":{"tier":"gold","lastName":"«Lee»","phone_number":«4155552671»,"hotel":"Ritz","postcode":"EH1"}}"#,
    );
    assert_eq!(
        mask_body(policy, JSON, r#"{"user":{"password":"hunter2","has_password":true}}"#),
        r#"{"user":{"password":"Redacted-0000","has_password":true}}"#
    );
    let headers = [("authorization", "Bearer abcdef"), ("x-api-key", "abcdef")];
    let masked = mask_request(policy, "GET /", &headers, b"").unwrap();
    assert!(!format!("{masked:?}").contains("abcdef"), "{masked:?}");
    let actions = ["tier", "street", "password_hash"].map(|column| {
        let text_type = ColumnType::Text { max_length: None };
        create_masker(policy).create_column_masker("public", "users", column, text_type).action()
    });
    assert_eq!(actions, [Action::Keep, Action::Tokenize, Action::Redact]);
}

#[test]
fn keys_that_look_like_data_are_tokenized_unless_a_rule_selects_them() {
    let template = r#"{"«Margaret Lee»":null,"«12 Marine Terrace»":{"«4155552671»":null},"«1985-03-21»":null,"line2":null,"17":null,"prénom":null}"#;
    assert_body("shared.tokenize = ['body.prénom']", JSON, template);
    assert_body(
        "",
        "application/x-www-form-urlencoded",
        "to[«Ann»+«Lee»]=&«TWFyZ2FyZXQgTGVlIEpy»=",
    );
    assert_body("", "text/xml", "<«id4155552671»></«id4155552671»>");
    let policy = r#"shared = { keep = ["body.stock.*.count"], tokenize = ['body."Full Name"'] }"#;
    assert_body(policy, JSON, r#"{"stock":{"90210901":{"count":2}},"Full Name":"«Ann»"}"#);
}

#[test]
fn a_value_inside_binary_data_in_hexadecimal_is_found() {
    let digits = hex::encode(b"\x08\x07\x12\x17morag.quill@example.com\x18\x01");
    assert_body(
        "shared.keep = ['body.*']",
        "application/json",
        &format!(r##"{{"page":"#«{digits}»"}}"##),
    );
}

#[test]
fn finds_values_in_hexadecimal_with_any_prefix_or_suffix() {
    let digits = hex::encode("margaret.okonkwo@example.test");
    for text in [format!("0X{digits}"), format!("0x{digits}-1"), format!("key_{digits}")] {
        assert!(!crate::create_masker("").scrub_text(&text).contains(&digits), "{text}");
    }
}

#[test]
fn a_graphql_request_is_recognized_by_an_escaped_key() {
    let body = r#"{"\u0071uery": "{ user(name: \"Margaret\") {id}}"}"#;
    let masked = crate::mask_body("shared.keep = ['request.query']", JSON, body);
    assert!(masked.contains("user(name") && !masked.contains("Margaret"), "{masked}");
}

#[test]
fn finds_the_values_of_sensitive_names_in_phps_serialization() {
    let (text, expected) = expand_template(
        r#"surname|s:3:"«Lee»";user|a:3:{s:8:"password";s:8:"«hunter2y»";s:3:"pin";i:«4821»;s:4:"plan";s:4:"gold";}"#,
    );
    assert_eq!(create_masker("").scrub_text(&text), expected);
    for masker in super::create_earlier_maskers() {
        assert_eq!(masker.scrub_text(&text), text);
    }
}
