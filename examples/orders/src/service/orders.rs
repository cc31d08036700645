//! Creates, reads and cancels orders.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use deadpool_postgres::Transaction;
use example_checkout::{ApiError, CustomerId, NOT_FOUND, TraceContext};
use http::{HeaderMap, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio_postgres::types::ToSql;

use super::{Service, Version};
use crate::regression::{
    FREE_TICKET_INTERVAL, MISREAD_COLUMN_QUANTITY, MISSTORED_DROPOFF, OMITTED_REFUND_QUANTITY,
    WRONG_MESSAGE_QUANTITY,
};

/// The time between an order's response and its confirmation message.
const MESSAGE_DELAY: Duration = Duration::from_millis(300);

#[derive(Deserialize)]
pub(super) struct OrderRequest {
    menu_item_id: i64,
    quantity: i64,
    dropoff: String,
}

struct PaidOrder {
    id: String,
    customer_id: i64,
    restaurant_id: i64,
    total_cents: i64,
    charge_id: String,
    request: OrderRequest,
}

fn compute_preparation_minutes(quantity: i64) -> i64 {
    10 + 2 * quantity
}

pub(super) async fn create_order(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
    headers: HeaderMap,
    Json(request): Json<OrderRequest>,
) -> Result<(StatusCode, Json<Value>), ApiError> {
    let connection = service.pool.get().await?;
    let select = connection
        .prepare_cached(
            "SELECT restaurant_id, price_cents * $3 + delivery_fee_cents AS total_cents, phone
             FROM menu_items JOIN restaurants ON restaurants.id = restaurant_id, customers
             WHERE menu_items.id = $1 AND customers.id = $2",
        )
        .await?;
    let quantity = request.quantity;
    let quote = connection
        .query_opt(&select, &[&request.menu_item_id, &customer_id, &quantity])
        .await?
        .ok_or(NOT_FOUND)?;
    drop(connection);

    let context = TraceContext::extract(&headers);
    let id = format!("ord_{:032x}", rand::random::<u128>());
    let (restaurant_id, total_cents) = (quote.get("restaurant_id"), quote.get("total_cents"));
    let charge = json!({ "order_id": id, "amount_cents": total_cents });
    let charge_id = service.call_provider(&context, "/v1/charges", charge).await?;
    let order = PaidOrder { id, customer_id, restaurant_id, total_cents, charge_id, request };
    let ticket = store_order(&service, &order).await?;

    let is_wrong = service.is_regressed() && quantity == WRONG_MESSAGE_QUANTITY;
    let message = json!({
        "to": quote.get::<_, &str>("phone"),
        "order_id": order.id,
        "preparation_minutes": compute_preparation_minutes(if is_wrong { 1 } else { quantity }),
    });
    tokio::spawn(send_confirmation(service, context, message));
    let body = json!({ "order_id": order.id, "ticket": ticket, "total_cents": total_cents });
    Ok((StatusCode::CREATED, Json(body)))
}

/// Commits `order` with its updates of the hot rows, and returns its ticket.
async fn store_order(service: &Service, order: &PaidOrder) -> Result<i64, ApiError> {
    let OrderRequest { menu_item_id, quantity, dropoff } = &order.request;
    let mut connection = service.pool.get().await?;
    let transaction = connection.transaction().await?;
    add_stock(&transaction, *menu_item_id, -quantity).await?;
    let update = transaction
        .prepare_cached(
            "UPDATE restaurants SET order_count = order_count + 1 WHERE id = $1
             RETURNING order_count",
        )
        .await?;
    let ticket: i64 = transaction.query_one(&update, &[&order.restaurant_id]).await?.get(0);

    let is_misstored = service.is_regressed() && dropoff == MISSTORED_DROPOFF;
    let dropoff = if is_misstored { "door" } else { dropoff };
    let values: [&(dyn ToSql + Sync); 10] = [
        &order.id,
        &order.customer_id,
        &order.restaurant_id,
        menu_item_id,
        quantity,
        &ticket,
        &order.total_cents,
        &dropoff,
        &order.charge_id,
        &compute_preparation_minutes(*quantity),
    ];
    let insert = if service.version == Version::V1 {
        "INSERT INTO orders VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)"
    } else {
        "INSERT INTO orders VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, DEFAULT, DEFAULT, $10)"
    };
    let insert = transaction.prepare_cached(insert).await?;
    transaction.execute(&insert, &values[..insert.params().len()]).await?;

    let is_free = ticket % FREE_TICKET_INTERVAL == 0 && !service.is_regressed();
    let commission_cents = if is_free { 0 } else { order.total_cents / 10 };
    insert_ledger_entry(&transaction, &order.id, order.total_cents, commission_cents).await?;
    transaction.commit().await?;
    Ok(ticket)
}

#[allow(clippy::print_stderr, reason = "an example")]
async fn send_confirmation(service: Arc<Service>, context: TraceContext, message: Value) {
    tokio::time::sleep(MESSAGE_DELAY).await;
    if let Err(error) = service.call_provider(&context, "/v1/messages", message).await {
        eprintln!("cannot send the confirmation: {error:#}");
    }
}

pub(super) async fn get_order(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
    Path(order_id): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let connection = service.pool.get().await?;
    let select = connection
        .prepare_cached(
            "SELECT *, to_json(created_at) #>> '{}' AS created_at_text
             FROM orders WHERE id = $1 AND customer_id = $2",
        )
        .await?;
    let order =
        connection.query_opt(&select, &[&order_id, &customer_id]).await?.ok_or(NOT_FOUND)?;
    let quantity: i64 = order.get("quantity");
    let stored_minutes: Option<i64> =
        if service.version == Version::V1 { None } else { order.get("preparation_minutes") };
    let is_misread = service.is_regressed() && quantity == MISREAD_COLUMN_QUANTITY;
    let preparation_minutes = match stored_minutes {
        Some(minutes) if is_misread => minutes * 60,
        Some(minutes) => minutes,
        None => compute_preparation_minutes(quantity),
    };
    Ok(Json(json!({
        "order_id": order_id,
        "status": order.get::<_, &str>("status"),
        "ticket": order.get::<_, i64>("ticket"),
        "quantity": quantity,
        "total_cents": order.get::<_, i64>("total_cents"),
        "dropoff": order.get::<_, &str>("dropoff"),
        "preparation_minutes": preparation_minutes,
        "created_at": order.get::<_, &str>("created_at_text"),
    })))
}

/// Returns status 409 if the direct writer has accepted the order.
pub(super) async fn cancel_order(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
    Path(order_id): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let mut connection = service.pool.get().await?;
    let transaction = connection.transaction().await?;
    let update = transaction
        .prepare_cached(
            "UPDATE orders SET status = 'cancelled'
             WHERE id = $1 AND customer_id = $2 AND status = 'placed'
             RETURNING menu_item_id, quantity, total_cents",
        )
        .await?;
    let Some(order) = transaction.query_opt(&update, &[&order_id, &customer_id]).await? else {
        transaction.rollback().await?;
        return Err(ApiError::Client(StatusCode::CONFLICT, "not_cancellable"));
    };
    let (quantity, total_cents): (i64, i64) = (order.get("quantity"), order.get("total_cents"));
    add_stock(&transaction, order.get("menu_item_id"), quantity).await?;
    if !(service.is_regressed() && quantity == OMITTED_REFUND_QUANTITY) {
        insert_ledger_entry(&transaction, &order_id, -total_cents, 0).await?;
    }
    transaction.commit().await?;
    Ok(Json(json!({ "order_id": order_id, "status": "cancelled" })))
}

async fn add_stock(
    transaction: &Transaction<'_>,
    menu_item_id: i64,
    increment: i64,
) -> Result<(), ApiError> {
    let update = transaction
        .prepare_cached("UPDATE menu_items SET stock = stock + $2 WHERE id = $1")
        .await?;
    transaction.execute(&update, &[&menu_item_id, &increment]).await?;
    Ok(())
}

async fn insert_ledger_entry(
    transaction: &Transaction<'_>,
    order_id: &str,
    amount_cents: i64,
    commission_cents: i64,
) -> Result<(), ApiError> {
    let insert = transaction
        .prepare_cached(
            "INSERT INTO ledger_entries (order_id, amount_cents, commission_cents)
             VALUES ($1, $2, $3)",
        )
        .await?;
    transaction.execute(&insert, &[&order_id, &amount_cents, &commission_cents]).await?;
    Ok(())
}
