//! Failures of a request, as pages.

use std::fmt::Display;

use axum::body::to_bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use maud::html;
use shadowtee_capture::RunId;
use shadowtee_cluster::ControllerError;
use shadowtee_log::LogError;

use crate::layout::Page;
use crate::pages::nodes::render_problems;

const MAX_REJECTION_BYTES: usize = 4096;

pub struct PageError {
    status: StatusCode,
    pub message: String,
    problems: Vec<String>,
    /// What became of a submitted form.
    outcome: Option<&'static str>,
    /// The run to which the page links.
    run: Option<RunId>,
}

impl PageError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self {
            status,
            message: message.to_string(),
            problems: Vec::new(),
            outcome: None,
            run: None,
        }
    }

    pub fn from_internal(error: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, error)
    }

    pub fn for_missing_admin_token() -> Self {
        Self::new(StatusCode::FORBIDDEN, "This needs the admin token.")
    }

    /// For a failed lookup, whose refusal means that there is no such run.
    pub fn from_lookup(error: ControllerError) -> Self {
        match error {
            ControllerError::Refused(reason) => Self::new(StatusCode::NOT_FOUND, reason),
            error => error.into(),
        }
    }

    /// Adds a link to the page of `run`.
    pub fn with_run(self, run: RunId) -> Self {
        Self { run: Some(run), ..self }
    }

    /// Says what an outage has meant for a submitted form. A reload would not submit it again.
    pub fn with_outcome(self, outcome: &'static str) -> Self {
        Self { outcome: Some(outcome), ..self }
    }
}

impl From<ControllerError> for PageError {
    fn from(error: ControllerError) -> Self {
        match error {
            ControllerError::Refused(reason) => Self::new(StatusCode::BAD_REQUEST, reason),
            ControllerError::Unavailable(_) => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
            ControllerError::LogUnavailable { shard_index, node_problems } => {
                let message = format!("No leader of log shard {shard_index} answers.");
                Self {
                    problems: node_problems,
                    ..Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
                }
            }
        }
    }
}

impl From<LogError> for PageError {
    fn from(error: LogError) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        let is_transient = self.status == StatusCode::SERVICE_UNAVAILABLE;
        let content = html! {
            p { (self.message) }
            (render_problems(&self.problems))
            @if is_transient { p.muted { (self.outcome.unwrap_or("This page reloads until the cluster has recovered.")) } }
            p {
                @if let Some(run) = self.run { a href={ "/runs/" (run) } { "Back to run " (run) } " · " }
                a href="/" { "All runs" }
            }
        };
        let page = Page::new(self.status.to_string(), content)
            .with_refresh(is_transient && self.outcome.is_none());
        (self.status, page).into_response()
    }
}

/// Turns the framework's plain answer to an unknown path or an invalid parameter into a page.
pub async fn render_rejection(response: Response) -> Response {
    let (status, content_type) = (response.status(), response.headers().get(header::CONTENT_TYPE));
    if !status.is_client_error()
        || content_type.is_some_and(|value| value.as_bytes().starts_with(b"text/html"))
    {
        return response;
    }
    let body = to_bytes(response.into_body(), MAX_REJECTION_BYTES).await.unwrap_or_default();
    let message = String::from_utf8_lossy(&body);
    PageError::new(status, if body.is_empty() { "There is no such page." } else { &message })
        .into_response()
}
