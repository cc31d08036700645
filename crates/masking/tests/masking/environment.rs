use std::collections::BTreeMap;

use shadowtee_masking::{Key, hide_encrypted_arguments, hide_environment};

fn create_environment() -> BTreeMap<String, String> {
    let variables = [("SIGNING", "correct-horse"), ("URL", "http://127.0.0.1:8081"), ("EMPTY", "")];
    variables.map(|(name, value)| (name.into(), value.into())).into()
}

#[test]
fn only_the_same_key_decrypts_an_environment() {
    let (key, mut environment) = (Key::from_bytes([7; 32]), create_environment());
    key.encrypt_environment(&mut environment);
    assert!(!environment["SIGNING"].contains("horse"));
    let result = Key::from_bytes([8; 32]).decrypt_environment(&mut environment.clone());
    assert_eq!(result, Err("EMPTY".into()));
    // The second pass has the values of a run of an earlier release.
    for _ in 0..2 {
        key.decrypt_environment(&mut environment).unwrap();
        assert_eq!(environment, create_environment());
    }
}

#[test]
fn a_printed_value_is_replaced_by_its_name() {
    let output = hide_environment("correct-horse for http://127.0.0.1:8081", &create_environment());
    assert_eq!(output, "${SIGNING} for http://127.0.0.1:8081");
}

#[test]
fn a_value_that_is_printed_with_escapes_is_replaced_too() {
    let environment = [("KEY".into(), r#"open "sesame"/17"#.into())].into();
    for printed in [
        r#"open \"sesame\"/17"#,
        "open%20%22sesame%22%2F17",
        "open+%22sesame%22%2F17",
        "b3BlbiAic2VzYW1lIi8xNw==",
        "6f70656e2022736573616d65222f3137",
    ] {
        assert_eq!(hide_environment(&format!("<{printed}>"), &environment), "<${KEY}>");
    }
}

#[test]
fn a_printed_part_of_a_value_is_replaced_too() {
    for value in [
        "correct-horse,battery-staple",
        "postgres://postgres:correct-horse@db.test/shop",
        "https://hooks.test/services/correct-horse",
        "host=localhost password=correct-horse",
        "https://api.test/v1?key=correct-horse&mode=production",
        r#"{"client_id":"correct-horse"}"#,
    ] {
        let environment = [("KEY".into(), value.into())].into();
        let output = hide_environment("production localhost client_id correct-horse", &environment);
        assert_eq!(output, "production localhost client_id ${KEY}", "{value}");
    }
}

#[test]
fn a_printed_prefix_or_suffix_of_a_value_is_hidden() {
    let environment = [("KEYS", "correct-horse-battery-staple"), ("STAGE", "production-7")];
    let environment = environment.map(|(name, value)| (name.into(), value.into())).into();
    let output =
        hide_environment("signing with correct-horse...ery-staple in production", &environment);
    assert_eq!(output, "signing with ${KEYS}...${KEYS} in production");
}

#[test]
fn an_argument_that_can_be_a_secret_is_encrypted() {
    let text = "/srv/app --port 8080 --config /srv/app.toml --password hunter2 --token=AbCdEf redis://:lantern@cache";
    let (key, original) =
        (Key::from_bytes([7; 32]), Vec::from_iter(text.split(' ').map(String::from)));
    let mut command = original.clone();
    key.encrypt_arguments(&mut command);
    let expected = "/srv/app --port 8080 --config /srv/app.toml --password *** *** ***";
    assert_eq!(hide_encrypted_arguments(&command).join(" "), expected);
    assert_eq!(Key::from_bytes([8; 32]).decrypt_arguments(&mut command.clone()), None);
    key.decrypt_arguments(&mut command).unwrap();
    assert_eq!(command, original);
}

#[test]
fn an_argument_with_several_groups_of_digits_is_encrypted_unless_it_is_an_address() {
    let text = "app --license=48213-90731-55102-77431 4821.9073 --bind=127.0.0.1:8080 http://192.0.2.17:8080/ 1.2.3";
    let mut command = Vec::from_iter(text.split(' ').map(String::from));
    Key::from_bytes([7; 32]).encrypt_arguments(&mut command);
    let expected = "app *** *** --bind=127.0.0.1:8080 http://192.0.2.17:8080/ 1.2.3";
    assert_eq!(hide_encrypted_arguments(&command).join(" "), expected);
}

#[test]
fn a_version_is_not_encrypted_unless_it_has_many_digits() {
    let mut command = ["app", "v1", "v2-fixed", "v1.4.2", "v48213907", "x2"].map(String::from);
    Key::from_bytes([7; 32]).encrypt_arguments(&mut command);
    assert_eq!(hide_encrypted_arguments(&command).join(" "), "app v1 v2-fixed v1.4.2 *** ***");
}

#[test]
fn a_verdicts_text_has_no_secret_of_an_environment() {
    let environment =
        [("KEY", "qT7vLw2Z/pX9mKd4"), ("MODE", "production"), ("BUILD", "2027.01.10-a")]
            .map(|(name, value)| (name.to_owned(), value.to_owned()));
    let secrets = shadowtee_masking::EnvironmentSecrets::collect([&environment.into()]);
    let masker = crate::create_masker("").with_secrets(secrets);
    let text = "GET /routes?k=qT7vLw2Z%2FpX9mKd4&mode=production&build=2027.01.10-a";
    assert_eq!(
        masker.scrub_new_text(text, &[b"build=2027.01.10-a"]),
        "GET /routes?k=${KEY}&mode=production&build=2027.01.10-a"
    );
}

#[test]
fn a_short_value_is_hidden_if_its_variable_is_named_like_a_secret() {
    let environment = [("DOOR_PIN", "4821"), ("SMTP_PASSWORD", "hunter2"), ("TOKEN_TTL", "3600")]
        .map(|(name, value)| (name.to_owned(), value.to_owned()))
        .into();
    let (text, expected) = ("4821 hunter2 3600", "${DOOR_PIN} ${SMTP_PASSWORD} 3600");
    assert_eq!(shadowtee_masking::hide_environment(text, &environment), expected);
    let secrets = shadowtee_masking::EnvironmentSecrets::collect([&environment]);
    assert_eq!(crate::create_masker("").with_secrets(secrets).scrub_new_text(text, &[]), expected);
}
