//! Signed cookies and webhooks, and content digests.
//!
//! The signed values were made with the secret `test-secret` at Unix time 1,700,000,000 by Flask 3.1,
//! Django 5.2, Rails 6.1, cookie-parser, cookie-session, and the SDKs of Stripe, Twilio, Slack and
//! Standard Webhooks.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{Headers, Outcome, Request, Response};
use shadowtee_masking::signature::Signing;
use shadowtee_masking::signature::digest::update_digests;
use shadowtee_masking::{Direction, Policy};

use crate::{build_exchange, create_masker, mask_request, tokenize};

const BODY: &str = r#"{"name":"Morag"}"#;
const KEEP_ALL: &str = r#"shared.keep = [
    "cookie.session", "cookie.session.name", "cookie.session.user_id", "cookie.session.cart",
    "cookie.session._flashes.*", "body.name", "body.Body", "query.page", "header.webhook-id",
    "path.path",
]"#;
const FLASK_COOKIE: &str =
    "session=eyJ1c2VyX2lkIjo3LCJuYW1lIjoiTW9yYWcifQ.ZVPxAA.Eid_xQdv8VkOj9a-3H1QkHAIOkQ";
const RAILS_COOKIE: &str = "session=eyJfcmFpbHMiOnsibWVzc2FnZSI6ImV5SnVZVzFsSWpvaVRXOXlZV2NpZlE9PSIsImV4cCI6IjIwMjMtMTEtMTRUMjM6MTM6MjAuMDAwWiIsInB1ciI6ImNvb2tpZS5zZXNzaW9uIn19--74faac5acd23818db676011df9a3d6028b9e10d7";
const ENCRYPTED_COOKIE: &str = "session=IByWPsfQsQfvDSGcdMirAm7DCwbblzW4M1bKCikWMhlvqRLgybLXbhlAHPHgHCIOLq593K%2FteHswjFGpVxJBvUYhZdmO70n7fSWvtXPExRw7cKpgrxO6psrRmgsjt9ey%2FoidI%2BlW8ue9eWxwdQ35LOjlLZ9%2FwyCBzA%3D%3D--gWxuPwVvUUIQfc1b--nr34q48WOe1ajYNnBiXVXA%3D%3D";
const DECRYPTION_KEY: &str = "358b5191cf3a1b7f5865157faaab4c45bc97b5f134fff2106dea23803b49d346";
const RAILS_SETTINGS: &str = "format = 'rails'\nkey_derivation = 'pbkdf2-sha1'";

/// The settings of a scheme, and a `Cookie` header.
const COOKIES: &[(&str, &str)] = &[
    ("format = 'flask'", FLASK_COOKIE),
    (
        "format = 'flask'",
        "session=eyJfZmxhc2hlcyI6W3siIHQiOlsibWVzc2FnZSIsIk1vcmFnIl19XX0.ZVPxAA.vRoW3Ion6hksrl_8-derihNULSg",
    ),
    (
        "format = 'django'",
        "session=eyJ1c2VyX2lkIjo3LCJuYW1lIjoiWm9cdTAwZWIifQ:1r31eq:lYg0oyoE9RLadvzEh8MpevHiHLupbTb0aXap8lcgraM",
    ),
    (
        "format = 'django-signed-cookie'",
        r#"session="Morag\054 Zo\353:1r31eq:bW_Tffv-iB0GOTMwOSnCbrXlHl1RFLT21VwjE1Hz-Ug""#,
    ),
    (RAILS_SETTINGS, RAILS_COOKIE),
    (
        "format = 'cookie-signature'",
        "session=s%3Aj%3A%7B%22name%22%3A%22Morag%22%7D.9gJGiTB5mzAwOMZR94hh1N300ci6o5%2BdKY5n60xmfQM",
    ),
    (
        "format = 'cookie-signature'",
        "session=s%3AMorag.Lee.I%2FIJzvJ4q6KlU66kaiSqkaljR8amiFJm9kAZpedeSew",
    ),
    (
        "format = 'cookie-session'",
        "session.sig=YD9p-NCGKNXhpX9P-raI99LFwZk; session=eyJuYW1lIjoiTW9yYWciLCJ1c2VyX2lkIjo3fQ==",
    ),
];

fn build_policy(rules: &str, settings: &str) -> String {
    format!("{rules}\n[inbound.'POST /hooks']\n[signature.test]\nsecret_variable = 'S'\n{settings}")
}

fn build_cookie_policy(rules: &str, settings: &str) -> String {
    build_policy(rules, &format!("cookie = 'session'\n{settings}"))
}

fn sign_request(policy: &str, secret: &str, mut request: Request, shift_seconds: i64) -> Request {
    let policy = Policy::parse(policy).unwrap();
    let scheme = &policy.get_signature_schemes()[0];
    let key = &scheme.derive_key(secret);
    let mut signing = Signing { key, shift_seconds, choose_validity: &mut |_| true };
    scheme.sign_request(&mut request, &mut signing);
    request
}

fn mask_cookie(policy: &str, cookie: &str) -> Request {
    mask_request(policy, "POST /hooks", &[("cookie", cookie)], b"").unwrap()
}

fn get_header(request: &Request, name: &str) -> String {
    String::from_utf8(request.headers.get(name).unwrap().into()).unwrap()
}

/// Returns the leaves of a signed cookie's payload.
fn list_cookie_values(policy: &str, cookie: &str) -> Vec<String> {
    let exchange = build_exchange("POST /hooks", &[("cookie", cookie)], b"");
    let fields = create_masker(policy).list_fields(Direction::Inbound, &exchange).unwrap();
    fields.leaves.into_iter().map(|field| field.value).collect()
}

#[test]
fn a_kept_cookie_signed_with_the_original_secret_equals_the_output_of_its_library() {
    for (settings, cookie) in COOKIES {
        let policy = build_cookie_policy(KEEP_ALL, settings);
        let masked = mask_cookie(&policy, cookie);
        assert!(get_header(&masked, "cookie").contains(&"A".repeat(16)), "{cookie}");
        let signed = sign_request(&policy, "test-secret", masked, 0);
        assert_eq!(get_header(&signed, "cookie"), *cookie);
        // A cookie that the sandboxed service issued is not signed again.
        assert_eq!(sign_request(&policy, "other-secret", signed.clone(), 60), signed);
    }
}

#[test]
fn a_payload_is_masked_by_field() {
    let compressed = "session=.eJyrVspLzE1VslLyzS9KTFfSUUpOLCpRsoo216EqjK0FAES4F6o.ZVPxAA.S15QefejUt9nGsr5qdOfbMYtuHQ";
    for (settings, cookie) in COOKIES.iter().chain([&("format = 'flask'", compressed)]) {
        let policy = build_cookie_policy("", settings);
        let values = list_cookie_values(&policy, cookie);
        assert!(values.iter().any(|value| value.contains("Morag") || value == "Zoë"), "{values:?}");
        let signed = sign_request(&policy, "new-secret", mask_cookie(&policy, cookie), 0);
        let expected: Vec<_> = values.iter().map(|value| tokenize(value)).collect();
        assert_eq!(list_cookie_values(&policy, &get_header(&signed, "cookie")), expected);
    }
}

/// Returns a policy for `ENCRYPTED_COOKIE`, and its `decryption_key_file` with `keys`.
fn build_encrypted_policy(keys: &str) -> (String, tempfile::NamedTempFile) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, keys).unwrap();
    let settings = format!(
        "format = 'rails-encrypted'\nkey_derivation = 'pbkdf2-sha1'\ndecryption_key_file = {:?}",
        file.path()
    );
    (build_cookie_policy("shared.keep = ['cookie.session.user_id']", &settings), file)
}

#[test]
fn an_encrypted_cookie_is_masked_by_field_and_encrypted_again() {
    let (policy, _file) =
        build_encrypted_policy(&format!("{}\n{DECRYPTION_KEY}\n", "00".repeat(32)));
    assert_eq!(list_cookie_values(&policy, ENCRYPTED_COOKIE), ["Morag", "7"]);
    let encrypted = sign_request(&policy, "test-secret", mask_cookie(&policy, ENCRYPTED_COOKIE), 0);
    let values = list_cookie_values(&policy, &get_header(&encrypted, "cookie"));
    assert_eq!(values, [&tokenize("Morag"), "7"]);
    assert_eq!(sign_request(&policy, "other-secret", encrypted.clone(), 60), encrypted);
}

#[test]
fn an_altered_encrypted_cookie_is_erased_and_a_missing_key_is_an_error() {
    let (policy, _file) = build_encrypted_policy(DECRYPTION_KEY);
    let mut masker = create_masker(&policy);
    for index in "session=".len()..ENCRYPTED_COOKIE.len() {
        let altered = [&ENCRYPTED_COOKIE[..index], ".", &ENCRYPTED_COOKIE[index + 1..]].concat();
        let exchange = build_exchange("POST /hooks", &[("cookie", &altered)], b"");
        let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request;
        assert!(get_header(&masked, "cookie").starts_with("session=AAAAAAAA"), "{altered}");
    }
    let (policy, _file) = build_encrypted_policy("");
    let error = mask_request(&policy, "POST /hooks", &[("cookie", ENCRYPTED_COOKIE)], b"");
    assert!(error.unwrap_err().detail.contains("decryption_key_file"));
}

#[test]
fn a_list_of_known_keys_need_not_have_the_cookies_of_a_format() {
    let policy = build_policy("shared.known_keys = []", "format = 'cookie-session'");
    let masked = get_header(&mask_cookie(&policy, COOKIES[7].1), "cookie");
    assert!(masked.starts_with("session.sig=AAAA") && masked.contains("; session="), "{masked}");
}

#[test]
fn set_cookie_is_masked_like_the_cookie_that_returns() {
    let mut exchange = build_exchange("POST /hooks", &[("cookie", FLASK_COOKIE)], b"");
    let headers = Headers::from_iter([("set-cookie", FLASK_COOKIE)]);
    exchange.outcome = Outcome::Response(Response { headers, ..Response::default() });
    let mut masker = create_masker(&build_cookie_policy("", "format = 'flask'"));
    let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap();
    let set_cookie = masked.outcome.response().unwrap().headers.get("set-cookie");
    assert_eq!(set_cookie, masked.request.headers.get("cookie"));
}

#[test]
fn a_cookie_of_another_form_is_erased_even_if_it_is_kept() {
    for (settings, value) in [
        ("format = 'flask'", "Morag"),
        // Not JSON, a timestamp that is a name, and a purpose that is one.
        ("format = 'flask'", "TW9yYWc.ZVPxAA.Eid_xQdv8VkOj9a-3H1QkHAIOkQ"),
        ("format = 'flask'", "e30.MoragQuill.Eid_xQdv8VkOj9a-3H1QkHAIOkQ"),
        (RAILS_SETTINGS, "eyJfcmFpbHMiOnsibWVzc2FnZSI6ImUzMD0iLCJwdXIiOiJNb3JhZyJ9fQ--00"),
    ] {
        let policy = build_cookie_policy(KEEP_ALL, settings);
        let masked = get_header(&mask_cookie(&policy, &format!("session={value}")), "cookie");
        let erased = masked.strip_prefix("session=").unwrap();
        assert!(erased.starts_with("AAAAA") && erased.len() == value.len(), "{masked}");
    }
    let policy = build_cookie_policy("", "format = 'flask'");
    assert_eq!(get_header(&mask_cookie(&policy, "session="), "cookie"), "session=");
}

#[test]
fn a_mutated_cookie_is_masked_and_signed_without_a_line_break_or_its_name() {
    let mut random = StdRng::seed_from_u64(1);
    for (settings, cookie) in COOKIES {
        let mut masker = create_masker(&build_cookie_policy("", settings));
        let policy = masker.policy().clone();
        let scheme = &policy.get_signature_schemes()[0];
        let key = &scheme.derive_key("test-secret");
        for _ in 0..2000 {
            let mut mutant = cookie.to_string();
            let start = random.random_range(cookie.find("session=").unwrap() + 8..mutant.len());
            let end = mutant.len().min(start + random.random_range(0..3));
            let pieces = ["", "A", "z", ".", ":", "-", "%", "%0A", "\"", "\\", "\\012", "é", "="];
            mutant.replace_range(start..end, pieces.choose(&mut random).unwrap());
            let exchange = build_exchange("POST /hooks", &[("cookie", &mutant)], b"");
            let mut request = masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request;
            let mut signing = Signing { key, shift_seconds: -60, choose_validity: &mut |_| true };
            scheme.sign_request(&mut request, &mut signing);
            let signed = get_header(&request, "cookie");
            assert!(!signed.contains(['\r', '\n']) && !signed.contains("Morag"), "{mutant}");
        }
    }
}

#[test]
fn the_timestamps_of_a_cookie_are_shifted() {
    for (index, expected) in [
        (0, ".ZVP_EA."),
        (2, ":1r32au:"),
        // "exp":"2023-11-15T00:13:20.000Z"
        (
            4,
            "eyJfcmFpbHMiOnsibWVzc2FnZSI6ImV5SnVZVzFsSWpvaVRXOXlZV2NpZlE9PSIsImV4cCI6IjIwMjMtMTEtMTVUMDA6MTM6MjAuMDAwWiIsInB1ciI6ImNvb2tpZS5zZXNzaW9uIn19",
        ),
    ] {
        let (settings, cookie) = COOKIES[index];
        let policy = build_cookie_policy(KEEP_ALL, settings);
        let signed = sign_request(&policy, "test-secret", mask_cookie(&policy, cookie), 3600);
        assert!(get_header(&signed, "cookie").contains(expected), "{signed:?}");
    }
}

#[test]
fn a_django_session_gets_the_hash_of_the_redacted_password() {
    let cookie = "session=eyJfYXV0aF91c2VyX2hhc2giOiI3N2M1ODdiZjI4ZjE5OTExMDA2M2U0ODljMjg0YjZjNjc2ZGRiMjJhNmY0MGFjOTM0Yzk0MDhhODM0YzdmMjI0In0:1r31eq:7YhPEUTRf-zfNR4oU44v_YIe9L_M8C1cy1G9sNTFKl4";
    let policy = build_cookie_policy("", "format = 'django'\npassword_hash = 'constant-hash'");
    let signed = sign_request(&policy, "test-secret", mask_cookie(&policy, cookie), 0);
    assert_eq!(get_header(&signed, "cookie"), cookie);
}

#[test]
fn a_kept_webhook_signed_with_the_original_secret_equals_the_output_of_its_library() {
    const JSON: (&str, &str) = ("content-type", "application/json");
    let stripe = "t=1700000000,v1=82f46043ee6d8bb928b8843ecd945caa68441715da627ad44c739ff2807db824";
    let github = "sha256=0443ae7a785960766d850781660957acd54061620619c6d2633cb4d2401a9d50";
    let slack = "v0=9ab2add0558d83d52ed305a710d5b74b8c25710a961fffb56fde48e40c4d32a2";
    let digest_target =
        "/hooks?bodySHA256=b7bfb26b451ddd6dba996005426b5ac5b9880ee6abaf37ff8791205ae714cc45";
    let cases: &[(_, _, &[_], _)] = &[
        ("format = 'stripe'", "/hooks", &[("stripe-signature", stripe), JSON], BODY),
        ("format = 'github'", "/hooks", &[("x-hub-signature-256", github), JSON], BODY),
        (
            "header = 'X-Signature'\nencoding = 'base64'",
            "/hooks",
            &[("x-signature", "BEOuenhZYHZthQeBZglXrNVAYWIGGcbSYzy00kAanVA="), JSON],
            BODY,
        ),
        (
            "format = 'slack'",
            "/hooks",
            &[("x-slack-signature", slack), ("x-slack-request-timestamp", "1700000000"), JSON],
            BODY,
        ),
        (
            "format = 'standard-webhooks'",
            "/hooks",
            &[
                ("webhook-signature", "v1,QnwDS50UVtNOVC9lc9rWfffDLgTYRo4c0yKRz+zd20w="),
                ("webhook-timestamp", "1700000000"),
                ("webhook-id", "msg_1"),
                JSON,
            ],
            BODY,
        ),
        (
            "format = 'twilio'",
            "/hooks?page=1",
            &[
                ("x-twilio-signature", "mx0rThho0lBDmjcfJcIUAEfFbwg="),
                ("x-forwarded-proto", "https"),
                ("content-type", "application/x-www-form-urlencoded"),
            ],
            "name=Morag+Lee&Body=a%26b",
        ),
        (
            "format = 'twilio'\norigin = 'https://shop.test'",
            digest_target,
            &[("x-twilio-signature", "2M/Sb02c4rvcCf82GG+pZEeXbrQ="), JSON],
            BODY,
        ),
    ];
    for (settings, target, headers, body) in cases {
        let (policy, request_line) = (build_policy(KEEP_ALL, settings), format!("POST {target}"));
        let masked = mask_request(&policy, &request_line, headers, body.as_bytes()).unwrap();
        assert!(get_header(&masked, headers[0].0).contains(&"A".repeat(16)), "{settings}");
        let is_encoded = settings.contains("standard");
        let secret = if is_encoded { "whsec_dGVzdC1zZWNyZXQ=" } else { "test-secret" };
        let expected = build_exchange(&request_line, headers, body.as_bytes()).request;
        assert_eq!(sign_request(&policy, secret, masked, 0), expected);
    }
}

#[test]
fn no_signature_of_a_header_is_stored_even_if_it_is_kept() {
    let policy = build_policy("shared.keep = ['header.stripe-signature']", "format = 'stripe'");
    let signature = "82f46043ee6d8bb9".repeat(4);
    for value in [format!("t=1700000000,v1={signature},v0={signature}"), format!("v1={signature}")]
    {
        let masked = mask_request(&policy, "POST /hooks", &[("stripe-signature", &value)], b"");
        assert!(!get_header(&masked.unwrap(), "stripe-signature").contains(&signature[..8]));
    }
}

#[test]
fn a_scheme_with_routes_applies_only_to_them() {
    let policy = build_policy("", "header = 'x-signature'\nroutes = ['POST /hooks']");
    let signature = "82f46043ee6d8bb9".repeat(4);
    let masked = mask_request(&policy, "POST /other", &[("x-signature", &signature)], b"");
    assert_eq!(get_header(&masked.unwrap(), "x-signature"), tokenize(&signature));
}

#[test]
fn only_the_settings_that_affect_masking_are_in_the_fingerprint() {
    let get_fingerprint = |settings| create_masker(&build_policy("", settings)).fingerprint();
    assert_ne!(get_fingerprint("header = 'a'"), get_fingerprint("header = 'b'"));
    assert_eq!(get_fingerprint("header = 'a'"), get_fingerprint("header = 'a'\nsalt = 'b'"));
}

#[test]
fn an_invalid_section_is_refused_with_its_key() {
    for (settings, expected) in [
        ("format = 'unknown'", "the formats are cookie-session, "),
        ("format = 'rails'", "either `header` or `cookie`"),
        ("format = 'rails-encrypted'\ncookie = 'a'", "signature.test.decryption_key_file"),
        ("header = 'a'\nalgorithm = 'md4'", "md4"),
        ("header = 'a'\nsecret = 'b'", "unknown field `secret`"),
        ("header = 'a'\nlayout = '{timestamp}{signature}'", "signature.test.layout"),
        ("cookie = 'a'\nlayout = '{signature}'", "signature.test.layout"),
        ("header = 'a'\nmessage = '{timestamp}.{body}'", "signature.test.message"),
        ("header = 'a'\n[signature.b]\nheader = 'a'\nsecret_variable = 'T'", "`routes`"),
    ] {
        let error = Policy::parse(&build_policy("", settings)).unwrap_err();
        let message = format!("{error}: {:?}", std::error::Error::source(&error));
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_digest_is_correct_after_masking_and_rewriting_exactly_if_it_was_correct() {
    for (name, value) in [
        ("content-digest", "sha-256=:t7+ya0Ud3W26mWAFQmtaxbmIDuarrzf/h5EgWucUzEU=:"),
        ("digest", "SHA-256=t7+ya0Ud3W26mWAFQmtaxbmIDuarrzf/h5EgWucUzEU="),
        ("content-md5", "UEk/l/1bt0py0hGNO1gvrg=="),
        ("x-goog-hash", "md5=UEk/l/1bt0py0hGNO1gvrg==, crc32=GZQyYQ=="),
        ("x-amz-checksum-crc32", "GZQyYQ=="),
        ("x-amz-crc32", "429142625"),
        (
            "x-amz-content-sha256",
            "b7bfb26b451ddd6dba996005426b5ac5b9880ee6abaf37ff8791205ae714cc45",
        ),
    ] {
        let policy = format!("shared.keep = ['header.{name}']");
        let mask = |body: &str| {
            let headers = [(name, value), ("content-type", "application/json")];
            mask_request(&policy, "POST /", &headers, body.as_bytes()).unwrap()
        };
        let get_updated_value = |mut request: Request, body: &[u8]| {
            update_digests(&mut request.headers, body);
            get_header(&request, name)
        };
        let masked = mask(BODY);
        assert_ne!(get_header(&masked, name), value);
        assert_eq!(get_header(&masked, name), get_updated_value(masked.clone(), &masked.body));
        assert_eq!(get_updated_value(masked, BODY.as_bytes()), value);
        assert_ne!(get_updated_value(mask(r#"{"name":"Ivo"}"#), BODY.as_bytes()), value);
    }
}

#[test]
fn a_list_of_known_keys_need_not_have_the_hash_of_djangos_session() {
    let policy = build_cookie_policy("shared.known_keys = []", "format = 'django'");
    // The payload is {"_auth_user_hash":null}.
    let payload = "session=eyJfYXV0aF91c2VyX2hhc2giOm51bGx9:";
    let masked = mask_cookie(&policy, &format!("{payload}1vQx2a:c2lnbmF0dXJlc2lnbmF0dXJlc2ln"));
    assert!(get_header(&masked, "cookie").starts_with(payload));
}
