//! The deadline that a client gives a call.

use std::time::Duration;

use shadowtee_capture::Request;

/// Returns the timeout in the headers of `request`, for gRPC or Connect.
pub fn parse_timeout(request: &Request) -> Option<Duration> {
    let get_header = |name| str::from_utf8(request.headers.get(name)?).ok();
    let Some(text) = get_header("grpc-timeout") else {
        return Some(Duration::from_millis(get_header("connect-timeout-ms")?.parse().ok()?));
    };
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_hours(1),
        "M" => Duration::from_mins(1),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}
