//! Tokens, the login form, and the headers that restrict the browser.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use axum::Form;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use axum_extra::extract::CookieJar;
use axum_extra::extract::cookie::{Cookie, SameSite};
use maud::html;
use parking_lot::Mutex;
use serde::Deserialize;
use subtle::ConstantTimeEq;

use crate::WebError;
use crate::error::PageError;
use crate::layout::Page;
use crate::sessions::Sessions;

/// It has the ID of a session, never a token.
const COOKIE_NAME: &str = "shadowtee_token";
const TOKEN_FILES: [(Access, &str); 2] =
    [(Access::Admin, "ui-admin.token"), (Access::ReadOnly, "ui-read.token")];
const SIGNED_OUT_MESSAGE: &str =
    "You are signed out, so nothing was accepted or changed. Sign in, and submit the form again.";
const MIN_TOKEN_LENGTH: usize = 32;
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'";

/// What the holder of a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadOnly,
    Admin,
}

tokio::task_local! {
    /// That of the request which is being handled, once it has been admitted.
    pub static CURRENT_ACCESS: Access;
}

pub struct Tokens {
    tokens: Vec<(Access, String)>,
    sessions: Mutex<Sessions>,
}

/// Writes each UI token that `directory` lacks. Returns the paths of the new files.
pub fn write_tokens(directory: &Path) -> Result<Vec<PathBuf>, WebError> {
    let mut paths: Vec<_> = TOKEN_FILES.iter().map(|(_, name)| directory.join(name)).collect();
    paths.retain(|path| !path.exists());
    for path in &paths {
        let file = File::options().write(true).create_new(true).mode(0o600).open(path);
        file.and_then(|mut file| writeln!(file, "{}", hex::encode(rand::random::<[u8; 24]>())))
            .map_err(|source| WebError::Token { path: path.clone(), source })?;
    }
    Ok(paths)
}

impl Tokens {
    pub fn load(directory: &Path) -> Result<Self, WebError> {
        let read_token = |path: &Path| {
            let token =
                std::fs::read_to_string(path)?.trim_start_matches('\u{feff}').trim().to_owned();
            if token.len() < MIN_TOKEN_LENGTH {
                let reason = format!("it has fewer than {MIN_TOKEN_LENGTH} characters");
                return Err(std::io::Error::new(ErrorKind::InvalidData, reason));
            }
            Ok(token)
        };
        let tokens = TOKEN_FILES.map(|(access, name)| {
            let path = directory.join(name);
            Ok((access, read_token(&path).map_err(|source| WebError::Token { path, source })?))
        });
        let tokens = tokens.into_iter().collect::<Result<_, _>>()?;
        Ok(Self { tokens, sessions: Mutex::default() })
    }

    fn end_session(&self, cookies: &CookieJar) {
        if let Some(cookie) = cookies.get(COOKIE_NAME) {
            self.sessions.lock().end_session(cookie.value());
        }
    }

    fn find_access(&self, token: &str) -> Option<Access> {
        let mut tokens = self.tokens.iter();
        tokens
            .find(|(_, known)| known.as_bytes().ct_eq(token.as_bytes()).into())
            .map(|(access, _)| *access)
    }
}

/// Admits a request with a session in its cookie or a token in `Authorization`. Only an admin may
/// change anything.
pub async fn require_token(
    State(tokens): State<Arc<Tokens>>,
    cookies: CookieJar,
    mut request: Request,
    next: Next,
) -> Response {
    let authorization = request.headers().get(header::AUTHORIZATION);
    let bearer_token = authorization.and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    let access = match bearer_token {
        Some(token) => tokens.find_access(token),
        None => (cookies.get(COOKIE_NAME))
            .and_then(|cookie| tokens.sessions.lock().find_access(cookie.value(), Instant::now())),
    };
    match access {
        None => {
            let uri = request.uri();
            let page = if request.method().is_safe() {
                render_login(uri.path_and_query().map_or("/", |target| target.as_str()), None)
            } else {
                // The parent of a form's path is the page of its run.
                let target = uri.path().rsplit_once('/').map_or("/", |(parent, _)| parent);
                render_login(target, Some(SIGNED_OUT_MESSAGE))
            };
            (StatusCode::UNAUTHORIZED, page).into_response()
        }
        Some(Access::ReadOnly) if !request.method().is_safe() => {
            PageError::for_missing_admin_token().into_response()
        }
        Some(access) => {
            request.extensions_mut().insert(access);
            CURRENT_ACCESS.scope(access, next.run(request)).await
        }
    }
}

/// Whether a page of another origin sent the request. SameSite cookies do not tell the ports of one
/// host apart, and a browser sends `Sec-Fetch-Site` only over HTTPS or to `localhost`.
fn is_foreign(headers: &HeaderMap) -> bool {
    match (headers.get("sec-fetch-site"), headers.get(header::ORIGIN)) {
        (Some(site), _) => site != "same-origin",
        (None, Some(origin)) => {
            let host = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
            host.zip(headers.get(header::HOST)).is_none_or(|((_, host), own_host)| own_host != host)
        }
        (None, None) => false,
    }
}

/// Refuses a form that another origin submitted, and forbids scripts, frames and caching.
pub async fn guard_browser(request: Request, next: Next) -> Response {
    let mut response = if is_foreign(request.headers()) && !request.method().is_safe() {
        PageError::new(StatusCode::FORBIDDEN, "The form came from another site.").into_response()
    } else {
        next.run(request).await
    };
    let fields = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response
        .headers_mut()
        .extend(fields.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

#[derive(Deserialize)]
pub struct LoginForm {
    token: String,
    /// The page that asked for a token.
    #[serde(default)]
    target: String,
}

pub async fn show_login() -> Page {
    render_login("/", None)
}

fn render_login(target: &str, problem: Option<&str>) -> Page {
    let content = html! {
        @if let Some(problem) = problem { p.problem role="alert" { (problem) } }
        p { "Paste " code { "ui-read.token" } " or " code { "ui-admin.token" } " from the credentials directory." }
        form method="post" action="/login" {
            input type="hidden" name="target" value=(target);
            input type="password" name="token" aria-label="Token" size="50" required autofocus;
            button { "Sign in" }
        }
    };
    Page::new("Sign in", content)
}

/// Whether a redirect to `target` stays on this origin.
fn is_local_target(target: &str) -> bool {
    target.starts_with('/')
        && !target.starts_with("//")
        && target.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'\\')
}

pub async fn log_in(
    State(tokens): State<Arc<Tokens>>,
    cookies: CookieJar,
    headers: HeaderMap,
    Form(form): Form<LoginForm>,
) -> Response {
    let (token, target) =
        (form.token.trim(), if is_local_target(&form.target) { &form.target } else { "/" });
    let Some(access) = tokens.find_access(token) else {
        let page = render_login(target, Some("The token is not valid."));
        return (StatusCode::UNAUTHORIZED, page).into_response();
    };
    // The new cookie replaces this one, so no later sign-out would end its session.
    tokens.end_session(&cookies);
    let session_id = tokens.sessions.lock().start_session(access, Instant::now());
    let origin = headers.get(header::ORIGIN);
    // `Strict` would withhold the cookie from a link that was shared elsewhere. No GET changes anything.
    let cookie = Cookie::build((COOKIE_NAME, session_id))
        .path("/")
        .http_only(true)
        .secure(origin.is_some_and(|origin| origin.as_bytes().starts_with(b"https:")))
        .same_site(SameSite::Lax);
    (cookies.add(cookie), Redirect::to(target)).into_response()
}

pub async fn log_out(
    State(tokens): State<Arc<Tokens>>,
    cookies: CookieJar,
) -> (CookieJar, Redirect) {
    tokens.end_session(&cookies);
    (cookies.remove(Cookie::build(COOKIE_NAME).path("/")), Redirect::to("/login"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_redirects_only_within_the_origin() {
        assert!(is_local_target("/runs/1/difference?route=POST+%2Fa"));
        for target in ["", "https://other.test/", "//other.test", "/\\other.test", "/\t/other.test"]
        {
            assert!(!is_local_target(target), "{target}");
        }
    }

    #[test]
    fn the_origin_decides_where_a_browser_sends_no_fetch_metadata() {
        let check_origin = |origin| {
            let fields = [(header::HOST, "ui.test:8080"), (header::ORIGIN, origin)];
            is_foreign(
                &fields
                    .into_iter()
                    .map(|(name, value)| (name, HeaderValue::from_static(value)))
                    .collect(),
            )
        };
        let origins =
            ["http://ui.test:8080", "http://ui.test:9090", "http://other.test:8080", "null"];
        assert_eq!(origins.map(check_origin), [false, true, true, true]);
    }
}
