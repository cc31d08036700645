//! A policy that an earlier release activated masks as it did then, so that its ranges replay.

use shadowtee_masking::{ColumnType, Direction, Key, Masker, Policy};

use crate::{build_exchange, create_earlier_maskers};

const KEY: &str = "d956227cb0f10591c5ac3ea9337d10cf2af75b9390ce3fc3883e3b44ced26192";
/// Version 5 masks each of these differently.
const BODY: &str = r#"{"margaret":null,"has_lupus":true,"smoker":1,"values":["48601234567",4791234567,"91234567","45:10","b8:27:eb:a1:12:30","21/03/1985","0001-03-21","1985-03-21T10:11:12+01:00","JÃ¶rg","ann@corp.fairweather","0151/12345678","gb82 west 1234 5698 7654 32"]}"#;
/// What `shadowtee mask` of version 4 prints.
const MASKED_BODY: &str = r#"{"margaret":null,"has_lupus":true,"smoker":2,"values":["43265615738",4790572707,"90349394","79:45","d9:66:bf:a7:05:36","87/04/2875","0001-03-21","1985-09-08T11:00:18+01:00","MÝ¶ns","skv@hkfl.fairweather","0118/12221549","uh47 vpwl 3556 7589 1150 15"]}"#;

#[test]
fn a_stored_policy_keeps_the_tokens_of_its_version() {
    let key = Key::from_bytes(hex::decode(KEY).unwrap().try_into().unwrap());
    let headers = [("content-type", "application/json"), ("x-request-id", "fairweather-1")];
    let exchange = build_exchange("POST /", &headers, BODY.as_bytes());
    for earlier in create_earlier_maskers() {
        let mut masker = Masker::new(&key, earlier.policy());
        let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request;
        assert_eq!(str::from_utf8(&masked.body).unwrap(), MASKED_BODY);
        assert_eq!(masked.headers, exchange.request.headers);
        let (column_type, mut output) = (ColumnType::Other("interval".into()), String::new());
        let mut column = masker.create_column_masker("public", "t", "c", column_type);
        column.mask_value("3 days", &mut output).unwrap();
        assert_eq!(output, "3 days");
    }
}

#[test]
fn a_policy_of_version_4_keeps_its_presets_and_its_fingerprint() {
    let text = "presets = ['stripe']\ngraphql_operation_routes = true\n";
    let stored =
        Policy::parse_stored(&format!("{text}\n# shadowtee algorithm version 4\n")).unwrap();
    let key = Key::from_bytes(hex::decode(KEY).unwrap().try_into().unwrap());
    assert_eq!(
        Masker::new(&key, &stored).fingerprint().to_string(),
        "b55babadf213cc9a41208064eeb2043e"
    );
    assert_eq!(Policy::get_readable_text(stored.text()), text);
    assert!(stored.is_earlier_version_of(&Policy::parse(text).unwrap()));
}

#[test]
fn a_policy_of_version_5_keeps_postcode_keys_and_encrypted_environments() {
    let stored = Policy::parse_stored("\n# shadowtee algorithm version 5\n").unwrap();
    let body = br#"{"by_zip":{"90210":null,"EH11BB":null}}"#;
    let exchange = build_exchange("POST /", &[("content-type", "application/json")], body);
    let mut masker = Masker::new(&Key::from_bytes([7; 32]), &stored);
    assert_eq!(masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request.body, body[..]);
    assert!(stored.is_earlier_version_of(&Policy::parse("").unwrap()));
}

#[test]
fn a_policy_of_version_6_keeps_what_its_types_admitted() {
    let text = "[shared]
        keep = ['body.a', 'body.b', 'body.c']
        types = { number = ['body.a'], word = ['body.b'], id = ['body.c'], phone = ['body.d'] }";
    let stored =
        Policy::parse_stored(&format!("{text}\n# shadowtee algorithm version 6\n")).unwrap();
    let body = br#"{"a":"14 High Street","b":48213907,"c":"Ann Lee","d":["44","999","5"]}"#;
    let exchange = build_exchange("POST /", &[("content-type", "application/json")], body);
    let mut masker = Masker::new(&Key::from_bytes([7; 32]), &stored);
    assert_eq!(masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request.body, body[..]);
    assert!(stored.is_earlier_version_of(&Policy::parse(text).unwrap()));
}

#[test]
fn a_policy_of_version_7_masks_the_prefix_of_an_opaque_value() {
    let stored = Policy::parse_stored("\n# shadowtee algorithm version 7\n").unwrap();
    let masker = Masker::new(&Key::from_bytes([7; 32]), &stored);
    let value = "5feceb66ffc86f38d952786c6d696c79";
    let expected = [masker.tokenize_text("sess"), masker.tokenize_text(value)].join(":");
    assert_eq!(masker.tokenize_text(&format!("sess:{value}")), expected);
    assert!(
        !expected.starts_with("sess") && stored.is_earlier_version_of(&Policy::parse("").unwrap())
    );
}
