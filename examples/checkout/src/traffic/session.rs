//! One customer's visit: menu, cart, items, checkout, and the order read back.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use http::{Method, Request};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::plan::SessionPlan;
use crate::client::HttpClient;
use crate::dataset::{Customer, DECLINED_CARD_SUFFIX};
use crate::regression::Regression;

/// What every session shares.
pub struct Target {
    pub client: HttpClient,
    pub base_urls: Vec<String>,
    pub max_think_time: Duration,
    /// Makes request IDs unique among generators with different seeds.
    pub request_id_prefix: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    GetMenu,
    CreateCart,
    AddItem,
    CheckOut,
    GetOrder,
}

/// One line of the generator's journal: the ground truth for one request.
#[derive(Serialize, Deserialize)]
pub struct RequestRecord {
    /// The value of the `x-request-id` header.
    pub request_id: String,
    pub step: Step,
    pub customer_id: i64,
    /// Absent if no response arrived.
    pub status: Option<u16>,
    pub latency_us: u64,
    /// Why the response was missing or wrong. The session ends at such a request.
    pub error: Option<String>,
    /// The regressions of v2 that change what this request does or returns.
    pub regressions: Vec<Regression>,
    /// Set on a checkout.
    pub order: Option<PlacedOrder>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PlacedOrder {
    pub order_id: i64,
    pub item_count: i64,
    pub total_cents: i64,
    pub is_paid: bool,
}

struct Session<'a> {
    target: &'a Target,
    plan: &'a SessionPlan,
    rng: StdRng,
    records: Vec<RequestRecord>,
}

/// Runs the session and checks every response against the plan.
pub async fn run_session(target: &Target, plan: &SessionPlan) -> Vec<RequestRecord> {
    let mut session =
        Session { target, plan, rng: StdRng::seed_from_u64(plan.seed), records: Vec::new() };
    if let Err(error) = session.run_steps().await {
        session.last_record().error = Some(format!("{error:#}"));
    }
    session.records
}

impl Session<'_> {
    async fn run_steps(&mut self) -> anyhow::Result<()> {
        let plan = self.plan;
        let customer = Customer::new(plan.customer_id);
        self.send(Step::GetMenu, &format!("/restaurants/{}/menu", plan.restaurant_id), None, 200)
            .await?;
        let body = json!({ "restaurant_id": plan.restaurant_id });
        let cart_id =
            get_integer(&self.send(Step::CreateCart, "/carts", Some(body), 201).await?, "cart_id")?;
        for line in &plan.lines {
            let note = format!("Ask for {} or call {}", customer.name, customer.phone);
            let body = json!({ "menu_item_id": line.menu_item_id, "quantity": line.quantity, "note": note });
            self.send(Step::AddItem, &format!("/carts/{cart_id}/items"), Some(body), 200).await?;
        }

        let is_paid = !customer.card_number.ends_with(DECLINED_CARD_SUFFIX);
        let body = json!({
            "card_number": customer.card_number,
            "cvc": "737",
            "tip_cents": plan.tip_cents,
            "delivery_address": customer.address,
        });
        let path = format!("/carts/{cart_id}/checkout");
        let checkout =
            self.send(Step::CheckOut, &path, Some(body), if is_paid { 201 } else { 402 }).await?;
        let order_id = get_integer(&checkout, "order_id")?;
        let (item_count, total_cents) = (plan.order_size().item_count, plan.total_cents());
        let mut regressions = Regression::ALL.to_vec();
        regressions.retain(|regression| regression.is_triggered_by(plan.order_size()));
        self.last_record().order = Some(PlacedOrder { order_id, item_count, total_cents, is_paid });
        self.last_record().regressions.clone_from(&regressions);

        let order = self.send(Step::GetOrder, &format!("/orders/{order_id}"), None, 200).await?;
        regressions.retain(|&regression| regression == Regression::WrongTotal);
        self.last_record().regressions = regressions;
        for response in [&checkout, &order] {
            let actual_cents = get_integer(response, "total_cents")?;
            ensure!(
                actual_cents == total_cents,
                "total_cents is {actual_cents}, expected {total_cents}"
            );
        }
        Ok(())
    }

    /// Sends a POST if there is a `body` and otherwise a GET, through a random gateway.
    async fn send(
        &mut self,
        step: Step,
        path: &str,
        body: Option<Value>,
        expected_status: u16,
    ) -> anyhow::Result<Value> {
        let Target { client, base_urls, max_think_time, request_id_prefix } = self.target;
        if !self.records.is_empty() && !max_think_time.is_zero() {
            tokio::time::sleep(max_think_time.mul_f64(self.rng.random())).await;
        }
        let base_url = &base_urls[self.rng.random_range(0..base_urls.len())];
        let request_id = format!("{request_id_prefix}-{}-{}", self.plan.index, self.records.len());
        let builder = Request::builder()
            .uri(format!("{base_url}{path}"))
            .header("host", "checkout.example.test")
            .header("accept", "application/json")
            .header("user-agent", "delivery-app/7.4 (Android 16)")
            .header("x-customer-id", self.plan.customer_id)
            .header("x-request-id", &request_id);
        let request = match body {
            Some(body) => builder
                .method(Method::POST)
                .header("content-type", "application/json")
                .body(body.to_string()),
            None => builder.body(String::new()),
        };

        let started_at = Instant::now();
        let result = async { client.send(request?).await }.await;
        self.records.push(RequestRecord {
            request_id,
            step,
            customer_id: self.plan.customer_id,
            status: result.as_ref().ok().map(|(status, _)| status.as_u16()),
            latency_us: started_at.elapsed().as_micros() as u64,
            error: None,
            regressions: Vec::new(),
            order: None,
        });
        let (status, body) = result?;
        ensure!(status == expected_status, "status is {status}, expected {expected_status}");
        Ok(serde_json::from_slice(&body)?)
    }

    fn last_record(&mut self) -> &mut RequestRecord {
        self.records.last_mut().expect("send adds a record before it can fail")
    }
}

fn get_integer(response: &Value, field: &str) -> anyhow::Result<i64> {
    response[field].as_i64().with_context(|| format!("response has no integer {field}"))
}
