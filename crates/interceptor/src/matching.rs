//! Selects the recording that answers a call. Differences between the two are the comparison's job.

use std::cmp::Reverse;

use shadowtee_capture::{Capture, Request};
use shadowtee_codec::route::match_template;
use shadowtee_config::Origin;

use crate::similarity::{FeatureCache, Features};

/// Fewer recordings of one route are all compared with a call.
const MIN_INDEXED_COUNT: usize = 256;

/// Returns the index of the recording that corresponds to `call`.
///
/// `recordings` yields one request's calls in production's order, each with whether it has already
/// answered a call. The result is the unused recording with the same origin, method and route whose
/// content is most similar, and among equally similar ones the first.
///
/// `cache` belongs to these recordings. Later calls may append recordings, but not reorder them.
pub fn find_recording<'a>(
    call: &Request,
    recordings: impl IntoIterator<Item = (&'a Capture, bool), IntoIter: Clone>,
    cache: &mut FeatureCache,
) -> Option<usize> {
    let indexed_recordings = recordings.into_iter().enumerate();
    let keep_unused = |(index, (recording, is_used)): (usize, (&'a Capture, bool))| {
        (!is_used).then_some((index, &recording.exchange.request))
    };
    // No other recording can be more similar than one with the same bytes, and these are found
    // without parsing any.
    let equal_calls = indexed_recordings.clone().filter_map(keep_unused).filter(|(_, request)| {
        (&request.target, &request.body, &request.method)
            == (&call.target, &call.body, &call.method)
            && has_same_origin(request, call)
    });
    find_most_similar(call, equal_calls, cache).or_else(|| {
        let candidates = select_route(call, indexed_recordings, |(_, (recording, _))| recording);
        let candidates = Vec::from_iter(candidates.into_iter().filter_map(keep_unused));
        find_by_rare_words(call, &candidates, cache)
            .or_else(|| find_most_similar(call, candidates.into_iter(), cache))
    })
}

/// Returns what [`find_most_similar`] would, if the recordings with a rare word of `call` prove it.
/// `candidates` is sorted by index.
fn find_by_rare_words(
    call: &Request,
    candidates: &[(usize, &Request)],
    cache: &mut FeatureCache,
) -> Option<usize> {
    if candidates.len() < MIN_INDEXED_COUNT {
        return None;
    }
    let features = Features::extract(call);
    let (holders, max_other_word_count) = cache.find_holders(&features, candidates)?;
    let compare_holder = |index| {
        let position = candidates.binary_search_by_key(&index, |candidate| candidate.0).ok()?;
        Some((cache.compare(&features, index, candidates[position].1), Reverse(index)))
    };
    let (similarity, Reverse(index)) = holders.into_iter().filter_map(compare_holder).max()?;
    (similarity.shared_word_count > max_other_word_count).then_some(index)
}

/// Returns the index of the first of the most similar `candidates`.
fn find_most_similar<'a>(
    call: &Request,
    candidates: impl Iterator<Item = (usize, &'a Request)>,
    cache: &mut FeatureCache,
) -> Option<usize> {
    let mut candidates = candidates.peekable();
    let first_candidate = candidates.next()?;
    if candidates.peek().is_none() {
        return Some(first_candidate.0);
    }
    let features = Features::extract(call);
    let (max_similarity, mut best) = (features.compare(&features), None);
    for (index, request) in [first_candidate].into_iter().chain(candidates) {
        let similarity = cache.compare(&features, index, request);
        if similarity == max_similarity {
            return Some(index);
        }
        best = best.max(Some((similarity, Reverse(index))));
    }
    best.map(|(_, Reverse(index))| index)
}

/// Keeps the items whose recording has the origin and method of `call` and the most specific
/// template that matches its path. `/{}/{}` therefore never stands in for `/v1/charges`.
pub fn select_route<'a, T>(
    call: &Request,
    items: impl Iterator<Item = T>,
    get_recording: impl Fn(&T) -> &'a Capture,
) -> Vec<T> {
    let mut selected_items = Vec::new();
    let mut best_literal_count = 0;
    // Adjacent recordings usually have the same template.
    let mut previous_match: Option<(&str, Option<usize>)> = None;
    for item in items {
        let recording = get_recording(&item);
        let request = &recording.exchange.request;
        if request.method != call.method || !has_same_origin(request, call) {
            continue;
        }
        previous_match.take_if(|(template, _)| *template != recording.route);
        let (_, literal_count) = *previous_match.get_or_insert_with(|| {
            (&recording.route, match_template(&recording.route, call.path()))
        });
        let Some(literal_count) = literal_count else { continue };
        if literal_count > best_literal_count {
            best_literal_count = literal_count;
            selected_items.clear();
        }
        if literal_count == best_literal_count {
            selected_items.push(item);
        }
    }
    selected_items
}

/// Whether two recordings have the same origin, method and route.
pub fn has_same_route(left: &Capture, right: &Capture) -> bool {
    let (left_call, right_call) = (&left.exchange.request, &right.exchange.request);
    left.route == right.route
        && left_call.method == right_call.method
        && has_same_origin(left_call, right_call)
}

fn has_same_origin(left: &Request, right: &Request) -> bool {
    let get_origin = |request: &Request| Origin::from_authority(request.scheme, &request.authority);
    left.scheme == right.scheme
        && (left.authority == right.authority
            || get_origin(left).is_some_and(|origin| Some(origin) == get_origin(right)))
}

#[cfg(test)]
pub(crate) mod tests {
    use shadowtee_capture::{
        CaptureId, CaptureKind, Exchange, Failure, Outcome, RecordHeader, Scheme, Slot, Timestamp,
    };

    use super::*;

    pub(crate) fn build_call(target: &str, body: &str) -> Request {
        Request {
            method: "POST".into(),
            scheme: Scheme::Https,
            authority: "pay.test".into(),
            target: target.into(),
            body: body.to_owned().into(),
            ..Request::default()
        }
    }

    pub(crate) fn build_recording(route: &str, request: Request) -> Capture {
        let kind = CaptureKind::UncorrelatedCall;
        let (timestamp, id, slot) = (Timestamp(0), CaptureId::default(), Slot::default());
        Capture {
            header: RecordHeader { timestamp, clock_error_us: 0, id, slot, kind },
            route: route.into(),
            latency: Default::default(),
            exchange: Exchange { request, outcome: Outcome::Failure(Failure::Reset) },
        }
    }

    fn match_in_turn(recordings: &[Capture], calls: &[Request]) -> Vec<Option<usize>> {
        let mut used_flags = vec![false; recordings.len()];
        let mut cache = FeatureCache::default();
        let match_call = |call| {
            let items = recordings.iter().zip(used_flags.iter().copied());
            let index = find_recording(call, items, &mut cache)?;
            used_flags[index] = true;
            Some(index)
        };
        calls.iter().map(match_call).collect()
    }

    fn match_bodies(recorded_bodies: &[&str], sent_bodies: &[&str]) -> Vec<Option<usize>> {
        let to_call = |body: &&str| build_call("/charges", body);
        let recordings: Vec<_> =
            recorded_bodies.iter().map(|body| build_recording("/charges", to_call(body))).collect();
        match_in_turn(&recordings, &sent_bodies.iter().map(to_call).collect::<Vec<_>>())
    }

    #[test]
    fn a_changed_call_matches_and_a_second_charge_does_not() {
        assert_eq!(match_bodies(&["amount=5"], &["amount=6", "amount=6"]), [Some(0), None]);
    }

    #[test]
    fn repeats_match_in_order_despite_random_values() {
        let recorded_bodies = ["id=7&nonce=a/b/c", "id=7&nonce=d", "id=7&nonce=e"];
        let sent_bodies = ["id=7&nonce=x", "id=7&nonce=y", "id=7&nonce=z"];
        assert_eq!(match_bodies(&recorded_bodies, &sent_bodies), [Some(0), Some(1), Some(2)]);
    }

    #[test]
    fn similar_calls_keep_their_own_answers_in_any_order() {
        let bodies = [r#"{"a":1,"b":2,"c":3}"#, r#"{"a":1,"b":2}"#, r#"{"a":2,"b":1}"#];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            assert_eq!(match_bodies(&bodies, &order.map(|index| bodies[index])), order.map(Some));
        }
        assert_eq!(match_bodies(&bodies[1..], &[r#"{"b": 1, "a": 2}"#]), [Some(1)]);
    }

    #[test]
    fn a_repeat_of_an_equal_call_visits_only_the_first_recordings() {
        let call = build_call("/charges", "poll");
        let recordings = vec![build_recording("/charges", call.clone()); 10_000];
        let visit_count = std::cell::Cell::new(0);
        let items = recordings.iter().map(|recording| {
            visit_count.set(visit_count.get() + 1);
            (recording, false)
        });
        let index = find_recording(&call, items, &mut FeatureCache::default());
        assert_eq!((index, visit_count.get()), (Some(0), 2));
    }

    #[test]
    fn each_recording_is_parsed_once_although_every_call_differs() {
        const CALL_COUNT: usize = 200;
        let build_charge = |id, nonce| build_call("/charges", &format!("id={id}&nonce={nonce}"));
        let recordings = Vec::from_iter(
            (0..CALL_COUNT).map(|id| build_recording("/charges", build_charge(id, "a"))),
        );
        let calls = Vec::from_iter((0..CALL_COUNT).rev().map(|id| build_charge(id, "b")));
        let indices = match_in_turn(&recordings, &calls);
        assert_eq!(indices, Vec::from_iter((0..CALL_COUNT).rev().map(Some)));
        let extraction_count = crate::similarity::EXTRACTION_COUNT.get();
        assert!(extraction_count <= 2 * CALL_COUNT, "{extraction_count} extractions");
    }

    #[test]
    fn thousands_of_differing_calls_are_each_compared_with_few_recordings() {
        assert_few_comparisons(|id| format!("id={id}"));
    }

    /// H9: every word of these calls is common.
    #[test]
    #[should_panic(expected = "comparisons")]
    fn differing_calls_without_a_rare_word_are_each_compared_with_few_recordings() {
        assert_few_comparisons(|id| format!("row=r{}&column=c{}", id / 64, id % 64));
    }

    fn assert_few_comparisons(format_key: fn(usize) -> String) {
        const CALL_COUNT: usize = 4000;
        let build_charge =
            |id, nonce| build_call("/charges", &format!("{}&nonce={nonce}", format_key(id)));
        let recordings = Vec::from_iter(
            (0..CALL_COUNT).map(|id| build_recording("/charges", build_charge(id, "a"))),
        );
        let calls = Vec::from_iter((0..CALL_COUNT).rev().map(|id| build_charge(id, "b")));
        let indices = match_in_turn(&recordings, &calls);
        assert_eq!(indices, Vec::from_iter((0..CALL_COUNT).rev().map(Some)));
        let comparison_count = crate::similarity::COMPARISON_COUNT.get();
        assert!(comparison_count <= 16 * CALL_COUNT, "{comparison_count} comparisons");
    }

    #[test]
    fn a_rare_word_does_not_outweigh_more_common_ones() {
        let mut bodies = vec!["amount=5&currency=eur&mode=live"; MIN_INDEXED_COUNT];
        bodies.insert(0, "rare");
        assert_eq!(match_bodies(&bodies, &["amount=5&currency=eur&note=rare"]), [Some(1)]);
    }

    #[test]
    fn a_header_separates_calls_with_equal_content() {
        let calls = ["first", "second"].map(|account| Request {
            headers: [("x-account", account)].into_iter().collect(),
            ..build_call("/charges", "")
        });
        let recordings = calls.clone().map(|call| build_recording("/charges", call));
        assert_eq!(match_in_turn(&recordings, &calls[1..]), [Some(1)]);
    }

    #[test]
    fn origin_method_and_route_must_agree() {
        let call = build_call("/charges/1", "");
        let recordings = [build_recording("/charges/{id}", call.clone())];
        let calls = [
            Request { method: "GET".into(), ..call.clone() },
            Request { scheme: Scheme::Http, ..call.clone() },
            Request { authority: "pay.test:8443".into(), ..call.clone() },
            build_call("/refunds/1", ""),
            build_call("/charges/1/capture", ""),
            Request { authority: "PAY.test:443".into(), ..build_call("/charges/2?x=1", "") },
        ];
        assert_eq!(match_in_turn(&recordings, &calls), [None, None, None, None, None, Some(0)]);
    }

    #[test]
    fn an_undeclared_route_does_not_answer_a_repeat_of_a_declared_one() {
        let charge = build_call("/v1/charges", "");
        let recordings = [
            build_recording("/{}/{}", build_call("/xq/abcdefg", "")),
            build_recording("/v1/charges", charge.clone()),
        ];
        let calls = [charge.clone(), charge, build_call("/v1/refunds", "")];
        assert_eq!(match_in_turn(&recordings, &calls), [Some(1), None, Some(0)]);
    }

    #[test]
    fn templates_match_partial_segments_and_remainders() {
        assert_eq!(match_template("/messages/{id}.json", "/messages/7.json"), Some(13));
        assert_eq!(match_template("/messages/{id}.json", "/messages/7.xml"), None);
        assert_eq!(match_template("/files/{*path}", "/files/a/b"), Some(5));
    }
}
