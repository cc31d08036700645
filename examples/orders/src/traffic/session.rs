//! One customer's session, and the ground truth for each of its requests.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use example_checkout::HttpClient;
use http::header::CONTENT_TYPE;
use http::{Request, StatusCode};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::Serialize;
use serde_json::{Value, json};

use super::{sample_customer_id, sample_restaurant_id};
use crate::database::MENU_LENGTH;
use crate::regression::{
    FREE_TICKET_INTERVAL, MISREAD_COLUMN_QUANTITY, MISSTORED_DROPOFF, OMITTED_REFUND_QUANTITY,
    QUEUE_LENGTH, Regression, WRONG_MESSAGE_QUANTITY,
};

const CANCELLATION_PROBABILITY: f64 = 0.25;
/// The mean: the account, and two orders of three requests, or five with a cancellation.
pub const REQUESTS_PER_SESSION: f64 = 1.0 + 2.0 * (3.0 + 2.0 * CANCELLATION_PROBABILITY);
const MAX_THINK_TIME: Duration = Duration::from_millis(200);
/// Each quantity with its percentage of the orders.
const QUANTITIES: [(i64, u32); 5] = [(1, 55), (2, 25), (3, 12), (4, 4), (5, 4)];
const CANCELLATION_ROUTE: &str = "POST /orders/{id}/cancel";

#[derive(Serialize)]
pub struct RequestRecord {
    request_id: String,
    route: &'static str,
    /// The regressions that change this request in v2.
    regressions: Vec<Regression>,
}

pub struct Session {
    client: HttpClient,
    base_urls: Arc<[String]>,
    rng: StdRng,
    id: String,
    customer_id: i64,
    records: Vec<RequestRecord>,
}

impl Session {
    pub fn new(client: HttpClient, base_urls: Arc<[String]>, mut rng: StdRng) -> Self {
        let id = format!("{:016x}", rng.random::<u64>());
        let customer_id = sample_customer_id(&mut rng);
        Self { client, base_urls, rng, id, customer_id, records: Vec::new() }
    }

    pub async fn send_requests(mut self) -> anyhow::Result<Vec<RequestRecord>> {
        let account = self.send_request("GET /account", "", None).await?;
        self.expect_regression(Regression::CreditInWrongUnit, account["credit_cents"] != 0);
        for _ in 0..self.rng.random_range(1..=3) {
            self.order_item().await?;
        }
        Ok(self.records)
    }

    async fn order_item(&mut self) -> anyhow::Result<()> {
        let restaurant_id = sample_restaurant_id(&mut self.rng).to_string();
        let menu = self.send_request("GET /restaurants/{id}/menu", &restaurant_id, None).await?;
        let is_last = menu["queue_position"] == QUEUE_LENGTH;
        self.expect_regression(Regression::WrongQueuePosition, is_last);

        let item = &menu["items"][self.rng.random_range(0..MENU_LENGTH)];
        let quantity = QUANTITIES.choose_weighted(&mut self.rng, |(_, weight)| *weight)?.0;
        let dropoff = if self.rng.random_bool(0.03) { MISSTORED_DROPOFF } else { "door" };
        let body = json!({ "menu_item_id": item["menu_item_id"], "quantity": quantity, "dropoff": dropoff });
        let order = self.send_request("POST /orders", "", Some(body)).await?;
        let order_id = order["order_id"].as_str().context("the response has no order_id")?;
        let ticket = order["ticket"].as_i64().context("the response has no ticket")?;
        self.expect_regression(Regression::WrongCommission, ticket % FREE_TICKET_INTERVAL == 0);
        self.expect_regression(Regression::WrongDropoff, dropoff == MISSTORED_DROPOFF);
        self.expect_regression(Regression::WrongLateCall, quantity == WRONG_MESSAGE_QUANTITY);

        self.read_order(order_id).await?;
        if self.rng.random_bool(CANCELLATION_PROBABILITY) {
            let response = self.send_request(CANCELLATION_ROUTE, order_id, None).await?;
            let is_omitted =
                response["status"] == "cancelled" && quantity == OMITTED_REFUND_QUANTITY;
            self.expect_regression(Regression::OmittedRefund, is_omitted);
            self.read_order(order_id).await?;
        }
        Ok(())
    }

    async fn read_order(&mut self, order_id: &str) -> anyhow::Result<()> {
        let order = self.send_request("GET /orders/{id}", order_id, None).await?;
        self.expect_regression(Regression::WrongDropoff, order["dropoff"] == MISSTORED_DROPOFF);
        let is_misread = order["quantity"] == MISREAD_COLUMN_QUANTITY;
        self.expect_regression(Regression::MisreadNewColumn, is_misread);
        Ok(())
    }

    /// Sends a request to `route`, with `path_id` as its `{id}`, and returns the response's body.
    async fn send_request(
        &mut self,
        route: &'static str,
        path_id: &str,
        body: Option<Value>,
    ) -> anyhow::Result<Value> {
        tokio::time::sleep(MAX_THINK_TIME.mul_f64(self.rng.random())).await;
        let (method, template) = route.split_once(' ').context("route has no method")?;
        let base_url = self.base_urls.choose(&mut self.rng).context("base_urls is empty")?;
        // The letter keeps masking from taking a run of digits for a card number.
        let number = self.rng.random::<u64>();
        let request_id = format!("r{:08x}x{:08x}", number >> 32, number as u32);
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{base_url}{}", template.replace("{id}", path_id)))
            .header("x-request-id", &request_id)
            .header("x-session-id", &self.id)
            .header("x-customer-id", self.customer_id);
        if body.is_some() {
            request = request.header(CONTENT_TYPE, "application/json");
        }
        let request = request.body(body.map(|body| body.to_string()).unwrap_or_default())?;
        let (status, body) = self.client.send(request).await.context(route)?;
        ensure!(
            status.is_success() || (route, status) == (CANCELLATION_ROUTE, StatusCode::CONFLICT),
            "{route} returned status {status} and body {body:?}"
        );
        self.records.push(RequestRecord { request_id, route, regressions: Vec::new() });
        Ok(serde_json::from_slice(&body)?)
    }

    /// Adds `regression` to the last request's record if `is_triggered`.
    fn expect_regression(&mut self, regression: Regression, is_triggered: bool) {
        if let Some(record) = self.records.last_mut().filter(|_| is_triggered) {
            record.regressions.push(regression);
        }
    }
}
