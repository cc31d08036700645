//! Menus and carts.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use deadpool_postgres::GenericClient;
use http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::{ApiError, NOT_FOUND};
use super::{CustomerId, Service};

#[derive(Deserialize)]
pub(super) struct NewCart {
    restaurant_id: i64,
}

#[derive(Deserialize)]
pub(super) struct NewItem {
    menu_item_id: i64,
    quantity: i64,
    note: String,
}

pub(super) async fn get_menu(
    State(service): State<Arc<Service>>,
    Path(restaurant_id): Path<i64>,
) -> Result<Json<Value>, ApiError> {
    let connection = service.pool.get().await?;
    let statement = connection
        .prepare_cached(
            "SELECT id, name, price_cents FROM menu_items WHERE restaurant_id = $1 ORDER BY id",
        )
        .await?;
    let rows = connection.query(&statement, &[&restaurant_id]).await?;
    let items: Vec<_> = rows
        .iter()
        .map(|row| {
            json!({
                "menu_item_id": row.get::<_, i64>("id"),
                "name": row.get::<_, &str>("name"),
                "price_cents": row.get::<_, i64>("price_cents"),
            })
        })
        .collect();
    if items.is_empty() {
        return Err(NOT_FOUND);
    }
    Ok(Json(json!({ "restaurant_id": restaurant_id, "items": items })))
}

pub(super) async fn create_cart(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
    Json(cart): Json<NewCart>,
) -> Result<(StatusCode, Json<Value>), ApiError> {
    let connection = service.pool.get().await?;
    let statement = connection
        .prepare_cached(
            "INSERT INTO carts (customer_id, restaurant_id) VALUES ($1, $2) RETURNING id",
        )
        .await?;
    let cart_id: i64 =
        connection.query_one(&statement, &[&customer_id, &cart.restaurant_id]).await?.get(0);
    let body = json!({ "cart_id": cart_id, "restaurant_id": cart.restaurant_id, "status": "open" });
    Ok((StatusCode::CREATED, Json(body)))
}

pub(super) async fn add_item(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
    Path(cart_id): Path<i64>,
    Json(item): Json<NewItem>,
) -> Result<Json<Value>, ApiError> {
    let connection = service.pool.get().await?;
    let statement = connection
        .prepare_cached(
            "INSERT INTO cart_items
             SELECT carts.id, menu_items.id, $4, $5 FROM carts JOIN menu_items USING (restaurant_id)
             WHERE carts.id = $1 AND customer_id = $2 AND status = 'open' AND menu_items.id = $3
             FOR SHARE OF carts
             ON CONFLICT (cart_id, menu_item_id)
             DO UPDATE SET quantity = cart_items.quantity + excluded.quantity, note = excluded.note",
        )
        .await?;
    let row_count = connection
        .execute(
            &statement,
            &[&cart_id, &customer_id, &item.menu_item_id, &item.quantity, &item.note],
        )
        .await?;
    if row_count == 0 {
        return Err(NOT_FOUND);
    }
    let (item_count, subtotal_cents) = sum_cart(&connection, cart_id).await?;
    Ok(Json(
        json!({ "cart_id": cart_id, "item_count": item_count, "subtotal_cents": subtotal_cents }),
    ))
}

/// Returns the cart's item count and subtotal in cents.
pub(super) async fn sum_cart(
    connection: &impl GenericClient,
    cart_id: i64,
) -> Result<(i64, i64), ApiError> {
    let statement = connection
        .prepare_cached(
            "SELECT coalesce(sum(quantity), 0)::bigint, coalesce(sum(quantity * price_cents), 0)::bigint
             FROM cart_items JOIN menu_items ON menu_items.id = menu_item_id WHERE cart_id = $1",
        )
        .await?;
    let row = connection.query_one(&statement, &[&cart_id]).await?;
    Ok((row.get(0), row.get(1)))
}
