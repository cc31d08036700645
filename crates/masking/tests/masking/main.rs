//! Tests of the public API.

mod arbitrary_values;
mod bodies;
mod cleared_booleans;
mod codecs;
mod columns;
mod detectors;
mod environment;
mod exchanges;
mod generalize;
mod grpc;
mod known_issues;
mod limits;
mod mutation;
mod names;
mod policy;
mod policy_change;
mod presets;
mod signatures;
mod tokens;
mod types;
mod versions;

use shadowtee_capture::{Exchange, Failure, Headers, Outcome, Request};
use shadowtee_masking::{Direction, Key, MaskError, Masker, Policy};

fn create_masker(policy: &str) -> Masker {
    Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(policy).unwrap())
}

/// Returns a masker for a stored empty policy of each earlier algorithm version.
fn create_earlier_maskers() -> [Masker; 2] {
    ["", "\n# shadowtee algorithm version 4\n"]
        .map(|text| Masker::new(&Key::from_bytes([7; 32]), &Policy::parse_stored(text).unwrap()))
}

fn tokenize(text: &str) -> String {
    thread_local!(static MASKER: Masker = create_masker(""));
    MASKER.with(|masker| masker.tokenize_text(text))
}

fn build_exchange(request_line: &str, headers: &[(&str, &str)], body: &[u8]) -> Exchange {
    let (method, target) = request_line.split_once(' ').unwrap();
    let request = Request {
        method: method.into(),
        authority: "shop.test".into(),
        target: target.into(),
        headers: Headers::from_iter(headers.iter().copied()),
        body: body.to_vec().into(),
        ..Request::default()
    };
    Exchange { request, outcome: Outcome::Failure(Failure::Reset) }
}

fn mask_request(
    policy: &str,
    request_line: &str,
    headers: &[(&str, &str)],
    body: &[u8],
) -> Result<Request, MaskError> {
    let exchange = build_exchange(request_line, headers, body);
    Ok(create_masker(policy).mask_exchange(Direction::Inbound, &exchange)?.request)
}

fn mask_body(policy: &str, content_type: &str, body: &str) -> String {
    let request =
        mask_request(policy, "POST /", &[("content-type", content_type)], body.as_bytes());
    String::from_utf8(request.unwrap().body.into()).unwrap()
}

/// Replaces each `«value»` in `template` with the value, and with its token. Returns both texts.
fn expand_template(template: &str) -> (String, String) {
    let pieces = template.split(['«', '»']).enumerate();
    let masked =
        pieces.map(|(index, piece)| if index % 2 == 1 { tokenize(piece) } else { piece.into() });
    (template.replace(['«', '»'], ""), masked.collect())
}

/// Asserts that masking tokenizes exactly the parts of the body that are written `«value»`.
#[track_caller]
fn assert_body(policy: &str, content_type: &str, template: &str) {
    let (body, expected) = expand_template(template);
    assert_eq!(mask_body(policy, content_type, &body), expected);
}
