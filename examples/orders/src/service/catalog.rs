//! Reads of rows that other sessions and the direct writer change.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use example_checkout::{ApiError, CustomerId, NOT_FOUND};
use serde_json::{Value, json};

use super::Service;
use crate::regression::QUEUE_LENGTH;

pub(super) async fn get_account(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
) -> Result<Json<Value>, ApiError> {
    let connection = service.pool.get().await?;
    let select =
        connection.prepare_cached("SELECT name, credit_cents FROM customers WHERE id = $1").await?;
    let customer = connection.query_opt(&select, &[&customer_id]).await?.ok_or(NOT_FOUND)?;
    let credit_cents: i64 = customer.get("credit_cents");
    Ok(Json(json!({
        "name": customer.get::<_, &str>("name"),
        "credit_cents": if service.is_regressed() { credit_cents / 100 } else { credit_cents },
    })))
}

/// Its two statements have separate snapshots, so another's commit can fall between them.
pub(super) async fn get_menu(
    State(service): State<Arc<Service>>,
    Path(restaurant_id): Path<i64>,
) -> Result<Json<Value>, ApiError> {
    let connection = service.pool.get().await?;
    let select = connection
        .prepare_cached("SELECT delivery_fee_cents, order_count FROM restaurants WHERE id = $1")
        .await?;
    let restaurant = connection.query_opt(&select, &[&restaurant_id]).await?.ok_or(NOT_FOUND)?;
    let select = connection
        .prepare_cached(
            "SELECT id, price_cents, stock FROM menu_items WHERE restaurant_id = $1 ORDER BY id",
        )
        .await?;
    let items = connection.query(&select, &[&restaurant_id]).await?;
    let items = items.iter().map(|item| {
        json!({
            "menu_item_id": item.get::<_, i64>("id"),
            "price_cents": item.get::<_, i64>("price_cents"),
            "stock": item.get::<_, i64>("stock"),
        })
    });
    let order_count: i64 = restaurant.get("order_count");
    let queue_position = if service.is_regressed() {
        (order_count + 1) % QUEUE_LENGTH
    } else {
        order_count % QUEUE_LENGTH + 1
    };
    Ok(Json(json!({
        "delivery_fee_cents": restaurant.get::<_, i64>("delivery_fee_cents"),
        "queue_position": queue_position,
        "items": items.collect::<Value>(),
    })))
}
