//! The frame that every page shares.

use axum::response::{Html, IntoResponse, Response};
use maud::{Markup, PreEscaped, html};
use shadowtee_report::render_document;

use crate::auth::{Access, CURRENT_ACCESS};

const REFRESH_SECONDS: u32 = 10;

pub struct Page {
    title: String,
    content: Markup,
    is_live: bool,
}

impl Page {
    pub fn new(title: impl Into<String>, content: Markup) -> Self {
        Self { title: title.into(), content, is_live: false }
    }

    /// Makes the browser reload the page periodically if `is_live`.
    pub fn with_refresh(self, is_live: bool) -> Self {
        Self { is_live, ..self }
    }
}

impl IntoResponse for Page {
    fn into_response(self) -> Response {
        let head = html! {
            @if self.is_live { meta http-equiv="refresh" content=(REFRESH_SECONDS); }
            style { (PreEscaped(include_str!("ui.css"))) }
        };
        let body = html! {
            nav {
                strong { "shadowtee" }
                a href="/" { "Runs" }
                a href="/nodes" { "Nodes" }
                a href="/audit" { "Audit log" }
                @if let Ok(access) = CURRENT_ACCESS.try_get() {
                    form method="post" action="/logout" {
                        span.badge { @if access == Access::Admin { "admin" } @else { "read-only" } }
                        button { "Sign out" }
                    }
                }
            }
            main { h1 { (self.title) } (self.content) }
        };
        Html(render_document(&format!("{} · shadowtee", self.title), head, body)).into_response()
    }
}

/// Returns a table with `headers`, or `empty_text` if there is no row. Each row is its cells.
pub fn render_table(
    headers: &[&str],
    rows: impl IntoIterator<Item = Markup>,
    empty_text: &str,
) -> Markup {
    let rows: Vec<_> = rows.into_iter().collect();
    html! {
        @if rows.is_empty() {
            p.muted { (empty_text) }
        } @else {
            table.list {
                tr { @for header in headers { th { (header) } } }
                @for row in rows { tr { (row) } }
            }
        }
    }
}
