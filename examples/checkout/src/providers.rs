//! Fake payment and SMS providers. Each writes a call to its journal before it answers.

use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use axum::extract::{Request, State};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::post;
use axum::{Form, Json, Router};
use http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::dataset::{DECLINED_CARD_SUFFIX, is_luhn_valid};

const MAX_BODY_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The address to listen on.
    #[arg(long)]
    listen: SocketAddr,
    /// The JSON Lines file to which every call is appended.
    #[arg(long)]
    journal: PathBuf,
}

/// One line of a provider's journal.
#[derive(Serialize, Deserialize)]
pub struct JournalEntry {
    pub target: String,
    pub baggage: Option<String>,
    pub body: String,
}

/// The body of `POST /v1/charges`.
#[derive(Serialize, Deserialize)]
pub struct Charge {
    pub order_id: i64,
    pub amount_cents: i64,
    pub currency: String,
    pub card_number: String,
    pub cvc: String,
    pub receipt_email: String,
}

#[derive(Deserialize)]
struct Message {
    to: String,
}

pub async fn run_payments(arguments: Arguments) -> anyhow::Result<()> {
    serve(arguments, Router::new().route("/v1/charges", post(create_charge))).await
}

pub async fn run_sms(arguments: Arguments) -> anyhow::Result<()> {
    serve(arguments, Router::new().route("/v1/messages", post(create_message))).await
}

async fn serve(arguments: Arguments, router: Router) -> anyhow::Result<()> {
    let journal = File::options()
        .create(true)
        .append(true)
        .open(&arguments.journal)
        .with_context(|| format!("cannot open journal {}", arguments.journal.display()))?;
    let layer = middleware::from_fn_with_state(Arc::new(Mutex::new(journal)), append_to_journal);
    crate::server::serve(arguments.listen, router.layer(layer)).await
}

async fn append_to_journal(
    State(journal): State<Arc<Mutex<File>>>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    let (head, body) = request.into_parts();
    let body = axum::body::to_bytes(body, MAX_BODY_BYTES).await.or(Err(StatusCode::BAD_REQUEST))?;
    let to_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let entry = JournalEntry {
        target: head.uri.to_string(),
        baggage: head.headers.get("baggage").map(|value| to_text(value.as_bytes())),
        body: to_text(&body),
    };
    let line = format!("{}\n", json!(entry));
    journal.lock().write_all(line.as_bytes()).or(Err(StatusCode::INTERNAL_SERVER_ERROR))?;
    Ok(next.run(Request::from_parts(head, body.into())).await)
}

async fn create_charge(Json(charge): Json<Charge>) -> (StatusCode, Json<Value>) {
    let (status_code, status) = if is_luhn_valid(&charge.card_number)
        && !charge.card_number.ends_with(DECLINED_CARD_SUFFIX)
    {
        (StatusCode::CREATED, "succeeded")
    } else {
        (StatusCode::PAYMENT_REQUIRED, "declined")
    };
    let id = format!("ch_{:016x}", rand::random::<u64>());
    (status_code, Json(json!({ "id": id, "status": status, "amount_cents": charge.amount_cents })))
}

async fn create_message(Form(message): Form<Message>) -> (StatusCode, Json<Value>) {
    let id = format!("sm_{:016x}", rand::random::<u64>());
    (StatusCode::CREATED, Json(json!({ "id": id, "status": "queued", "to": message.to })))
}
