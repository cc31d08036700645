//! What a request's `baggage` member tells the tee that sees the request's calls.

use shadowtee_capture::{CallContext, DropReason, IneligibleReason};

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
