//! Numbers and differences as text.

use shadowtee_verdict::{DifferenceKind, Example, Location};

use crate::Group;

/// Returns `count` with a comma between groups of three digits.
pub fn format_count(count: u64) -> String {
    let digits = count.to_string();
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}

/// Returns `count` and the singular or plural of `noun`, such as `1,200 requests`.
pub fn format_quantity(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", format_count(count), if count == 1 { "" } else { "s" })
}

/// Turns an RFC 3339 time in UTC into one such as `2027-01-07 12:00:00 UTC`.
pub(crate) fn format_time(time: &str) -> String {
    format!("{} UTC", time.split(['.', 'Z']).next().unwrap_or(time).replace('T', " "))
}

/// Returns a percentage. It is 0% or 100% only if `ratio` is exactly that.
pub fn format_ratio(ratio: f64) -> String {
    if ratio == 0.0 || ratio == 1.0 {
        return format!("{}%", ratio * 100.0);
    }
    let decimal_count = (-(ratio.min(1.0 - ratio) * 100.0).log10()).ceil().clamp(2.0, 8.0) as usize;
    format!("{:.decimal_count$}%", ratio * 100.0)
}

/// Returns the channel, field and kind, such as `response: status changed from 200 to 201`.
pub fn describe_group(group: &Group) -> String {
    describe_difference(&group.location, group.kind, &group.status_change)
}

/// Like [`describe_group`], for any difference.
pub fn describe_difference(
    location: &Location,
    kind: DifferenceKind,
    status_change: &Option<String>,
) -> String {
    let kind = match kind {
        DifferenceKind::TypeChanged => "changed type",
        kind => kind.as_str(),
    };
    let suffix = String::from_iter(status_change.iter().map(|change| format!(" from {change}")));
    format!("{}: {} {kind}{suffix}", location.channel, location.field)
}

/// Returns the name and value of each side that has one. The candidate is always listed.
pub fn list_values(example: &Example) -> Vec<(&'static str, &str)> {
    let references = [("production", &example.production), ("control", &example.control)];
    let references =
        references.into_iter().filter_map(|(name, value)| Some((name, value.as_deref()?)));
    references.chain([("candidate", example.candidate.as_deref().unwrap_or("(absent)"))]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rare_event_is_never_rounded_to_nothing() {
        assert_eq!(format_ratio(0.000_002), "0.0002%");
        assert_eq!(format_ratio(0.999_998), "99.9998%");
        assert_eq!(format_ratio(0.125), "12.50%");
        assert_eq!(format_count(1_234_567), "1,234,567");
    }
}
