//! Failures of a request, as pages.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use maud::html;
use shadowtee_cluster::ControllerError;
use shadowtee_log::LogError;

use crate::layout::Page;

pub struct PageError(pub StatusCode, pub String);

impl From<ControllerError> for PageError {
    fn from(error: ControllerError) -> Self {
        let is_refused = matches!(error, ControllerError::Refused(_));
        Self(
            if is_refused { StatusCode::BAD_REQUEST } else { StatusCode::SERVICE_UNAVAILABLE },
            error.to_string(),
        )
    }
}

impl From<LogError> for PageError {
    fn from(error: LogError) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        let Self(status, message) = self;
        (status, Page::new(status.to_string(), html! { p { (message) } })).into_response()
    }
}
