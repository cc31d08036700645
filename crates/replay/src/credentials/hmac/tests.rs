use std::time::Duration;

use ring::{digest, hmac};
use shadowtee_capture::{CaptureKind, Exchange, Headers, Outcome, RecordHeader, Timestamp};
use shadowtee_config::JwtConfig;

use super::super::TokenSigner;
use super::*;

const POLICY: &str = r#"
    signature.payments = { format = "stripe", secret_variable = "WEBHOOK_SECRET" }
    signature.code = { format = "github", secret_variable = "JWT_SECRET" }"#;
const CAPTURED_AT: Timestamp = Timestamp(1_500_900_000_000);

fn create_signer() -> (TokenSigner, BTreeMap<String, String>) {
    let config = JwtConfig { secret_variable: Some("JWT_SECRET".into()), ..JwtConfig::default() };
    let signer = TokenSigner::create(&config, &Policy::parse(POLICY).unwrap()).unwrap();
    let mut service = ServiceConfig::default();
    signer.configure_service(&mut service);
    (signer, service.environment)
}

fn compute_hmac(secret: &str, message: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
    hex::encode(hmac::sign(&key, message.as_bytes()))
}

fn build_headers() -> Headers {
    let signature = "A".repeat(64);
    Headers::from_iter([
        ("stripe-signature", format!("t=1499,v1={signature}")),
        ("x-hub-signature-256", format!("sha256={signature}")),
        ("x-amz-content-sha256", "1".repeat(64)),
    ])
}

/// Signs a request to `route` that production answered with `status`, after a change of its body.
fn sign_request(
    signer: &TokenSigner,
    route: &str,
    status: u16,
    delay: Duration,
) -> (Headers, Option<AssumedSignature>) {
    let header = RecordHeader {
        clock_error_us: 0,
        timestamp: CAPTURED_AT,
        id: Default::default(),
        slot: Default::default(),
        kind: CaptureKind::UncorrelatedCall,
    };
    let request = Request { headers: build_headers(), body: "masked".into(), ..Request::default() };
    let mut rewritten = Request { body: "rewritten".into(), ..request.clone() };
    let outcome = Outcome::Response(Response { status, ..Response::default() });
    let exchange = Exchange { request, outcome };
    let capture = Capture { header, route: route.into(), latency: Duration::ZERO, exchange };
    let time = ReplayTime { captured_at: CAPTURED_AT, service_time: CAPTURED_AT + delay };
    let assumption =
        signer.sign_request(&mut rewritten, &capture, time, SignatureChoice::Likeliest);
    (rewritten.headers, assumption)
}

fn build_expected_headers(environment: &BTreeMap<String, String>, timestamp: u64) -> Headers {
    let stripe = compute_hmac(&environment["WEBHOOK_SECRET"], &format!("{timestamp}.rewritten"));
    let github = compute_hmac(&environment["JWT_SECRET"], "rewritten");
    Headers::from_iter([
        ("stripe-signature", format!("t={timestamp},v1={stripe}")),
        ("x-hub-signature-256", format!("sha256={github}")),
        ("x-amz-content-sha256", hex::encode(digest::digest(&digest::SHA256, b"rewritten"))),
    ])
}

#[test]
fn signs_the_rewritten_body_for_the_clock_of_the_service() {
    let (signer, environment) = create_signer();
    assert!(environment["WEBHOOK_SECRET"].starts_with("whsec_"));
    for (delay_ms, timestamp) in [(0, 1499), (7_200_000, 8699), (300, 1499)] {
        let actual = sign_request(&signer, "/hooks", 200, Duration::from_millis(delay_ms));
        assert_eq!(actual, (build_expected_headers(&environment, timestamp), None));
    }
    let mut response =
        Response { headers: build_headers(), body: "rewritten".into(), ..Response::default() };
    let time = ReplayTime { captured_at: CAPTURED_AT, service_time: CAPTURED_AT };
    signer.sign_response(&mut response, time);
    assert_eq!(response.headers, build_expected_headers(&environment, 1499));
}

#[test]
fn a_rejected_signature_stays_invalid_unless_its_route_has_accepted_it() {
    let (signer, environment) = create_signer();
    let valid_headers = build_expected_headers(&environment, 1499);
    for (route, status, expected) in [
        ("/hooks", 400, Some(AssumedSignature::Invalid)),
        ("/public", 200, None),
        ("/hooks", 500, None),
        ("/hooks", 401, Some(AssumedSignature::Invalid)),
        ("/hooks", 204, None),
        ("/hooks", 400, Some(AssumedSignature::Valid)),
    ] {
        let (headers, assumption) = sign_request(&signer, route, status, Duration::ZERO);
        assert_eq!(assumption, expected, "{route} {status}");
        assert_eq!(headers == valid_headers, expected != Some(AssumedSignature::Invalid));
    }
}
