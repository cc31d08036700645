//! Chooses the sessions of a test file.

use std::collections::{BTreeMap, HashMap};

use shadowtee_capture::{SessionId, Timestamp};
use shadowtee_report::Finding;
use shadowtee_verdict::{Location, Verdict, VerdictKind};

/// A finding is exported with this many sessions at most.
const MAX_FINDING_SESSION_COUNT: usize = 5;
/// A sample has at most this many requests of one session.
const MAX_SESSION_LENGTH: usize = 40;

/// Each session, and the timestamp of its last selected request.
pub type Selection = Vec<(SessionId, Timestamp)>;

/// Selects sessions from each of `lists` in turn, so that a short list is represented too.
fn select_in_turn(lists: &[Selection], max_session_count: usize) -> Selection {
    let round_count = lists.iter().map(Vec::len).max().unwrap_or_default();
    let rounds =
        (0..round_count).flat_map(|index| lists.iter().filter_map(move |list| list.get(index)));
    let mut sessions = BTreeMap::<SessionId, Timestamp>::new();
    for &(session, timestamp) in rounds {
        if sessions.len() < max_session_count || sessions.contains_key(&session) {
            sessions.entry(session).and_modify(|it| *it = timestamp.max(*it)).or_insert(timestamp);
        }
    }
    sessions.into_iter().collect()
}

/// Selects the sessions of the examples of `finding`, each through its last example. It omits those up to `purged_through`.
pub fn select_finding(finding: &Finding, purged_through: Timestamp) -> Selection {
    let examples = finding.groups().map(|group| &group.examples);
    let lists = examples.map(|examples| {
        let retained = examples.iter().filter(|it| it.timestamp > purged_through);
        retained.map(|it| (it.session, it.timestamp)).collect()
    });
    select_in_turn(&Vec::from_iter(lists), MAX_FINDING_SESSION_COUNT)
}

/// Selects the sessions of the last mismatches at `location`, which retention purges last.
pub fn select_mismatches(mut verdicts: Vec<Verdict>, location: &Location) -> Selection {
    verdicts.retain(|verdict| {
        let mut differences = verdict.differences.iter();
        (verdict.kind, &verdict.route) == (VerdictKind::Mismatch, &location.route)
            && differences.any(|it| (it.channel, &it.field) == (location.channel, &location.field))
    });
    verdicts.sort_by_key(|verdict| verdict.timestamp);
    let list = verdicts.iter().rev().map(|verdict| (verdict.session, verdict.timestamp)).collect();
    select_in_turn(&[list], MAX_FINDING_SESSION_COUNT)
}

/// Selects the earliest sessions with a match or a mismatch on each route, starting with the rarest.
pub fn select_sample(mut verdicts: Vec<Verdict>, session_count: usize) -> Selection {
    verdicts.sort_by_key(|verdict| verdict.timestamp);
    let (mut lengths, mut lists) = (HashMap::new(), BTreeMap::<_, Selection>::new());
    for verdict in &verdicts {
        let length = lengths.entry(verdict.session).and_modify(|length| *length += 1).or_insert(1);
        if *length <= MAX_SESSION_LENGTH && !matches!(verdict.kind, VerdictKind::Inconclusive(_)) {
            let list = lists.entry((&verdict.route, verdict.kind.as_str())).or_default();
            list.push((verdict.session, verdict.timestamp));
        }
    }
    let mut lists = Vec::from_iter(lists.into_values());
    lists.sort_by_key(Vec::len);
    select_in_turn(&lists, session_count)
}

#[cfg(test)]
mod tests {
    use shadowtee_verdict::{Channel, InconclusiveReason};

    use super::*;

    #[test]
    fn a_finding_without_examples_gets_its_last_mismatches() {
        let build_verdict = |index: u8| {
            let field = if index == 9 { "body.other" } else { "body.total" };
            let difference = serde_json::json!({
                "channel": "response", "field": field, "kind": "changed", "disposition": "regression",
            });
            Verdict {
                capture_id: Default::default(),
                session: SessionId([index; 16]),
                timestamp: Timestamp(index.into()),
                route: "GET /menu".into(),
                kind: if index == 8 { VerdictKind::Match } else { VerdictKind::Mismatch },
                differences: vec![serde_json::from_value(difference).unwrap()],
            }
        };
        let location = Location {
            route: "GET /menu".into(),
            channel: Channel::Response,
            field: "body.total".into(),
        };
        let selection = select_mismatches((1..=9).map(build_verdict).collect(), &location);
        assert_eq!(Vec::from_iter(selection.iter().map(|it| it.1.0)), [3, 4, 5, 6, 7]);
    }

    #[test]
    fn sample_has_a_rare_route_and_no_session_that_is_only_inconclusive() {
        let inconclusive = VerdictKind::Inconclusive(InconclusiveReason::State);
        let requests = [
            (1, "GET /menu", inconclusive),
            (2, "GET /menu", VerdictKind::Match),
            (3, "GET /menu", VerdictKind::Match),
            (4, "POST /refunds", VerdictKind::Match),
            (2, "GET /menu", VerdictKind::Match),
        ];
        let verdicts =
            requests.into_iter().zip(1..).map(|((session, route, kind), time)| Verdict {
                capture_id: Default::default(),
                session: SessionId([session; 16]),
                timestamp: Timestamp(time),
                route: route.into(),
                kind,
                differences: Vec::new(),
            });
        let expected = [(SessionId([2; 16]), Timestamp(5)), (SessionId([4; 16]), Timestamp(4))];
        assert_eq!(select_sample(verdicts.collect(), 2), expected);
    }
}
