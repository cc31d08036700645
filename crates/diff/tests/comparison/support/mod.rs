//! A simulated service, and a worker that drives the comparison of its requests.

mod behavior;
mod execution;
mod session;

pub use behavior::*;
pub use execution::*;
pub use session::*;

/// Asserts the description of a `GET` with these bodies in a new session.
#[track_caller]
pub fn assert_bodies(bodies: [&str; 3], expected: &str) {
    assert_eq!(Session::new().describe("GET /a", bodies.map(respond_ok)), expected, "{bodies:?}");
}

/// Like [`assert_bodies`], for the JSON values of one field.
#[track_caller]
pub fn assert_field(name: &str, values: [&str; 3], expected: &str) {
    let bodies = values.map(|value| format!("{{\"{name}\":{value}}}"));
    assert_bodies(bodies.each_ref().map(String::as_str), expected);
}
