//! Sources of example traffic.

mod har;
mod openapi;

pub use har::read_har;
pub use openapi::read_openapi;
pub(crate) use openapi::{ENUM_PLACEHOLDERS, TEXT_PLACEHOLDER};
use shadowtee_capture::{Exchange, RawCapture, RawOrigin};
use shadowtee_masking::Direction;

/// One unmasked exchange.
#[derive(Clone)]
pub struct Sample {
    pub(crate) direction: Direction,
    /// The path template, if the source declares one. Its values are then placeholders.
    pub(crate) template: Option<String>,
    pub(crate) exchange: Exchange,
}

impl From<&RawCapture> for Sample {
    fn from(capture: &RawCapture) -> Self {
        let is_inbound = matches!(capture.origin, RawOrigin::Inbound { .. });
        let direction = if is_inbound { Direction::Inbound } else { Direction::Outbound };
        Self { direction, template: None, exchange: capture.exchange.clone() }
    }
}

/// Iterates over the name and non-empty value of each cookie that `exchange` sends or sets.
pub(crate) fn list_cookies(exchange: &Exchange) -> impl Iterator<Item = (&str, &str)> {
    let response = exchange.outcome.received_response();
    let response_headers = response.into_iter().flat_map(|response| response.headers.iter());
    let pairs =
        exchange.request.headers.iter().chain(response_headers).flat_map(|(name, value)| {
            let pair_count = match name {
                "cookie" => usize::MAX,
                _ => usize::from(name == "set-cookie"),
            };
            str::from_utf8(value).unwrap_or_default().split(';').take(pair_count)
        });
    let cookies = pairs.filter_map(|pair| pair.trim().split_once('='));
    cookies.filter(|(_, value)| !matches!(*value, "" | "\"\""))
}
