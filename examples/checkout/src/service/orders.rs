//! Checkout and orders.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use http::{HeaderMap, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};

use super::carts::sum_cart;
use super::error::{ApiError, NOT_FOUND};
use super::outbound::TraceContext;
use super::{CustomerId, Service};
use crate::providers::Charge;
use crate::regression::{OrderSize, Regression, Version};

#[derive(Deserialize)]
pub(super) struct CheckoutRequest {
    card_number: String,
    cvc: String,
    tip_cents: i64,
    delivery_address: String,
}

struct PendingOrder {
    id: i64,
    size: OrderSize,
    total_cents: i64,
    customer_name: String,
    email: String,
    phone: String,
}

pub(super) async fn check_out(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
    Path(cart_id): Path<i64>,
    headers: HeaderMap,
    Json(request): Json<CheckoutRequest>,
) -> Result<(StatusCode, Json<Value>), ApiError> {
    let context = TraceContext::extract(&headers);
    let order = insert_order(&service, customer_id, cart_id, &request).await?;
    let charge = Charge {
        order_id: order.id,
        amount_cents: order.total_cents,
        currency: "gbp".into(),
        card_number: request.card_number,
        cvc: request.cvc,
        receipt_email: order.email,
    };
    let charge_id = service.providers.create_charge(&context, &charge).await?;
    if service.has_regression(Regression::SecondCharge, order.size) {
        drop(service.providers.create_charge(&context, &charge).await);
    }
    if service.has_regression(Regression::UndeclaredHost, order.size) {
        drop(service.providers.report_order(&context, order.id).await);
    }

    let is_paid = charge_id.is_some();
    let status = if is_paid { "paid" } else { "declined" };
    let connection = service.pool.get().await?;
    let statement = connection
        .prepare_cached("UPDATE orders SET status = $2, charge_id = $3 WHERE id = $1")
        .await?;
    connection.execute(&statement, &[&order.id, &status, &charge_id]).await?;

    if is_paid {
        // The customer does not wait for the text message.
        tokio::spawn(async move {
            let text = format!("Thanks {}, order {} is on its way.", order.customer_name, order.id);
            if let Err(error) = service.providers.send_message(&context, &order.phone, &text).await
            {
                eprintln!("text message for order {} failed: {error:#}", order.id);
            }
        });
    }
    let body = json!({ "order_id": order.id, "status": status, "total_cents": order.total_cents });
    Ok((if is_paid { StatusCode::CREATED } else { StatusCode::PAYMENT_REQUIRED }, Json(body)))
}

/// Closes the cart and inserts its order in one transaction.
async fn insert_order(
    service: &Service,
    customer_id: i64,
    cart_id: i64,
    request: &CheckoutRequest,
) -> Result<PendingOrder, ApiError> {
    let mut connection = service.pool.get().await?;
    let transaction = connection.transaction().await?;
    let statement = transaction
        .prepare_cached(
            "UPDATE carts SET status = 'ordered' FROM customers, restaurants
             WHERE carts.id = $1 AND customer_id = $2 AND status = 'open'
               AND customers.id = customer_id AND restaurants.id = restaurant_id
             RETURNING customers.name, email, phone, delivery_fee_cents",
        )
        .await?;
    let cart =
        transaction.query_opt(&statement, &[&cart_id, &customer_id]).await?.ok_or(NOT_FOUND)?;
    let (item_count, subtotal_cents) = sum_cart(&transaction, cart_id).await?;
    let tip_cents = request.tip_cents;
    let size = OrderSize { item_count, subtotal_cents, tip_cents };
    let mut total_cents = subtotal_cents.saturating_add(tip_cents);
    if !service.has_regression(Regression::WrongTotal, size) {
        total_cents = total_cents.saturating_add(cart.get("delivery_fee_cents"));
    }
    let statement = transaction
        .prepare_cached(match service.version {
            Version::V1 => {
                "INSERT INTO orders (cart_id, customer_id, subtotal_cents, tip_cents, total_cents,
                                     delivery_address, status)
                 VALUES ($1, $2, $3, $4, $5, $6, 'pending') RETURNING id"
            }
            Version::V2 | Version::V2Fixed => {
                "INSERT INTO orders (cart_id, customer_id, subtotal_cents, tip_cents, total_cents,
                                     delivery_address, status, pricing_version)
                 VALUES ($1, $2, $3, $4, $5, $6, 'pending', 2) RETURNING id"
            }
        })
        .await?;
    let address = &request.delivery_address;
    let order = transaction
        .query_one(
            &statement,
            &[&cart_id, &customer_id, &subtotal_cents, &tip_cents, &total_cents, address],
        )
        .await?;
    transaction.commit().await?;
    Ok(PendingOrder {
        id: order.get("id"),
        size,
        total_cents,
        customer_name: cart.get("name"),
        email: cart.get("email"),
        phone: cart.get("phone"),
    })
}

pub(super) async fn get_order(
    State(service): State<Arc<Service>>,
    CustomerId(customer_id): CustomerId,
    Path(order_id): Path<i64>,
) -> Result<Json<Value>, ApiError> {
    let connection = service.pool.get().await?;
    let statement = connection
        .prepare_cached(
            "SELECT cart_id, subtotal_cents, tip_cents, total_cents, delivery_address, status,
                    charge_id, to_json(created_at) #>> '{}' AS created_at, name, email, phone
             FROM orders JOIN customers ON customers.id = customer_id
             WHERE orders.id = $1 AND customer_id = $2",
        )
        .await?;
    let row =
        connection.query_opt(&statement, &[&order_id, &customer_id]).await?.ok_or(NOT_FOUND)?;
    let get_number = |column| row.get::<_, i64>(column);
    let get_text = |column| row.get::<_, Option<&str>>(column);
    Ok(Json(json!({
        "order_id": order_id,
        "cart_id": get_number("cart_id"),
        "status": get_text("status"),
        "subtotal_cents": get_number("subtotal_cents"),
        "tip_cents": get_number("tip_cents"),
        "total_cents": get_number("total_cents"),
        "charge_id": get_text("charge_id"),
        "created_at": get_text("created_at"),
        "delivery_address": get_text("delivery_address"),
        "customer": { "name": get_text("name"), "email": get_text("email"), "phone": get_text("phone") },
    })))
}
