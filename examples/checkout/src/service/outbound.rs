//! Calls to providers, with W3C trace context and baggage propagation.

use anyhow::{bail, ensure};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::request::Builder;
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use serde::Deserialize;
use serde_json::json;

use crate::client::HttpClient;
use crate::providers::Charge;

const ANALYTICS_URL: &str = "http://analytics.vendor.test/events";

#[derive(clap::Args)]
pub struct ProviderOptions {
    /// The payment provider's base URL.
    #[arg(long, env = "PAYMENT_URL")]
    payment_url: String,
    /// The SMS provider's base URL.
    #[arg(long, env = "SMS_URL")]
    sms_url: String,
    /// The credential for both providers.
    #[arg(long, env = "PROVIDER_API_KEY")]
    provider_api_key: String,
}

/// What an inbound request passes on to its outbound calls.
pub struct TraceContext {
    trace_id: String,
    baggage: Vec<HeaderValue>,
}

impl TraceContext {
    /// Reads the context from an inbound request's `headers`.
    pub fn extract(headers: &HeaderMap) -> Self {
        let trace_id =
            headers.get("traceparent").and_then(|value| value.to_str().ok()?.split('-').nth(1));
        Self {
            trace_id: trace_id
                .map_or_else(|| format!("{:032x}", rand::random::<u128>()), str::to_owned),
            baggage: headers.get_all("baggage").iter().cloned().collect(),
        }
    }

    /// Begins a `POST` to `url` that carries this context.
    pub fn build_post(&self, url: &str, content_type: &str) -> Builder {
        let traceparent = format!("00-{}-{:016x}-01", self.trace_id, rand::random::<u64>());
        let builder = Request::post(url)
            .header(CONTENT_TYPE, content_type)
            .header("traceparent", traceparent);
        self.baggage.iter().fold(builder, |builder, value| builder.header("baggage", value))
    }
}

pub struct Providers {
    client: HttpClient,
    charges_url: String,
    messages_url: String,
    authorization: String,
}

impl Providers {
    pub fn new(options: ProviderOptions) -> Self {
        Self {
            client: HttpClient::new(),
            charges_url: format!("{}/v1/charges", options.payment_url),
            messages_url: format!("{}/v1/messages", options.sms_url),
            authorization: format!("Bearer {}", options.provider_api_key),
        }
    }

    /// Returns the charge's ID, or `None` if the card was declined.
    pub async fn create_charge(
        &self,
        context: &TraceContext,
        charge: &Charge,
    ) -> anyhow::Result<Option<String>> {
        #[derive(Deserialize)]
        struct CreatedCharge {
            id: String,
        }

        let request = context
            .build_post(&self.charges_url, "application/json")
            .header(AUTHORIZATION, &self.authorization)
            .header("idempotency-key", format!("{:032x}", rand::random::<u128>()))
            .body(serde_json::to_string(charge)?)?;
        match self.client.send(request).await? {
            (StatusCode::CREATED, body) => {
                Ok(Some(serde_json::from_slice::<CreatedCharge>(&body)?.id))
            }
            (StatusCode::PAYMENT_REQUIRED, _) => Ok(None),
            (status, _) => bail!("payment provider answered {status}"),
        }
    }

    pub async fn send_message(
        &self,
        context: &TraceContext,
        phone: &str,
        text: &str,
    ) -> anyhow::Result<()> {
        let form = form_urlencoded::Serializer::new(String::new())
            .extend_pairs([("to", phone), ("text", text)])
            .finish();
        let request = context
            .build_post(&self.messages_url, "application/x-www-form-urlencoded")
            .header(AUTHORIZATION, &self.authorization)
            .body(form)?;
        let (status, _) = self.client.send(request).await?;
        ensure!(status.is_success(), "SMS provider answered {status}");
        Ok(())
    }

    pub async fn report_order(&self, context: &TraceContext, order_id: i64) -> anyhow::Result<()> {
        let body = json!({ "order_id": order_id }).to_string();
        self.client.send(context.build_post(ANALYTICS_URL, "application/json").body(body)?).await?;
        Ok(())
    }
}
