//! A light service without a database, and the traffic for it.
//!
//! A session creates a cart, adds three items by the cart's generated ID, and pays, which calls a
//! provider. An exchange is about 1.7 KB. The candidate gets 1% of the totals wrong.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path};
use axum::http::{HeaderMap, Request};
use axum::routing::post;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::time::Instant;

pub const POLICY: &str = r#"
    [shared]
    keep = ["path.cart_id", "body.cart_id", "body.seed", "body.item_count", "body.total_cents", "body.items.*"]
    [inbound."POST /carts"]
    [inbound."POST /carts/{cart_id}/items"]
    [inbound."POST /carts/{cart_id}/checkout"]
    [outbound."POST /charges"]
"#;
const CLIENT_COUNT: u64 = 64;

type HttpClient = Client<HttpConnector, Full<Bytes>>;

fn create_client() -> HttpClient {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    Client::builder(TokioExecutor::new()).build(connector)
}

async fn post_json(
    client: &HttpClient,
    url: String,
    headers: &[(&str, &str)],
    body: &Value,
) -> Value {
    let builder = Request::post(url).header("content-type", "application/json");
    let builder =
        headers.iter().fold(builder, |builder, &(name, value)| builder.header(name, value));
    let response = client.request(builder.body(body.to_string().into()).unwrap()).await.unwrap();
    let body = response.into_body().collect().await.unwrap().to_bytes();
    serde_json::from_slice(&body).unwrap_or_default()
}

fn is_wrong_total(seed: u64) -> bool {
    seed.is_multiple_of(100)
}

fn build_items(seed: u64, item_count: u64) -> Value {
    let build_item = |index| {
        let sku = (seed + index * 7919) % 100_000;
        json!({ "sku": sku, "title": format!("Dish number {sku}"), "cents": sku % 2000, "stock": true })
    };
    (0..item_count).map(build_item).collect()
}

/// Adds the items of `source` to `target`, if it has any.
fn copy_items(source: &Value, mut target: Value) -> Value {
    if let Some(items) = source.get("items") {
        target["items"] = items.clone();
    }
    target
}

fn describe_cart(cart_id: u64, request: &Value, is_faulty: bool) -> Json<Value> {
    let seed = request["seed"].as_u64().unwrap_or_default();
    let total_cents = seed % 9000 + u64::from(is_faulty && is_wrong_total(seed));
    Json(json!({
        "cart_id": cart_id,
        "total_cents": total_cents,
        "customer": request["customer"],
        "items": build_items(seed, request["item_count"].as_u64().unwrap_or_default()),
    }))
}

/// Runs the service and its provider. `arguments` are the address, the provider's URL, the first
/// cart ID and the variant.
#[tokio::main(flavor = "current_thread")]
pub async fn serve(arguments: &[String]) {
    let [address, provider_url, first_id, variant] = arguments else { panic!("{arguments:?}") };
    let next_id = Arc::new(AtomicU64::new(first_id.parse().unwrap()));
    let (client, charge_url) = (create_client(), format!("{provider_url}/charges"));
    let is_faulty = variant == "faulty";
    let create_cart = move |Json(request)| async move {
        describe_cart(next_id.fetch_add(1, Ordering::Relaxed), &request, is_faulty)
    };
    let add_item =
        move |Path(id), Json(request)| async move { describe_cart(id, &request, is_faulty) };
    let check_out = move |Path(id), headers: HeaderMap, Json(request): Json<Value>| async move {
        let baggage = headers.get("baggage").map_or("", |value| value.to_str().unwrap());
        let charge =
            copy_items(&request, json!({ "cart_id": id, "customer": request["customer"] }));
        let receipt = post_json(&client, charge_url, &[("baggage", baggage)], &charge).await;
        let mut cart = describe_cart(id, &request, is_faulty);
        cart["receipt"] = receipt["id"].clone();
        cart
    };
    let create_charge = async |Json(charge)| {
        Json(copy_items(&charge, json!({ "id": format!("ch_{:x}", rand::random::<u64>()) })))
    };
    let router = Router::new()
        .route("/carts", post(create_cart))
        .route("/carts/{cart_id}/items", post(add_item))
        .route("/carts/{cart_id}/checkout", post(check_out))
        .route("/charges", post(create_charge))
        .layer(DefaultBodyLimit::disable());
    let listener = tokio::net::TcpListener::bind(address).await.unwrap();
    axum::serve(listener.tap_io(|stream| stream.set_nodelay(true).unwrap()), router).await.unwrap();
}

#[derive(Clone, Copy)]
pub struct Traffic {
    /// The index of the first session, which determines its content.
    pub first_session: u64,
    pub session_count: u64,
    pub request_rate: f64,
    pub customer_count: u64,
    pub item_count: u64,
    pub request_item_count: u64,
    /// If set, each session has a customer of its own and only creates its cart.
    pub is_one_request_per_session: bool,
}

impl Traffic {
    pub fn get_requests_per_session(self) -> u64 {
        if self.is_one_request_per_session { 1 } else { 5 }
    }

    /// Sends every session, and returns the number of requests that the candidate gets wrong.
    #[tokio::main(worker_threads = 2)]
    pub async fn send(self, gateway: SocketAddr) -> u64 {
        let (client, started_at) = (create_client(), Instant::now());
        let session_rate = self.request_rate / self.get_requests_per_session() as f64;
        let mut tasks = tokio::task::JoinSet::new();
        for client_index in 0..CLIENT_COUNT {
            let client = client.clone();
            tasks.spawn(async move {
                let mut wrong_count = 0;
                for index in (client_index..self.session_count).step_by(CLIENT_COUNT as usize) {
                    let offset = Duration::from_secs_f64(index as f64 / session_rate);
                    tokio::time::sleep_until(started_at + offset).await;
                    wrong_count +=
                        self.send_session(&client, gateway, self.first_session + index).await;
                }
                wrong_count
            });
        }
        tasks.join_all().await.into_iter().sum()
    }

    async fn send_session(self, client: &HttpClient, gateway: SocketAddr, index: u64) -> u64 {
        let mut rng = StdRng::seed_from_u64(index);
        // The fourth power skews the customers: the busiest of 100,000 has 5.6% of the sessions.
        let skewed_customer = (rng.random::<f64>().powi(4) * self.customer_count as f64) as u64;
        let customer = if self.is_one_request_per_session { index } else { skewed_customer };
        let headers = [
            ("cookie", &*format!("sid=customer{customer}; theme=dark; region=north")),
            ("user-agent", "delivery-app/7.4 (Android 16; Pixel 10)"),
            ("accept", "application/json"),
            ("accept-language", "en-GB,en;q=0.9"),
        ];
        let (mut cart_id, mut wrong_count, started_at) = (0, 0, Instant::now());
        for step in 0..self.get_requests_per_session() {
            // At a low rate, a burst of large bodies would exceed the agent's queue.
            let due_at = started_at + Duration::from_secs_f64(step as f64 / self.request_rate);
            if Instant::now() < due_at {
                tokio::time::sleep_until(due_at).await;
            }
            let path = match step {
                0 => "/carts".into(),
                4 => format!("/carts/{cart_id}/checkout"),
                _ => format!("/carts/{cart_id}/items"),
            };
            let seed = rng.random_range(0..1_000_000);
            let mut body = json!({
                "seed": seed,
                "item_count": self.item_count,
                "customer": { "name": "Maria Keller", "email": format!("user{customer}@example.com") },
                "note": "Please ring twice and leave the bag at the door",
            });
            if self.request_item_count > 0 {
                body["items"] = build_items(seed, self.request_item_count);
            }
            let cart = post_json(client, format!("http://{gateway}{path}"), &headers, &body).await;
            cart_id = cart["cart_id"].as_u64().unwrap();
            wrong_count += u64::from(is_wrong_total(seed));
        }
        wrong_count
    }
}
