//! Times masking, compression and the checksum of synthetic 2.5 KB checkout captures.
//!
//! Run it with `cargo bench -p shadowtee-masking`. The last line of output is a JSON object.

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use shadowtee_capture::{
    CaptureId, Exchange, Headers, MonotonicTime, Outcome, PayloadDecoder, RawCapture, RawOrigin,
    Request, Response, SessionHash, Slot, Timestamp,
};
use shadowtee_masking::{ColumnType, Direction, Key, Masker, Policy};

const CAPTURE_COUNT: usize = 8192;
const PASS_COUNT: usize = 9;
const ROUTE: &str = "[inbound.'POST /carts/{cart_id}/checkout']\n";
/// Leaves 12 sensitive values: the session cookie, the address of the client, and name, email,
/// phone, street, postcode, note and card in the request, with the first three in the response.
const RULES: &str = r#"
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
fn generate_words(random: &mut StdRng, word_count: usize) -> String {
    let generate_word =
        |_| (0..random.random_range(3..9)).map(|_| random.random_range('a'..='z')).collect();
    (0..word_count).map(generate_word).collect::<Vec<String>>().join(" ")
}

fn generate_uuid(random: &mut StdRng) -> String {
    let digits = format!("{:032x}", random.random::<u128>());
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}

fn generate_capture(random: &mut StdRng) -> RawCapture {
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
    let items: Vec<_> = (0..5).map(generate_item).collect();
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

/// Returns the best, median and worst microseconds per item over the passes.
fn measure_passes<T>(items: &[T], mut process: impl FnMut(&T)) -> [f64; 3] {
    let mut times = [(); PASS_COUNT].map(|()| {
        let start = Instant::now();
        items.iter().for_each(&mut process);
        (start.elapsed().as_secs_f64() * 1e8 / items.len() as f64).round() / 100.0
    });
    times.sort_by(f64::total_cmp);
    [times[0], times[PASS_COUNT / 2], times[PASS_COUNT - 1]]
}

fn main() {
    let mut random = StdRng::seed_from_u64(1);
    let captures: Vec<_> = (0..CAPTURE_COUNT).map(|_| generate_capture(&mut random)).collect();
    let get_size = |capture: &RawCapture| {
        let (request, response) =
            (&capture.exchange.request, capture.exchange.outcome.response().unwrap());
        [request.headers.as_bytes(), &request.body, response.headers.as_bytes(), &response.body]
            .concat()
            .len()
    };
    let mut results =
        json!({"capture_bytes": captures.iter().map(get_size).sum::<usize>() / CAPTURE_COUNT});
    let key = Key::from_bytes([7; 32]);
    for (name, policy) in [
        ("12_sensitive_values", [ROUTE, RULES].concat()),
        ("every_field", ["presets = []\n", ROUTE].concat()),
    ] {
        let mut masker = Masker::new(&key, &Policy::parse(&policy).unwrap());
        let record = masker.mask_capture(&captures[0], Timestamp(1)).unwrap().into_record();
        let decoded = PayloadDecoder::new().unwrap().decode(&record).unwrap();
        assert!(!format!("{decoded:?}").contains("4242424242424242"));
        let mask_us = measure_passes(&captures, |capture| {
            black_box(masker.mask_exchange(Direction::Inbound, &capture.exchange).unwrap());
        });
        let total_us = measure_passes(&captures, |capture| {
            let masked = masker.mask_capture(capture, Timestamp(1)).unwrap();
            black_box(crc_fast::checksum(
                crc_fast::CrcAlgorithm::Crc32Iscsi,
                &masked.record().payload,
            ));
        });
        results[name] = json!({"mask_us": mask_us, "mask_compress_checksum_us": total_us});
    }

    let values: Vec<_> = (0..100_000).map(|_| generate_words(&mut random, 4)).collect();
    let text_type = ColumnType::Text { max_length: None };
    let mut column =
        Masker::new(&key, &Policy::default()).create_column_masker("public", "t", "c", text_type);
    let mut output = String::new();
    results["four_word_column_us"] = json!(measure_passes(&values, |value| {
        output.clear();
        column.mask_value(value, &mut output).unwrap();
    }));
    println!("{results}");
}
