use ring::{hmac, signature};
use serde_json::json;

use super::*;

fn create_signer() -> TokenSigner {
    let config = JwtConfig { secret_variable: Some("JWT_SECRET".into()), ..JwtConfig::default() };
    TokenSigner::create(&config).unwrap().unwrap()
}

fn build_token(algorithm: &str, expiry: i64, signature: &str) -> String {
    let encode = |value: Value| BASE64_URL_SAFE_NO_PAD.encode(value.to_string());
    let claims = json!({ "sub": "customer", "iat": 1000, "exp": expiry });
    format!("{}.{}.{}", encode(json!({ "alg": algorithm })), encode(claims), signature.repeat(43))
}

/// Returns `token` as it is replayed. Both times are Unix seconds.
fn replay_token(signer: &TokenSigner, token: &str, captured_at: u64, wall_clock: u64) -> String {
    let to_timestamp = |seconds| Timestamp(0) + Duration::from_secs(seconds);
    let time =
        ReplayTime { captured_at: to_timestamp(captured_at), wall_clock: to_timestamp(wall_clock) };
    let headers = Headers::from_iter([("authorization", format!("Bearer {token}"))]);
    let mut request = Request { headers, ..Request::default() };
    signer.sign_request(&mut request, time);
    let value = std::str::from_utf8(request.headers.get("authorization").unwrap()).unwrap();
    value.strip_prefix("Bearer ").unwrap().into()
}

fn get_claims(token: &str) -> Value {
    serde_json::from_slice(&decode_jwt_claims(token.as_bytes()).unwrap()).unwrap()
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

    let mut service = ServiceConfig::default();
    signer.configure_service(&mut service);
    let key = hmac::Key::new(hmac::HMAC_SHA256, service.environment["JWT_SECRET"].as_bytes());
    let (message, signature) = split_signature(&token);
    hmac::verify(&key, message, &signature).unwrap();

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
