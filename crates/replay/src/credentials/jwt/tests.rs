use ring::{hmac, signature};
use serde_json::json;
use shadowtee_capture::{CaptureKind, Exchange, Outcome, RecordHeader};

use super::*;

fn create_signer() -> JwtSigner {
    let config = JwtConfig { secret_variable: Some("JWT_SECRET".into()), ..JwtConfig::default() };
    JwtSigner::create(&config).unwrap().unwrap()
}

fn build_token(algorithm: &str, expiry: i64, signature: &str) -> String {
    let encode = |value: Value| BASE64_URL_SAFE_NO_PAD.encode(value.to_string());
    let claims = json!({ "sub": "customer", "iat": 1000, "exp": expiry });
    format!("{}.{}.{}", encode(json!({ "alg": algorithm })), encode(claims), signature.repeat(43))
}

fn to_timestamp(seconds: u64) -> Timestamp {
    Timestamp(0) + Duration::from_secs(seconds)
}

fn build_request(token: &str) -> Request {
    let headers = Headers::from_iter([("authorization", format!("Bearer {token}"))]);
    Request { headers, ..Request::default() }
}

fn get_token(request: &Request) -> String {
    let value = std::str::from_utf8(request.headers.get("authorization").unwrap()).unwrap();
    value.strip_prefix("Bearer ").unwrap().into()
}

/// Builds a request to `route` that production answered with `status` at Unix time `responded_at`.
fn build_capture(token: &str, route: &str, status: u16, responded_at: u64) -> Capture {
    let header = RecordHeader {
        clock_error_us: 0,
        timestamp: to_timestamp(responded_at),
        id: Default::default(),
        slot: Default::default(),
        kind: CaptureKind::UncorrelatedCall,
    };
    let outcome = Outcome::Response(Response { status, ..Response::default() });
    let exchange = Exchange { request: build_request(token), outcome };
    Capture { header, route: route.into(), latency: Duration::ZERO, exchange }
}

fn replay_capture(signer: &JwtSigner, capture: &Capture, service_time: u64) -> String {
    let captured_at = capture.header.timestamp - capture.latency;
    let time = ReplayTime { captured_at, service_time: to_timestamp(service_time) };
    let mut request = capture.exchange.request.clone();
    signer.sign_request(&mut request, capture, time, SignatureChoice::Likeliest);
    get_token(&request)
}

/// Returns `token` as it is replayed. Both times are Unix seconds.
fn replay_token(signer: &JwtSigner, token: &str, captured_at: u64, service_time: u64) -> String {
    replay_capture(signer, &build_capture(token, "/orders", 200, captured_at), service_time)
}

fn has_valid_signature(signer: &JwtSigner, token: &str) -> bool {
    let mut service = ServiceConfig::default();
    signer.configure_service(&mut service);
    let key = hmac::Key::new(hmac::HMAC_SHA256, service.environment["JWT_SECRET"].as_bytes());
    let (message, signature) = split_signature(token);
    hmac::verify(&key, message, &signature).is_ok()
}

fn get_claims(token: &str) -> Value {
    serde_json::from_slice(&shadowtee_diff::decode_jwt_claims(token.as_bytes()).unwrap()).unwrap()
}

fn split_signature(token: &str) -> (&[u8], Vec<u8>) {
    let (message, signature) = token.rsplit_once('.').unwrap();
    (message.as_bytes(), BASE64_URL_SAFE_NO_PAD.decode(signature).unwrap())
}

#[test]
fn a_token_is_valid_at_replay_exactly_if_it_was_valid_at_capture() {
    let signer = create_signer();
    let masked_token = build_token("HS256", 2000, "A");
    let token = replay_token(&signer, &masked_token, 1500, 90_500);
    assert_eq!(get_claims(&token), json!({ "sub": "customer", "iat": 90_000, "exp": 91_000 }));
    assert_eq!(replay_token(&signer, &masked_token, 1900, 90_501), token);
    assert_eq!(get_claims(&replay_token(&signer, &masked_token, 1999, 95_000))["exp"], 95_120);
    assert_eq!(get_claims(&replay_token(&signer, &masked_token, 2010, 95_001))["exp"], 94_991);
    assert!(has_valid_signature(&signer, &token));

    let issued_token = build_token("HS256", 2000, "B");
    assert_eq!(replay_token(&signer, &issued_token, 1500, 90_500), issued_token);
}

#[test]
fn the_key_set_verifies_asymmetric_signatures() {
    let signer = create_signer();
    let key_set = signer.keys.build_key_set();
    for algorithm in ["RS256", "ES256", "EdDSA"] {
        let token = replay_token(&signer, &build_token(algorithm, 2000, "A"), 1500, 90_500);
        let header = decode_object(token.split('.').next().unwrap()).unwrap();
        let keys = key_set["keys"].as_array().unwrap();
        let key = keys.iter().find(|key| key["kid"] == header["kid"]).unwrap();
        let get_bytes = |name| BASE64_URL_SAFE_NO_PAD.decode(key[name].as_str().unwrap()).unwrap();
        let (message, signature) = split_signature(&token);
        let result = match algorithm {
            "RS256" => signature::RsaPublicKeyComponents { n: get_bytes("n"), e: get_bytes("e") }
                .verify(&signature::RSA_PKCS1_2048_8192_SHA256, message, &signature),
            "ES256" => {
                let point = [vec![4], get_bytes("x"), get_bytes("y")].concat();
                signature::UnparsedPublicKey::new(&signature::ECDSA_P256_SHA256_FIXED, point)
                    .verify(message, &signature)
            }
            _ => signature::UnparsedPublicKey::new(&signature::ED25519, get_bytes("x"))
                .verify(message, &signature),
        };
        assert!(result.is_ok(), "the {algorithm} signature is invalid");
    }
}

#[test]
fn a_rejected_token_gets_an_invalid_signature_unless_its_route_has_accepted_it() {
    let signer = create_signer();
    let token = build_token("HS256", 2000, "A");
    for (route, status, expected) in [
        ("/orders", 401, false),
        ("/public", 200, true),
        ("/orders", 401, false),
        ("/orders", 403, true),
        ("/orders", 200, true),
        ("/orders", 401, true),
    ] {
        let replayed = replay_capture(&signer, &build_capture(&token, route, status, 1500), 90_500);
        assert_eq!(has_valid_signature(&signer, &replayed), expected, "{route} {status}");
        assert_eq!(get_claims(&replayed)["exp"], 91_000);
    }
    let mut capture = build_capture(&token, "/admin", 400, 1500);
    let headers = Headers::from_iter([("www-authenticate", r#"Bearer error="invalid_token""#)]);
    capture.exchange.outcome =
        Outcome::Response(Response { status: 400, headers, ..Response::default() });
    assert!(!has_valid_signature(&signer, &replay_capture(&signer, &capture, 90_500)));
}

#[test]
fn a_token_that_expired_while_production_checked_it_stays_expired() {
    let signer = create_signer();
    let capture = build_capture(&build_token("HS256", 2000, "A"), "/orders", 403, 2001);
    let capture = Capture { latency: Duration::from_secs(2), ..capture };
    assert_eq!(get_claims(&replay_capture(&signer, &capture, 90_500))["exp"], 90_499);
}

#[test]
fn an_expired_token_can_get_an_invalid_signature_until_its_route_has_accepted_it() {
    let (signer, token) = (create_signer(), build_token("HS256", 2000, "A"));
    let capture = build_capture(&token, "/orders", 401, 2010);
    let time = ReplayTime { captured_at: to_timestamp(2010), service_time: to_timestamp(2010) };
    let sign_request = |choice| {
        let mut request = capture.exchange.request.clone();
        let assumption = signer.sign_request(&mut request, &capture, time, choice);
        (assumption, has_valid_signature(&signer, &get_token(&request)))
    };
    assert_eq!(sign_request(SignatureChoice::Likeliest), (Some(AssumedSignature::Expired), true));
    assert_eq!(sign_request(SignatureChoice::Invalid), (Some(AssumedSignature::Invalid), false));
    replay_token(&signer, &token, 1500, 1500);
    assert_eq!(sign_request(SignatureChoice::Likeliest), (None, true));
}

#[test]
fn a_token_without_a_signature_is_shifted_and_gets_none() {
    for algorithm in ["none", "HS256"] {
        let token = replay_token(&create_signer(), &build_token(algorithm, 2000, ""), 1500, 90_500);
        assert!(token.ends_with('.'), "{token}");
        assert_eq!(get_claims(&token)["exp"], 91_000);
    }
}

#[test]
fn a_refused_token_that_had_expired_is_not_replaced_by_one_that_the_side_issued() {
    let (masked_token, issued_token) =
        (build_token("HS256", 2000, "A"), build_token("HS256", 91_000, "B"));
    for (status, responded_at, expected) in
        [(401, 2010, &masked_token), (401, 1990, &issued_token), (200, 2010, &issued_token)]
    {
        let capture = build_capture(&masked_token, "/orders", status, responded_at);
        let mut request = build_request(&issued_token);
        restore_expired_tokens(&mut request, &capture, &JwtConfig::default());
        assert_eq!(get_token(&request), *expected, "{status} at {responded_at}");
    }
}

#[test]
fn a_token_that_was_signed_for_a_later_clock_is_not_reused_under_an_earlier_one() {
    let (signer, token) = (create_signer(), build_token("HS256", 2000, "A"));
    assert_eq!(get_claims(&replay_token(&signer, &token, 1001, 1061))["iat"], 1060);
    assert_eq!(get_claims(&replay_token(&signer, &token, 1001, 1001))["iat"], 1000);
}

#[test]
fn only_a_token_that_the_secret_has_signed_is_verified() {
    let signer = create_signer();
    for algorithm in ["HS256", "HS384", "HS512"] {
        let token = replay_token(&signer, &build_token(algorithm, 2000, "A"), 1500, 1500);
        assert!(verify_token(&signer.keys.secret, &token), "{algorithm}");
        assert!(!verify_token("refresh secret", &token), "{algorithm}");
    }
}
