//! The service's error responses.

use axum::Json;
use axum::response::{IntoResponse, Response};
use http::StatusCode;
use serde_json::json;

/// A failure that a handler returns as a JSON response.
pub enum ApiError {
    /// The client's mistake, with a machine-readable code.
    Client(StatusCode, &'static str),
    /// A failure of the service or of a dependency.
    Internal(anyhow::Error),
}

/// Status 404.
pub const NOT_FOUND: ApiError = ApiError::Client(StatusCode::NOT_FOUND, "not_found");

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        Self::Internal(error)
    }
}

impl From<deadpool_postgres::PoolError> for ApiError {
    fn from(error: deadpool_postgres::PoolError) -> Self {
        Self::Internal(error.into())
    }
}

impl From<tokio_postgres::Error> for ApiError {
    fn from(error: tokio_postgres::Error) -> Self {
        // SQLSTATE class 23 is an integrity constraint violation.
        if error.code().is_some_and(|state| state.code().starts_with("23")) {
            Self::Client(StatusCode::UNPROCESSABLE_ENTITY, "constraint_violated")
        } else {
            Self::Internal(error.into())
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::Client(status, code) => (status, code),
            Self::Internal(error) => {
                eprintln!("request failed: {error:#}");
                (StatusCode::INTERNAL_SERVER_ERROR, "internal")
            }
        };
        (status, Json(json!({ "error": code }))).into_response()
    }
}
