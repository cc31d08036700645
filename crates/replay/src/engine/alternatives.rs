//! The second form of a request whose masked capture does not say what production received. It does no I/O.

use shadowtee_capture::{Capture, Headers, Outcome};
use shadowtee_diff::{Comparator, Observation, Round, SessionState, is_safe_method};

use crate::context::RunContext;
use crate::credentials::{AssumedSignature, SignatureChoice};
use crate::request::PreparedRequest;

const IF_NONE_MATCH: &str = "if-none-match";
const NOT_MODIFIED: u16 = 304;

/// Decides which form's round counts. The fields are in order of precedence.
#[derive(PartialEq, PartialOrd)]
pub(super) struct RoundRank {
    has_production_status: bool,
    has_other_candidate_status: bool,
    is_reproduced: bool,
    do_sides_differ: bool,
    /// Their values are compared only in the round that counts.
    has_effects: bool,
    /// Such a round passed the signature check, and so has run more of the service's logic.
    is_reproduced_with_valid_signature: bool,
}

fn get_status(outcome: &Outcome) -> Option<u16> {
    outcome.response().map(|response| response.status)
}

/// Ranks `round`, in which the sides got `request`.
pub(super) fn rank_round(
    comparator: &Comparator,
    request: &PreparedRequest,
    round: &Round,
) -> RoundRank {
    let control_status = get_status(&round.control.outcome);
    let is_reproduced = comparator.measure_distance(round) == 0;
    RoundRank {
        has_production_status: control_status
            == get_status(&round.production.capture.exchange.outcome),
        has_other_candidate_status: get_status(&round.candidate.outcome) != control_status,
        is_reproduced,
        do_sides_differ: comparator.do_sides_differ(round),
        has_effects: !round.control.effects.is_empty(),
        is_reproduced_with_valid_signature: is_reproduced
            && request.assumed_signature != Some(AssumedSignature::Invalid),
    }
}

/// Whether the sides have executed a write that production refused for its signature. Their memory may have it.
pub(super) fn has_executed_forgery(request: &PreparedRequest, round: &Round) -> bool {
    let exchange = &round.production.capture.exchange;
    request.signature == SignatureChoice::Valid
        && !is_safe_method(&exchange.request.method)
        && get_status(&round.control.outcome) != get_status(&exchange.outcome)
}

/// Returns the other request that production may have received, given the `round` of the `first` one.
pub(super) fn prepare_alternative(
    context: &RunContext,
    first: &PreparedRequest,
    round: &Round,
    identifiers: &mut SessionState,
) -> Option<PreparedRequest> {
    let capture = &round.production.capture;
    // Production may have refused a request for its signature or despite it.
    match first.assumed_signature.and_then(AssumedSignature::get_alternative) {
        Some(signature) => context.prepare_request(capture, identifiers, signature),
        None => prepare_revalidation(context, first, round, capture),
    }
}

/// Production's 304 says that the client had the current entity tag, which masking has changed. Each side gets
/// the tag of its own response. If the responses differ, both get the control's, as the client would send.
fn prepare_revalidation(
    context: &RunContext,
    first: &PreparedRequest,
    round: &Round,
    capture: &Capture,
) -> Option<PreparedRequest> {
    capture.exchange.request.headers.get(IF_NONE_MATCH)?;
    if get_status(&capture.exchange.outcome) != Some(NOT_MODIFIED)
        || get_status(&round.control.outcome) == Some(NOT_MODIFIED)
    {
        return None;
    }
    let control_tag = get_entity_tag(&round.control)?;
    let own_tag =
        get_entity_tag(&round.candidate).filter(|_| !context.comparator.do_sides_differ(round));
    let tags = [own_tag.unwrap_or(control_tag), control_tag];
    let sides = first.sides.iter().zip(tags).map(|((request, _), tag)| {
        let mut request = request.clone();
        let other_fields = request.headers.iter().filter(|field| field.0 != IF_NONE_MATCH);
        request.headers = Headers::from_iter(other_fields.chain([(IF_NONE_MATCH, tag)]));
        context.encode_request(request, capture)
    });
    Some(PreparedRequest { sides: sides.collect::<Option<_>>()?, ..*first })
}

fn get_entity_tag(side: &Observation) -> Option<&[u8]> {
    side.outcome.response()?.headers.get("etag")
}
