//! What a request's `baggage` member tells the tee that sees the request's calls.

use std::sync::LazyLock;

use shadowtee_capture::{
    BAGGAGE_HEADER, CallContext, DropReason, IneligibleReason, SANDBOX_VARIABLE,
};

use crate::Direction;

/// The headers that list what a signature covers, as in Signature Version 4 and RFC 9421.
const SIGNATURE_HEADERS: [&str; 3] = ["authorization", "signature", "signature-input"];

static IS_SANDBOXED: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os(SANDBOX_VARIABLE).is_some());

/// Why an exchange is not copied.
#[derive(Clone, Copy)]
pub(super) enum Skip {
    Ineligible(IneligibleReason),
    Dropped(DropReason),
}

/// The context of a copied request, or the reason that it and its calls are not copied, as in
/// `shadowtee=sampling`.
pub(super) type Member = Result<CallContext, Skip>;

/// Finds the member in the value of a `baggage` header.
pub(super) fn parse_member(header_value: &[u8]) -> Option<Member> {
    if let Some(context) = CallContext::from_baggage(header_value) {
        return Some(Ok(context));
    }
    let value = CallContext::find_member_value(header_value)?;
    let ineligible = IneligibleReason::ALL.iter().copied().map(Skip::Ineligible);
    let dropped = DropReason::ALL.iter().copied().map(Skip::Dropped);
    ineligible.chain(dropped).find(|skip| skip.as_str().as_bytes() == value).map(Err)
}

/// Whether a host must forward the `baggage` of a request with `target` and `headers` unchanged: a
/// signature covers it, or it has a worker's context. A user's own member is never forwarded.
pub fn must_keep_baggage<'a>(
    direction: Direction,
    target: &[u8],
    headers: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
) -> bool {
    let is_named = |name: &[u8], expected: &str| name.eq_ignore_ascii_case(expected.as_bytes());
    let mut values = headers.clone().filter(|field| is_named(field.0, BAGGAGE_HEADER)).peekable();
    let is_signed = || {
        let contains =
            |text: &[u8], word: &str| memchr::memmem::find(text, word.as_bytes()).is_some();
        let lists = headers
            .clone()
            .filter(|field| SIGNATURE_HEADERS.iter().any(|it| is_named(field.0, it)));
        let parameters =
            target.split(|&byte| byte == b'&').filter(|it| contains(it, "SignedHeaders="));
        lists.map(|field| field.1).any(|list| contains(list, BAGGAGE_HEADER))
            || parameters.into_iter().any(|list| contains(list, BAGGAGE_HEADER))
    };
    *IS_SANDBOXED
        || (values.peek().is_some()
            && is_signed()
            && (direction == Direction::Outbound
                || values.all(|field| CallContext::find_member_value(field.1).is_none())))
}

/// Returns `member`, followed by every member of `header_values` that is not shadowtee's.
///
/// It comes first because a propagator with lower limits drops members from the end. It is omitted if
/// it does not fit, which leaves the request's calls without a context.
pub(super) fn build_baggage<'a>(
    member: Option<Member>,
    header_values: impl Iterator<Item = &'a [u8]>,
) -> Vec<u8> {
    let mut baggage = match member {
        Some(Ok(context)) => context.encode_member(&mut [0; _]).to_vec(),
        Some(Err(skip)) => [CallContext::MEMBER_KEY, "=", skip.as_str()].concat().into_bytes(),
        None => Vec::new(),
    };
    let member_length = baggage.len();
    for other_members in header_values.map(CallContext::strip_from_baggage) {
        if !baggage.is_empty() && !other_members.is_empty() {
            baggage.push(b',');
        }
        baggage.extend_from_slice(&other_members);
    }
    if let Some(other_members) = baggage.get(member_length + 1..)
        && member.is_some()
        && !CallContext::fits_in_baggage(other_members)
    {
        baggage.drain(..=member_length);
    }
    baggage
}

impl Skip {
    fn as_str(self) -> &'static str {
        match self {
            Self::Ineligible(reason) => reason.as_str(),
            Self::Dropped(reason) => reason.as_str(),
        }
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{CaptureId, Slot};

    use super::*;

    #[test]
    fn signed_baggage_is_kept_unless_a_user_has_put_a_member_in_it() {
        let must_keep = |direction, target: &str, baggage, signature| {
            let headers: [(&str, &str); 2] = [("Baggage", baggage), signature];
            let headers =
                headers.into_iter().map(|(name, value)| (name.as_bytes(), value.as_bytes()));
            must_keep_baggage(direction, target.as_bytes(), headers)
        };
        for (target, signature, is_signed) in [
            ("/", ("Authorization", "AWS4-HMAC-SHA256 SignedHeaders=baggage;host"), true),
            ("/", ("signature-input", r#"sig1=("@method" "baggage")"#), true),
            ("/?a=1&X-Amz-SignedHeaders=baggage%3Bhost", ("accept", "*/*"), true),
            ("/?X-Amz-SignedHeaders=host&item=baggage", ("authorization", "Bearer a"), false),
        ] {
            assert_eq!(must_keep(Direction::Outbound, target, "shadowtee=a", signature), is_signed);
            assert_eq!(must_keep(Direction::Inbound, target, "a=1", signature), is_signed);
            assert!(!must_keep(Direction::Inbound, target, "shadowtee=a", signature));
        }
    }

    #[test]
    fn never_takes_the_header_past_the_w3c_limits() {
        let context = CallContext { parent: CaptureId([0; 16]), slot: Slot::default() };
        let max_value_bytes = 8192 - CallContext::MAX_MEMBER_BYTES - ",a=".len();
        let build_value = |length| format!("a={}", "x".repeat(length));
        let build_members = |count| vec!["a=1"; count].join(",");
        for (fitting, excessive) in [
            (build_value(max_value_bytes), build_value(max_value_bytes + 1)),
            (build_members(63), build_members(64)),
        ] {
            let build = |value: &str| {
                let values = ["shadowtee=forged", value].map(str::as_bytes);
                String::from_utf8(build_baggage(Some(Ok(context)), values.into_iter())).unwrap()
            };
            assert_eq!(build(&fitting), format!("{context},{fitting}"));
            assert_eq!(build(&excessive), excessive);
        }
    }
}
