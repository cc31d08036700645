//! Synthetic 2.5 KB checkout captures, and their policy. The agent's benchmark uses them too.

use rand::Rng;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use shadowtee_capture::{
    CaptureId, Exchange, Headers, MonotonicTime, Outcome, RawCapture, RawOrigin, Request, Response,
    SessionHash, Slot,
};

pub const ROUTE: &str = "[inbound.'POST /carts/{cart_id}/checkout']\n";
/// Leaves 12 sensitive values: the session cookie, the address of the client, and name, email,
/// phone, street, postcode, note and card in the request, with the first three in the response.
pub const RULES: &str = r#"
keep = [
    "path.cart_id", "header.x-app-version", "body.order_id", "body.restaurant_id", "body.status",
    "body.currency", "body.created_at", "body.customer.id", "body.delivery.city", "body.totals.*",
    "body.items[].*",
]
tokenize = [
    "cookie.session", "body.customer.name", "body.customer.email", "body.customer.phone",
    "body.delivery.street", "body.delivery.postcode", "body.delivery.note", "body.card_number",
]"#;
const DISHES: &[&str] = &[
    "Margherita pizza",
    "Chicken tikka masala",
    "Crème brûlée",
    "Pad thai",
    "Haggis, neeps and tatties",
];

/// Random words, so that no sensitive value repeats between captures.
pub fn generate_words(random: &mut StdRng, word_count: usize) -> String {
    let generate_word =
        |_| (0..random.random_range(3..9)).map(|_| random.random_range('a'..='z')).collect();
    (0..word_count).map(generate_word).collect::<Vec<String>>().join(" ")
}

fn generate_uuid(random: &mut StdRng) -> String {
    let digits = format!("{:032x}", random.random::<u128>());
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}

pub fn generate_capture(random: &mut StdRng) -> RawCapture {
    let name = generate_words(random, 2);
    let customer = json!({
        "id": random.random_range(1..5_000_000),
        "name": name,
        "email": format!("{}@example.test", name.replace(' ', ".")),
        "phone": format!("+447{:09}", random.random_range(0..1_000_000_000)),
    });
    let generate_item = |_| {
        json!({
            "id": generate_uuid(random),
            "name": DISHES[random.random_range(0..DISHES.len())],
            "quantity": random.random_range(1..4),
            "price_cents": random.random_range(200..3000),
            "is_available": true,
        })
    };
    let items: Vec<_> = (0..6).map(generate_item).collect();
    let delivery = json!({
        "street": format!("{} {}", random.random_range(1..300), generate_words(random, 2)),
        "postcode": format!("EH{} {}PZ", random.random_range(1..55), random.random_range(1..10)),
        "city": "Edinburgh",
        "note": generate_words(random, 4),
    });
    let restaurant_id = random.random_range(1..20_000);
    let request_body = json!({
        "restaurant_id": restaurant_id, "currency": "GBP", "customer": customer, "items": items,
        "delivery": delivery, "card_number": "4242424242424242",
    });
    let response_body = json!({
        "order_id": generate_uuid(random), "restaurant_id": restaurant_id, "status": "confirmed",
        "created_at": "2027-01-07T18:49:00.123Z", "customer": customer, "items": items,
        "totals": {"subtotal_cents": random.random_range(500..9000), "delivery_cents": 299},
    });
    let request_headers = [
        ("content-type", "application/json".to_owned()),
        ("accept", "application/json".into()),
        ("accept-language", "en-GB,en;q=0.9".into()),
        ("user-agent", "Gullane/7.14.2 (iPhone; iOS 19.2)".into()),
        ("x-app-version", "7.14.2".into()),
        ("x-request-id", generate_uuid(random)),
        ("x-forwarded-for", format!("198.51.100.{}", random.random::<u8>())),
        ("cookie", format!("session={:032x}", random.random::<u128>())),
    ];
    let to_bytes = |body: Value| body.to_string().into();
    let request = Request {
        method: "POST".into(),
        authority: "api.shop.test".into(),
        target: format!("/carts/{}/checkout", random.random_range(1..9_000_000)),
        headers: Headers::from_iter(request_headers),
        body: to_bytes(request_body),
        ..Request::default()
    };
    let headers =
        Headers::from_iter([("content-type", "application/json"), ("cache-control", "no-store")]);
    let response =
        Response { status: 201, headers, body: to_bytes(response_body), ..Response::default() };
    RawCapture {
        body_interval: None,
        body_pause: None,
        turns: Vec::new(),
        is_oversized: false,
        id: CaptureId(random.random()),
        origin: RawOrigin::Inbound {
            session: SessionHash(random.random()),
            call_slot: Slot::default(),
        },
        started_at: MonotonicTime(0),
        responded_at: MonotonicTime(1),
        exchange: Exchange { request, outcome: Outcome::Response(response) },
    }
}
