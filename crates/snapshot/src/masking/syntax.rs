//! Checks that a scalar has the text form of its type. The maskers of these types copy what they take
//! for syntax, so they must not get a value of another type.

use std::net::IpAddr;

use shadowtee_masking::ColumnType;

pub(super) type SyntaxPredicate = fn(&str) -> bool;

/// Returns `None` if `column_type` has no check.
pub(super) fn get_syntax_predicate(column_type: &ColumnType) -> Option<SyntaxPredicate> {
    Some(match column_type {
        ColumnType::Integer => |value| value.parse::<i64>().is_ok(),
        ColumnType::Numeric => |value| value.replace(['$', ','], "").parse::<f64>().is_ok(),
        ColumnType::Boolean => |value| matches!(value, "t" | "f" | "true" | "false"),
        ColumnType::DateTime => is_date_time,
        ColumnType::Inet => |value| {
            let (address, prefix_length) = value.split_once('/').unwrap_or((value, "0"));
            address.parse::<IpAddr>().is_ok() && prefix_length.parse::<u8>().is_ok()
        },
        _ => return None,
    })
}

fn is_date_time(value: &str) -> bool {
    let iso_value = value.strip_suffix(" BC").unwrap_or(value);
    matches!(value, "infinity" | "-infinity")
        || iso_value.bytes().all(|byte| byte.is_ascii_digit() || b"-:.+ ".contains(&byte))
}
